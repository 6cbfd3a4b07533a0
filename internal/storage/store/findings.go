package store

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// The functions of this file apply what a recovery has found in the segment files.

// findings is what Open has learned about one segment from its file and the log. The fields are those of Segment.
type findings struct {
	*segmentFile
	dataEnd                  uint32
	footerSpans              []extent
	chargedBytes             int64
	cataloged                catalogEntry
	gaps                     gapSet
	truncated                truncatedTail
	unloggedGaps, unreadable extentSet
	dead                     deadSpace
	stamp, loggedStamp       vfs.Stamp

	hasKnownLoss, isRecovered, mayBeTruncated, isScanned bool
	// isPunched reports that the holes of Dead take no space.
	isPunched bool
}

// adoptFindings initializes g, a result of AddSegments that has no indexed copy yet.
func (c *Catalog) adoptFindings(g *segment, found *findings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	g.dataEnd, g.footerSpans, g.chargedBytes, g.dead = found.dataEnd, found.footerSpans, found.chargedBytes, found.dead
	g.cataloged, g.truncated, g.unloggedGaps = found.cataloged, found.truncated, found.unloggedGaps
	g.stamp, g.loggedStamp = found.stamp, found.loggedStamp
	g.hasKnownLoss, g.isRecovered, g.mayBeTruncated, g.isScanned = found.hasKnownLoss, found.isRecovered, found.mayBeTruncated, found.isScanned
	g.setGaps(found.gaps)
	g.setUnreadable(found.unreadable)
	if found.isPunched {
		g.punched, g.punchedBytes = found.dead.holes, found.dead.holeBytes
	}
}

// logEntry durably appends a catalog entry for the segment owner, which is being loaded.
func (c *Catalog) logEntry(owner salt, entry catalogEntry) error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	return c.writeLogRecords(appendCatalogEntry(nil, owner, entry))
}

// requestCheckpoint has the next CheckpointLog rewrite the log.
func (c *Catalog) requestCheckpoint() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCheckpointDue = true
}

// indexLoadedCopies indexes entries, and returns the copies that they displace. KeepCopy decides about each of those.
func (c *Catalog) indexLoadedCopies(entries []indexEntry) (displaced []indexEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range entries {
		if replaced, isReplacement := c.indexCopy(entry); isReplacement {
			displaced = append(displaced, replaced)
		}
	}
	return displaced
}

// keepCopy indexes preferred. Without mayDiscard, its duplicate other counts as unreadable, and so keeps its space.
func (c *Catalog) keepCopy(preferred, other indexEntry, mayDiscard bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.indexCopy(preferred); mayDiscard {
		c.discardCopy(other.location)
	} else {
		holder := c.getSegment(other.segment)
		holder.setUnreadable(holder.unreadable.add(other.getExtent()))
	}
}

// reloadedGap is the result of a successful scan of data that Open could not read.
type reloadedGap struct {
	// gap is an element of the segment's unreadable data, which the scan has covered up to scannedEnd.
	gap        extent
	scannedEnd uint32
	entries    []indexEntry
	// found is the scanned data outside the entries, and trailer the part of it that never held an entry.
	found, trailer extentSet
}

// adoptReloadedGap indexes the durable entries of reloaded, and adds the rest of its data to the gaps of owner.
func (c *Catalog) adoptReloadedGap(owner *segment, reloaded reloadedGap) {
	gap, found := reloaded.gap, reloaded.found
	for index := range reloaded.entries {
		reloaded.entries[index].segment = owner.id
	}
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.indexDurableCopies(reloaded.entries)
	c.mutex.Lock()
	if owner.setUnreadable(owner.unreadable.subtract(extentSet{gap})); gap.end == maxFileSize {
		owner.dataEnd, owner.truncated = reloaded.scannedEnd, findTruncatedTail(reloaded.scannedEnd, owner.cataloged, nil, owner.gaps)
	}
	restored := owner.gaps.getExtents().intersect(extentSet{gap}.subtract(found))
	gaps := owner.gaps.addTorn(reloaded.trailer).addGaps(found, owner.cataloged, owner.hasKnownLoss)
	owner.setGaps(gaps.restrictTo(gaps.getExtents().subtract(restored)))
	c.isCheckpointDue = c.isCheckpointDue || len(restored) > 0
	owner.unloggedGaps = owner.unloggedGaps.add(owner.cataloged.selectTornData(found)...)
	dead := found.subtract(gaps.lost)
	owner.pendingDeadBytes += dead.getLength()
	c.mutex.Unlock()
	c.addDeadExtents(owner, dead)
	c.signals.notifyCompactor()
}

// markRestored records that the lost data of source has intact entries again. The file then stays until the next Open.
func (c *Catalog) markRestored(source *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	source.isRestored = true
}

// completeSalvage adds lost, the lost gaps of source, to its dead space. Their salvage file must be durable.
func (c *Catalog) completeSalvage(source *segment, lost extentSet) {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.mutex.Lock()
	source.isSalvaged = true
	source.pendingDeadBytes += lost.getLength()
	c.isCheckpointDue = true // The log may lack a gap that the reloader has found.
	c.mutex.Unlock()
	c.addDeadExtents(source, lost)
	c.signals.notifyCompactor()
}
