package store

import "slices"

// resolveDuplicates indexes one copy, intact if there is one, of each key that is in two segments.
// It discards the other only if the indexed one is intact, and returns the copies that it kept in that case.
func (l *segmentLoader) resolveDuplicates() (resolved []indexEntry) {
	isIntact := func(entry indexEntry) bool {
		_, err := l.readCopy(l.getSegment(entry.segment), entry, checkHash)
		return err == nil
	}
	for _, displaced := range l.duplicates {
		preferred, owner := l.findCopy(displaced.key)
		other := displaced
		if owner.kind != kindSorted && l.getSegment(displaced.segment).kind == kindSorted {
			preferred, other = other, preferred // This completes an interrupted rewrite.
		}
		mayDiscard := isIntact(preferred)
		if !mayDiscard && isIntact(other) {
			preferred, other, mayDiscard = other, preferred, true
		}
		if l.indexCopy(preferred); mayDiscard {
			l.discardCopy(other.location)
			resolved = append(resolved, preferred)
		} else {
			holder := l.getSegment(other.segment)
			holder.setUnreadable(holder.unreadable.add(other.getExtent()))
		}
	}
	return resolved
}

// moveResolvedCopies moves those of resolved that are still indexed to new segments, as far as there is room. A key is also in two segments
// if the log has lost the tombstone of one copy. That may be the copy that was kept, and the complete log may be put back.
func (s *Store) moveResolvedCopies(resolved []indexEntry) {
	s.mutex.RLock()
	resolved = slices.DeleteFunc(resolved, func(entry indexEntry) bool { return !s.isIndexed(entry) })
	s.mutex.RUnlock()
	sortByKey(resolved)
	job := &rewriteJob{isCompaction: true, outputBytes: 4 * s.options.SegmentBytes}
	for resolved = slices.Compact(resolved); len(resolved) > 0 && s.checkWritable() == nil; {
		entries := resolved[:countWithinBudget(resolved, job.outputBytes)]
		if sumSizes(entries) > (&rewriter{Store: s}).measureSpareBytes(s.account.GetScratchBytes()) {
			return
		}
		_, _ = s.moveEntries(entries, job) // After an error the entries stay indexed where they are.
		resolved = resolved[len(entries):]
	}
}
