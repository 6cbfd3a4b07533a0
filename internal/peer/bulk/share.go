package bulk

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// maxShareBytes is the largest key range that a store keeps readable at 4 MiB per seek.
const maxShareBytes = 256 << 20

type job struct {
	Job
	// shares wait for a source, and activeCount others are in a fetch or a batch.
	shares      []*share
	activeCount int
	isStopped   bool
	result      Result
	done        sched.Signal
}

// share is a run of a job's entries that goes to one source, which can then read it in its own disk order.
type share struct {
	job       *job
	entries   []record.Entry
	byteCount int
	// owner is nil, or the source of the previous batch.
	owner *source
	// tried has the sources that lack the entries or have failed, and overdue those whose fetch was withdrawn. A second fetch from one of those is awaited.
	tried, overdue []*source
	isDenied       bool
	// isExclusive follows a wrong batch from several sources, and limits a batch to one.
	isExclusive bool
}

func splitIntoShares(whole *job) (shares []*share) {
	for rest := (&share{job: whole}).derive(whole.Entries); len(rest.entries) > 0; {
		shares = append(shares, rest)
		rest = rest.splitOff(rest.byteCount / (rest.byteCount/maxShareBytes + 1))
	}
	return shares
}

// derive returns a share of entries that has the history of s and no owner.
func (s *share) derive(entries []record.Entry) *share {
	return &share{
		job: s.job, entries: entries, byteCount: record.SumSizes(entries),
		tried: slices.Clone(s.tried), overdue: slices.Clone(s.overdue), isDenied: s.isDenied, isExclusive: s.isExclusive,
	}
}

// splitOff leaves s with its first keptBytes, and at least one entry, and returns the remainder.
func (s *share) splitOff(keptBytes int) *share {
	keys, byteCount := record.TakeBatch(s.entries, keptBytes)
	rest := s.derive(s.entries[len(keys):])
	s.entries, s.byteCount = s.entries[:len(keys):len(keys)], byteCount
	return rest
}

// selectNeeded returns the entries of s that the job still needs.
func (s *share) selectNeeded() *share {
	return s.derive(slices.DeleteFunc(slices.Clone(s.entries), func(entry record.Entry) bool { return !s.job.IsNeeded(entry.Key) }))
}

// noteFailure records that failed has not answered for the entries.
func (s *share) noteFailure(failed *source) {
	s.tried, s.owner = append(s.tried, failed), nil
}

// noteDenial records that denier has answered without the entries.
func (s *share) noteDenial(denier *source) {
	s.noteFailure(denier)
	s.isDenied = s.isDenied || denier.member.Position() == s.job.Lister.Position()
}

// enqueue makes s the next share of its job.
func (s *share) enqueue() {
	if len(s.entries) > 0 && !s.job.isStopped {
		s.job.shares = slices.Insert(s.job.shares, 0, s)
	}
}

// abandon removes a waiting share for which no source is left.
func (s *share) abandon() {
	s.job.shares = removeItem(s.job.shares, s)
	for _, entry := range s.selectNeeded().entries {
		if s.isDenied {
			s.job.result.Denied = append(s.job.result.Denied, entry.Key)
		} else {
			s.job.result.IsFailed = true
		}
	}
}
