package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/server/node"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// defaultCapacityBytes is far above what a scenario stores.
const defaultCapacityBytes = 16 << 20

// member is an admitted identity and its machine.
type member struct {
	// confirmedNonces identifies the confirmed batches that any disk of the member has had.
	confirmedNonces []proof.Nonce

	index         int
	key           identity.PrivateKey
	certificate   identity.Certificate
	ringPositions placement.RingPositions
	address       string
	capacityBytes int64
	disk          *disk
	// memory is the node.Environment.MemoryFS of the machine.
	memory *memfs.FS
	// extraBootstrap is configured in addition to three random members.
	extraBootstrap []transport.Peer
	// hasNoBootstrap leaves those three out.
	hasNoBootstrap bool
	// shouldRejoin is node.Config.ShouldRejoin.
	shouldRejoin bool
	// checkReachable is the node.Environment.CheckReachable of the next start.
	checkReachable func() error
	// run is nil while the node is stopped.
	run *nodeRun
	// double, if set, answers requests in place of the node, whose handler it may call.
	double func(honest transport.Handler, sender identity.PublicKey, class transport.Class, request transport.Message) transport.Message

	isLeaving bool
	// isRetired is set once the member has left or was lost for good. It is never started again.
	isRetired bool
	// lostAt is when a random fault destroyed the member for good, and wipedAt when its disk was last emptied. Both may be zero.
	lostAt, wipedAt time.Duration

	// missingSince has the last time at which each key disappeared from the disk, and destroyedAt the last time that a fault was the cause.
	missingSince, destroyedAt map[record.Key]time.Duration
	// votes has the receipts and proofs that the member gave for each key.
	votes map[record.Key][]interval
	// forgedKeys has the keys about which the member's test double has forged a claim of possession, since the last convergence without a double.
	forgedKeys record.RangeSet
	// receiptForgedAt has the last time at which the double forged a receipt for each key.
	receiptForgedAt map[record.Key]time.Duration
	converged       convergedState
	// startCount is the number of processes that the member has had.
	startCount int
	// lastProofReceiver is the pruner to which the member last sent a proof.
	lastProofReceiver *member
}

// convergedState describes a member at the last convergence. It is zero for one that was admitted later.
type convergedState struct {
	time        time.Duration
	run         *nodeRun
	incarnation uint64
	isRetired   bool
}

type interval struct{ start, end time.Duration }

// nodeRun is one process of a member.
type nodeRun struct {
	process   *simsched.Process
	transport transport.Transport
	// handler is the node's own handler of peer requests, or nil until it serves.
	handler transport.Handler
	// node is nil until node.Start has returned.
	node      *node.Node
	bootstrap []transport.Peer
	// catchUpStart is when the process started, or resumed after a pause longer than a lease.
	catchUpStart time.Duration
	// hasChallenged is set once the process has sent a challenge.
	hasChallenged bool
	// summarySources are the peers whose summaries have arrived since catchUpStart.
	summarySources map[*member]bool
}

// String returns the member's index and the first bytes of its position.
func (m *member) String() string { return fmt.Sprintf("n%d@%x", m.index, m.certificate.Position[:2]) }

func (m *member) getPeer() transport.Peer {
	return transport.Peer{PublicKey: m.certificate.PublicKey, Addresses: []string{m.address}}
}

// isServing reports whether a client call to the member would run.
func (m *member) isServing() bool {
	return m.run != nil && m.run.node != nil && !m.run.process.IsPaused()
}

func (m *member) isVoting() bool {
	if !m.isServing() {
		return false
	}
	status := m.run.node.GetStatus()
	return status.Voting || status.NotVotingReason == api.ReasonNoSupport // Such a node still gives receipts and proofs.
}

// knows reports whether the table of m, which is serving, has a record of other in any state.
func (m *member) knows(other *member) bool {
	return slices.ContainsFunc(m.run.node.ListMembers(), func(known api.Member) bool { return known.Position == other.certificate.Position })
}

// getIncarnation returns zero unless m is serving.
func (m *member) getIncarnation() uint64 {
	if !m.isServing() {
		return 0
	}
	known := m.run.node.ListMembers()
	return known[slices.IndexFunc(known, func(other api.Member) bool { return other.Position == m.certificate.Position })].Incarnation
}

// isStaying reports whether the member must be active once faults have stopped.
func (m *member) isStaying() bool { return !m.isLeaving && !m.isRetired }

func (s *simulation) admitMember(position placement.Position) *member {
	return s.admitWithGrant(position, identity.Grant{})
}

func (s *simulation) admitWithGrant(position placement.Position, grant identity.Grant) *member {
	for s.membersByPosition[position] != nil {
		next, _ := record.Key(position).Next()
		position = placement.Position(next)
	}
	m := &member{
		index: len(s.members), key: identity.DeriveKey(s.drawBytes()), capacityBytes: defaultCapacityBytes,
		missingSince: map[record.Key]time.Duration{}, destroyedAt: map[record.Key]time.Duration{}, votes: map[record.Key][]interval{},
		receiptForgedAt: map[record.Key]time.Duration{},
	}
	m.address, m.disk, m.memory = s.drawAddress(), s.newDisk(), memfs.New(0)
	terms := identity.TermFields{Serial: uint64(m.index + 1)}.WithGrant(grant)
	m.certificate = identity.NewRootIssuer(s.authority).IssueCertificate(m.key.Public(), position, s.drawPrefixes(position), terms)
	if err := statefile.CreateFirstStartFile(m.disk.fs, m.memory, m.key); err != nil {
		s.fail(CheckStart, "%v: %v", m, err)
	}
	m.ringPositions = m.certificate.GetRingPositions()
	s.members = append(s.members, m)
	s.membersByKey[m.key.Public()], s.membersByPosition[position] = m, m
	return m
}

