package archive

import (
	"context"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/client"
)

// reducedCheckCount is the number of keys per request after one without any answer. A gateway reads 16 at a time.
const reducedCheckCount = 4

// copyChecker repeats the checks that a gateway leaves unanswered. It limits the time of a request, and large records on a slow link may not fit in one.
type copyChecker struct {
	checkKeys func(context.Context, []client.Key) ([]client.CopyCheck, error)
	// link is held for reading by first requests, and for writing by repeated ones, which so have the gateway's link to themselves.
	link sync.RWMutex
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
		asked := pending[:min(maxCount, len(pending))]
		askedKeys := make([]client.Key, len(asked))
		for position, index := range asked {
			askedKeys[position] = keys[index]
		}
		repeated, err := c.checkKeys(ctx, askedKeys)
		if err != nil {
			return nil, err
		}
		for position, index := range asked {
			checks[index] = repeated[position]
		}
		unanswered := slices.DeleteFunc(slices.Clone(asked), func(index int) bool { return checks[index].Error == "" })
		switch pending = append(pending[len(asked):], unanswered...); {
		case len(unanswered) < len(asked):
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
