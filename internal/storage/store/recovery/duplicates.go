package recovery

import "github.com/fenwick-commons/fenwick/internal/storage/store/segment"

// resolveDuplicates indexes one copy, intact if there is one, of each key that is in two segments.
// It discards the other only if the indexed one is intact.
func (l *segmentLoader) resolveDuplicates() {
	isIntact := func(entry segment.Entry) bool {
		_, err := l.files.ReadCopy(&l.catalog.GetSegment(entry.Segment).File, entry, segment.CheckHash)
		return err == nil
	}
	for _, displaced := range l.duplicates {
		preferred, owner := l.catalog.FindCopy(displaced.Key)
		other := displaced
		if owner.Kind != segment.KindSorted && l.catalog.GetSegment(displaced.Segment).Kind == segment.KindSorted {
			preferred, other = other, preferred // This completes an interrupted rewrite.
		}
		mayDiscard := isIntact(preferred)
		if !mayDiscard && isIntact(other) {
			preferred, other, mayDiscard = other, preferred, true
		}
		l.catalog.KeepCopy(preferred, other, mayDiscard)
	}
}
