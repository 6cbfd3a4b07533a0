package store

import "github.com/fenwick-commons/fenwick/internal/core/record"

// addDamagedEntries lists the damaged entries that a dropped footer would have named, in the content of a file without one.
// The entries of that sealed segment end at dataEnd. It leaves the data in explained alone, and any other gap remains a loss.
func (p *segmentParser) addDamagedEntries(content *segmentContent, dataEnd uint32, explained extentSet) {
	intactCount := len(p.entries)
	for _, gap := range p.findGaps(dataEnd).subtract(explained) {
		for gap.getLength() >= entryHeaderSize {
			entry, isIdentified := p.identifyDamagedEntry(gap)
			if !isIdentified {
				break
			}
			p.entries, gap.start = append(p.entries, entry), entry.getExtent().end
		}
	}
	if len(p.entries) > intactCount {
		sortByOffset(p.entries)
		content.entries, content.dataEnd = p.entries, getSpan(p.entries).end
		content.dead = p.findGaps(content.dataEnd)
	}
}

// identifyDamagedEntry returns the entry at the start of gap, flagged as damaged, if its header or its data still gives its key and size.
// It returns false for a blank sector, which an incomplete copy of the file or a hole can explain.
func (p *segmentParser) identifyDamagedEntry(gap extent) (entry indexEntry, isIdentified bool) {
	header := [entryHeaderSize]byte(p.read(extent{gap.start, gap.start + entryHeaderSize}))
	data := extent{gap.start + entryHeaderSize, gap.end}
	key, size, isValid := p.salt.parseEntryHeader(header[:], gap.start)
	if isValid {
		isIdentified = int64(size) <= data.getLength() &&
			isDamagedData(p.read(extent{data.start, data.start + size}), data.start, key, byteOrder.Uint32(header[12:]))
	} else if data.getLength() <= record.MaxSize && !hasBlankSector(header[:], gap.start) {
		// The data must hash to the header's key, or reproduce its checksum.
		stored := record.Record{Data: p.read(data)}
		stored.Key = record.ComputeKey(stored.Data)
		key, size = stored.Key, uint32(len(stored.Data))
		isIdentified = key == record.Key(header[16:]) || byteOrder.Uint64(p.salt.appendEntryHeader(nil, gap.start, stored)) == byteOrder.Uint64(header[:])
	}
	return indexEntry{key, location{offset: gap.start, sizeAndFlags: size | damagedFlag}}, isIdentified
}
