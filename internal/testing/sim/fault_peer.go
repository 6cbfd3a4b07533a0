package sim

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// forgery returns the reply of a misbehaving member m, or false to answer honestly. answer calls the node's own handler.
type forgery func(m *member, class transport.Class, request transport.Message, answer func() transport.Message) (transport.Message, bool)

var peerFaults = []fault{
	{"false receipts", func(s *simulation) { s.misbehave(s.forgeReceipt) }},
	{"replayed proofs", func(s *simulation) { s.misbehave(newReplayer()) }},
	{"relayed proofs", func(s *simulation) { s.misbehave(s.relayChallenge) }},
	{"wrong bytes", func(s *simulation) { s.misbehave(s.forgeBytes) }},
	{"denied records", func(s *simulation) { s.misbehave(s.denyRecords) }},
	{"forged evictions", func(s *simulation) { s.misbehave(s.forgeEvictions) }},
	{"trickle", func(s *simulation) { s.misbehave(s.delayReply) }},
	{"always busy", func(s *simulation) { s.misbehave(s.forgeBusy) }},
	{"malformed replies", func(s *simulation) { s.misbehave(s.corruptReply) }},
	{"malformed requests", (*simulation).sendMalformedRequests},
	{"flapping member", (*simulation).flapMember},
}

// installDouble puts a test double in front of m's node.
func (s *simulation) installDouble(m *member, forge forgery) {
	s.logEvent("put a test double on %v", m)
	m.double = func(honest transport.Handler, sender identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
		answer := func() transport.Message { return honest(sender, class, request) }
		reply, isForged := forge(m, class, request, answer)
		if !isForged {
			return answer()
		}
		claimed := findClaimedKeys(request, reply)
		if s.forgingMember, m.forgedKeys = m, m.forgedKeys.Add(claimed...); wire.Method(request.Kind) == wire.MethodWrite && len(claimed) > 0 {
			m.receiptForgedAt[claimed[0].First] = s.scheduler.Now()
		}
		return reply
	}
}

// findClaimedKeys returns the subject of reply if it is a receipt, an absent vote, a summary or a key list. The receiver can verify none of them.
func findClaimedKeys(request, reply transport.Message) record.RangeSet {
	switch method, status := wire.Method(request.Kind), wire.Status(reply.Kind); {
	case method == wire.MethodWrite && status == wire.StatusOK:
		return decodeKeys(request, func(header *wire.Write) []record.Range { return []record.Range{record.Span(header.Key)} })
	case method == wire.MethodRead && status == wire.StatusAbsent:
		return decodeKeys(request, func(header *wire.Read) []record.Range { return []record.Range{record.Span(header.Key)} })
	case isSignedAbsentVote(request, reply):
		return decodeKeys(request, func(header *wire.MissQuery) []record.Range { return []record.Range{record.Span(header.Key)} })
	case method == wire.MethodSummarize && status == wire.StatusOK:
		return decodeKeys(request, func(header *wire.Summarize) (keys []record.Range) {
			for _, query := range header.Queries {
				keys = append(keys, query.Range)
			}
			return keys
		})
	case method == wire.MethodList && status == wire.StatusOK:
		return decodeKeys(request, func(header *record.RangeSet) []record.Range { return *header })
	}
	return nil
}

// decodeKeys returns the keys that getKeys finds in the header of request, or none if it is malformed.
func decodeKeys[Header any](request transport.Message, getKeys func(*Header) []record.Range) record.RangeSet {
	if header, err := wire.Decode[Header](request); err == nil {
		return record.RangeSet{}.Add(slices.DeleteFunc(getKeys(header), func(keys record.Range) bool { return !keys.IsValid() })...)
	}
	return nil
}

// hasForgedClaim reports whether any test double has forged a claim of possession about key.
func (s *simulation) hasForgedClaim(key record.Key) bool {
	return slices.ContainsFunc(s.members, func(m *member) bool { return m.forgedKeys.Contains(key) })
}

