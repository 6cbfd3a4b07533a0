package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// Member 0 is silent, and misses the evictions of members 1 and 2. Member 11 then loses its disk.
func TestCopiedCountsKeepTheMissedEvictions(t *testing.T) {
	const missedCount, copier = 2, 11
	n := startTestNetwork(t, 12)
	n.scheduler.RunFor(n.file.LeaseDuration())
	for _, process := range n.processes[:1+missedCount] {
		process.Crash()
	}
	earlier := n.services[3].copier.computeRemovalDigest()
	for _, service := range n.services[1+missedCount:] {
		service.storeMembers([]*identity.Member{fakemember.ForgeEviction(n.file.Founders[1]), fakemember.ForgeEviction(n.file.Founders[2])}, originPulled)
	}
	n.processes[copier].Crash()
	n.disks[copier] = memfs.New(1)
	n.startMember(copier)
	n.scheduler.RunFor(5 * time.Second)
	subject := n.services[copier].FindMember(n.certificates[0].Position)
	if actual, expected := int(n.services[copier].grants.buildVote(subject).MissedOrdinal)-1, missedCount+maxUnreachedCount; actual != expected {
		t.Errorf("the vote bounds the replaced grantors by %d, expected %d", actual, expected)
	}
	reply := n.services[3].copier.handleGetMissedRemovals(&wire.GetMissedRemovals{RemovalDigest: earlier, Subjects: []placement.Position{subject.Position()}})
	if status := wire.Status(reply.Kind); status != wire.StatusViewMismatch {
		t.Errorf("a request with other removals got status %v, expected %v", status, wire.StatusViewMismatch)
	}
}
