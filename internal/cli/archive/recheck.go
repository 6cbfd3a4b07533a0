package archive

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
)

// reducedCheckCount is the number of keys per request after one without any answer. A gateway reads 16 at a time.
const reducedCheckCount = 4

// copyChecker repeats the checks that a gateway leaves unanswered. It limits the time of a request, and large records on a slow link may not fit in one.
type copyChecker struct {
	checkKeys func(context.Context, []client.Key) ([]client.CopyCheck, error)
	// batchSlots and progress are for checkItems.
	batchSlots *semaphore.Weighted
	progress   *progress
	// link is held for reading by first requests, and for writing by repeated ones, which so have the gateway's link to themselves.
	link sync.RWMutex
}

// rankCheck returns 0 if the gateway has not checked the record, 1 if it has failed to read it, and 2 for an answer.
func rankCheck(check client.CopyCheck) int {
	switch {
	case strings.HasPrefix(check.Error, api.NotCheckedPrefix):
		return 0
	case check.Error != "":
		return 1
	}
	return 2
}

// checkCopies returns one check for each of keys. It asks for fewer keys after a repeated request without any answer, and stops once a single key has none.
func (c *copyChecker) checkCopies(ctx context.Context, keys []client.Key) ([]client.CopyCheck, error) {
	c.link.RLock()
	checks, err := c.checkKeys(ctx, keys)
	c.link.RUnlock()
	var pending []int // indexes of keys
	for index, check := range checks {
		if check.Error != "" {
			pending = append(pending, index)
		}
	}
	if err != nil || len(pending) == 0 {
		return checks, err
	}
	c.link.Lock()
	defer c.link.Unlock()
	for maxCount := len(pending); len(pending) > 0; {
		// Keys that the gateway has not reached go first and alone, or undecidable ones would use up each request.
		slices.SortStableFunc(pending, func(a, b int) int { return rankCheck(checks[a]) - rankCheck(checks[b]) })
		rank := rankCheck(checks[pending[0]])
		asked := pending[:min(maxCount, len(pending))]
		if end := slices.IndexFunc(asked, func(index int) bool { return rankCheck(checks[index]) > rank }); end >= 0 {
			asked = asked[:end]
		}
		askedKeys := make([]client.Key, len(asked))
		for position, index := range asked {
			askedKeys[position] = keys[index]
		}
		repeated, err := c.checkKeys(ctx, askedKeys)
		if err != nil {
			return nil, err
		}
		for position, index := range asked {
			if rankCheck(repeated[position]) >= rank {
				checks[index] = repeated[position]
			}
		}
		hasProgressed := slices.ContainsFunc(asked, func(index int) bool { return rankCheck(checks[index]) > rank })
		unanswered := slices.DeleteFunc(slices.Clone(asked), func(index int) bool { return checks[index].Error == "" })
		switch pending = append(pending[len(asked):], unanswered...); {
		case hasProgressed:
		case len(asked) > reducedCheckCount:
			maxCount = reducedCheckCount
		case len(asked) > 1:
			maxCount = 1
		default:
			return checks, nil
		}
	}
	return checks, nil
}
