package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestAnswerCoversEveryPositionOfItsKey(t *testing.T) {
	shared := []placement.Position{{1}, {2}}
	snapshot := identity.Snapshot{SnapshotHeader: identity.SnapshotHeader{Generation: 1}}
	snapshot.Others, snapshot.SharedKeys = append([]placement.Position{{3}}, shared...), [][]placement.Position{shared}
	progress := newRecoveryProgress(&snapshot, 0, func(placement.Position) bool { return false })
	certificate := identity.Certificate{Position: shared[0]}
	if progress.addMember(new(identity.NewRevocation(identity.DeriveKey(identity.Seed{}), certificate, identity.RevocationLost))); progress.unansweredCount != 2 {
		t.Errorf("%d members are unanswered after the revocation of one position, expected 2", progress.unansweredCount)
	}
	progress = newRecoveryProgress(&snapshot, 0, func(placement.Position) bool { return false })
	answer := identity.Member{Certificate: certificate, Incarnation: snapshot.Generation.GetFounderIncarnation() + 1, Sequence: 1, State: identity.StateJoining}
	if progress.addMember(&answer); progress.unansweredCount != 1 {
		t.Errorf("%d members are unanswered after the answer, expected only the other key", progress.unansweredCount)
	}
}
