package store

import (
	"bytes"
	"slices"
)

// gapSet is the data of a segment in which a scan found no intact entry, and which no tombstone covers.
// Its log records only keep the next Open from reporting a loss. That Open scans the data again, because the file may have been restored.
type gapSet struct {
	// torn may be freed: it is a write that a crash interrupted, follows the last entry, or lies under a corrected tombstone.
	torn extentSet
	// lost may hold parts of acknowledged records, so it is freed only after a salvage file has its bytes.
	lost extentSet
}

func (g gapSet) getExtents() extentSet { return g.torn.add(g.lost...) }

// restrictTo returns the part of g that lies in extents.
func (g gapSet) restrictTo(extents extentSet) gapSet {
	return gapSet{g.torn.intersect(extents), g.lost.intersect(extents)}
}

// addTorn returns g with the part of extents that is not lost.
func (g gapSet) addTorn(extents extentSet) gapSet {
	return gapSet{g.torn.add(extents...).subtract(g.lost), g.lost}
}

// addGaps returns g with the found data. New data counts as torn only after the end of cataloged, and only without hasKnownLoss.
func (g gapSet) addGaps(found extentSet, cataloged catalogEntry, hasKnownLoss bool) gapSet {
	if found = found.subtract(g.getExtents()); !hasKnownLoss {
		g.torn = g.torn.add(cataloged.selectTornData(found)...)
	}
	return gapSet{g.torn, g.lost.add(found.subtract(g.torn)...)}
}

// truncatedTail explains the cataloged data after the end of a segment. A checkpoint keeps it, because the complete file may be put back.
type truncatedTail struct {
	tombstones extentSet
	gaps       gapSet
}

// findTruncatedTail returns the part of tombstones and known from dataEnd on. Cataloged data outside both is lost.
func findTruncatedTail(dataEnd uint32, cataloged catalogEntry, tombstones extentSet, known gapSet) truncatedTail {
	missing := extentSet{}.append(extent{dataEnd, cataloged.dataEnd}).subtract(tombstones)
	return truncatedTail{tombstones.subtract(extentSet{}.append(extent{0, dataEnd})), known.addGaps(missing, cataloged, true).restrictTo(missing)}
}

func appendGaps(buffer []byte, owner salt, gaps gapSet) []byte {
	return appendExtents(appendExtents(buffer, logTornGap, owner, gaps.torn), logLostGap, owner, gaps.lost)
}

// lacksLostGaps reports whether loaded has lost data that c does not list.
func (c logContent) lacksLostGaps(loaded *segment) bool {
	return len(loaded.gaps.lost.add(loaded.truncated.gaps.lost...).subtract(c.getGaps(loaded.salt).lost)) > 0
}

// setGaps replaces g.gaps, whose lost data no rewrite moves. The caller holds the mutex and that of the log.
func (g *segment) setGaps(gaps gapSet) {
	g.gaps, g.pinnedCount = gaps, g.pinnedCount+int64(len(gaps.lost)-len(g.gaps.lost))
}

// classifyGaps sets the gap fields of loaded, a file of size bytes. It extends content to size if the tail of the file is lost data.
func (l *segmentLoader) classifyGaps(loaded *segment, content *segmentContent, size uint32) {
	tombstones, logged := l.logContent.getTombstones(loaded.salt), l.logContent.getGaps(loaded.salt)
	known := logged.addTorn(l.logContent.correctedTombstones[loaded.salt])
	addGaps := func(found extentSet) gapSet {
		return known.addGaps(found.subtract(tombstones), loaded.cataloged, loaded.hasKnownLoss)
	}
	if tail := (extent{content.dataEnd, max(size, loaded.cataloged.dataEnd)}); len(content.footerSpans) == 0 && tail.getLength() > 0 {
		if l.logContent.isUncataloged && loaded.kind != kindSorted && !loaded.cataloged.isListed { // Only a sorted segment has no torn writes.
			known = known.addTorn(extentSet{tail})
		}
		lost := addGaps(extentSet{tail}).lost.intersect(extentSet{tail})
		if len(lost) > 0 && (lost[0].start < loaded.cataloged.dataEnd || slices.ContainsFunc(lost, l.parser.mayHoldData)) {
			content.dataEnd, content.dead = size, content.dead.add(extent{tail.start, size})
		}
	}
	loaded.truncated = findTruncatedTail(content.dataEnd, loaded.cataloged, tombstones, known)
	found := content.dead.subtract(tombstones)
	loaded.setGaps(addGaps(found).restrictTo(found.add(content.unreadable...)))
	loaded.unloggedGaps = loaded.cataloged.selectTornData(found.subtract(logged.getExtents()))
	if slices.ContainsFunc(content.entries, overlapsAny(logged.getExtents())) { // Those log records would hide another loss of the entries.
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isCheckpointDue = true
	}
}

// overlapsAny returns a function that reports whether an entry overlaps extents.
func overlapsAny(extents extentSet) func(indexEntry) bool {
	return func(entry indexEntry) bool { return extents.overlaps(entry.getExtent()) }
}

// findTrailer returns the part of tail, which ends the file, that never held an entry: a footer, or only zeros after catalogedEnd.
func (p *segmentParser) findTrailer(tail extent, catalogedEnd uint32) extentSet {
	if dataEnd, isSealed := p.findFooter(tail.end); isSealed {
		return extentSet{}.append(extent{max(dataEnd, tail.start), tail.end})
	}
	if tail.start < catalogedEnd || p.mayHoldData(tail) {
		return nil
	}
	return extentSet{tail}
}

// mayHoldData reports whether span has a byte that is unreadable or not zero.
func (p *segmentParser) mayHoldData(span extent) bool {
	for span.getLength() > 0 {
		content := p.read(extent{span.start, span.start + uint32(min(span.getLength(), bufferSize))})
		if p.hasReadError || bytes.Count(content, []byte{0}) < len(content) {
			return true
		}
		span.start += uint32(len(content))
	}
	return false
}
