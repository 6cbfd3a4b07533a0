// Package sim runs production nodes on a simulated clock, network and disk, injects faults, and checks the promises.
//
// A seed determines the scenario and every scheduling decision, so a failure replays exactly at the same commit.
// The checks read only the synced content of the disks, the messages on the network and the results of client calls.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/server/node"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// Check names an assertion. journal/decisions/simulator.md defines each.
type Check string

// The checks.
const (
	CheckWriteQuorum    Check = "write-quorum"
	CheckDurableReceipt Check = "durable-receipt"
	CheckAvailability   Check = "availability"
	CheckWrongBytes     Check = "wrong-bytes"
	CheckNotFound       Check = "not-found"
	CheckCopyCount      Check = "copy-count"
	CheckProofQuorum    Check = "proof-quorum"
	CheckPossession     Check = "possession"
	CheckProofAge       Check = "proof-age"
	CheckExclusion      Check = "exclusion"
	CheckLoggedFirst    Check = "logged-first"
	CheckLogValid       Check = "log-valid"
	CheckNoAccusation   Check = "no-accusation"
	CheckConvergence    Check = "convergence"
	CheckCatchUp        Check = "catch-up"
	CheckStart          Check = "start"
	CheckPanic          Check = "panic"
)

// Violation is a failed check.
type Violation struct {
	Check  Check
	Time   time.Duration
	Detail string
}

// Error implements error.
func (v *Violation) Error() string {
	return fmt.Sprintf("check %s failed at %v: %s", v.Check, v.Time, v.Detail)
}

// Options select what a run prints, and which faults it must include.
type Options struct {
	// ForcedFaults has the names of faults that are added to every round, which then draws fewer at random.
	ForcedFaults []string
	// RingCount fixes the number of rings. With zero, it depends on the seed in Run, and is 1 in a script.
	RingCount int
	// FounderCount, unless zero, replaces the number of founders that Run draws.
	FounderCount int
	// OldDepartureCount, unless zero, ages the network by that many departures, and has snapshots signed during the faults.
	OldDepartureCount int
	// MinBaseCount is that of membership.Config. With zero, Run gives the small tables of half of the seeds a base too.
	MinBaseCount int
	// UsesBatches makes the random clients write, confirm and read several records in each call.
	UsesBatches bool
	// Log, if set, receives the faults, the deletions and the nodes' logs.
	Log io.Writer
	// LogMessages adds every message, disk operation and client call to Log.
	LogMessages bool
}

// Result describes one run.
type Result struct {
	// Violation is the first failed check, or nil.
	Violation *Violation
	// TraceHash covers every scheduling decision and message header.
	TraceHash uint64
	// Counts has the number of each kind of fault and checked event.
	Counts map[string]int
}

// simulation is the state of one run. Only one task or callback uses it at a time.
type simulation struct {
	options   Options
	scheduler *simsched.Scheduler
	random    *rand.Rand
	network   *simnet.Network
	// operator runs the scenario, the faults and the clients' timers.
	operator    *simsched.Process
	authority   identity.PrivateKey
	networkFile *identity.Network
	tuning      node.Tuning
	// isClustered puts all positions near each other, and hasAlignedRings gives all rings the same order.
	isClustered, hasAlignedRings bool

	members           []*member
	membersByKey      map[identity.PublicKey]*member
	membersByPosition map[placement.Position]*member
	// syncedMembers have a disk whose durable content has changed since it was inspected.
	syncedMembers []*member

	records      []*trackedRecord
	recordsByKey map[record.Key]*trackedRecord
	challenges   map[proof.Nonce]*observedChallenge
	// deliveryTimes has the time at which each unanswered request for a vote reached its handler.
	deliveryTimes map[*simnet.Packet]time.Duration
	// alarmRevokedAt is the time of the last revocation after an alarm. The scenario, not the network, decides how late that is.
	alarmRevokedAt time.Duration
	// oldEvictions has the evicted members of ageNetwork, which have no machine.
	oldEvictions map[identity.PublicKey]*member
	// snapshotFloor is the highest that the authority has signed.
	snapshotFloor uint64
	// forgingMember is the member whose test double has just forged the reply that is about to be sent.
	forgingMember *member

	round     *round
	counts    map[string]int
	violation *Violation
}

// Run runs the scenario of seed until it ends or a check fails.
func Run(seed uint64, options Options) Result {
	if options.MinBaseCount == 0 && seed/uint64(len(seedRingCounts))%2 == 0 {
		options.MinBaseCount = 3
	}
	options.RingCount = cmp.Or(options.RingCount, seedRingCounts[seed%uint64(len(seedRingCounts))])
	return runScript(seed, options, (*simulation).runScenario)
}

// runScript runs script as the operator, with all checks.
func runScript(seed uint64, options Options, script func(*simulation)) (result Result) {
	scheduler := simsched.New(seed)
	defer scheduler.Close()
	s := &simulation{
		options: options, scheduler: scheduler, random: scheduler.NewRandom(), network: simnet.New(scheduler), operator: scheduler.NewProcess("operator"),
		membersByKey: map[identity.PublicKey]*member{}, membersByPosition: map[placement.Position]*member{},
		recordsByKey: map[record.Key]*trackedRecord{}, challenges: map[proof.Nonce]*observedChallenge{},
		deliveryTimes: map[*simnet.Packet]time.Duration{}, counts: map[string]int{},
	}
	defer func() {
		if value := recover(); value != nil {
			s.fail(CheckPanic, "%v", value)
		}
		s.counts["steps"], s.counts["virtual seconds"] = int(scheduler.GetStepCount()), int(scheduler.Now().Seconds())
		result = Result{Violation: s.violation, TraceHash: scheduler.GetTraceHash(), Counts: s.counts}
	}()
	s.network.Intercept, s.network.Observe = s.interceptPacket, s.observeDelivery
	isFinished := false
	s.operator.Go(func() {
		script(s)
		isFinished = true
	})
	if !scheduler.RunUntil(100*time.Hour, func() bool {
		s.inspectSyncedDisks()
		return isFinished || s.violation != nil
	}) {
		s.fail(CheckPanic, "the scenario did not finish")
	}
	return result
}

func (s *simulation) interceptPacket(packet *simnet.Packet) {
	if s.oldEvictions[packet.To] != nil {
		return
	}
	s.observeSend(packet)
	for _, filter := range s.round.filters {
		filter.applyTo(packet)
	}
	if s.options.LogMessages {
		s.logPacket(packet)
	}
}

// fail records the first violation, which ends the run after the current step.
func (s *simulation) fail(check Check, format string, arguments ...any) {
	if s.violation == nil {
		s.violation = &Violation{Check: check, Time: s.scheduler.Now(), Detail: fmt.Sprintf(format, arguments...)}
		s.logEvent("%v", s.violation)
	}
}

// sleep blocks the calling task, whichever process it belongs to.
func (s *simulation) sleep(duration time.Duration) { sched.Sleep(s.operator, max(duration, 1)) }

// waitUntil polls isDone every interval, and returns false after timeout.
func (s *simulation) waitUntil(timeout, interval time.Duration, isDone func() bool) bool {
	for deadline := s.scheduler.Now() + timeout; !isDone(); s.sleep(min(interval, deadline-s.scheduler.Now())) {
		if s.scheduler.Now() >= deadline {
			return false
		}
	}
	return true
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

// drawDuration returns a duration in (0, limit].
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) drawBytes() (value [32]byte) {
	s.operator.FillRandom(value[:])
	return value
}

func drawOne[T any](s *simulation, values ...T) T { return values[s.random.IntN(len(values))] }
