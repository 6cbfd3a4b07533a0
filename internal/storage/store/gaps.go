package store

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
