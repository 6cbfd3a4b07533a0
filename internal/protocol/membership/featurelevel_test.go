package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/featuregate"
)

// fixedStatements is a StatementSource that learns nothing from peers.
type fixedStatements struct {
	featuregate.StatementSource
	set *identity.StatementSet
}

func newFixedStatements(set *identity.StatementSet) fixedStatements {
	return fixedStatements{featuregate.New(nil, 0), set}
}

func (f fixedStatements) GetSet() *identity.StatementSet { return f.set }

// setFeatureLevels gives the member at index a build with maxLevel, and the statement that the network has level.
func (n *testNetwork) setFeatureLevels(index int, maxLevel, level identity.FeatureLevel) {
	statement := identity.NewRootIssuer(n.authority).SignStatement(identity.KindFeatureLevel, identity.PublicKey{}, uint64(level), nil)
	n.services[index].features = featuregate.New(newFixedStatements(identity.NewStatementSet([]identity.Statement{statement})), maxLevel)
	n.services[index].ApplyStatements()
}

func TestOutdatedNodeGivesUpItsLease(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.setFeatureLevels(0, 1, 2)
	n.setFeatureLevels(1, 2, 2)
	for _, delay := range []time.Duration{0, 3 * time.Second} { // Its grantors have not learned of the level.
		n.scheduler.RunFor(delay)
		n.expectMissingLease(0, "supports feature levels up to 1, and the network has level 2")
		n.expectLeases("beside an outdated node", 1, 12, true)
	}
	// Its heartbeats report it as unfit, so only a round from before the statement can still get grants.
	service := n.services[0]
	panel := service.GetLocalState().ListPanel(service.position)
	round := service.leases.beginLeaseRound(service.GetLocalState().Self, panel)
	for _, member := range panel {
		service.leases.addPanelReply(round, member.Position(), &wire.HeartbeatReply{Granted: true, Leased: true, Incarnation: member.Incarnation}, false)
	}
	n.expectLeases("after grants to an outdated node", 0, 1, false)
}

func TestOutdatedNodeGetsNoLeaseBeforeItLearnsOfTheLevel(t *testing.T) {
	n := startTestNetwork(t, 12)
	for index := 1; index < 12; index++ {
		n.setFeatureLevels(index, 2, 2)
	}
	n.scheduler.RunFor(n.services[0].network.LeaseDuration())
	n.expectLeases("outdated node", 0, 1, false)
	n.expectLeases("upgraded nodes", 1, 12, true)
}
