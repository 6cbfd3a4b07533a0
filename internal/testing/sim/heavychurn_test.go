package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// heavyChurn has the faults of test/faults/turnover.toml, and measures how long each eviction and each join takes.
type heavyChurn struct {
	*guardFixture
	founders []*member
	// destroyedAt and startedAt have the evictions and the joins that have not finished.
	destroyedAt, startedAt        map[*member]time.Duration
	evictionDelays, joinDurations []time.Duration
}

// drawRunning returns up to count random candidates that run, and are not paused, leaving or joining.
func (c *heavyChurn) drawRunning(candidates []*member, count int) []*member {
	running := slices.DeleteFunc(slices.Clone(candidates), func(m *member) bool {
		return !m.isServing() || m.isLeaving || m.isRetired || m.run.process.IsPaused()
	})
	c.random.Shuffle(len(running), func(a, b int) { running[a], running[b] = running[b], running[a] })
	return running[:min(count, len(running))]
}

func (c *heavyChurn) startJoins(count int) {
	for range count {
		var positions []placement.Position
		for _, m := range c.listRunning() {
			positions = append(positions, m.certificate.Position)
		}
		newcomer := c.impair(c.admitMember(placement.ChoosePosition(positions)))[0]
		c.startedAt[newcomer] = c.scheduler.Now()
		c.startNode(newcomer)
	}
}

// recordProgress moves the finished evictions and joins to evictionDelays and joinDurations.
func (c *heavyChurn) recordProgress() {
	now, viewers := c.scheduler.Now(), c.drawRunning(c.members, 3)
	for _, m := range c.members {
		if since, isPending := c.destroyedAt[m]; isPending && slices.ContainsFunc(viewers, func(viewer *member) bool {
			return c.getKnownState(viewer, m) == identity.StateDeparted
		}) {
			c.evictionDelays = append(c.evictionDelays, now-since)
			delete(c.destroyedAt, m)
		}
		if since, isPending := c.startedAt[m]; isPending && m.isServing() && m.run.node.GetStatus().State == identity.StateActive {
			c.joinDurations = append(c.joinDurations, now-since)
			delete(c.startedAt, m)
		}
	}
}

// runHeavyChurn replaces 5 of 100 founders in each of waveCount periods of 25 s, while 5 other members are paused at any time.
// The fraction lossRate of the requests for a confirmation is lost, also afterwards.
func (s *simulation) runHeavyChurn(waveCount int, lossRate float64) *heavyChurn {
	const waveSeconds, pauseSeconds = 25, 15
	s.startNetworkAt(placement.SpreadPositions(100), 2*time.Minute)
	c := &heavyChurn{guardFixture: &guardFixture{simulation: s}, founders: slices.Clone(s.members), destroyedAt: map[*member]time.Duration{}, startedAt: map[*member]time.Duration{}}
	c.addFilter(wire.MethodGossip, func(packet *simnet.Packet, _, _ *member) {
		gossip, err := wire.Decode[wire.Gossip](packet.Message)
		packet.IsDropped = err == nil && gossip.IsSaveRequired && gossip.Members[0].State == identity.StateActive && s.drawChance(lossRate)
	})
	for second := range waveCount*waveSeconds + 2*pauseSeconds {
		if second%pauseSeconds == 0 {
			for _, m := range c.drawRunning(s.members, 5) {
				s.scheduler.After(pauseSeconds*time.Second+time.Millisecond, s.pauseNode(m))
			}
		}
		if second%100 == 60 {
			s.operator.Go(func() { s.waitUntil(90*time.Second, time.Second, s.trySnapshot) })
		}
		switch offset := second % waveSeconds; {
		case second >= waveCount*waveSeconds:
		case offset == 0:
			c.startJoins(5)
		case offset == 10:
			for _, m := range c.drawRunning(c.founders, 3) {
				c.destroyMember(m)
				c.destroyedAt[m] = s.scheduler.Now()
			}
		case offset == 20:
			s.askToLeave(c.drawRunning(c.founders, 2))
		}
		s.sleep(time.Second)
		c.recordProgress()
	}
	s.waitUntil(3*time.Minute, time.Second, func() bool {
		c.recordProgress()
		return len(c.destroyedAt)+len(c.startedAt) == 0
	})
	return c
}

// Newcomers abstain until they are confirmed. If that takes long, they displace so many signers that a lost member is never evicted.
func TestHeavyChurnBlocksNoEviction(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		const waveCount, lossRate, maxEvictionDelay = 6, 0.2, 2 * time.Minute
		c := s.runHeavyChurn(waveCount, lossRate)
		c.require(len(c.destroyedAt)+len(c.startedAt) == 0, "%d lost members are active and %d newcomers joining, expected none", len(c.destroyedAt), len(c.startedAt))
		c.require(slices.Max(c.evictionDelays) <= maxEvictionDelay, "the evictions took %v, expected at most %v each", c.evictionDelays, maxEvictionDelay)
		s.checkConvergence()
	})
}
