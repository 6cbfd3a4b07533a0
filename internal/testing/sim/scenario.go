package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const (
	minFounderCount, maxFounderCount = 8, 16
	maxMemberCount                   = 20
	// largeFounderCount is enough members for the rest to evict a whole close group.
	largeFounderCount = 26
	// maxLossCount is the number of members per round that may lose data or lie. Five receipts then leave three copies.
	maxLossCount = 2
	// maxSurvivableLossCount members may lose data in a round with no other loss and no liar. Five receipts then leave one copy.
	maxSurvivableLossCount = writeQuorum - 1
)

// round is a period of overlapping faults, which ends when the network has converged.
type round struct {
	initialMemberCount int
	// isQuiet marks a round without faults, in which every call must succeed.
	isQuiet    bool
	isReadOnly bool
	isHealed   bool
	// declaresSilentLoss selects the operator of recoverWithDefaults.
	declaresSilentLoss bool
	// isImpaired has the members that any fault has affected, and hasLostData those that count towards maxLossCount.
	isImpaired, hasLostData map[*member]bool
	filters                 []*packetFilter
	callCounts              map[*simsched.Process]int
	// afterConvergence ends the faults that must not prevent convergence.
	afterConvergence []func()
}

// packetFilter changes or drops packets while a fault lasts.
type packetFilter struct{ applyTo func(*simnet.Packet) }

func (s *simulation) startRound() *round {
	s.round = &round{
		initialMemberCount: len(s.members), callCounts: map[*simsched.Process]int{},
		isImpaired: map[*member]bool{}, hasLostData: map[*member]bool{},
	}
	return s.round
}

func (s *simulation) runScenario() {
	s.startRound()
	s.createNetwork()
	s.checkConvergence()
	recordCount := 8 + s.random.IntN(24)
	if s.drawChance(0.002) {
		recordCount = 600 // Reconciliation splits a range only above 128 records.
	}
	s.runQuietRound(recordCount)
	if s.options.OldDepartureCount > 0 {
		s.ageNetwork(s.options.OldDepartureCount)
	}
	for range drawOne(s, 1, 1, 1, 1, 1, 2) {
		s.runFaultRound()
		s.runQuietRound(1)
	}
	for _, m := range s.drawAdjacent(s.members, 3) {
		s.checkLog(m)
	}
	s.checkFinalAccusations()
}

// drawSettings draws the authority, the hour, the links and the tuning.
func (s *simulation) drawSettings() {
	s.authority = identity.DeriveKey(s.drawBytes())
	hour := drawOne(s, time.Minute, time.Minute, 2*time.Minute, 4*time.Minute)
	if s.drawChance(0.01) {
		hour = time.Hour
	}
	ringCount := max(s.options.RingCount, 1)
	s.counts[fmt.Sprintf("ring count: %d", ringCount)]++
	s.networkFile = &identity.Network{Version: identity.SelectNetworkVersion(ringCount), Authority: s.authority.Public(), Hour: identity.Duration(hour), RingCount: ringCount}
	delay := drawOne(s, 100*time.Microsecond, time.Millisecond, 20*time.Millisecond)
	s.network.Conditions = simnet.Conditions{Delay: delay, Jitter: delay * drawOne[time.Duration](s, 1, 3)}
	s.drawTuning()
}

func (s *simulation) createNetwork() {
	s.drawSettings()
	s.isClustered, s.hasAlignedRings = s.drawChance(0.3), s.options.RingCount > 1 && s.drawChance(0.15)
	// The cost of a run grows with the square of the member count, so small networks are more frequent.
	founderCount := minFounderCount + s.random.IntN(1+s.random.IntN(maxFounderCount-minFounderCount+1))
	if s.drawChance(0.01) {
		founderCount = largeFounderCount
	}
	for _, position := range placement.SpreadPositions(cmp.Or(s.options.FounderCount, founderCount)) {
		if s.isClustered && len(s.members) > 0 {
			position = s.drawPositionNear(s.members[0].certificate.Position)
		}
		s.admitMember(position)
	}
	s.startFounders()
}

// startFounders lists the admitted members in the network file, and starts them.
func (s *simulation) startFounders() {
	for _, founder := range s.members {
		s.networkFile.Founders = append(s.networkFile.Founders, identity.NewFounder(s.authority, founder.certificate, []string{founder.address}))
	}
	s.logEvent("%d rings, hour %v, network %+v, tuning %+v, founders %v", s.networkFile.RingCount, time.Duration(s.networkFile.Hour), s.network.Conditions, s.tuning, s.members)
	for _, founder := range s.members {
		s.startNode(founder)
	}
}

