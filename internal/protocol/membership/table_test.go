package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestOnlyDistantChangesAreDeferred(t *testing.T) {
	service := newIdleService(t, newIdleConfig(t))
	for index := range 200 {
		service.storeMember(newUnsignedMember(index, 1))
	}
	service.publishView()
	view, deferredCount := service.GetStanding().View, 0
	isNearby := map[*identity.Member]bool{}
	for cell := range view.Ring.SplitCells(view.Responsibility) {
		for _, member := range append(view.ListNearby(cell.Range.First, cell.Group), view.ListNearby(cell.Range.Last, cell.Group)...) {
			isNearby[member] = true
		}
	}
	for _, member := range view.members {
		if member == view.Self {
			continue
		}
		changed := *member
		changed.Sequence++
		changed.Signature[0]++
		service.storeMembers([]*identity.Member{&changed}, originPulled)
		if service.GetStanding().GetMember(member.Position()) != &changed {
			if deferredCount++; isNearby[member] {
				t.Errorf("the change of nearby member %s was deferred", member.Position())
			}
		}
		if service.flushView(); service.GetStanding().GetMember(member.Position()) != &changed {
			t.Errorf("the change of member %s is missing after flushView", member.Position())
		}
	}
	if deferredCount < 100 {
		t.Errorf("%d of 200 changes were deferred, expected at least 100", deferredCount)
	}
}
