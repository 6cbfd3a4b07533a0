package compaction

import (
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// MoveSyncBytes is how much a rewrite writes between fsyncs. It bounds the time for which a client's fsync can queue behind it on the device.
const MoveSyncBytes = 4 << 20

var errNothingMoved = errors.New("no selected record could be read")

// unfinishedOutput is the temporary file that a rewrite is writing.
type unfinishedOutput struct {
	entries []segment.Entry // ascending by key
	// removedBytes is the space of those entries whose records have been removed meanwhile.
	removedBytes int64
}

func (o *unfinishedOutput) countRemoval(removed segment.Entry) {
	if _, isFound := slices.BinarySearchFunc(o.entries, removed, func(a, b segment.Entry) int { return a.Key.Compare(b.Key) }); isFound {
		o.removedBytes += removed.GetExtent().GetLength()
	}
}

func (c *Compactor) setUnfinishedOutput(entries []segment.Entry) {
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	c.unfinishedOutput = unfinishedOutput{entries: entries}
}

// moveEntries copies entries, in their order, to a new segment, and points the index at the copies.
// If it ends the segment early for a transfer, it returns the remaining entries.
func (c *Compactor) moveEntries(entries []segment.Entry, job *rewriteJob) (unmoved []segment.Entry, err error) {
	output := c.catalog.DrawSegment(segment.KindSorted, segment.EdgeBytes+segment.SumSizes(entries)+int64(len(entries))*segment.GetStoredBytes(0))
	priority := quota.PriorityReserve
	if job.isCompaction {
		priority = quota.PriorityReclaim
	}
	if err := c.account.Reserve(priority, output.GetChargedBytes()); err != nil {
		return nil, err
	}
	c.setUnfinishedOutput(entries)
	defer c.setUnfinishedOutput(nil)
	writer := &segment.Writer{Disk: c.disk, Segment: &output.File}
	var originals []segment.Entry
	var footerSpans []segment.Extent
	// A smaller output needs no fewer inodes, so a compaction takes one from the ballast at once.
	err = c.runWithBallast(job.isCompaction, func() (err error) {
		writer.File, err = c.disk.Create(output.Name + disk.TemporarySuffix)
		return err
	})
	if err == nil {
		err = c.runWithBallast(job.mayUseBallast, func() (err error) {
			if originals, unmoved, err = c.writeOutput(writer, entries, job); err == nil {
				footerSpans, err = c.finishOutput(writer)
			}
			return err
		})
		err = errors.Join(err, writer.File.Close())
	}
	if err != nil {
		return nil, errors.Join(err, c.disk.DiscardTemporary(output.Name, output.GetChargedBytes()))
	}
	c.catalog.Mutex.Lock()
	if job.isCompaction {
		c.compactedBytes += output.GetChargedBytes()
	} else {
		c.rewriteCreditBytes -= output.GetChargedBytes() - segment.SumSizes(unmoved)
	}
	c.catalog.Mutex.Unlock()
	return unmoved, c.catalog.InstallOutput(output, footerSpans, originals, writer.Entries, catalog.InstallObserver{OnMoved: c.recordMove, OnInstalled: func() { c.layoutVersion++ }})
}

func (c *Compactor) runWithBallast(mayUseBallast bool, write func() error) error {
	if mayUseBallast {
		return c.account.RetryToReclaim(write)
	}
	return write()
}

// writeOutput replaces the entries in the writer's file, and returns those of entries that it holds and those that it has not read.
// Each step reads its records into memory with at most one seek per extent.
func (c *Compactor) writeOutput(writer *segment.Writer, entries []segment.Entry, job *rewriteJob) (originals, unmoved []segment.Entry, err error) {
	if err := writer.Preallocate(entries); err != nil {
		return nil, nil, err
	}
	writer.Entries, originals = make([]segment.Entry, 0, len(entries)), make([]segment.Entry, 0, len(entries))
	var arena []byte
	var records []record.Record // of the first of entries
	var stepStartedAt sched.Instant
	for len(entries) > 0 {
		if len(records) == 0 {
			if len(originals) > 0 && job.shouldYield() && c.yieldDisk(stepStartedAt) {
				break
			}
			step := entries[:countWithinBudget(entries, max(MoveSyncBytes, job.outputBytes/8))]
			c.disk.AwaitThrottle(segment.SumSizes(step), job.isCompaction)
			stepStartedAt = c.runtime.Now()
			records, arena = c.gatherRecords(step, arena)
		}
		if err := c.disk.CheckRunning(); err != nil {
			return nil, nil, err
		}
		count := countWithinBudget(entries[:len(records)], MoveSyncBytes)
		for index, entry := range entries[:count] {
			if records[index].Data != nil {
				originals = append(originals, entry)
			}
		}
		if err := writer.WriteEntries(slices.DeleteFunc(records[:count], func(read record.Record) bool { return read.Data == nil })); err != nil {
			return nil, nil, err
		}
		if entries, records = entries[count:], records[count:]; len(entries) > 0 {
			if err := c.disk.Sync(writer.File); err != nil {
				return nil, nil, err
			}
		}
	}
	if len(originals) == 0 {
		return nil, nil, errNothingMoved
	}
	return originals, entries, nil
}

// finishOutput writes the footer, makes the file durable, and returns the span of each footer block.
// The footer may share the data's fsync, because the file has a temporary name until both are durable.
func (c *Compactor) finishOutput(writer *segment.Writer) ([]segment.Extent, error) {
	footerSpans, err := writer.WriteFooter(nil)
	if err != nil {
		return nil, err
	}
	return footerSpans, c.disk.Sync(writer.File)
}

// gatherRecords returns a record for each of entries, whose data is in the returned arena, or nil if it cannot be read.
func (c *Compactor) gatherRecords(entries []segment.Entry, arena []byte) ([]record.Record, []byte) {
	arena = slices.Grow(arena[:0], int(segment.SumSizes(entries))+1)
	keys, records := make([]record.Key, len(entries)), make([]record.Record, len(entries))
	for index, entry := range entries {
		keys[index], records[index].Key = entry.Key, entry.Key
	}
	c.scheduling.ReadRecords(keys, func(index int, data []byte) {
		arena = append(arena, data...)
		records[index].Data = arena[len(arena)-len(data):] // not nil, even if empty
	})
	return records, arena
}
