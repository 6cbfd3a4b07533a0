package store

import "github.com/fenwick-commons/fenwick/internal/core/record"

// inspection is the result of LoadReadOnly.
type inspection struct{ loader segmentLoader }

// loadReadOnly is RecoverDirectory without a modification, for the directory that has names. It leaves the duplicates unresolved.
func (r *Recovery) loadReadOnly(names []string) (*inspection, error) {
	log, err := r.catalog.readLog(names)
	if err != nil {
		return nil, err
	}
	loader := segmentLoader{Recovery: r, logContent: log}
	for _, current := range r.catalog.addSegments(names) {
		if err := loader.loadSegment(current, cachedFooter{}); err != nil {
			return nil, err
		}
	}
	loader.indexBatch()
	return &inspection{loader}, nil
}

// getOpenError returns the errors of the segments that could not be opened.
func (i *inspection) getOpenError() error { return i.loader.openErr }

// resolveDuplicateCopies indexes an intact copy of each key that has one.
func (i *inspection) resolveDuplicateCopies() { i.loader.resolveDuplicates() }

// countDuplicates returns, for each key with several intact copies, their number less one.
func (i *inspection) countDuplicates() map[record.Key]int {
	loader, counts := &i.loader, map[record.Key]int{}
	copies, hasIntactCopy := map[location]indexEntry{}, map[record.Key]bool{}
	for _, displaced := range loader.duplicates {
		indexed, _ := loader.catalog.findCopy(displaced.key)
		copies[indexed.location], copies[displaced.location] = indexed, displaced
	}
	for _, entry := range copies {
		if _, err := loader.files.readCopy(&loader.catalog.getSegment(entry.segment).segmentFile, entry, checkHash); err == nil && hasIntactCopy[entry.key] {
			counts[entry.key]++
		} else if err == nil {
			hasIntactCopy[entry.key] = true
		}
	}
	return counts
}
