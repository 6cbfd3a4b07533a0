package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestSecondPositionWaitsForTheEvictionOfTheFirst(t *testing.T) {
	n := startTestNetwork(t, 10)
	first := n.certificates[0].Position
	n.certificates[0] = identity.IssueCertificate(n.authority, n.keys[0], placement.Position{7})
	n.restartFrom(0, memfs.New(1))
	n.scheduler.RunFor(5 * time.Second)
	n.expectMissingLease(0, "also has position")
	n.scheduler.RunFor(evictionDuration)
	if state := n.services[9].FindMember(first).GetState(); state != identity.StateDeparted || !n.hasLease(0) {
		t.Errorf("the first position is %s and the second has lease = %v, expected departed and true", state, n.hasLease(0))
	}
	if sender := n.services[9].FindSender(n.keys[0]); sender.Position() != n.certificates[0].Position {
		t.Errorf("the key is a sender at %s, expected its present position", sender.Position())
	}
}

func TestLeaseEndsOnLearningOfASecondPosition(t *testing.T) {
	n := startTestNetwork(t, 10)
	second := identity.Member{Certificate: identity.IssueCertificate(n.authority, n.keys[0], placement.Position{7}), Incarnation: 1, State: identity.StateActive}
	n.pushRecords(n.keys[1], 0, second.Sign(n.file.Authority, deriveTestKey(0)))
	n.expectMissingLease(0, "also has position")
}
