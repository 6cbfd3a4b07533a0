package store

// resolveDuplicates indexes one copy, intact if there is one, of each key that is in two segments.
// It discards the other only if the indexed one is intact.
func (l *segmentLoader) resolveDuplicates() {
	isIntact := func(entry indexEntry) bool {
		_, err := l.files.readCopy(&l.catalog.getSegment(entry.segment).segmentFile, entry, checkHash)
		return err == nil
	}
	for _, displaced := range l.duplicates {
		preferred, owner := l.catalog.findCopy(displaced.key)
		other := displaced
		if owner.kind != kindSorted && l.catalog.getSegment(displaced.segment).kind == kindSorted {
			preferred, other = other, preferred // This completes an interrupted rewrite.
		}
		mayDiscard := isIntact(preferred)
		if !mayDiscard && isIntact(other) {
			preferred, other, mayDiscard = other, preferred, true
		}
		l.catalog.keepCopy(preferred, other, mayDiscard)
	}
}
