package store

import (
	"errors"
	"fmt"
	"io/fs"
)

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
	if err == nil {
		err = s.verifyOutput(output)
	}
	s.updateInBatches(len(copies), func(index int) {
		switch {
		case isDiscarded[index]:
		case err == nil && s.isIndexed(originals[index]):
			replaced, _ := s.indexCopy(copies[index])
			if s.discardCopy(replaced.location); s.getSegment(replaced.segment).drain != nil {
				s.movedCopies = append(s.movedCopies, movedCopy{getShortPrefix(&replaced.key), replaced.location})
			}
		default:
			s.discardCopy(copies[index].location)
		}
	})
	s.mutex.Lock()
	output.state, output.isAbandoned = stateSealed, err != nil
	s.layoutVersion++
	chargedBytes := output.chargedBytes
	if output.isAbandoned {
		output.chargedBytes = 0
	}
	s.mutex.Unlock()
	if err != nil {
		return errors.Join(err, s.discardTemporary(output.name, chargedBytes))
	}
	return s.writeQueuedTombstones()
}

// verifyOutput fails the store if another program has unlinked or truncated output, whose originals are about to be discarded.
func (s *Store) verifyOutput(output *segment) error {
	info, err := s.disk.fs.Stat(output.name)
	if expectedBytes := output.computeFileBytes(); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size < expectedBytes {
		return s.disk.fail(fmt.Errorf("%s is missing or truncated: it has %d bytes, expected %d", output.name, info.Size, expectedBytes))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	output.stamp = info.ComputeStamp()
	return nil
}
