package sim

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

// An aged network has had departures in waves, each followed by a snapshot. Those members never ran, and so hold no records.
const (
	waveCount = 4
	// maxWaveEvictionCount departures of a wave are evictions, and the others leaves. Each eviction takes about 150 signature checks.
	maxWaveEvictionCount = 100
	injectionPageSize    = 64
)

// ageNetwork gives the founders count old departures, retires all but the last wave, and then signs snapshots for the rest of the run.
func (s *simulation) ageNetwork(count int) {
	s.oldEvictions = map[identity.PublicKey]*member{}
	for wave := range waveCount {
		var tombstones []identity.Member
		for index := range count / waveCount {
			tombstones = append(tombstones, s.createTombstone(wave*count+index, index < 2*maxWaveEvictionCount && index%2 == 0))
		}
		for page := range slices.Chunk(tombstones, injectionPageSize) {
			request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: page})
			for _, m := range s.members {
				s.callThrough(m, func(*member, *trackedRecord) { m.run.handler(m.certificate.PublicKey, transport.ClassControl, request) }, nil)
			}
		}
		s.checkConvergence()
		s.requireSnapshot()
	}
	s.sleep(s.networkFile.LeaseDuration())
	for _, m := range s.members {
		if actual, expected := len(m.run.node.ListMembers()), len(s.members)+count/waveCount; actual != expected {
			s.fail(CheckConvergence, "%v has %d member records, expected %d with the last wave of departures", m, actual, expected)
		}
	}
	s.operator.Go(func() {
		for {
			s.sleep(s.drawDuration(s.networkFile.DepartureTimeout()))
			s.trySnapshot()
		}
	})
}

// createTombstone returns the last record of a new identity. The founders have signed its eviction.
func (s *simulation) createTombstone(index int, isEvicted bool) identity.Member {
	seed := identity.Seed(s.authority.Public())
	binary.BigEndian.PutUint64(seed[:], uint64(index))
	key, position := identity.DeriveKey(seed), placement.Position(s.drawBytes())
	certificate := identity.IssueCertificate(s.authority, key.Public(), position).AssignRings(s.authority, s.drawPrefixes(position))
	tombstone := identity.Member{Certificate: certificate, Incarnation: max(s.snapshotFloor, 1), Sequence: 1, State: identity.StateDeparted}
	if !isEvicted {
		return tombstone.Sign(s.networkFile.Authority, key)
	}
	s.oldEvictions[key.Public()] = &member{index: -1, certificate: certificate}
	tombstone.State = identity.StateActive
	tombstone = tombstone.Sign(s.networkFile.Authority, key)
	for _, signer := range s.members[:min(len(s.members), 2*quorum.PanelSize)] {
		signature := signer.key.Sign(tombstone.BuildEvictionMessage(s.networkFile.Authority))
		tombstone.Evictions = append(tombstone.Evictions, identity.EvictionVote{Signer: signer.certificate.Position, Signature: signature})
	}
	return tombstone
}

// acceptOldLosses does what the alarms ask for the departures of ageNetwork. Those had no records, so it counts an exemption of its own.
// An alarm names no remedy while an evicted member may only be slow, so the operator then reads the alarms again.
func (s *simulation) acceptOldLosses() {
	var remembered []*member
	isNamed, isRemedyWithheld, alarmed := false, false, s.listAlarmedKeys()
	for _, m := range s.selectMembers((*member).isServing) {
		alarms := strings.Join(m.run.node.GetStatus().Alarms, "")
		isRemedyWithheld = isRemedyWithheld || strings.Contains(alarms, "may only be slow")
		for _, known := range m.run.node.ListMembers() {
			if evicted := s.oldEvictions[known.PublicKey]; evicted != nil && !slices.Contains(remembered, evicted) {
				remembered = append(remembered, evicted)
			}
			isNamed = isNamed || s.oldEvictions[known.PublicKey] != nil && strings.Contains(alarms, known.Position.String())
		}
	}
	if !isNamed && len(alarmed) == 0 {
		if isRemedyWithheld && s.oldEvictions != nil {
			s.scheduler.After(time.Second, func() {
				if s.describeUnexcusedAlarm() == "" {
					s.acceptOldLosses()
				}
			})
		}
		return
	}
	s.useExemption(exemptOldLoss)
	s.revokeMembers(remembered)
	s.operator.Go(func() { s.acceptLoss(record.RangeSet{record.FullRange}) })
}

