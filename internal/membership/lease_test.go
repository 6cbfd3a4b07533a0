package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/placement"
)

func TestFirstLeaseDoesNotWaitForTheLastDial(t *testing.T) {
	const founderCount, panelSize = 60, 16
	n := startTestNetwork(t, founderCount)
	n.admitMember(placement.ChoosePosition(placement.SpreadPositions(founderCount)))
	n.startMember(founderCount)
	n.scheduler.RunFor(panelSize / 2 * dialInterval)
	n.expectLeases("after half of the panel's dials", founderCount, founderCount+1, true)
}
