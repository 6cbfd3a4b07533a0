package prune

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestChooseAction(t *testing.T) {
	const now = sched.Instant(time.Hour)
	newSpare := func(delay time.Duration) *prover {
		return &prover{status: &wire.ProverStatus{Delay: delay, RemainingBytes: 1, BytesPerSecond: 1}}
	}
	newPending := func(remaining time.Duration) *prover {
		return &prover{state: stateChallenged, finishAt: now.Add(remaining), dueAt: now.Add(2 * remaining), hasConfirmed: true}
	}
	modify := func(target *prover, change func(*prover)) *prover {
		change(target)
		return target
	}
	// One proof is needed, from two members.
	for _, testCase := range []struct {
		name          string
		first, second *prover
		expectedKind  actionKind
		expectedIndex int
	}{
		{"the sooner member is challenged", newSpare(time.Second), newSpare(0), actionChallenge, 1},
		{"a member without a status comes last", &prover{}, newSpare(math.MaxInt64), actionChallenge, 1},
		{"an incomplete member comes last", modify(newSpare(0), func(p *prover) { p.isIncomplete = true }), newSpare(time.Hour), actionChallenge, 1},
		{"a stalled member is replaced", modify(newPending(0), func(p *prover) { p.isStalled = true }), &prover{}, actionChallenge, 1},
		{"a partial proof is completed", &prover{state: stateReplied, isIncomplete: true}, &prover{}, actionChallenge, 1},
		{"equally long queues cause no hedge", newPending(20 * time.Second), newSpare(15 * time.Second), actionWait, -1},
		{"a much shorter queue does", newPending(20 * time.Second), newSpare(5 * time.Second), actionChallenge, 1},
		{"an overdue member is hedged", newPending(-time.Second), newSpare(0), actionChallenge, 1},
		{"the slower of two is released", newPending(time.Second), newPending(time.Minute), actionCancel, 1},
		{"not before the other has confirmed", modify(newPending(time.Second), func(p *prover) { p.hasConfirmed = false }), newPending(time.Minute), actionWait, -1},
		{"not in favor of an overdue member", newPending(-time.Second), newPending(time.Minute), actionWait, -1},
		{"not twice", newPending(time.Second), modify(newPending(time.Minute), func(p *prover) { p.wasCanceled = true }), actionWait, -1},
	} {
		provers := []*prover{testCase.first, testCase.second}
		actual := chooseAction(provers, 1, now, 100*time.Millisecond)
		if index := slices.Index(provers, actual.target); actual.kind != testCase.expectedKind || index != testCase.expectedIndex {
			t.Errorf("%s: action %d on member %d, expected %d on %d", testCase.name, actual.kind, index, testCase.expectedKind, testCase.expectedIndex)
		}
	}
}
