package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/server/node"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// The guard tests isolate each guard of the safety argument in docs/protocol.md. Each puts a node into the one state that its guard
// exists for, and observes only replies, statuses and disks. Each also has a control, in which the node must act, so that it cannot pass
// because of its setup. test/mutation disables each guard and expects its test to fail.

const (
	guardMemberCount = 12
	// guardRecordSize spans whole blocks, so that a deletion erases the record's bytes at once.
	guardRecordSize = 20_000
	// settleDuration is enough for a start, a lease and a catch-up. It is well below the departure timeout of 10 s.
	settleDuration = 3 * time.Second
)

// guardFixture is a converged network with default tuning, fast links and one saved record.
type guardFixture struct {
	*simulation
	saved *trackedRecord
	// nearest has the members that the test regards as active, in ascending order of their distance from saved.Key.
	nearest []*member
	// announcementCount is the number of calls of announceState.
	announcementCount uint64
}

// runGuardTest runs script in a parallel subtest, on a network of memberCount founders.
func runGuardTest(t *testing.T, name string, memberCount int, script func(*guardFixture)) {
	runPlan(t, name, 1, func(s *simulation, _ struct{}) { script(newGuardFixture(s, memberCount)) }, struct{}{})
}

func newGuardFixture(s *simulation, memberCount int) *guardFixture {
	return newGuardFixtureWithHour(s, memberCount, time.Minute)
}

func newGuardFixtureWithHour(s *simulation, memberCount int, hour time.Duration) *guardFixture {
	s.startRound()
	s.drawSettings()
	s.networkFile.Hour, s.tuning = identity.Duration(hour), node.Tuning{}
	s.network.Conditions = simnet.Conditions{Delay: time.Millisecond, Jitter: time.Millisecond}
	for _, position := range placement.SpreadPositions(memberCount) {
		s.impair(s.admitMember(position))[0].disk.syncLatency = time.Millisecond
	}
	s.startFounders()
	s.checkConvergence()
	data := make([]byte, guardRecordSize)
	s.operator.FillRandom(data)
	f := &guardFixture{simulation: s, saved: s.trackRecord(record.New(data))}
	f.nearest = s.listNearest(f.saved.Key, s.members)
	s.callThrough(f.nearest[0], s.writeRecord, f.saved)
	s.sleep(settleDuration)
	s.checkConvergence()
	return f
}

// require ends the run unless isMet.
func (f *guardFixture) require(isMet bool, format string, arguments ...any) {
	if !isMet {
		f.fail(checkScript, format, arguments...)
		f.sleep(time.Hour)
	}
}

func (f *guardFixture) getGroup() []*member { return f.nearest[:groupSize] }

// getFarthest returns a member that is in no group near the saved record.
func (f *guardFixture) getFarthest() *member { return f.nearest[len(f.nearest)-1] }

func (f *guardFixture) computeGroupID() placement.GroupID {
	var positions []placement.Position
	for _, m := range f.nearest {
		positions = append(positions, m.certificate.Position)
	}
	return placement.NewRingOf(positions).FindGroup(f.saved.Key).ComputeID()
}

// createRecordInGroup returns a new record with the same close group as the saved one.
func (f *guardFixture) createRecordInGroup() *trackedRecord {
	for data := make([]byte, guardRecordSize); ; {
		f.operator.FillRandom(data)
		item := record.New(data)
		if !slices.ContainsFunc(f.listNearest(item.Key, f.nearest)[:groupSize], func(m *member) bool { return !slices.Contains(f.getGroup(), m) }) {
			return f.trackRecord(item)
		}
	}
}

// admitAtKey admits a member at the key of the saved record, and does not start it.
func (f *guardFixture) admitAtKey() *member {
	return f.impair(f.admitMember(placement.Position(f.saved.Key)))[0]
}

// setActive adds m to nearest, or removes it.
func (f *guardFixture) setActive(m *member, isActive bool) {
	f.nearest = slices.DeleteFunc(slices.Clone(f.nearest), func(other *member) bool { return other == m })
	if isActive {
		f.nearest = f.listNearest(f.saved.Key, append(f.nearest, m))
	}
}

// joinAtKey starts a newcomer at the key of the saved record, and returns once it is active.
func (f *guardFixture) joinAtKey() *member {
	newcomer := f.admitAtKey()
	f.startNode(newcomer)
	f.setActive(newcomer, true)
	f.require(f.waitUntil(time.Minute, 10*time.Millisecond, newcomer.isVoting), "newcomer %v does not vote after a minute", newcomer)
	return newcomer
}

// announceState stops subject, and gives receivers a record of it with state. Unless dropGossip applies, they pass it on.
func (f *guardFixture) announceState(subject *member, state identity.State, receivers ...*member) {
	f.stopNode(subject, false)
	f.setActive(subject, state == identity.StateActive)
	request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{f.signRecord(subject, state)}})
	for _, receiver := range receivers {
		if receiver.isServing() {
			f.callHandler(subject, receiver, request)
			f.require(f.getKnownState(receiver, subject) == state, "%v did not accept state %s of %v", receiver, state, subject)
		}
	}
}

