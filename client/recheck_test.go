package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

func TestCheckAsksForFewerKeysUntilTheGatewayAnswers(t *testing.T) {
	const keyCount = 40
	for _, testCase := range []struct {
		name string
		// The gateway answers requests of up to maxCount keys.
		maxCount, expectedAnswerCount, expectedRequestCount int
	}{
		{"fast link", keyCount, keyCount, 1},
		{"link for 4 records", reducedCheckCount, keyCount, 2 + keyCount/reducedCheckCount},
		{"link for 1 record", 1, keyCount, 3 + keyCount},
		{"no answer", 0, 0, 4},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			keys, requestCount := make([]Key, keyCount), 0
			for index := range keys {
				keys[index][0] = byte(index)
			}
			checker := copyChecker{link: semaphore.NewWeighted(linkWeight), checkKeys: func(_ context.Context, asked []Key) (checks []CopyCheck, _ error) {
				requestCount++
				for _, key := range asked {
					check := CopyCheck{Key: key}
					if len(asked) > testCase.maxCount {
						check.Error = "timeout"
					}
					checks = append(checks, check)
				}
				return checks, nil
			}}
			checks, err := checker.checkCopies(t.Context(), keys)
			answerCount := 0
			for index, check := range checks {
				if check.Error == "" && check.Key == keys[index] {
					answerCount++
				}
			}
			if err != nil || answerCount != testCase.expectedAnswerCount || requestCount != testCase.expectedRequestCount {
				t.Errorf("%d answers after %d requests, and error %v; expected %d after %d", answerCount, requestCount, err, testCase.expectedAnswerCount, testCase.expectedRequestCount)
			}
		})
	}
}

func TestUndecidableKeysStarveNoOther(t *testing.T) {
	const keyCount, undecidableCount, readCount = 200, 150, 48
	keys := make([]Key, keyCount)
	for index := range keys {
		keys[index][0] = byte(index)
	}
	// The gateway reads in ascending order, and runs out of time after readCount undecidable keys.
	checker := copyChecker{link: semaphore.NewWeighted(linkWeight), checkKeys: func(_ context.Context, asked []Key) (checks []CopyCheck, _ error) {
		sorted := slices.SortedFunc(slices.Values(asked), Key.Compare)
		for _, key := range asked {
			check := CopyCheck{Key: key}
			if slices.Index(sorted, key) >= readCount && sorted[readCount-1][0] < undecidableCount {
				check.Error = api.NotCheckedPrefix + "timeout"
			} else if key[0] < undecidableCount {
				check.Error = "unavailable"
			}
			checks = append(checks, check)
		}
		return checks, nil
	}}
	checks, err := checker.checkCopies(t.Context(), keys)
	if index := slices.IndexFunc(checks[undecidableCount:], func(check CopyCheck) bool { return check.Error != "" }); err != nil || index >= 0 {
		t.Errorf("checkCopies returned %v, and no answer for the healthy key %d; expected an answer for each", err, index)
	}
}

func TestCheckThatSilentMembersHaveDelayedBlocksNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestTimeout = 30 * time.Second
		healthyKey, unreadableKeys := Key{1}, []Key{{2}, {3}, {4}}
		// The first unreadable key of a request uses up its time.
		checker := copyChecker{link: semaphore.NewWeighted(linkWeight), checkKeys: func(_ context.Context, asked []Key) ([]CopyCheck, error) {
			if asked[0] == healthyKey {
				return []CopyCheck{{Key: healthyKey}}, nil
			}
			time.Sleep(requestTimeout)
			checks := []CopyCheck{{Key: asked[0], Error: "unavailable", AwaitedMembers: make([]Position, GroupSize)}}
			for _, key := range asked[1:] {
				checks = append(checks, CopyCheck{Key: key, Error: api.NotCheckedPrefix + "timeout"})
			}
			return checks, nil
		}}
		var delayed sync.WaitGroup
		defer delayed.Wait()
		delayed.Go(func() { _, _ = checker.checkCopies(t.Context(), unreadableKeys) })
		time.Sleep(requestTimeout + time.Second)
		startedAt := time.Now()
		if _, err := checker.checkCopies(t.Context(), []Key{healthyKey}); err != nil || time.Since(startedAt) > 0 {
			t.Errorf("the check of a healthy key returned %v after %v, expected no delay", err, time.Since(startedAt))
		}
	})
}
