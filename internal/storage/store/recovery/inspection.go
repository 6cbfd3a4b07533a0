package recovery

import (
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// Inspection is the result of LoadReadOnly.
type Inspection struct{ loader segmentLoader }

// LoadReadOnly is RecoverDirectory without a modification, for the directory that has names. It leaves the duplicates unresolved.
func (r *Recovery) LoadReadOnly(names []string) (*Inspection, error) {
	log, err := r.catalog.ReadLog(names)
	if err != nil {
		return nil, err
	}
	loader := segmentLoader{Recovery: r, logContent: log}
	for _, current := range r.catalog.AddSegments(names) {
		if err := loader.loadSegment(current, cachedFooter{}); err != nil {
			return nil, err
		}
	}
	loader.indexBatch()
	return &Inspection{loader}, nil
}

// GetOpenError returns the errors of the segments that could not be opened.
func (i *Inspection) GetOpenError() error { return i.loader.openErr }

// ResolveDuplicateCopies indexes an intact copy of each key that has one.
func (i *Inspection) ResolveDuplicateCopies() { i.loader.resolveDuplicates() }

// CountDuplicates returns, for each key with several intact copies, their number less one.
func (i *Inspection) CountDuplicates() map[record.Key]int {
	loader, counts := &i.loader, map[record.Key]int{}
	copies, hasIntactCopy := map[segment.Location]segment.Entry{}, map[record.Key]bool{}
	for _, displaced := range loader.duplicates {
		indexed, _ := loader.catalog.FindCopy(displaced.Key)
		copies[indexed.Location], copies[displaced.Location] = indexed, displaced
	}
	for _, entry := range copies {
		if _, err := loader.files.ReadCopy(&loader.catalog.GetSegment(entry.Segment).File, entry, segment.CheckHash); err == nil && hasIntactCopy[entry.Key] {
			counts[entry.Key]++
		} else if err == nil {
			hasIntactCopy[entry.Key] = true
		}
	}
	return counts
}
