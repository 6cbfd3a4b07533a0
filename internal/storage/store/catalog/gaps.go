package catalog

import "github.com/fenwick-commons/fenwick/internal/storage/store/segment"

// GapSet is the data of a segment in which a scan found no intact entry, and which no tombstone covers.
// Its log records only keep the next Open from reporting a loss. That Open scans the data again, because the file may have been restored.
type GapSet struct {
	// torn may be freed: it is a write that a crash interrupted, follows the last entry, or lies under a corrected tombstone.
	torn segment.ExtentSet
	// Lost may hold parts of acknowledged records, so it is freed only after a salvage file has its bytes.
	Lost segment.ExtentSet
}

func (g GapSet) GetExtents() segment.ExtentSet { return g.torn.Add(g.Lost...) }

// RestrictTo returns the part of g that lies in extents.
func (g GapSet) RestrictTo(extents segment.ExtentSet) GapSet {
	return GapSet{g.torn.Intersect(extents), g.Lost.Intersect(extents)}
}

// AddTorn returns g with the part of extents that is not lost.
func (g GapSet) AddTorn(extents segment.ExtentSet) GapSet {
	return GapSet{g.torn.Add(extents...).Subtract(g.Lost), g.Lost}
}

// AddGaps returns g with the found data. New data counts as torn only after the end of cataloged, and only without hasKnownLoss.
func (g GapSet) AddGaps(found segment.ExtentSet, cataloged Entry, hasKnownLoss bool) GapSet {
	if found = found.Subtract(g.GetExtents()); !hasKnownLoss {
		g.torn = g.torn.Add(cataloged.SelectTornData(found)...)
	}
	return GapSet{g.torn, g.Lost.Add(found.Subtract(g.torn)...)}
}

// TruncatedTail explains the cataloged data after the end of a segment. A checkpoint keeps it, because the complete file may be put back.
type TruncatedTail struct {
	Tombstones segment.ExtentSet
	Gaps       GapSet
}

// FindTruncatedTail returns the part of tombstones and known from dataEnd on. Cataloged data outside both is lost.
func FindTruncatedTail(dataEnd uint32, cataloged Entry, tombstones segment.ExtentSet, known GapSet) TruncatedTail {
	missing := segment.ExtentSet{}.Append(segment.Extent{Start: dataEnd, End: cataloged.DataEnd}).Subtract(tombstones)
	return TruncatedTail{tombstones.Subtract(segment.ExtentSet{}.Append(segment.Extent{Start: 0, End: dataEnd})), known.AddGaps(missing, cataloged, true).RestrictTo(missing)}
}

func appendGaps(buffer []byte, owner segment.Salt, gaps GapSet) []byte {
	return appendExtents(appendExtents(buffer, logTornGap, owner, gaps.torn), logLostGap, owner, gaps.Lost)
}

// lacksLostGaps reports whether loaded has lost data that c does not list.
func (c LogContent) lacksLostGaps(loaded *Segment) bool {
	return len(loaded.gaps.Lost.Add(loaded.truncated.Gaps.Lost...).Subtract(c.GetGaps(loaded.Salt).Lost)) > 0
}

// setGaps replaces g.gaps, whose lost data no rewrite moves. The caller holds the mutex and that of the log.
func (g *Segment) setGaps(gaps GapSet) {
	g.gaps, g.pinnedCount = gaps, g.pinnedCount+int64(len(gaps.Lost)-len(g.gaps.Lost))
}
