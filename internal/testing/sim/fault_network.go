package sim

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

var networkFaults = []fault{
	{"minority partition", func(s *simulation) { s.partitionMembers(s.impairSome(), s.drawOutage(), s.network.Partition) }},
	{"even partition", (*simulation).splitEvenly},
	{"growth of one side of a partition", (*simulation).growOneSide},
	{"cut at a take-over", (*simulation).cutAtTakeOver},
	{"one-way cut", (*simulation).cutOneWay},
	{"pairwise cuts", (*simulation).cutPairs},
	{"loss and delay", (*simulation).degradeNetwork},
	{"conflicting views", (*simulation).splitViews},
	isolationFault,
}

var isolationFault = fault{"holders of a record cut off", (*simulation).isolateHolders}

func listPublicKeys(members []*member) (keys []identity.PublicKey) {
	for _, m := range members {
		keys = append(keys, m.certificate.PublicKey)
	}
	return keys
}

// partitionMembers applies cut between side and all other current members. Members that join later reach both sides.
func (s *simulation) partitionMembers(side []*member, outage time.Duration, cut func(side, others []identity.PublicKey) (heal func())) {
	s.logEvent("cut off %v for %v", side, outage)
	heal := cut(listPublicKeys(side), listPublicKeys(s.selectMembers(func(m *member) bool { return !slices.Contains(side, m) })))
	s.sleep(outage)
	heal()
}

func (s *simulation) splitEvenly() {
	all := s.impair(s.drawMembers(len(s.members))...)
	s.partitionMembers(all[:len(all)/2], s.drawOutage(), s.network.Partition)
}

// growOneSide adds members to one half of a partition that outlasts the departure timeout.
// The other half may keep its leases, so it must not be evicted.
func (s *simulation) growOneSide() {
	all := s.impair(s.drawMembers(len(s.members))...)
	side, timeout := all[:len(all)/2], s.networkFile.DepartureTimeout()
	isOnSide := func(key identity.PublicKey) bool { return slices.Contains(side, s.membersByKey[key]) }
	s.logEvent("cut off %v from all current and future members", side)
	s.operator.Go(func() { s.addMembers(len(side)) })
	s.filterPackets(timeout+s.drawDuration(2*timeout), func(packet *simnet.Packet) {
		packet.IsDropped = packet.IsDropped || isOnSide(packet.From) != isOnSide(packet.To)
	})
}

// cutAtTakeOver cuts off a newcomer and its 4 nearest members at the moment at which it announces a take-over.
// Those 5 are a write quorum until their leases end, and the others may evict them without knowing of the take-over.
func (s *simulation) cutAtTakeOver() {
	others := s.selectMembers((*member).isStaying)
	if len(s.selectMembers(func(m *member) bool { return !m.isRetired })) >= s.getMaxMemberCount() {
		return
	}
	newcomer, timeout := s.admitMember(placement.Position(s.drawBytes())), s.networkFile.DepartureTimeout()
	others = s.listNearest(record.Key(newcomer.certificate.Position), others)
	side, isCut := s.impair(append(others[:quorum.Write-1], newcomer)...), false
	s.startNode(newcomer)
	s.operator.Go(func() {
		if !s.waitUntil(timeout, 10*time.Millisecond, func() bool { return isCut }) {
			return
		}
		var written []*trackedRecord
		for range 8 {
			tracked := s.createRecord()
			if written = append(written, tracked); newcomer.isServing() {
				newcomer.run.process.Go(func() { s.writeRecord(newcomer, tracked) })
			}
		}
		s.readRepeatedly(written, 2*timeout, timeout/8)
	})
	s.filterPackets(2*timeout, func(packet *simnet.Packet) {
		if !isCut && packet.Request == nil && getMethod(packet) == wire.MethodGossip && packet.From == newcomer.certificate.PublicKey {
			gossip, err := wire.Decode[wire.Gossip](packet.Message)
			isCut = err == nil && slices.ContainsFunc(gossip.Members, func(announced identity.Member) bool {
				return announced.Certificate == newcomer.certificate && (len(announced.Reach) > 0 || announced.State == identity.StateActive)
			})
		}
		packet.IsDropped = packet.IsDropped || isCut && slices.Contains(side, s.membersByKey[packet.From]) != slices.Contains(side, s.membersByKey[packet.To])
	})
}

func (s *simulation) cutOneWay() {
	isOutgoing := s.drawChance(0.5)
	s.partitionMembers(s.impairSome(), s.drawOutage(), func(side, others []identity.PublicKey) func() {
		if isOutgoing {
			return s.network.Cut(side, others)
		}
		return s.network.Cut(others, side)
	})
}

func (s *simulation) cutPairs() {
	var healFunctions []func()
	for range drawOne(s, 1, 4, 16, 48) {
		pair := listPublicKeys(s.impair(s.drawMembers(2)...))
		healFunctions = append(healFunctions, s.network.Partition(pair[:1], pair[1:]))
	}
	s.sleep(s.drawOutage())
	for _, heal := range healFunctions {
		heal()
	}
}

func (s *simulation) degradeNetwork() {
	s.impair(s.members...)
	lossRate, delayLimit := drawOne(s, 0, 0.02, 0.1, 0.3), drawOne(s, time.Millisecond, 300*time.Millisecond, 3*time.Second)
	s.logEvent("lose %v of the packets and delay some by up to %v", lossRate, delayLimit)
	s.filterPackets(s.drawOutage(), func(packet *simnet.Packet) {
		packet.IsDropped = packet.IsDropped || s.drawChance(lossRate)
		if s.drawChance(0.3) {
			packet.Delay += s.drawDuration(delayLimit)
		}
	})
}

// splitViews drops the gossip to and from some members during churn, while their heartbeats and audits continue.
func (s *simulation) splitViews() {
	stale := s.drawMembers(1 + s.random.IntN(8))
	s.impair(s.members...)
	s.logEvent("drop the gossip of %v", stale)
	s.operator.Go(func() {
		s.addMembers(s.random.IntN(4))
		s.removeMembers(s.random.IntN(4))
	})
	s.filterPackets(2*time.Second+s.drawOutage(), func(packet *simnet.Packet) {
		if method := getMethod(packet); method == wire.MethodGossip || method == wire.MethodCompareMembers {
			packet.IsDropped = packet.IsDropped || slices.Contains(stale, s.membersByKey[packet.From]) != slices.Contains(stale, s.membersByKey[packet.To])
		}
	})
}

// isolateHolders cuts off every holder of a record at the moment at which it is acknowledged, so that the others may evict them all.
func (s *simulation) isolateHolders() {
	tracked := s.createRecord()
	s.startCall(func(entry *member) { s.writeRecord(entry, tracked) })
	if !s.waitUntil(time.Second, time.Millisecond, func() bool { return tracked.savedAt != 0 }) {
		return
	}
	holders, timeout := s.impair(s.listHolders(tracked.Key)...), s.networkFile.DepartureTimeout()
	outage := drawOne(s, s.drawOutage(), timeout+s.drawDuration(2*timeout))
	s.operator.Go(func() { s.readRepeatedly([]*trackedRecord{tracked}, outage+timeout/4, timeout/8) })
	s.partitionMembers(holders, outage, s.network.Partition)
}
