package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/server/node"
)

func TestStalledGroupDelaysNoOtherRecordOfItsBatch(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRound()
		s.drawSettings()
		s.networkFile.Hour, s.tuning = identity.Duration(time.Hour), node.Tuning{}
		for _, position := range placement.SpreadPositions(guardMemberCount) {
			s.impair(s.admitMember(position))
		}
		s.startFounders()
		s.checkConvergence()
		f, blocked := &guardFixture{simulation: s}, s.createRecord()
		nearest := s.listNearest(blocked.Key, s.members)
		entry, paused, other := nearest[len(nearest)-1], nearest[:maxDownCount+1], s.createRecord()
		for slices.Contains(s.listNearest(other.Key, s.members)[:groupSize], paused[0]) {
			other = s.createRecord()
		}
		f.callThrough(entry, f.writeRecord, blocked)
		var expected []placement.Position
		for _, m := range paused {
			defer f.pauseNode(m)()
			expected = append(expected, m.certificate.Position)
		}
		slices.SortFunc(expected, placement.Position.Compare)
		f.callInProcess(entry, func() {
			node, keys := entry.run.node, []record.Key{blocked.Key, other.Key}
			_, err := node.WriteRecord(blocked.Record)
			f.require(slices.Equal(api.ListAwaitedMembers(err), expected), "the write returned %v, expected to await %v", err, expected)

			startedAt := s.scheduler.Now()
			outcomes := node.WriteRecords([]record.Record{blocked.Record, other.Record})
			signed := node.CollectReceipts(keys).Records
			elapsed := s.scheduler.Now() - startedAt
			f.require(elapsed < 2*time.Second, "the batch and its receipts took %v, expected under 2s", elapsed)
			f.require(errors.Is(outcomes[0].Err, api.ErrUnavailable) && outcomes[1].Err == nil && signed[1].Error == "", "the results are %+v and %+v", outcomes, signed)
			for _, actual := range [][]placement.Position{api.ListAwaitedMembers(outcomes[0].Err), signed[0].AwaitedMembers, node.CheckCopies(keys)[0].AwaitedMembers} {
				f.require(slices.Equal(actual, expected), "the awaited members are %v, expected %v", actual, expected)
			}

			// These writes exceed the windows of the paths to the paused members, so the later ones are not admitted.
			const writeCount, recordSize = 200, 16 << 10
			writes, refusedCount := sched.NewTaskGroup(entry.run.process, writeCount), 0
			for startedCount := 0; startedCount < writeCount; {
				data := make([]byte, recordSize)
				s.operator.FillRandom(data)
				item := record.New(data)
				group := s.listNearest(item.Key, s.members)[:groupSize]
				if slices.ContainsFunc(paused, func(m *member) bool { return !slices.Contains(group, m) }) {
					continue
				}
				startedCount++
				s.trackRecord(item)
				sched.Sleep(entry.run.process, 40*time.Millisecond)
				writes.Go(func() {
					if _, err := node.WriteRecord(item); errors.Is(err, flow.ErrOverloaded) {
						refusedCount++
						f.require(slices.Equal(api.ListAwaitedMembers(err), expected), "the refusal is %v, expected to await %v", err, expected)
					}
				})
			}
			writes.Wait()
			f.require(refusedCount > 0, "all %d writes were admitted, expected a refusal", writeCount)
		})
	})
}
