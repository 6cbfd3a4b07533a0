package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// writeRecordsInBatches writes count random records of size bytes. Concurrent writes share a sync, and so the disk inspection that follows it.
func (f *guardFixture) writeRecordsInBatches(count, size int) {
	const batchSize = 50
	for entry := f.members[0]; count > 0; count -= batchSize {
		f.measureCall(entry, func() {
			tasks := sched.NewTaskGroup(entry.run.process, batchSize)
			for range min(count, batchSize) {
				data := make([]byte, size)
				f.operator.FillRandom(data)
				tracked := f.trackRecord(record.New(data))
				tasks.Go(func() {
					f.writeRecord(entry, tracked)
					f.require(tracked.savedAt != 0, "record %v was not saved", tracked.Key)
				})
			}
			tasks.Wait()
		})
	}
}

// writeAfterRestartDuringRepair evicts one of 8 members on ringCount rings, and restarts the others while they fetch slowly.
// It returns an error if writes fail 6 s later, and requires that none fails before the restart or after the repair.
func writeAfterRestartDuringRepair(t *testing.T, ringCount int) (symptom error) {
	const writeCount, catchUpTimeout = 50, 6 * time.Second
	result := runScript(1, Options{}, func(s *simulation) {
		s.startRingNetwork(ringCount, groupSize+1, time.Minute)
		f, evicted, remaining := &guardFixture{simulation: s}, s.members[0], s.members[1:]
		countFailedWrites := func() (count int) {
			for range writeCount {
				tracked := f.trackRecord(record.New(fmt.Append(nil, f.scheduler.Now())))
				f.measureCall(remaining[0], func() {
					if _, err := remaining[0].run.node.WriteRecord(tracked.Record); err != nil {
						f.require(errors.Is(err, api.ErrUnavailable), "WriteRecord returned %v, expected nil or %v", err, api.ErrUnavailable)
						count++
					}
				})
			}
			return count
		}
		f.writeRecordsInBatches(200, 20_000)
		f.checkConvergence()
		f.throttleFetches()
		f.stopNode(evicted, false)
		f.waitForEvictions(remaining[0], []*member{evicted})
		f.sleep(settleDuration)
		f.require(countFailedWrites() == 0, "writes fail before the restart")
		f.restartMembers(remaining)
		f.sleep(catchUpTimeout)
		if failedCount := countFailedWrites(); failedCount > 0 {
			symptom = fmt.Errorf("%d of %d writes failed over %v after a restart during a repair on %d rings", failedCount, writeCount, catchUpTimeout, ringCount)
		}
		f.removeFilters()
		f.startNode(evicted)
		f.checkConvergence()
		f.require(countFailedWrites() == 0, "writes fail after the repair")
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return symptom
}

func TestRestartDuringARepairOnManyRingsStopsNoWrites(t *testing.T) {
	t.Parallel()
	if err := writeAfterRestartDuringRepair(t, 32); err != nil {
		t.Error(err)
	}
}

func TestRestartDuringARepairOnTwoRingsStopsNoWrites(t *testing.T) {
	t.Parallel()
	if err := writeAfterRestartDuringRepair(t, 2); err != nil {
		t.Error(err)
	}
}