// drawAddress returns an address in the documentation prefix. The simulated network only compares addresses.
func (s *simulation) drawAddress() string {
	return fmt.Sprintf("/ip6/2001:db8::%x/tcp/%d", s.random.IntN(1<<16), 1024+s.random.IntN(60000))
}

// selectMembers returns the members for which isSelected is true, in ascending order of position.
func (s *simulation) selectMembers(isSelected func(*member) bool) []*member {
	selected := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !isSelected(m) })
	slices.SortFunc(selected, func(a, b *member) int { return a.certificate.Position.Compare(b.certificate.Position) })
	return selected
}

// startNode starts a process for m, unless it has one or is retired.
func (s *simulation) startNode(m *member) {
	if m.run != nil || m.isRetired {
		return
	}
	s.logEvent("start %v", m)
	s.expireLostDuplicates(m)
	run := &nodeRun{process: s.scheduler.NewProcess(m.String()), catchUpStart: s.scheduler.Now(), summarySources: map[*member]bool{}}
	run.transport = replaceableTransport{s.network.Attach(run.process, m.certificate.PublicKey, m.address), m}
	m.run = run
	m.startCount++
	s.attachDisk(m)
	config := node.Config{
		Network: s.networkFile, Key: m.key, Certificate: m.certificate, Addresses: []string{m.address},
		CapacityBytes: m.capacityBytes, Logger: s.newLogger(m), Tuning: s.tuning, Bootstrap: slices.Clone(m.extraBootstrap), ShouldRejoin: m.shouldRejoin,
		MinBaseCount: s.options.MinBaseCount,
	}
	for _, peer := range s.drawAdjacent(s.selectMembers((*member).isStaying), 3) {
		if peer != m && !m.hasNoBootstrap {
			config.Bootstrap = append(config.Bootstrap, peer.getPeer())
		}
	}
	run.bootstrap = config.Bootstrap
	run.process.Go(func() {
		errorCount := m.disk.countErrors()
		started, err := node.Start(config, node.Environment{Runtime: run.process, FS: m.disk.fs, MemoryFS: m.memory, Transport: run.transport, CheckReachable: m.checkReachable})
		if err != nil {
			// The node must start on any disk that returns no I/O error, even a full or damaged one.
			if m.disk.countErrors() == errorCount {
				s.fail(CheckStart, "%v: %v", m, err)
			}
			s.stopNode(m, false)
			s.scheduler.After(time.Second, func() { s.startNode(m) })
			return
		}
		run.node = started
		run.process.Go(func() { s.requestLeave(m) })
		started.WaitDeparted()
		s.logEvent("%v has left", m)
		s.counts["completed leaves"]++
		m.isRetired = true
		s.stopNode(m, false)
	})
}

// requestLeave repeats the operator's request, which the node refuses or cancels while too few members are active. It runs in m's process.
func (s *simulation) requestLeave(m *member) {
	for run := m.run; m.isLeaving && run.node != nil; s.sleep(s.drawDuration(2 * time.Second)) {
		if err := run.node.StartLeave(); err != nil {
			s.counts["refused leaves"]++
		}
	}
}

// stopNode kills m's process, if it has one. A power loss also drops a random part of the unsynced data.
func (s *simulation) stopNode(m *member, isPowerLoss bool) {
	if m.run != nil {
		s.logEvent("stop %v, power loss: %v", m, isPowerLoss)
		m.run.process.Crash()
		m.run = nil
	}
	if !isPowerLoss {
		m.disk.fs.Kill()
		return
	}
	m.disk.fs.Crash()
	s.markSynced(m, true, true)
}

// pauseNode pauses m's process, and returns the function that resumes it.
func (s *simulation) pauseNode(m *member) (resume func()) {
	run, pausedAt := m.run, s.scheduler.Now()
	if run == nil || run.process.IsPaused() {
		return func() {}
	}
	s.logEvent("pause %v", m)
	run.process.Pause()
	return func() {
		s.logEvent("resume %v", m)
		if s.scheduler.Now()-pausedAt > s.networkFile.LeaseDuration() {
			run.catchUpStart, run.summarySources = s.scheduler.Now(), map[*member]bool{}
		}
		run.process.Resume()
	}
}

// replaceableTransport passes requests to the member's test double while it has one.
type replaceableTransport struct {
	transport.Transport
	member *member
}

func (t replaceableTransport) Serve(honest transport.Handler) {
	t.member.run.handler = honest
	t.Transport.Serve(func(sender identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
		if t.member.double != nil {
			return t.member.double(honest, sender, class, request)
		}
		return honest(sender, class, request)
	})
}