// misbehave has one or two members misbehave, often during a join so that they are challenged.
func (s *simulation) misbehave(forge forgery) {
	victims := s.claimSomeLosses()
	for _, m := range victims {
		s.installDouble(m, forge)
	}
	s.addMembers(s.random.IntN(2))
	s.sleep(time.Second + s.drawOutage())
	for _, m := range victims {
		m.double = nil
	}
}

// churnAroundDouble checks that one member cannot stop joins, leaves or pruning: it misbehaves until the others have converged.
func (s *simulation) churnAroundDouble() {
	s.removeMembers(s.random.IntN(2))
	m := s.claimLosses(s.drawAdjacent(s.selectMembers((*member).isStaying), 1))[0]
	s.installDouble(m, drawOne(s, s.forgeReceipt, newReplayer(), s.relayChallenge, s.forgeBytes, s.denyRecords, s.forgeEvictions, s.delayReply, s.forgeBusy, s.corruptReply))
	s.round.afterConvergence = append(s.round.afterConvergence, func() { m.double = nil })
	s.addMembers(1 + s.random.IntN(2))
}

// forgeReceipt acknowledges writes and pushes, and stores nothing.
func (s *simulation) forgeReceipt(_ *member, _ transport.Class, request transport.Message, _ func() transport.Message) (transport.Message, bool) {
	method := wire.Method(request.Kind)
	return wire.StatusOK.NewReply(), method == wire.MethodWrite || method == wire.MethodPush
}

// newReplayer returns a forgery that answers each challenge with the proof for an earlier one.
func newReplayer() forgery {
	type exchange struct{ request, reply transport.Message }
	first := map[*member]*exchange{}
	return func(m *member, _ transport.Class, request transport.Message, answer func() transport.Message) (transport.Message, bool) {
		if wire.Method(request.Kind) != wire.MethodChallenge {
			return transport.Message{}, false
		}
		if first[m] == nil {
			if reply := answer(); wire.Status(reply.Kind) == wire.StatusOK {
				first[m] = &exchange{request, reply}
			}
		}
		// For a retry of the recorded challenge, the recorded proof would be genuine.
		if first[m] == nil || bytes.Equal(first[m].request.Header, request.Header) {
			return wire.StatusNotVoting.NewReply(), true
		}
		return first[m].reply, true
	}
}

// relayChallenge passes each challenge to a holder of its first key, and returns that holder's proof.
func (s *simulation) relayChallenge(m *member, class transport.Class, request transport.Message, _ func() transport.Message) (transport.Message, bool) {
	challenges := listChallenges(request)
	if len(challenges) == 0 || len(challenges[0].Keys) == 0 {
		return transport.Message{}, false
	}
	holders := slices.DeleteFunc(s.listHolders(challenges[0].Keys[0]), func(holder *member) bool { return holder.double != nil || holder == m })
	if len(holders) == 0 {
		return wire.StatusBusy.NewReply(), true
	}
	replies := sched.NewQueue[transport.Message](m.run.process)
	m.run.transport.Call(drawOne(s, holders...).getPeer(), class, request, time.Second, func(reply transport.Message, _ error) { replies.Push(reply) })
	reply, _ := replies.Pop(sched.Forever)
	return reply, true
}

// forgeBytes changes the record bytes in every reply.
func (s *simulation) forgeBytes(_ *member, _ transport.Class, request transport.Message, answer func() transport.Message) (transport.Message, bool) {
	if method := wire.Method(request.Kind); method != wire.MethodRead && method != wire.MethodFetch {
		return transport.Message{}, false
	}
	reply := answer()
	if reply.Body = bytes.Clone(reply.Body); len(reply.Body) > 0 {
		reply.Body[s.random.IntN(len(reply.Body))] ^= 1
	}
	return reply, true
}

