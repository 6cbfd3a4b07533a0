package client

import (
	"context"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

// reducedCheckCount is the number of keys per request after one without any answer. A gateway reads 16 at a time.
const reducedCheckCount = 4

const linkWeight = math.MaxInt32

// copyChecker fits requests for checks to the gateway's link. The gateway limits the time of a request, and large records on a slow link may not fit in one.
type copyChecker struct {
	checkKeys func(context.Context, []Key) ([]CopyCheck, error)
	// link is shared by first requests, and held whole by repeated ones, which so have the gateway's link to themselves.
	link *semaphore.Weighted
}

func newCopyChecker(c *Client) *copyChecker {
	return &copyChecker{checkKeys: c.requestChecks, link: semaphore.NewWeighted(linkWeight)}
}

func (c *copyChecker) attempt(ctx context.Context, items []*checkItem) ([]error, error) {
	keys := make([]Key, len(items))
	for index, item := range items {
		keys[index] = item.check.Key
	}
	checks, err := c.checkCopies(ctx, keys)
	errs := make([]error, len(checks))
	for index, check := range checks {
		items[index].check = check
		errs[index] = items[index].findTemporaryError()
	}
	return errs, err
}

// needsFewerKeys reports whether check has failed for a cause that a smaller request may remove. No request size helps while members are silent.
func needsFewerKeys(check CopyCheck) bool {
	return check.Error != "" && !check.Withheld && len(check.AwaitedMembers) == 0
}

// rankCheck returns 0 if the gateway has not checked the record, 1 if it has failed to read it, and 2 for an answer.
func rankCheck(check CopyCheck) int {
	switch {
	case strings.HasPrefix(check.Error, api.NotCheckedPrefix):
		return 0
	case check.Error != "":
		return 1
	}
	return 2
}

// checkCopies returns one check for each of keys. It asks for fewer keys after a repeated request without any answer, and stops once a single key has none.
func (c *copyChecker) checkCopies(ctx context.Context, keys []Key) ([]CopyCheck, error) {
	if err := c.link.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	checks, err := c.checkKeys(ctx, keys)
	c.link.Release(1)
	var pending []int // indexes of keys
	for index, check := range checks {
		if needsFewerKeys(check) {
			pending = append(pending, index)
		}
	}
	if err != nil || len(pending) == 0 {
		return checks, err
	}
	weight := int64(linkWeight)
	if slices.ContainsFunc(checks, func(check CopyCheck) bool { return check.Error != "" && len(check.AwaitedMembers) > 0 }) {
		weight = 1 // Silent members have used up the request's time, and not the link.
	}
	if err := c.link.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer c.link.Release(weight)
	for maxCount := len(pending); len(pending) > 0; {
		// Keys that the gateway has not reached go first and alone, or undecidable ones would use up each request.
		slices.SortStableFunc(pending, func(a, b int) int { return rankCheck(checks[a]) - rankCheck(checks[b]) })
		rank := rankCheck(checks[pending[0]])
		asked := pending[:min(maxCount, len(pending))]
		if end := slices.IndexFunc(asked, func(index int) bool { return rankCheck(checks[index]) > rank }); end >= 0 {
			asked = asked[:end]
		}
		askedKeys := make([]Key, len(asked))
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
		unanswered := slices.DeleteFunc(slices.Clone(asked), func(index int) bool { return !needsFewerKeys(checks[index]) })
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
