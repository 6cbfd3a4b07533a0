package voting

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// SampleSize is the number of complete members whose records spare a comparison the rest of the group. Of these,
// quorum.MaxMissing may have missed a write, and one more may have given a receipt and deny the record.
const SampleSize = quorum.Intersecting + 1

// HasCompleteSample reports whether the comparison may end without asking the other members of the group.
// An entrant does not count, because a dishonest one lacks a record in addition to those that missed its write.
// Evaluate decides the outcome in either case, and takes the unasked members for silent.
func (s *Survey) HasCompleteSample() bool {
	count := 0
	for index := range s.Sources {
		source := &s.Sources[index]
		if source.Report.Disk == DiskComplete && s.Group.Contains(source.Position) && !s.isEntrant(source.Position) {
			count++
		}
	}
	return count >= SampleSize
}