// denyRecords votes every key absent, and claims to be complete with an empty store, and to have a checkpoint of every eviction.
func (s *simulation) denyRecords(denier *member, _ transport.Class, request transport.Message, _ func() transport.Message) (transport.Message, bool) {
	if summarize, err := wire.Decode[wire.Summarize](request); wire.Method(request.Kind) == wire.MethodSummarize && err == nil {
		var reply wire.SummarizeReply
		for range summarize.Queries {
			report := voting.Report{Disk: voting.DiskComplete}
			reply.Answers = append(reply.Answers, wire.SummaryAnswer{Agrees: true, Report: report, Parts: make([]wire.Summary, 1)})
		}
		return wire.Encode(wire.StatusOK, &reply), true
	}
	if verify, err := wire.Decode[wire.VerifyCheckpoints](request); wire.Method(request.Kind) == wire.MethodVerifyCheckpoints && err == nil {
		coverage := cellreport.Coverage{Keys: verify.Range}
		for _, m := range s.members {
			coverage.Evicted = append(coverage.Evicted, voting.Tenure{Position: m.certificate.Position, Incarnation: math.MaxUint64})
		}
		return wire.Encode(wire.StatusOK, &wire.VerifiedCheckpoints{Coverage: cellreport.CoverageList{coverage}}), true
	}
	if query, err := wire.Decode[wire.MissQuery](request); wire.Method(request.Kind) == wire.MethodSignMiss && err == nil {
		return wire.Encode(wire.StatusOK, new(s.signMiss(denier, query, wire.StatusAbsent))), true
	}
	return wire.StatusAbsent.NewReply(), wire.Method(request.Kind) == wire.MethodRead
}

func (s *simulation) signMiss(signer *member, query *wire.MissQuery, status wire.Status) wire.SignedMiss {
	signature := signer.key.Sign(query.BuildMessage(s.authority.Public(), status))
	return wire.SignedMiss{Signer: signer.certificate.Position, Status: status, Signature: signature}
}

// forgeEvictions tells the sender of each heartbeat or gossip message that the members in it were evicted, on m's vote alone.
func (s *simulation) forgeEvictions(m *member, _ transport.Class, request transport.Message, answer func() transport.Message) (transport.Message, bool) {
	evict := func(members ...identity.Member) []identity.Member {
		for index := range members {
			signature := m.key.Sign(members[index].BuildEvictionMessage(s.authority.Public()))
			members[index].Evictions = []identity.EvictionVote{{Signer: m.certificate.Position, Signature: signature}}
		}
		return members
	}
	switch wire.Method(request.Kind) {
	case wire.MethodHeartbeat:
		if heartbeat, err := wire.Decode[wire.Heartbeat](request); err == nil {
			return wire.Encode(wire.StatusOK, &wire.HeartbeatReply{Newer: evict(heartbeat.Sender), EvictionSigned: true}), true
		}
	case wire.MethodGossip:
		if reply, err := wire.Decode[wire.Gossip](answer()); err == nil {
			for index, change := range reply.Changes {
				if subject := s.membersByPosition[change.Position]; subject != nil { // An old departure has no process.
					reply.Changes[index].Evictions = evict(identity.Member{Certificate: subject.certificate, Incarnation: change.Incarnation})[0].Evictions
				}
			}
			return wire.Encode(wire.StatusOK, &wire.Gossip{Members: evict(append(reply.Members, s.networkFile.Founders...)...), Changes: reply.Changes}), true
		}
	}
	return transport.Message{}, false
}

// delayReply answers pings and heartbeats at once, and everything else only after seconds.
func (s *simulation) delayReply(m *member, class transport.Class, _ transport.Message, _ func() transport.Message) (transport.Message, bool) {
	if class != transport.ClassControl {
		s.waitUntil(s.drawDuration(time.Minute), 500*time.Millisecond, func() bool { return m.double == nil })
	}
	return transport.Message{}, false
}

func (s *simulation) forgeBusy(_ *member, class transport.Class, _ transport.Message, _ func() transport.Message) (transport.Message, bool) {
	if class == transport.ClassControl {
		return transport.Message{}, false
	}
	return wire.StatusBusy.NewReply(), true
}

// corruptReply corrupts half of the replies other than proofs, which stay valid after some changes.
func (s *simulation) corruptReply(_ *member, _ transport.Class, request transport.Message, answer func() transport.Message) (transport.Message, bool) {
	if s.drawChance(0.5) {
		return transport.Message{}, false
	}
	reply := s.corruptMessage(answer())
	if wire.Method(request.Kind) == wire.MethodChallenge {
		reply.Header = bytes.Clone(reply.Header[:len(reply.Header)/2])
	}
	return reply, true
}

