package membership

import (
	"sync"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// The simulator never interleaves two changes of the view, so these tests use goroutines.

func TestConcurrentChangesArePublishedBeforeTheyReturn(t *testing.T) {
	const memberCount, changeCount = 16, 50
	service := newIdleService(t, newIdleConfig(t))
	var tasks sync.WaitGroup
	for index := range memberCount {
		tasks.Go(func() {
			for sequence := range uint64(changeCount) {
				member := fakemember.NewUnsigned(index, 1)
				member.Sequence, member.Signature[0] = sequence+1, byte(sequence)
				service.storeMembers([]*identity.Member{member}, originPulled)
				if index == 0 { // A change of the node's own record publishes under the mutex, and overtakes the others.
					service.mutex.Lock()
					service.views.publishView()
					service.mutex.Unlock()
				}
				if known := service.GetLocalState().GetMember(member.Position()); known != member {
					t.Errorf("after sequence %d of member %d was stored, the view has %+v", member.Sequence, index, known)
					return
				}
			}
		})
	}
	tasks.Wait()
}

func TestSavedLedgerIncludesAChangeThatIsBeingPublished(t *testing.T) {
	service := newIdleService(t, newIdleConfig(t))
	leaver := *fakemember.NewUnsigned(0, 1)
	leaver.State = identity.StateLeaving
	service.updateTable([]*identity.Member{&leaver}, originPulled)
	if holders := service.TakeChanges(false).Ledger.FormerHolders; len(holders) != 1 || holders[0].Tenure != membertable.GetTenure(&leaver) {
		t.Errorf("the saved former holders are %v, expected the leaver", holders)
	}
}
