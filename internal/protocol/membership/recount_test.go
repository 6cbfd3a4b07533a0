package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// The 3 intact tables are over a third of a panel only after the revocation.
func TestRevocationCompletesTheRecoveryOfLostTables(t *testing.T) {
	const memberCount, survivorCount, intactCount = 10, 7, 3
	n := startTestNetwork(t, memberCount)
	var revocations []identity.Member
	for index := intactCount; index < memberCount; index++ {
		if n.processes[index].Crash(); index >= survivorCount {
			revocations = append(revocations, identity.NewRevocation(n.authority, n.file.Founders[index].Certificate, identity.RevocationLost))
		}
	}
	n.scheduler.RunFor(n.file.DepartureTimeout())
	for index := intactCount; index < survivorCount; index++ {
		n.disks[index] = memfs.New(1)
		n.startMember(index)
	}
	n.scheduler.RunFor(10 * time.Second)
	n.expectLeases("before the revocation", 0, survivorCount, false)
	if err := n.services[0].ApplyRevocations(revocations); err != nil {
		t.Fatal(err)
	}
	n.scheduler.RunFor(10 * time.Second)
	n.expectLeases("after the revocation", 0, survivorCount, true)
}
