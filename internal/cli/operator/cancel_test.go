package operator

import (
	"io"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestFollowLeaveNamesCauseOfCancellation(t *testing.T) {
	err := FollowLeave(t.Context(), &statusSequence{{State: identity.StateLeaving}, {State: identity.StateJoining}}, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "concurrent leaves") {
		t.Errorf("FollowLeave() = %v, expected an error that names the concurrent leaves", err)
	}
}

func TestFollowLeaveAcceptsDepartureWithCorruptCopies(t *testing.T) {
	var progress strings.Builder
	err := FollowLeave(t.Context(), &statusSequence{{State: identity.StateDeparted, RecordCount: 2, DamagedCount: 2}}, &progress)
	if err != nil || !strings.Contains(progress.String(), "2 corrupt copies") {
		t.Errorf("FollowLeave() = %v with the output %q, expected success and a warning about 2 corrupt copies", err, &progress)
	}
}
