package recovery

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestAnswerCoversEveryPositionOfItsKey(t *testing.T) {
	shared := []placement.Position{{1}, {2}}
	snapshot := identity.Snapshot{SnapshotHeader: identity.SnapshotHeader{Generation: 1}}
	snapshot.Others, snapshot.SharedKeys = append([]placement.Position{{3}}, shared...), [][]placement.Position{shared}
	progress := NewProgress(&snapshot, 0, func(placement.Position) bool { return false })
	certificate := identity.Certificate{Position: shared[0]}
	if progress.AddMember(new(identity.NewRevocation(identity.DeriveKey(identity.Seed{}), certificate, identity.RevocationLost))); progress.UnansweredCount != 2 {
		t.Errorf("%d members are unanswered after the revocation of one position, expected 2", progress.UnansweredCount)
	}
	progress = NewProgress(&snapshot, 0, func(placement.Position) bool { return false })
	answer := identity.Member{Certificate: certificate, Incarnation: snapshot.Generation.GetFounderIncarnation() + 1, Sequence: 1, State: identity.StateJoining}
	if progress.AddMember(&answer); progress.UnansweredCount != 1 {
		t.Errorf("%d members are unanswered after the answer, expected only the other key", progress.UnansweredCount)
	}
}

// Members of aa26e3ce sign snapshots and write checkpoints without waiting for unlisted members.
func TestOnlyTheAuthorityEndsTheWaitForUnlistedMembers(t *testing.T) {
	snapshot := identity.Snapshot{SnapshotHeader: identity.SnapshotHeader{Generation: 1}}
	snapshot.Others, snapshot.MayOmitMembers = []placement.Position{{1}, {2}}, true
	progress := NewProgress(&snapshot, 0, func(placement.Position) bool { return false })
	progress.Finish()
	if unanswered := progress.ListFirstUnanswered(); !slices.Equal(unanswered, []placement.Position{identity.UnlistedPosition}) {
		t.Fatalf("%v are unanswered after the retirement, expected only the unlisted members", unanswered)
	}
	loss := identity.SilentLoss{Indexes: []int{len(snapshot.Others)}}.Sign(identity.DeriveKey(identity.Seed{}), &snapshot.SnapshotHeader)
	if !progress.ApplyLosses(identity.NewStatementSet([]identity.Statement{loss})) || len(progress.ListFirstUnanswered()) > 0 {
		t.Errorf("%v are unanswered after the declaration, expected none", progress.ListFirstUnanswered())
	}
	if progress.Finish(); len(progress.listed) > 0 {
		t.Errorf("%d positions are kept after the declaration, expected none", len(progress.listed))
	}
}
