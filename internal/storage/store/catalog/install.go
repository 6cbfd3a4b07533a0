package catalog

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// InstallObserver is notified of the steps of InstallOutput, with the mutex held.
type InstallObserver struct {
	// OnMoved receives each original that its copy has replaced in the index.
	OnMoved func(original segment.Entry)
	// OnInstalled is called once the output is sealed or abandoned.
	OnInstalled func()
}

// InstallOutput gives output its final name, and replaces each of originals that is still indexed by its copy.
// It holds the log's mutex throughout, so that no removal commits between the check for removed originals and
// the switch of the index. Otherwise a crash could bring back the copy of a record whose removal was committed.
func (c *Catalog) InstallOutput(output *Segment, footerSpans []segment.Extent, originals, copies []segment.Entry, observer InstallObserver) error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.Mutex.Lock()
	output.state, output.dataEnd, output.footerSpans = StateInstalling, segment.GetSpan(copies).End, footerSpans
	c.addSegment(output)
	c.setCharge(output, output.ComputeFileBytes())
	c.Mutex.Unlock()

	isDiscarded := make([]bool, len(copies))
	c.UpdateInBatches(len(copies), func(index int) {
		copies[index].Segment = output.ID
		if isDiscarded[index] = !c.IsIndexed(originals[index]); isDiscarded[index] {
			c.discardCopy(copies[index].Location)
		}
	})
	err := c.writeQueuedTombstones()
	if err == nil {
		err = c.disk.Publish(output.Name)
	}
	if err == nil {
		err = c.verifyOutput(output)
	}
	c.UpdateInBatches(len(copies), func(index int) {
		switch {
		case isDiscarded[index]:
		case err == nil && c.IsIndexed(originals[index]):
			replaced, _ := c.indexCopy(copies[index])
			c.discardCopy(replaced.Location)
			observer.OnMoved(replaced)
		default:
			c.discardCopy(copies[index].Location)
		}
	})
	c.Mutex.Lock()
	output.state, output.isAbandoned = StateSealed, err != nil
	observer.OnInstalled()
	chargedBytes := output.chargedBytes
	if output.isAbandoned {
		output.chargedBytes = 0
	}
	c.Mutex.Unlock()
	if err != nil {
		return errors.Join(err, c.disk.DiscardTemporary(output.Name, chargedBytes))
	}
	return c.writeQueuedTombstones()
}

// verifyOutput fails the store if another program has unlinked or truncated output, whose originals are about to be discarded.
func (c *Catalog) verifyOutput(output *Segment) error {
	info, err := c.disk.FS.Stat(output.Name)
	if expectedBytes := output.ComputeFileBytes(); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size < expectedBytes {
		return c.disk.Fail(fmt.Errorf("%s is missing or truncated: it has %d bytes, expected %d", output.Name, info.Size, expectedBytes))
	}
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	output.stamp = info.ComputeStamp()
	return nil
}
