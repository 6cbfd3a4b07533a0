package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

func TestOnlyDistantChangesAreDeferred(t *testing.T) {
	service := newIdleService(t, newIdleConfig(t))
	for index := range 200 {
		service.storeMember(fakemember.NewUnsigned(index, 1))
	}
	service.views.publishView()
	view, deferredCount := service.GetLocalState().View, 0
	isNearby := map[*identity.Member]bool{}
	for cell := range view.Ring.SplitCells(view.Responsibility) {
		for _, member := range append(view.ListNearby(cell.Range.First, cell.Group), view.ListNearby(cell.Range.Last, cell.Group)...) {
			isNearby[member] = true
		}
	}
	for _, member := range view.ListMembers() {
		if member == view.Self {
			continue
		}
		changed := *member
		changed.Sequence++
		changed.Signature[0]++
		service.storeMembers([]*identity.Member{&changed}, originPulled)
		if service.GetLocalState().GetMember(member.Position()) != &changed {
			if deferredCount++; isNearby[member] {
				t.Errorf("the change of nearby member %s was deferred", member.Position())
			}
		}
		if service.views.flushView(); service.GetLocalState().GetMember(member.Position()) != &changed {
			t.Errorf("the change of member %s is missing after flushView", member.Position())
		}
	}
	if deferredCount < 100 {
		t.Errorf("%d of 200 changes were deferred, expected at least 100", deferredCount)
	}
}
