package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// One member lists a record and cannot supply it. The other sources complete the cell, so only the unfetchable key prevents the vote.
func TestUnfetchableKeyInACompleteCellIsNotVotedAbsent(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "one lister", guardMemberCount, func(f *guardFixture) {
		voter, listed := f.nearest[0], f.createRecordInGroup()
		f.stopNode(voter, false)
		f.callHandler(f.getFarthest(), f.nearest[1], f.buildWrite(listed.Record))
		for _, m := range f.nearest {
			f.replaceReplies(wire.MethodFetch, m, wire.StatusOK.NewReply())
		}
		f.restartAndSettle(voter)
		answer := f.requestSummary(voter, listed.Key)
		f.require(answer.Report.Disk == voting.DiskComplete && slices.Contains(answer.Unfetchable, listed.Key), "%v answers %+v, expected a complete cell with the unfetchable key", voter, answer)
		f.requireVoteInReply(f.callHandler(f.getFarthest(), voter, f.buildRead(listed.Key)), false, absentVote)
	})
}
