package store

import (
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// moveSyncBytes is how much a rewrite writes between fsyncs. It bounds the time for which a client's fsync can queue behind it on the device.
const moveSyncBytes = 4 << 20

var errNothingMoved = errors.New("no selected record could be read")

// unfinishedOutput is the temporary file that a rewrite is writing.
type unfinishedOutput struct {
	entries []indexEntry // ascending by key
	// removedBytes is the space of those entries whose records have been removed meanwhile.
	removedBytes int64
}

func (o *unfinishedOutput) countRemoval(removed indexEntry) {
	if _, isFound := slices.BinarySearchFunc(o.entries, removed, func(a, b indexEntry) int { return a.key.Compare(b.key) }); isFound {
		o.removedBytes += removed.getExtent().getLength()
	}
}

func (s *Store) setUnfinishedOutput(entries []indexEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unfinishedOutput = unfinishedOutput{entries: entries}
}

// moveEntries copies entries, in their order, to a new segment, and points the index at the copies.
// If it ends the segment early for a transfer, it returns the remaining entries.
func (s *Store) moveEntries(entries []indexEntry, job *rewriteJob) (unmoved []indexEntry, err error) {
	output := s.drawSegment(kindSorted)
	output.state, output.chargedBytes = stateInstalling, edgeBytes+sumSizes(entries)+int64(len(entries))*getStoredBytes(0)
	priority := quota.PriorityReserve
	if job.isCompaction {
		priority = quota.PriorityReclaim
	}
	if err := s.account.Reserve(priority, output.chargedBytes); err != nil {
		return nil, err
	}
	s.setUnfinishedOutput(entries)
	defer s.setUnfinishedOutput(nil)
	writer := &segmentWriter{disk: s.disk, segment: output}
	var originals []indexEntry
	// A smaller output needs no fewer inodes, so a compaction takes one from the ballast at once.
	err = s.runWithBallast(job.isCompaction, func() (err error) {
		writer.file, err = s.disk.create(output.name + temporarySuffix)
		return err
	})
	if err == nil {
		err = s.runWithBallast(job.mayUseBallast, func() (err error) {
			originals, unmoved, err = s.writeOutput(writer, entries, job)
			return err
		})
		err = errors.Join(err, writer.file.Close())
	}
	if err != nil {
		return nil, errors.Join(err, s.discardTemporary(output.name, output.chargedBytes))
	}
	s.mutex.Lock()
	if job.isCompaction {
		s.compactedBytes += output.chargedBytes
	} else {
		s.rewriteCreditBytes -= output.chargedBytes - sumSizes(unmoved)
	}
	s.mutex.Unlock()
	return unmoved, s.installOutput(output, originals, writer.entries)
}

func (s *Store) runWithBallast(mayUseBallast bool, write func() error) error {
	if mayUseBallast {
		return s.account.RetryToReclaim(write)
	}
	return write()
}

// writeOutput durably replaces the content of the writer's file, and returns those of entries that it holds and those that it has not read.
// Each step reads its records into memory with at most one seek per extent.
func (s *Store) writeOutput(writer *segmentWriter, entries []indexEntry, job *rewriteJob) (originals, unmoved []indexEntry, err error) {
	if err := writer.preallocate(entries); err != nil {
		return nil, nil, err
	}
	writer.entries, originals = make([]indexEntry, 0, len(entries)), make([]indexEntry, 0, len(entries))
	var arena []byte
	var records []record.Record // of the first of entries
	var stepStartedAt sched.Instant
	for len(entries) > 0 {
		if len(records) == 0 {
			if len(originals) > 0 && job.shouldYield() && s.yieldDisk(stepStartedAt) {
				break
			}
			step := entries[:countWithinBudget(entries, max(moveSyncBytes, job.outputBytes/8))]
			if throttle := s.throttle.Load(); throttle != nil {
				(*throttle)(int(sumSizes(step)), job.isCompaction)
			}
			stepStartedAt = s.runtime.Now()
			records, arena = s.gatherRecords(step, arena)
		}
		if err := s.checkRunning(); err != nil {
			return nil, nil, err
		}
		count := countWithinBudget(entries[:len(records)], moveSyncBytes)
		for index, entry := range entries[:count] {
			if records[index].Data != nil {
				originals = append(originals, entry)
			}
		}
		if err := writer.writeEntries(slices.DeleteFunc(records[:count], func(read record.Record) bool { return read.Data == nil })); err != nil {
			return nil, nil, err
		}
		if entries, records = entries[count:], records[count:]; len(entries) > 0 {
			if err := s.disk.sync(writer.file); err != nil {
				return nil, nil, err
			}
		}
	}
	if len(originals) == 0 {
		return nil, nil, errNothingMoved
	}
	// The footer may share the data's fsync, because the file has a temporary name until both are durable.
	if writer.segment.footerSpans, err = writer.writeFooter(nil); err != nil {
		return nil, nil, err
	}
	return originals, entries, s.disk.sync(writer.file)
}

// gatherRecords returns a record for each of entries, whose data is in the returned arena, or nil if it cannot be read.
func (s *Store) gatherRecords(entries []indexEntry, arena []byte) ([]record.Record, []byte) {
	arena = slices.Grow(arena[:0], int(sumSizes(entries))+1)
	keys, records := make([]record.Key, len(entries)), make([]record.Record, len(entries))
	for index, entry := range entries {
		keys[index], records[index].Key = entry.key, entry.key
	}
	s.newBatchReader(keys, checkPath).visitAll(visitEach(func(index int, data []byte) {
		arena = append(arena, data...)
		records[index].Data = arena[len(arena)-len(data):] // not nil, even if empty
	}))
	return records, arena
}
