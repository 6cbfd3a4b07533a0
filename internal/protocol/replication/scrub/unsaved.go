package scrub

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// A copy that gives read errors may be intact, so a leaver waits for it unless its record was never saved.
// A read cannot show that, because no member votes absent on a key that the leaver lists.

// unsavedCopyTimeout is how long a leaver waits for the read errors of such a copy to end. It scales with the hour.
const unsavedCopyTimeout = time.Hour

// isUnsavedCopyDue reports whether the node is leaving, has failed to read key for unsavedCopyTimeout since failingSince, and the record is not saved.
func (s *Replacer) isUnsavedCopyDue(key record.Key, failingSince sched.Instant) bool {
	localState := s.Membership.GetLocalState()
	if localState.Self.GetState() != identity.StateLeaving || failingSince == 0 || s.Runtime.Now().Sub(failingSince) < s.Network.Scale(unsavedCopyTimeout) {
		return false
	}
	group, results := localState.Ring.FindGroup(key), sched.NewQueue[summary.Result](s.Runtime)
	members := localState.GetMembers(group)
	for _, member := range members {
		s.Summaries.Request(member, wire.SummaryQuery{Range: record.Span(key), Group: group.ComputeID(), PartCount: 1}, results.Push)
	}
	var answers []*wire.SummaryAnswer
	for range members {
		if result, _ := results.Pop(sched.Forever); result.Answer != nil {
			answers = append(answers, result.Answer)
		}
	}
	return isUnsaved(answers)
}

// isUnsaved reports whether answers, from distinct members of the group of one key, show that its record is not saved.
// Apart from the listed key they are absent votes, and at most quorum.MaxMissing complete members lack a saved record that has an intact copy.
func isUnsaved(answers []*wire.SummaryAnswer) bool {
	absentCount := 0
	for _, answer := range answers {
		if answer.Parts[0].Count > 0 {
			return false
		} else if answer.Agrees && answer.Report.Disk == voting.DiskComplete {
			absentCount++
		}
	}
	return absentCount >= quorum.Absent
}