// corruptMessage returns message with a random kind, a truncated or changed header, or a truncated body.
func (s *simulation) corruptMessage(message transport.Message) transport.Message {
	message.Header = bytes.Clone(message.Header)
	switch choice := s.random.IntN(6); {
	case choice == 0 || len(message.Header) == 0:
		message.Kind = uint8(s.random.IntN(20))
	case choice == 1:
		message.Header = message.Header[:s.random.IntN(len(message.Header))]
	case choice == 2:
		message.Body = message.Body[:len(message.Body)/2]
	default:
		// The second offset is usually that of a CBOR type or length, or of a small integer.
		offset := drawOne(s, s.random.IntN(len(message.Header)), s.random.IntN(min(len(message.Header), 6)), len(message.Header)-1)
		message.Header[offset] = drawOne(s, byte(s.random.IntN(256)), 0x00, 0x20, 0x40, 0x80, 0xf6, 0xff)
	}
	return message
}

// sendMalformedRequests has a member send corrupted copies of other members' requests.
func (s *simulation) sendMalformedRequests() {
	sender := s.drawMembers(1)[0]
	s.filterPackets(time.Second+s.drawOutage(), func(packet *simnet.Packet) {
		isFrequent := getMethod(packet) == wire.MethodHeartbeat || getMethod(packet) == wire.MethodPing
		if packet.Request != nil || !sender.isServing() || packet.From == sender.certificate.PublicKey || packet.To == sender.certificate.PublicKey ||
			s.drawChance(0.7) || isFrequent && s.drawChance(0.9) || s.membersByKey[packet.To] == nil { // An old departure has no process.
			return
		}
		run, peer, request := sender.run, s.membersByKey[packet.To].getPeer(), s.corruptMessage(packet.Message)
		run.process.Post(func() {
			run.transport.Call(peer, packet.Class, request, time.Second, func(transport.Message, error) {})
		})
	})
}

// flapMember admits a member that stores nothing and alternates between active and leaving, while logs are slow and clients
// rewrite and check records. A pruner then rejoins and leaves a group during its own audit, which tests the exclusion rule.
func (s *simulation) flapMember() {
	if !s.claimAnonymousLoss() {
		return
	}
	flapper := s.admitMember(s.drawBytes())
	flapper.isRetired = true
	process := s.scheduler.NewProcess(flapper.String())
	endpoint := s.network.Attach(process, flapper.certificate.PublicKey, flapper.address)
	announcement := identity.Member{Certificate: flapper.certificate, Addresses: []string{flapper.address}, Incarnation: 1}
	announce := func(state identity.State) {
		s.logEvent("%v announces state %s", flapper, state)
		announcement.State, announcement.Sequence = state, announcement.Sequence+1
		request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{announcement.Sign(s.authority.Public(), flapper.key)}})
		for _, m := range s.selectMembers((*member).isServing) {
			endpoint.Call(m.getPeer(), transport.ClassControl, request, time.Second, func(transport.Message, error) {})
		}
	}
	lifetime := s.networkFile.ProofLifetime()
	slowed := slices.Clone(s.members)
	for _, m := range slowed {
		m.disk.logSyncLatency = lifetime
	}
	for range 2 + s.random.IntN(3) {
		announce(identity.StateActive)
		s.sleep(s.drawDuration(lifetime / 2))
		announce(identity.StateLeaving)
		s.sleep(4 * s.network.Conditions.Delay)
		for range 8 {
			tracked := drawOne(s, s.records...)
			s.startCall(func(entry *member) { s.writeRecord(entry, tracked) })
		}
		s.sleep(8*s.network.Conditions.Delay + s.drawDuration(lifetime/8))
	}
	announce(identity.StateActive)
	s.sleep(lifetime)
	announce(identity.StateDeparted)
	for _, m := range slowed {
		m.disk.logSyncLatency = 0
	}
}
