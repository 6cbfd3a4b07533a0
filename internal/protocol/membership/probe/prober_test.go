package probe

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

func TestBootstrapPeersThatNeedAProbe(t *testing.T) {
	active := identity.Member{State: identity.StateActive}
	for name, testCase := range map[string]struct {
		known                  *identity.Member
		isResponsive, expected bool
	}{
		"unknown":    {nil, true, true},
		"evicted":    {fakemember.ForgeEviction(active), true, true},
		"silent":     {&active, false, true},
		"responsive": {&active, true, false},
		"left":       {&identity.Member{State: identity.StateDeparted}, false, false},
	} {
		if actual := mayBeOnAnotherSide(testCase.known, testCase.isResponsive); actual != testCase.expected {
			t.Errorf("%s: mayBeOnAnotherSide = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
