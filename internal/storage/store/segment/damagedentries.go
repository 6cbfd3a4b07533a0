package segment

import "github.com/fenwick-commons/fenwick/internal/core/record"

// AddDamagedEntries lists the damaged entries that a dropped footer would have named, in the content of a file without one.
// The entries of that sealed segment end at dataEnd. It leaves the data in explained alone, and any other gap remains a loss.
func (p *Parser) AddDamagedEntries(content *Content, dataEnd uint32, explained ExtentSet) {
	intactCount := len(p.Entries)
	for _, gap := range p.FindGaps(dataEnd).Subtract(explained) {
		for gap.GetLength() >= EntryHeaderSize {
			entry, isIdentified := p.identifyDamagedEntry(gap)
			if !isIdentified {
				break
			}
			p.Entries, gap.Start = append(p.Entries, entry), entry.GetExtent().End
		}
	}
	if len(p.Entries) > intactCount {
		SortByOffset(p.Entries)
		content.Entries, content.DataEnd = p.Entries, GetSpan(p.Entries).End
		content.Dead = p.FindGaps(content.DataEnd)
	}
}

// identifyDamagedEntry returns the entry at the start of gap, flagged as damaged, if its header or its data still gives its key and size.
// It returns false for a blank sector, which an incomplete copy of the file or a hole can explain.
func (p *Parser) identifyDamagedEntry(gap Extent) (entry Entry, isIdentified bool) {
	header := [EntryHeaderSize]byte(p.Read(Extent{gap.Start, gap.Start + EntryHeaderSize}))
	data := Extent{gap.Start + EntryHeaderSize, gap.End}
	key, size, isValid := p.Salt.parseEntryHeader(header[:], gap.Start)
	if isValid {
		isIdentified = int64(size) <= data.GetLength() &&
			isDamagedData(p.Read(Extent{data.Start, data.Start + size}), data.Start, key, byteOrder.Uint32(header[12:]))
	} else if data.GetLength() <= record.MaxSize && !hasBlankSector(header[:], gap.Start) {
		// The data must hash to the header's key, or reproduce its checksum.
		stored := record.Record{Data: p.Read(data)}
		stored.Key = record.ComputeKey(stored.Data)
		key, size = stored.Key, uint32(len(stored.Data))
		isIdentified = key == record.Key(header[16:]) || byteOrder.Uint64(p.Salt.AppendEntryHeader(nil, gap.Start, stored)) == byteOrder.Uint64(header[:])
	}
	return Entry{key, Location{Offset: gap.Start, sizeAndFlags: size | damagedFlag}}, isIdentified
}