// signRecord returns a record of subject that supersedes those of its first incarnation.
func (f *guardFixture) signRecord(subject *member, state identity.State) identity.Member {
	f.announcementCount++
	unsigned := identity.Member{Certificate: subject.certificate, Addresses: []string{subject.address}, Incarnation: 1, Sequence: 1<<20 + f.announcementCount, State: state}
	return unsigned.Sign(f.authority.Public(), subject.key)
}

// getKnownState returns the state of subject in the table of viewer, or "".
func (f *guardFixture) getKnownState(viewer, subject *member) identity.State {
	known := viewer.run.node.ListMembers()
	if index := slices.IndexFunc(known, func(other api.Member) bool { return other.Position == subject.certificate.Position }); index >= 0 {
		return known[index].State
	}
	return ""
}

// startRequest passes request from sender to the handler of receiver, past every packet filter. The result waits for the reply.
func (f *guardFixture) startRequest(sender, receiver *member, request transport.Message) (waitForReply func() transport.Message) {
	replies, run := sched.NewQueue[transport.Message](f.operator), receiver.run
	run.process.Go(func() { replies.Push(run.handler(sender.certificate.PublicKey, transport.ClassControl, request)) })
	return func() transport.Message {
		reply, ok := replies.Pop(time.Minute)
		f.require(ok, "%v has not answered method %d after a minute", receiver, request.Kind)
		return reply
	}
}

func (f *guardFixture) callHandler(sender, receiver *member, request transport.Message) transport.Message {
	return f.startRequest(sender, receiver, request)()
}

// decodeReply returns the header of reply, which must have wire.StatusOK.
func decodeReply[Header any](f *guardFixture, reply transport.Message) *Header {
	header, err := wire.Decode[Header](reply)
	f.require(wire.Status(reply.Kind) == wire.StatusOK && err == nil, "reply has status %q and error %v, expected a %T", wire.Status(reply.Kind), err, header)
	return header
}

// addFilter applies applyTo to every packet of method, until removeFilters.
func (f *guardFixture) addFilter(method wire.Method, applyTo func(packet *simnet.Packet, sender, receiver *member)) {
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		if getMethod(packet) == method {
			applyTo(packet, f.membersByKey[packet.From], f.membersByKey[packet.To])
		}
	}})
}

func (f *guardFixture) removeFilters() { f.round.filters = nil }

// dropRequests drops the requests of method for which shouldDrop is true.
func (f *guardFixture) dropRequests(method wire.Method, shouldDrop func(sender, receiver *member) bool) {
	f.addFilter(method, func(packet *simnet.Packet, sender, receiver *member) {
		packet.IsDropped = packet.IsDropped || packet.Request == nil && shouldDrop(sender, receiver)
	})
}

func (f *guardFixture) dropAllRequests(method wire.Method) {
	f.dropRequests(method, func(_, _ *member) bool { return true })
}

// dropGossip keeps every member from learning of a third member's record.
func (f *guardFixture) dropGossip() {
	f.dropAllRequests(wire.MethodGossip)
	f.dropAllRequests(wire.MethodCompareMembers)
	for _, method := range []wire.Method{wire.MethodRead, wire.MethodWrite} {
		f.addFilter(method, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request != nil && wire.Status(packet.Message.Kind) == wire.StatusViewMismatch {
				packet.Message.Header = nil
			}
		})
	}
}

// replaceReplies gives caller replacement in reply to its requests of method, except from the members in exempt.
func (f *guardFixture) replaceReplies(method wire.Method, caller *member, replacement transport.Message, exempt ...*member) {
	f.addFilter(method, func(packet *simnet.Packet, sender, receiver *member) {
		if packet.Request != nil && receiver == caller && !slices.Contains(exempt, sender) {
			packet.Message = replacement
		}
	})
}

// limitResponders fails the requests of method from caller to all but responders. Unlike a lost packet, that involves no timeout.
func (f *guardFixture) limitResponders(method wire.Method, caller *member, responders ...*member) {
	f.replaceReplies(method, caller, wire.StatusRefused.NewReply(), responders...)
}

// expireLease keeps the grants from m until its lease has expired, and then until resume is called. Its panel still hears from it.
func (f *guardFixture) expireLease(m *member) (resume func()) {
	isResumed := false
	f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, _, receiver *member) {
		if packet.Request != nil && receiver == m && !isResumed {
			packet.Message = wire.StatusRefused.NewReply()
		}
	})
	f.sleep(f.networkFile.LeaseDuration())
	return func() {
		isResumed = true
		f.sleep(settleDuration)
	}
}

// restartAndSettle restarts members, and gives them the time to catch up.
func (f *guardFixture) restartAndSettle(members ...*member) {
	f.restartMembers(members)
	f.sleep(settleDuration)
}

// blockDisk calls start, and returns once m is about to do one of operations on a file in directory. That one operation waits for release.
func (f *guardFixture) blockDisk(m *member, directory string, start func(), operations ...memfs.Operation) (release func()) {
	blocked, released := f.operator.NewSignal(), f.operator.NewSignal()
	m.disk.trigger = func(operation memfs.Operation, name string) {
		if slices.Contains(operations, operation) && strings.HasPrefix(name, directory) {
			m.disk.trigger = nil
			blocked.Notify()
			released.Wait(sched.Forever)
		}
	}
	start()
	f.require(blocked.Wait(time.Minute), "%v did none of %v in %s within a minute", m, operations, directory)
	return released.Notify
}
