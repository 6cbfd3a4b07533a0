package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// blockStoreOperation makes each operation on the stores of members take a minute.
func (f *guardFixture) blockStoreOperation(operation memfs.Operation, members []*member) {
	for _, m := range members {
		m.disk.trigger = func(current memfs.Operation, name string) {
			if current == operation && strings.HasPrefix(name, storeDirectory) {
				f.sleep(time.Minute)
			}
		}
	}
}

// writeBesideHungGroup starts more writes to a group with 3 hung disks than its backlogs hold. After delay it writes to other groups,
// and returns an error unless those writes succeed within a second.
func (f *guardFixture) writeBesideHungGroup(delay time.Duration) error {
	const blockedCount, healthyCount = 1700, 50
	entry, hung := f.getFarthest(), f.getGroup()[:3]
	var blocked, healthy []record.Record
	for len(blocked) < blockedCount || len(healthy) < healthyCount {
		data := make([]byte, 100)
		f.operator.FillRandom(data)
		item := record.New(data)
		group := f.listNearest(item.Key, f.members)[:groupSize]
		isAbsent := func(m *member) bool { return !slices.Contains(group, m) }
		if slices.ContainsFunc(hung, isAbsent) && len(healthy) < healthyCount {
			healthy = append(healthy, f.trackRecord(item).Record)
		} else if !slices.ContainsFunc(f.getGroup(), isAbsent) && len(blocked) < blockedCount {
			blocked = append(blocked, f.trackRecord(item).Record)
		}
	}
	f.blockStoreOperation(memfs.OperationSync, hung)
	endedCount := 0
	for _, item := range blocked {
		entry.run.process.Go(func() {
			_, err := entry.run.node.WriteRecord(item)
			f.require(err != nil, "a write succeeded with 3 hung disks in its group")
			endedCount++
		})
	}
	f.sleep(delay)
	startedAt := f.scheduler.Now()
	successCount := f.countBurstSuccesses(entry, healthy, func(item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err })
	elapsed := f.scheduler.Now() - startedAt
	if successCount < healthyCount || elapsed >= time.Second {
		return fmt.Errorf("%d writes to healthy groups succeeded in %v, expected %d within 1s", successCount, elapsed, healthyCount)
	}
	if delay > 5*time.Second {
		f.require(endedCount > 0 && endedCount < blockedCount/10, "%d of %d writes to the hung group have ended, expected only those beyond the backlog", endedCount, blockedCount)
	}
	return nil
}

func TestHungDisksDelayNoWriteToAnotherGroup(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "3 hung disks", guardMemberCount, func(f *guardFixture) {
		err := f.writeBesideHungGroup(10 * time.Second)
		f.require(err == nil, "%v", err)
	})
}

func TestForwardedWritesToHungDisksDelayNoOtherGroup(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "forwarded writes to 3 hung disks", guardMemberCount, func(f *guardFixture) {
		f.tuning.Replication.WritePath = coordinator.WritePathForward
		f.restartAndSettle(f.getFarthest())
		err := f.writeBesideHungGroup(time.Second)
		f.require(err == nil, "%v", err)
	})
}

func TestLargeReadsAvoidHungDisks(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "the 3 nearest holders", guardMemberCount, func(f *guardFixture) {
		const readCount, maxLatency = 100, 4 * time.Second
		item, group, entry := f.prepareLargeReads()
		f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
			if slices.Contains(group[3:], f.membersByKey[packet.From]) {
				packet.Delay += 10 * time.Millisecond
			}
		}})
		f.sleep(20 * time.Second)
		f.blockStoreOperation(memfs.OperationRead, group[:3])
		successCount := 0
		for range readCount {
			entry.run.process.Go(func() {
				startedAt := f.scheduler.Now()
				if _, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll); err == nil && f.scheduler.Now()-startedAt < maxLatency {
					successCount++
				}
			})
			f.sleep(50 * time.Millisecond)
		}
		f.sleep(maxLatency)
		f.require(successCount == readCount, "%d reads succeeded within %v, expected %d", successCount, maxLatency, readCount)
	})
}
