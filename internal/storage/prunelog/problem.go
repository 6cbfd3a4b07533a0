package prunelog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// maxProblemCount is the number of problems after which verification stops.
const maxProblemCount = 100

// Problem is a violation of the log's rules, with its location.
type Problem struct {
	File string `json:"file"`
	// Entry is the number of the entry within File, and Offset the byte at which it starts.
	Entry  uint32 `json:"entry"`
	Offset int    `json:"offset"`
	Reason string `json:"reason"`
}

// Error implements error.
func (p Problem) Error() string {
	return fmt.Sprintf("%s: entry %d at byte %d: %s", p.File, p.Entry, p.Offset, p.Reason)
}

// problemList keeps the first maxProblemCount problems. It is safe for concurrent use.
type problemList struct {
	mutex sync.Mutex // protects items
	items []Problem
}

func (p *problemList) add(problem Problem) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.items) < maxProblemCount {
		p.items = append(p.items, problem)
	}
}

func (p *problemList) isFull() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.items) == maxProblemCount
}

// sort returns the problems in the order of their locations. No call of add may be in progress.
func (p *problemList) sort() []Problem {
	slices.SortFunc(p.items, func(a, b Problem) int {
		return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Reason, b.Reason))
	})
	return p.items
}

// join returns nil, or an error with one line per problem. No call of add may be in progress.
func (p *problemList) join() error {
	var errs []error
	for _, problem := range p.sort() {
		errs = append(errs, problem)
	}
	return errors.Join(errs...)
}
