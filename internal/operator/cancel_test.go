package operator

import (
	"io"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/identity"
)

func TestFollowLeaveNamesCauseOfCancellation(t *testing.T) {
	err := FollowLeave(t.Context(), &statusSequence{{State: identity.StateLeaving}, {State: identity.StateJoining}}, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "concurrent leaves") {
		t.Errorf("FollowLeave() = %v, expected an error that names the concurrent leaves", err)
	}
}
