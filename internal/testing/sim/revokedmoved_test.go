package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// changeAddressesAfterRevocation gives the members that have revoked one side of a partition new addresses, and with shouldMoveRevoked that side too.
// It returns an error if the revoked side has not learned of its revocation 10 departure timeouts after the heal.
func (s *simulation) changeAddressesAfterRevocation(shouldMoveRevoked bool) error {
	revoked, others := s.startPartitioned(12, writeQuorum, false)
	s.revokeThrough(others[0], revoked)
	s.sleep(3 * s.networkFile.DepartureTimeout())
	moved := others
	if shouldMoveRevoked {
		moved = s.members
	}
	for _, m := range moved {
		m.address = s.drawAddress()
		s.restartMembers([]*member{m})
		s.sleep(s.networkFile.LeaseDuration())
	}
	s.round.filters = nil
	if s.waitUntil(10*s.networkFile.DepartureTimeout(), time.Second, func() bool {
		return !slices.ContainsFunc(revoked, func(m *member) bool { return m.run.node.GetStatus().State != identity.StateRevoked })
	}) {
		return nil
	}
	return fmt.Errorf("after the heal, the revoked side acknowledged a record that only %v hold", s.listHolders(s.saveRecordOn(revoked).Key))
}

func TestKnownBugRevokedSideWithNewAddressesIsNotNotified(t *testing.T) {
	t.Parallel()
	findSymptom := func(shouldMoveRevoked bool) (symptom error) {
		if result := runScript(1, Options{}, func(s *simulation) { symptom = s.changeAddressesAfterRevocation(shouldMoveRevoked) }); result.Violation != nil {
			t.Fatal(result.Violation)
		}
		return symptom
	}
	if err := findSymptom(false); err != nil {
		t.Fatalf("shouldMoveRevoked = false: %v", err)
	}
	knownbug.Expect(t, "revoked-side-has-new-addresses", findSymptom(true))
}
