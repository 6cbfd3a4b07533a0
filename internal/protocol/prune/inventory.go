package prune

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	pushBatchBytes = 1 << 20
	pushTimeout    = 30 * time.Second
	// minPushProgressTimeout is the least that an audit waits for a reply that it needs, or for any of its pushes to advance.
	minPushProgressTimeout = 2 * time.Second
)

func (s *Service) getProgressTimeout() time.Duration {
	return max(s.getBatchTime(), minPushProgressTimeout)
}

// inventory is a survey of which members have each record of a batch.
type inventory struct {
	*survey
	entries []record.Entry
	// holderCounts is parallel to entries.
	holderCounts []int
}

func (s *Service) takeInventory(current *audit) *inventory {
	keys := current.registration.keys
	s.runSurvey(current.survey, wire.QueryProver{Range: record.Span(keys...), Bytes: uint32(record.SumSizes(current.entries)), Keys: keys})
	listed := &inventory{survey: current.survey, entries: current.entries, holderCounts: make([]int, len(keys))}
	available := listed.listAvailable()
	for index := range keys {
		for _, member := range available {
			if member.status.Held.Get(index) {
				listed.holderCounts[index]++
			}
		}
		for _, member := range available {
			if !member.status.Held.Get(index) {
				member.reason, member.isIncomplete = reasonIncomplete, member.isIncomplete || listed.isProvable(index)
			}
		}
	}
	return listed
}

func (v *inventory) isProvable(index int) bool { return v.holderCounts[index] >= quorum.Proof }

func (v *inventory) isNeededBy(member *prover, index int) bool {
	return !v.isProvable(index) && !v.entries[index].Damaged && !member.status.Held.Get(index)
}

func (v *inventory) canPush(member *prover, index int) bool {
	return v.isNeededBy(member, index) && v.entries[index].Size <= member.status.FreeBytes
}

// isBlocked reports whether no available member has room for a record that it lacks and that has too few holders.
func (v *inventory) isBlocked() bool {
	for _, member := range v.listAvailable() {
		for index := range v.entries {
			if v.canPush(member, index) {
				return false
			}
		}
	}
	return true
}

// pushResult is the outcome of one push, which had the entries at indexes.
type pushResult struct {
	target  *prover
	indexes []int
	status  wire.Status
	isLast  bool
}

// pushMissing sends the records that have too few holders to the members that lack them, and reports whether any member stored some.
// It returns once every record has enough holders, or no push advances.
func (s *Service) pushMissing(listed *inventory, mayPushToFetching bool) (hasPushed bool) {
	results, runningCount := sched.NewQueue[pushResult](s.Runtime), 0
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for _, target := range listed.listAvailable() {
		var indexes []int
		for index := range listed.entries {
			if listed.canPush(target, index) {
				indexes = append(indexes, index)
			} else if listed.isNeededBy(target, index) {
				target.reason = formatRefusal(wire.StatusFull)
			}
		}
		if len(indexes) == 0 || target.status.Fetching && !mayPushToFetching {
			continue
		}
		missing := selectItems(listed.entries, func(index int) bool { return listed.canPush(target, index) })
		runningCount++
		s.Runtime.Go(func() {
			for isLast := false; !isLast && !isStopped.Load(); {
				keys, _ := record.TakeBatch(missing, pushBatchBytes)
				status := s.pushRecords(target.member, missing[:len(keys)])
				isLast = status != wire.StatusOK || len(keys) == len(missing)
				results.Push(pushResult{target, indexes[:len(keys)], status, isLast})
				missing, indexes = missing[len(keys):], indexes[len(keys):]
			}
		})
	}
	for runningCount > 0 && slices.Min(listed.holderCounts) < quorum.Proof {
		result, ok := results.Pop(s.getProgressTimeout())
		if !ok {
			break
		}
		if result.isLast {
			runningCount--
		}
		if result.status != wire.StatusOK {
			result.target.reason = formatRefusal(result.status)
			continue
		}
		for _, index := range result.indexes {
			listed.holderCounts[index]++
		}
		hasPushed = true
	}
	return hasPushed
}

func formatRefusal(status wire.Status) string {
	return reasonIncomplete + " and refuses them: " + status.String()
}

// pushRecords offers entries to member, which fetches those for which it has reserved space.
func (s *Service) pushRecords(member *identity.Member, entries wire.EntryList) wire.Status {
	status := s.Client.Call(member, transport.ClassHandoff, wire.Encode(wire.MethodPush, &entries), pushTimeout).GetStatus()
	if status == wire.StatusOK {
		s.pushedBytes.Add(int64(record.SumSizes(entries)))
	}
	return status
}
