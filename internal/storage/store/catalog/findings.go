package catalog

import (
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// The functions of this file apply what a recovery has found in the segment files.

// Findings is what Open has learned about one segment from its file and the log. The fields are those of Segment.
type Findings struct {
	*segment.File
	DataEnd                  uint32
	FooterSpans              []segment.Extent
	ChargedBytes             int64
	Cataloged                Entry
	Gaps                     GapSet
	Truncated                TruncatedTail
	UnloggedGaps, Unreadable segment.ExtentSet
	Dead                     segment.DeadSpace
	Stamp, LoggedStamp       vfs.Stamp

	HasKnownLoss, IsRecovered, MayBeTruncated, IsScanned bool
	// IsPunched reports that the holes of Dead take no space.
	IsPunched bool
}

// AdoptFindings initializes g, a result of AddSegments that has no indexed copy yet.
func (c *Catalog) AdoptFindings(g *Segment, found *Findings) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	g.dataEnd, g.footerSpans, g.chargedBytes, g.dead = found.DataEnd, found.FooterSpans, found.ChargedBytes, found.Dead
	g.cataloged, g.truncated, g.unloggedGaps = found.Cataloged, found.Truncated, found.UnloggedGaps
	g.stamp, g.loggedStamp = found.Stamp, found.LoggedStamp
	g.hasKnownLoss, g.isRecovered, g.mayBeTruncated, g.isScanned = found.HasKnownLoss, found.IsRecovered, found.MayBeTruncated, found.IsScanned
	g.setGaps(found.Gaps)
	g.setUnreadable(found.Unreadable)
	if found.IsPunched {
		g.punched, g.punchedBytes = found.Dead.Holes, found.Dead.HoleBytes
	}
}

// LogEntry durably appends a catalog entry for the segment owner, which is being loaded.
func (c *Catalog) LogEntry(owner segment.Salt, entry Entry) error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	return c.writeLogRecords(appendCatalogEntry(nil, owner, entry))
}

// RequestCheckpoint has the next CheckpointLog rewrite the log.
func (c *Catalog) RequestCheckpoint() {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	c.isCheckpointDue = true
}

// IndexLoadedCopies indexes entries, and returns the copies that they displace. KeepCopy decides about each of those.
func (c *Catalog) IndexLoadedCopies(entries []segment.Entry) (displaced []segment.Entry) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	for _, entry := range entries {
		if replaced, isReplacement := c.indexCopy(entry); isReplacement {
			displaced = append(displaced, replaced)
		}
	}
	return displaced
}

// KeepCopy indexes preferred. Without mayDiscard, its duplicate other counts as unreadable, and so keeps its space.
func (c *Catalog) KeepCopy(preferred, other segment.Entry, mayDiscard bool) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	if c.indexCopy(preferred); mayDiscard {
		c.discardCopy(other.Location)
	} else {
		holder := c.GetSegment(other.Segment)
		holder.setUnreadable(holder.unreadable.Add(other.GetExtent()))
	}
}

// ReloadedGap is the result of a successful scan of data that Open could not read.
type ReloadedGap struct {
	// Gap is an element of the segment's unreadable data, which the scan has covered up to ScannedEnd.
	Gap        segment.Extent
	ScannedEnd uint32
	Entries    []segment.Entry
	// Found is the scanned data outside the entries, and trailer the part of it that never held an entry.
	Found, Trailer segment.ExtentSet
}

// AdoptReloadedGap indexes the durable entries of reloaded, and adds the rest of its data to the gaps of owner.
func (c *Catalog) AdoptReloadedGap(owner *Segment, reloaded ReloadedGap) {
	gap, found := reloaded.Gap, reloaded.Found
	for index := range reloaded.Entries {
		reloaded.Entries[index].Segment = owner.ID
	}
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.IndexDurableCopies(reloaded.Entries)
	c.Mutex.Lock()
	if owner.setUnreadable(owner.unreadable.Subtract(segment.ExtentSet{gap})); gap.End == segment.MaxFileSize {
		owner.dataEnd, owner.truncated = reloaded.ScannedEnd, FindTruncatedTail(reloaded.ScannedEnd, owner.cataloged, nil, owner.gaps)
	}
	restored := owner.gaps.GetExtents().Intersect(segment.ExtentSet{gap}.Subtract(found))
	gaps := owner.gaps.AddTorn(reloaded.Trailer).AddGaps(found, owner.cataloged, owner.hasKnownLoss)
	owner.setGaps(gaps.RestrictTo(gaps.GetExtents().Subtract(restored)))
	c.isCheckpointDue = c.isCheckpointDue || len(restored) > 0
	owner.unloggedGaps = owner.unloggedGaps.Add(owner.cataloged.SelectTornData(found)...)
	dead := found.Subtract(gaps.Lost)
	owner.pendingDeadBytes += dead.GetLength()
	c.Mutex.Unlock()
	c.addDeadExtents(owner, dead)
	c.signals.NotifyCompactor()
}

// MarkRestored records that the lost data of source has intact entries again. The file then stays until the next Open.
func (c *Catalog) MarkRestored(source *Segment) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	source.isRestored = true
}

// CompleteSalvage adds lost, the lost gaps of source, to its dead space. Their salvage file must be durable.
func (c *Catalog) CompleteSalvage(source *Segment, lost segment.ExtentSet) {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.Mutex.Lock()
	source.isSalvaged = true
	source.pendingDeadBytes += lost.GetLength()
	c.isCheckpointDue = true // The log may lack a gap that the reloader has found.
	c.Mutex.Unlock()
	c.addDeadExtents(source, lost)
	c.signals.NotifyCompactor()
}
