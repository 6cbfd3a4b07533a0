package store

import (
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// moveChunkBytes is how much a rewrite reads, writes and fsyncs at a time. It bounds the rewrite's
// memory, and the time for which a client's fsync can queue behind it on the device.
const moveChunkBytes = 4 << 20

var errNothingMoved = errors.New("no selected record could be read")

// moveEntries copies entries, in their order, to a new segment, and points the index at the copies.
// If mayUseBallast is set, it takes the ballast's space when the filesystem is full.
func (s *Store) moveEntries(entries []indexEntry, priority quota.Priority, mayUseBallast bool) (err error) {
	kind := kindSorted
	if s.options.ArrivalOrder {
		kind = kindArrival
	}
	output := s.drawSegment(kind)
	output.state, output.chargedBytes = stateInstalling, edgeBytes+sumSizes(entries)+int64(len(entries))*getStoredBytes(0)
	if err := s.account.Reserve(priority, output.chargedBytes); err != nil {
		return err
	}
	writer := &segmentWriter{disk: s.disk, segment: output}
	var originals []indexEntry
	// A smaller output needs no fewer inodes, so a compaction takes one from the ballast at once.
	err = s.runWithBallast(priority == quota.PriorityReserve, func() (err error) {
		writer.file, err = s.disk.create(output.name + temporarySuffix)
		return err
	})
	if err == nil {
		err = s.runWithBallast(mayUseBallast, func() (err error) {
			originals, err = s.writeOutput(writer, entries)
			return err
		})
		err = errors.Join(err, writer.file.Close())
	}
	if err != nil {
		s.account.Release(output.chargedBytes)
		return errors.Join(err, s.disk.removeTemporary(output.name))
	}
	return s.installOutput(output, originals, writer.entries)
}

func (s *Store) runWithBallast(mayUseBallast bool, write func() error) error {
	if mayUseBallast {
		return s.account.RetryWithReserve(write)
	}
	return write()
}

// writeOutput durably replaces the content of the writer's file, and returns those of entries that it holds.
func (s *Store) writeOutput(writer *segmentWriter, entries []indexEntry) (originals []indexEntry, err error) {
	if len(writer.entries) > 0 {
		if err := s.disk.modify(func() error { return writer.file.Truncate(0) }); err != nil {
			return nil, err
		}
	}
	writer.entries, originals = make([]indexEntry, 0, len(entries)), make([]indexEntry, 0, len(entries))
	var arena []byte
	var keys []record.Key
	var records []record.Record
	for len(entries) > 0 {
		chunk := entries[:countWithinBudget(entries, moveChunkBytes)]
		entries = entries[len(chunk):]
		chunkBytes := int(sumSizes(chunk))
		if throttle := s.throttle.Load(); throttle != nil && *throttle != nil {
			(*throttle)(chunkBytes)
		}
		if err := s.checkWritable(); err != nil {
			return nil, err
		}
		arena, keys, records = slices.Grow(arena[:0], chunkBytes+1), keys[:0], records[:0]
		for _, entry := range chunk {
			keys, records = append(keys, entry.key), append(records, record.Record{Key: entry.key})
		}
		s.ReadBatch(keys, func(index int, data []byte) {
			arena = append(arena, data...)
			records[index].Data = arena[len(arena)-len(data):] // not nil, even if empty
		})
		for index, entry := range chunk {
			if records[index].Data != nil {
				originals = append(originals, entry)
			}
		}
		if err := writer.writeEntries(slices.DeleteFunc(records, func(read record.Record) bool { return read.Data == nil })); err != nil {
			return nil, err
		}
		if len(entries) > 0 {
			if err := s.disk.sync(writer.file); err != nil {
				return nil, err
			}
		}
	}
	if len(originals) == 0 {
		return nil, errNothingMoved
	}
	// The footer may share the data's fsync, because the file has a temporary name until both are durable.
	if writer.segment.footerSpans, err = writer.writeFooter(nil); err != nil {
		return nil, err
	}
	return originals, s.disk.sync(writer.file)
}

// installOutput gives output its final name, and replaces each of originals that is still indexed by its copy.
// It holds the log's mutex throughout, so that no removal commits between the check for removed originals and
// the switch of the index. Otherwise a crash could bring back the copy of a record whose removal was committed.
func (s *Store) installOutput(output *segment, originals, copies []indexEntry) error {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.mutex.Lock()
	output.dataEnd = getSpan(copies).end
	s.addSegment(output)
	s.setCharge(output, output.computeFileBytes())
	s.mutex.Unlock()

	isDiscarded := make([]bool, len(copies))
	s.updateInBatches(len(copies), func(index int) {
		copies[index].segment = output.id
		if isDiscarded[index] = !s.isIndexed(originals[index]); isDiscarded[index] {
			s.discardCopy(copies[index].location)
		}
	})
	err := s.writeQueuedTombstones()
	if err == nil {
		err = s.disk.publish(output.name)
	}
	s.updateInBatches(len(copies), func(index int) {
		switch {
		case isDiscarded[index]:
		case err == nil && s.isIndexed(originals[index]):
			replaced, _ := s.indexCopy(copies[index])
			s.discardCopy(replaced.location)
		default:
			s.discardCopy(copies[index].location)
		}
	})
	s.mutex.Lock()
	output.state, output.tier, output.isAbandoned = stateSealed, computeTier(output), err != nil
	s.mutex.Unlock()
	if err != nil {
		return errors.Join(err, s.disk.removeTemporary(output.name))
	}
	return s.writeQueuedTombstones()
}
