package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
)

func TestRevocationCountsUntilTheSubjectHasIt(t *testing.T) {
	n := startTestNetwork(t, 12)
	signer, subject := n.services[0], n.certificates[1].Position
	expectCount := func(moment string, expected int) {
		t.Helper()
		if actual := signer.countRevokedGrantors(subject); actual != expected {
			t.Errorf("%s, countRevokedGrantors = %d, expected %d", moment, actual, expected)
		}
	}
	n.processes[2].Crash()
	if err := signer.ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, n.certificates[2])}); err != nil {
		t.Fatal(err)
	}
	signer.leases.revocations.noteHeartbeat(subject, n.services[1].getRevocationDigest())
	expectCount("after a heartbeat without the revocation", 1)
	n.scheduler.RunFor(8 * time.Second)
	expectCount("after heartbeats with it", 0)
}
