package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// Six of 17 members are too few to sign an eviction, and all are on the victim's panel. See journal/k70-three-members-forge-evictions.md.
func TestSixMembersCannotForgeAnEviction(t *testing.T) {
	const memberCount, colluderCount, subject, victim = 17, 6, 6, 7
	n := startTestNetwork(t, memberCount)
	if n.scheduler.RunFor(time.Second); n.getState(victim, subject) != identity.StateActive {
		t.Fatalf("the subject is %s before the forgery, expected active", n.getState(victim, subject))
	}
	for index, service := range n.services[:colluderCount] {
		service.storeMembers([]*identity.Member{forgeEviction(n.file.Founders[subject])}, originPulled)
		n.services[victim].SyncTable(n.services[victim].FindMember(n.certificates[index].Position))
	}
	var symptom error
	for attempt := 0; attempt < 5000 && symptom == nil; attempt++ {
		if n.scheduler.RunFor(time.Millisecond); n.getState(victim, subject) == identity.StateDeparted {
			symptom = fmt.Errorf("member %d has adopted an eviction without a valid vote on the word of %d members", victim, colluderCount)
		}
	}
	knownbug.Expect(t, "K70", symptom)
}
