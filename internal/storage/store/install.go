package store

import (
	"errors"
	"fmt"
	"io/fs"
)

// installObserver is notified of the steps of InstallOutput, with the mutex held.
type installObserver struct {
	// OnMoved receives each original that its copy has replaced in the index.
	OnMoved func(original indexEntry)
	// OnInstalled is called once the output is sealed or abandoned.
	OnInstalled func()
}

// installOutput gives output its final name, and replaces each of originals that is still indexed by its copy.
// It holds the log's mutex throughout, so that no removal commits between the check for removed originals and
// the switch of the index. Otherwise a crash could bring back the copy of a record whose removal was committed.
func (c *Catalog) installOutput(output *segment, footerSpans []extent, originals, copies []indexEntry, observer installObserver) error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.mutex.Lock()
	output.state, output.dataEnd, output.footerSpans = stateInstalling, getSpan(copies).end, footerSpans
	c.addSegment(output)
	c.setCharge(output, output.computeFileBytes())
	c.mutex.Unlock()

	isDiscarded := make([]bool, len(copies))
	c.updateInBatches(len(copies), func(index int) {
		copies[index].segment = output.id
		if isDiscarded[index] = !c.isIndexed(originals[index]); isDiscarded[index] {
			c.discardCopy(copies[index].location)
		}
	})
	err := c.writeQueuedTombstones()
	if err == nil {
		err = c.disk.publish(output.name)
	}
	if err == nil {
		err = c.verifyOutput(output)
	}
	c.updateInBatches(len(copies), func(index int) {
		switch {
		case isDiscarded[index]:
		case err == nil && c.isIndexed(originals[index]):
			replaced, _ := c.indexCopy(copies[index])
			c.discardCopy(replaced.location)
			observer.OnMoved(replaced)
		default:
			c.discardCopy(copies[index].location)
		}
	})
	c.mutex.Lock()
	output.state, output.isAbandoned = stateSealed, err != nil
	observer.OnInstalled()
	chargedBytes := output.chargedBytes
	if output.isAbandoned {
		output.chargedBytes = 0
	}
	c.mutex.Unlock()
	if err != nil {
		return errors.Join(err, c.disk.discardTemporary(output.name, chargedBytes))
	}
	return c.writeQueuedTombstones()
}

// verifyOutput fails the store if another program has unlinked or truncated output, whose originals are about to be discarded.
func (c *Catalog) verifyOutput(output *segment) error {
	info, err := c.disk.fs.Stat(output.name)
	if expectedBytes := output.computeFileBytes(); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size < expectedBytes {
		return c.disk.fail(fmt.Errorf("%s is missing or truncated: it has %d bytes, expected %d", output.name, info.Size, expectedBytes))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output.stamp = info.ComputeStamp()
	return nil
}