// callAnyMember runs call in the process of a random serving member, and reports whether it has returned within a departure timeout.
func (s *simulation) callAnyMember(call func(entry *member)) bool {
	serving := s.selectMembers((*member).isServing)
	if len(serving) == 0 {
		return false
	}
	entry, done := drawOne(s, serving...), s.operator.NewSignal()
	entry.run.process.Go(func() {
		call(entry)
		done.Notify()
	})
	return done.Wait(s.networkFile.DepartureTimeout())
}

// trySnapshot does what "fenwick network snapshot" does, and reports whether a snapshot was published.
func (s *simulation) trySnapshot() bool {
	var isPublished bool
	return s.callAnyMember(func(entry *member) {
		started := entry.run.node
		if draft, err := started.PrepareSnapshot(); err == nil && draft.IsFinished && draft.UncoveredRangeCount == 0 {
			isPublished = started.PublishStatements([]identity.Statement{s.signDraft(draft)}) == nil
		}
	}) && isPublished
}

func (s *simulation) signDraft(draft api.SnapshotDraft) identity.Statement {
	s.logEvent("snapshot with floor %#x retires %d departures", draft.Floor, draft.RetiredCount)
	s.counts["snapshots"]++
	s.counts["retired departures"] += draft.RetiredCount
	s.snapshotFloor = max(s.snapshotFloor, draft.Floor)
	return retirement.Draft{Floor: draft.Floor, Body: draft.Body}.Sign(identity.NewRootIssuer(s.authority))
}

// requireSnapshot publishes the next snapshot as soon as the checkpoints allow it.
func (s *simulation) requireSnapshot() {
	timeout, floor := 6*s.networkFile.DepartureTimeout(), s.snapshotFloor
	isNewer := func() bool { return s.trySnapshot() && s.snapshotFloor > floor } // A member may lack the latest, and plan another with its floor.
	if !s.waitUntil(timeout, s.networkFile.LeaseDuration(), isNewer) {
		s.fail(CheckConvergence, "no snapshot could be signed within %v", timeout)
	}
}

var rangePattern = regexp.MustCompile(`([0-9a-f]{64})-([0-9a-f]{64})`)

// listAlarmedKeys returns the ranges for which alarms ask the authority to accept the loss of retired members.
func (s *simulation) listAlarmedKeys() (keys record.RangeSet) {
	for _, m := range s.selectMembers((*member).isServing) {
		for _, match := range rangePattern.FindAllStringSubmatch(strings.Join(m.run.node.GetStatus().Alarms, "\n"), -1) {
			var alarmed record.Range
			if alarmed.First.UnmarshalText([]byte(match[1])) == nil && alarmed.Last.UnmarshalText([]byte(match[2])) == nil {
				keys = keys.Add(alarmed)
			}
		}
	}
	return keys
}

// acceptLoss does what "fenwick network accept-loss" does.
func (s *simulation) acceptLoss(keys record.RangeSet) {
	s.logEvent("accept the loss of the retired members in %d ranges", len(keys))
	s.callAnyMember(func(entry *member) {
		set := identity.NewStatementSet(entry.run.node.ListStatements())
		marker := retirement.SelectSnapshot(set, identity.ExtractGeneration(s.snapshotFloor)).Previous.Marker
		statement := retirement.AcceptedLoss{Marker: marker, Keys: keys}.Sign(s.authority, set, entry.run.process.WallTime().Unix())
		if err := entry.run.node.PublishStatements([]identity.Statement{statement}); err != nil {
			s.logEvent("%v cannot publish the accepted loss: %v", entry, err)
		}
	})
}
