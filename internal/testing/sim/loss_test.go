package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// startNewcomers admits and starts count members at random positions.
func (s *simulation) startNewcomers(count int) {
	for range count {
		s.startNode(s.admitMember(s.drawBytes()))
	}
}

func (s *simulation) listRunning() []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.isRetired })
}

// waitUntilRunningAreActive returns as soon as one running member has exactly the running members as active ones, and has each of lost as departed.
func (s *simulation) waitUntilRunningAreActive(lost []*member) {
	running, fixture := s.listRunning(), &guardFixture{simulation: s}
	if !s.waitUntil(12*s.networkFile.DepartureTimeout(), 50*time.Millisecond, func() bool {
		return running[0].isServing() && running[0].run.node.GetStatus().ActiveMemberCount == len(running) &&
			!slices.ContainsFunc(lost, func(m *member) bool { return fixture.getKnownState(running[0], m) != identity.StateDeparted })
	}) {
		s.fail(checkScript, "%v has %d active members, expected %d after the loss of %v", running[0], running[0].run.node.GetStatus().ActiveMemberCount, len(running), lost)
	}
}

// retireAndReplace stops lost permanently, starts newcomerCount members after joinDelay, and waits for every eviction and activation.
func (s *simulation) retireAndReplace(lost []*member, joinDelay time.Duration, newcomerCount int) {
	for _, m := range lost {
		s.stopNode(m, false)
		m.isRetired = true
	}
	s.sleep(joinDelay)
	s.startNewcomers(newcomerCount)
	s.waitUntilRunningAreActive(lost)
}

// growNetwork returns shortly after count newcomers have become active, before most members have sent them a heartbeat.
func (s *simulation) growNetwork(count int) {
	const confirmationDelay = 500 * time.Millisecond
	s.startNewcomers(count)
	s.waitUntilRunningAreActive(nil)
	s.sleep(confirmationDelay)
}

func TestNewcomersEvictTheLostFounders(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(groupSize), 3*time.Minute)
		s.growNetwork(17)
		s.retireAndReplace(s.members[:groupSize], 0, 0)
	})
}

// Newcomers that became active here could not be confirmed, and would abstain on the panels of the lost members.
func TestJoinsDoNotBlockTheEvictionOfAThird(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(15), time.Minute)
		s.sleep(s.networkFile.LeaseDuration())
		s.retireAndReplace(s.members[:5], 0, 6)
	})
}

// hasPanelQuorums reports whether two thirds of the panel of each of the first lostCount of running are not among those.
func hasPanelQuorums(running []*member, lostCount int) bool {
	if len(running) <= panelSize+1 {
		return lostCount-1 <= (len(running)-1)/3
	}
	var ring []placement.Position
	for _, m := range running {
		ring = append(ring, m.certificate.Position)
	}
	for subject := range lostCount {
		if len(slices.DeleteFunc(listPanel(ring, subject), func(index int) bool { return index >= lostCount })) > panelSize/3 {
			return false
		}
	}
	return true
}

// The histories leave out the two cases of journal/bugs/lost-members-stay-active.md: the loss of over a third of a panel,
// and newcomers that follow an eviction and have had no heartbeat from a lost member.
func TestRandomJoinsAndLossesNeedNoRevocation(t *testing.T) {
	t.Parallel()
	for offset := range uint64(6) {
		runPlan(t, "script", 1+offset<<20, func(s *simulation, _ struct{}) {
			const maxRunningCount = 28
			drawNewcomerCount := func() int { return s.random.IntN(maxRunningCount - len(s.listRunning()) + 1) }
			s.startNetworkAt(placement.SpreadPositions(groupSize+s.random.IntN(12)), time.Minute)
			for range 3 {
				s.growNetwork(drawNewcomerCount())
				running, laterCount := s.listRunning(), 0
				if len(running) < len(s.members) {
					s.sleep(2 * s.networkFile.LeaseDuration())
				} else {
					laterCount = drawNewcomerCount()
				}
				if s.drawChance(0.5) { // Otherwise the oldest members are lost.
					s.random.Shuffle(len(running), func(a, b int) { running[a], running[b] = running[b], running[a] })
				}
				limit := min((len(running)-1)/3, len(running)-groupSize)
				lostCount := drawOne(s, limit, limit, s.random.IntN(limit+1))
				for !hasPanelQuorums(running, lostCount) {
					lostCount--
				}
				s.retireAndReplace(running[:lostCount], s.drawDuration(2*s.networkFile.DepartureTimeout()), laterCount)
			}
		}, struct{}{})
	}
}

// The other members cannot tell this loss from the partition of TestJoinsAfterEvictionsDoNotSplitTheNetwork.
func TestLossOfUnderAThirdNeedsNoRevocation(t *testing.T) {
	t.Parallel()
	var symptom error
	result := runScript(1, Options{}, func(s *simulation) {
		s.startNetworkAt(s.drawEvictedSupporters()[:supportedFounderCount], time.Minute)
		s.sleep(2 * s.networkFile.LeaseDuration())
		for _, index := range staleSupporters {
			s.stopNode(s.members[index], false)
		}
		s.sleep(6 * s.networkFile.DepartureTimeout())
		if count, expected := s.members[0].run.node.GetStatus().ActiveMemberCount, supportedFounderCount-len(staleSupporters); count > expected {
			symptom = fmt.Errorf("%d members are active after the loss of %d of %d, expected %d", count, len(staleSupporters), supportedFounderCount, expected)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	knownbug.Expect(t, "lost-members-stay-active", symptom)
}