// drawTuning shrinks the limits in some runs, so that a few small records reach the code for large stores.
func (s *simulation) drawTuning() {
	s.tuning.Store.SegmentBytes = drawOne[int64](s, 0, 16<<10)
	s.tuning.Replication.StepBytes = drawOne[int64](s, 0, 0, 1000)
	s.tuning.Replication.CacheBytes = drawOne(s, 0, -1, -1, -1)
	s.tuning.Replication.WritePath = drawOne(s, "", "", "", "", coordinator.WritePathForward)
	s.tuning.Replication.AlwaysRelayMisses = s.tuning.Replication.WritePath == coordinator.WritePathForward
	s.tuning.Replication.PartBytes = drawOne(s, 0, 48, 1024)
	s.tuning.Prune.BatchCount = drawOne(s, 0, 0, 2)
	s.tuning.Prune.ChallengeAll = s.drawChance(0.1)
}

// drawPositionNear returns a position that shares between 2 and 255 leading bits with center.
func (s *simulation) drawPositionNear(center placement.Position) placement.Position {
	position, sharedBits := placement.Position(s.drawBytes()), drawOne(s, 2, 3, 4, 5, 8, 12, 248, 255)
	copy(position[:sharedBits/8], center[:])
	mask := byte(0xff) >> (sharedBits % 8)
	position[sharedBits/8] = center[sharedBits/8]&^mask | position[sharedBits/8]&mask
	return position
}

// runQuietRound reads every record and writes writeCount new ones, without faults.
func (s *simulation) runQuietRound(writeCount int) {
	s.startRound().isQuiet = true
	for _, tracked := range s.records {
		s.startCall(func(entry *member) { s.readRecord(entry, tracked) })
	}
	for range writeCount {
		s.startCall(func(entry *member) { s.writeRecord(entry, s.createRecord()) })
	}
	s.waitForCalls()
}

// runFaultRound runs overlapping faults under load, and then checks that the network converges.
func (s *simulation) runFaultRound() {
	current := s.startRound()
	s.operator.Go(func() { s.runClients(current) })
	s.scheduleAccusationChecks(current)
	selected := s.drawFaults()
	tasks := sched.NewTaskGroup(s.operator, len(selected))
	spread := drawOne(s, 100*time.Millisecond, time.Second, s.networkFile.DepartureTimeout())
	for _, next := range selected {
		tasks.Go(func() {
			s.sleep(s.drawDuration(spread))
			s.logEvent("fault: %s", next.name)
			s.counts["fault: "+next.name]++
			next.run(s)
		})
	}
	tasks.Wait()
	s.logEvent("all faults have ended")
	// The clients continue into the recovery.
	s.scheduler.After(s.drawDuration(s.networkFile.LeaseDuration()), func() { current.isHealed = true })
	s.checkConvergence()
	current.isHealed = true
	s.waitForCalls()
	for _, end := range current.afterConvergence {
		end()
	}
	s.checkConvergence()
}

// drawFaults returns one to five faults, usually with churn among them so that there is something to prune.
func (s *simulation) drawFaults() (selected []fault) {
	all := slices.Concat(lightChurnFaults, heavyChurnFaults, processFaults, cleanStopFaults, diskFaults, networkFaults, peerFaults)
	if len(s.options.ForcedFaults) > 0 {
		return s.drawForcedFaults(all)
	}
	if s.drawChance(0.04) {
		s.round.isReadOnly = true
		return []fault{{"joins among full disks", (*simulation).joinAmongFullDisks}}
	}
	if s.drawChance(0.04) {
		return []fault{{"churn around a misbehaving member", (*simulation).churnAroundDouble}}
	}
	if len(s.members) >= largeFounderCount {
		selected = append(selected, isolationFault)
	} else if s.drawChance(0.6) {
		selected = append(selected, drawOne(s, lightChurnFaults...))
	}
	for range drawOne(s, 1, 1, 2, 2, 3, 4) {
		selected = append(selected, drawOne(s, all...))
	}
	return selected
}

// drawForcedFaults returns the faults that Options.ForcedFaults names, and up to two others of all.
func (s *simulation) drawForcedFaults(all []fault) (selected []fault) {
	for _, name := range s.options.ForcedFaults {
		named := slices.Concat(all, membershipFaults)
		index := slices.IndexFunc(named, func(candidate fault) bool { return candidate.name == name })
		if index < 0 {
			panic(fmt.Sprintf("no fault has the name %q", name))
		}
		selected = append(selected, named[index])
	}
	for range s.random.IntN(3) {
		selected = append(selected, drawOne(s, all...))
	}
	return selected
}
