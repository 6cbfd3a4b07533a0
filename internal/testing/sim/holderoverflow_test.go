package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestFullMemberBoundsItsFormerHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		full := f.nearest[0]
		free := fillers["filesystem"](f, full)
		refused := f.writeRefusedRecords(4, full)
		for index := range voting.MaxFormerHolderCount + 1 {
			position := placement.Position(refused.Key)
			position[len(position)-2], position[len(position)-1] = byte(index>>8), byte(index)
			leaver := f.impair(f.admitMember(position))[0]
			leaver.isRetired = true
			f.announceState(leaver, identity.StateLeaving, full)
			f.announceState(leaver, identity.StateDeparted, full)
			if index%64 == 0 { // The other members resolve their former holders meanwhile.
				f.sleep(f.networkFile.DepartureTimeout())
			}
		}
		f.sleep(2 * f.networkFile.DepartureTimeout())
		report := f.requestSummary(full, refused.Key).Report
		f.require(len(report.FormerHolders) <= voting.MaxFormerHolderCount && report.Disk == voting.DiskSuspect,
			"%v reports %d former holders and Disk = %d, expected a valid count and DiskSuspect", full, len(report.FormerHolders), report.Disk)
		f.requireVote(full, true, proofVote, absentVote)
		free()
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.require(f.requestSummary(full, refused.Key).Report.Disk == voting.DiskComplete, "%v is not complete although it has space", full)
	})
}

// The survivors send the same messages as in TestKnownBugTwoFullMembersBesideThreeLosses, but only evicted members have the record.
func TestLyingSuccessorsBesideFullMembersHideNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		lost := f.destroyBesideFullMembers(2)
		liars := slices.Clone(f.nearest[5:groupSize])
		for _, m := range liars {
			f.installDouble(m, f.claimContinuity)
		}
		for _, m := range lost {
			f.setActive(m, false)
		}
		f.waitForEvictions(f.getFarthest(), lost)
		f.sleep(2 * f.networkFile.DepartureTimeout())
		err := f.readThrough(f.getFarthest(), f.saved.Key)
		f.require(!errors.Is(err, api.ErrNotFound), "the read of a saved record returned %v", err)
		f.require(slices.ContainsFunc(liars, func(m *member) bool { return m.forgedKeys.Contains(f.saved.Key) }), "no liar was asked about the record")
	})
}
