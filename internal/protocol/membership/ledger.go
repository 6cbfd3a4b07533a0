package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// This file reports the changes of the member table to the voting.Ledger of the standing.

// outsideHolderTimeoutCount is how many departure timeouts a node remembers a former holder of keys that it does not retain.
// That covers the evictions of a whole group, after which the node may be in that group.
const outsideHolderTimeoutCount = 3

func getTenure(member *identity.Member) voting.Tenure {
	return voting.Tenure{Position: member.Position(), Incarnation: member.Incarnation}
}

func (s *Service) readClock() voting.Clock {
	return voting.Clock{Now: s.runtime.Now(), WallTime: s.runtime.WallTime()}
}

func (s *Service) addFormerHolder(ledger *voting.Ledger, tenure voting.Tenure, keys record.RangeSet) {
	ledger.AddFormerHolder(tenure, keys, s.getHolderExpiry())
}

func (s *Service) getHolderExpiry() sched.Instant {
	return s.runtime.Now().Add(outsideHolderTimeoutCount * s.network.DepartureTimeout())
}

// restoreLedger returns the ledger at a start in view. hasRecord reports that the node is a founder or has a saved record.
func (s *Service) restoreLedger(saved savedState, view *View, hasRecord bool) voting.Ledger {
	if !hasRecord {
		return voting.NewLedger()
	}
	// The remaining fields are those of format versions 1 and 2.
	ledger := saved.Ledger
	ledger.History = ledger.History.Add(saved.Established...)
	addHolder := func(position placement.Position, keys record.RangeSet) {
		if known := s.table.entries[position]; known != nil {
			if keys == nil {
				keys = view.withHolder(known.member).FindResponsibility(position)
			}
			ledger.FormerHolders = append(ledger.FormerHolders, voting.SavedHolder{Tenure: getTenure(known.member), Keys: keys})
		}
	}
	for _, holder := range saved.AbsentHolders {
		addHolder(holder.Position, holder.Keys)
	}
	for _, position := range saved.Unsettled {
		addHolder(position, nil)
	}
	return voting.RestoreLedger(ledger, view.Responsibility, s.readClock(), s.network.Scale(voting.MaxRepairDelay))
}

// withHolder returns the ring in which member is active.
func (v *View) withHolder(member *identity.Member) *placement.Ring {
	return v.Ring.WithHolder(member.Position(), member.Certificate.RingPrefixes)
}

// noteDeparture makes the next view account for member, which has just been stored, if it is evicted, revoked or leaving. The caller holds mutex.
func (s *Service) noteDeparture(member *identity.Member) {
	if (len(member.Evictions) > 0 || member.State == identity.StateLeaving || member.State == identity.StateRevoked) && member.Position() != s.position {
		s.departures = append(s.departures, member)
	}
}

// nearbyDeparture is a member near the node that was evicted or revoked, or began to leave.
// Gossip can skip records, so it may have been in groups without the node's knowledge, and in its place.
type nearbyDeparture struct {
	member *identity.Member
	// keys is the member's responsibility in the next view if it were active.
	keys record.RangeSet
	// unseenRing is nil unless the member may have taken keys over unnoticed. It then has the member, and the earlier such leavers of the change.
	unseenRing *placement.Ring
}

func (c *viewChange) listNearbyDepartures() (nearby []nearbyDeparture) {
	withLeavers := c.next.Ring
	for _, member := range c.departures {
		if !slices.Contains(c.next.presentRing.ListNeighbors(member.Certificate.GetRingPositions(), neighborhoodSize), c.self.Position()) {
			continue
		}
		departure := nearbyDeparture{member: member, keys: c.next.withHolder(member).FindResponsibility(member.Position())}
		// Unlike an eviction, a leave or a revocation can follow an unseen take-over before the node's lease lapses.
		if known := c.previous.GetMember(member.Position()); len(member.Evictions) == 0 && (known == nil || known.State != identity.StateActive && known.State != member.State) {
			if departure.unseenRing = withLeavers.WithHolder(member.Position(), member.Certificate.RingPrefixes); member.IsPresent() {
				withLeavers = departure.unseenRing
			}
		}
		nearby = append(nearby, departure)
	}
	return nearby
}

// applyViewToLedger updates the ledger of standing, whose view change is about to replace. The caller holds mutex.
func (s *Service) applyViewToLedger(standing *Standing, change *viewChange) {
	ledger, next := &standing.Ledger, change.next
	var evictedKeys, otherKeys record.RangeSet
	for _, exit := range change.exits {
		s.addFormerHolder(ledger, exit.Tenure, exit.Keys)
		ledger.RemoveEntrant(exit.Position, exit.Keys)
		if slices.ContainsFunc(change.departures, func(member *identity.Member) bool {
			return member.Position() == exit.Position && len(member.Evictions) > 0
		}) {
			evictedKeys = evictedKeys.Add(exit.Keys...)
		} else {
			otherKeys = otherKeys.Add(exit.Keys...)
		}
	}
	for _, departure := range change.nearbyDepartures {
		member := departure.member
		if member.State == identity.StateRevoked { // Every newcomer learns of all revocations, and those from before its entry do not concern it.
			departure.keys = departure.keys.Intersect(standing.Responsibility)
		}
		s.addFormerHolder(ledger, getTenure(member), departure.keys)
		if ring := departure.unseenRing; ring != nil {
			ledger.SetResponsibility(standing.Responsibility.Intersect(ring.FindResponsibility(s.position)), nil, 0)
		}
	}
	for _, entry := range change.entries {
		ledger.AddEntrant(entry.Position, entry.Keys)
	}
	ledger.SetRetained(next.listTrackedKeys())
	s.applyPlannedDeferrals(ledger, next)
	var delay time.Duration
	if len(evictedKeys) > 0 && next.Self == standing.Self {
		delay = s.ComputeRepairDelay(next.Self)
	}
	if delay == 0 {
		evictedKeys = nil
	}
	ledger.SetResponsibility(next.Responsibility, evictedKeys.Subtract(otherKeys), s.runtime.Now().Add(delay))
}

// listTrackedKeys is Retained, except for a node that is not present, which retains every key only because it prunes nothing.
func (v *View) listTrackedKeys() record.RangeSet {
	if !v.Self.IsPresent() {
		return nil
	}
	return v.Retained
}

// expireLedger forgets what no longer matters outside the node's range. Each heartbeat round of a lease compares the table,
// so after a whole lease the view has the changes from before the node's start.
func (s *Service) expireLedger() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if standing, now := *s.GetStanding(), s.runtime.Now(); standing.HasLease(now) && now.Sub(standing.LeasedAt) >= s.network.LeaseDuration() {
		standing.Ledger.ExpireOutside(standing.Retained, now)
		s.standing.Store(&standing)
	}
}

// FindPresence returns what the table says about tenure, a former holder of keys.
func (s *Service) FindPresence(tenure voting.Tenure, keys record.Range) voting.Presence {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch known := s.table.entries[tenure.Position]; {
	case s.table.isLossAccepted(tenure, keys):
		return voting.PresenceGone
	case known == nil:
	case known.member.IsPresent():
		return voting.PresenceMember
	case known.member.State == identity.StateRevoked && !known.member.IsPendingRevocation():
		return voting.PresenceGone
	case known.member.Incarnation < tenure.Incarnation:
	case known.member.State == identity.StateDeparted: // It has finished a leave.
		return voting.PresenceGone
	}
	return voting.PresenceEvicted
}

// IsNearer implements voting.Survey.IsNearer. The table has the certificates of departed members too.
func (s *Service) IsNearer(key record.Key, a, b placement.Position) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	first, second := s.table.findMember(a), s.table.findMember(b)
	return first != nil && second != nil && first.Certificate.ToHolder().IsNearer(key, second.Certificate.ToHolder())
}

// ApplyComparison records finished, and adds the former holders in adopted.
func (s *Service) ApplyComparison(finished voting.Comparison, adopted []voting.NamedHolder) {
	s.comparisonMutex.Lock()
	defer s.comparisonMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ledger := s.GetStanding().Ledger
	isChanged := ledger.ApplyComparison(finished)
	for _, named := range adopted {
		if !ledger.HasFormerHolder(named) {
			s.addFormerHolder(&ledger, named.Tenure, record.RangeSet{named.Keys})
			isChanged = true
		}
	}
	if isChanged {
		s.changeLedger(func(current *voting.Ledger) { *current = ledger })
		s.coverageSignal.Notify()
	}
}

// HasEstablishedTable reports whether the member table has been the basis of a lease, or has been recovered from peers.
func (s *Service) HasEstablishedTable() bool { return s.getTableState() == lifecycle.TableEstablished }

// GetDiskEpoch returns the node's current wire.DiskEpoch.
func (s *Service) GetDiskEpoch() wire.DiskEpoch {
	return wire.DiskEpoch(s.heartbeats.processID) + wire.DiskEpoch(s.GetStanding().Ledger.GetDistrustEpoch())
}

// ReportLostRecords stops the node's votes in keys until it has compared them again. It must precede any answer from an index
// that lacks the records. The loss is durable after SaveTable.
func (s *Service) ReportLostRecords(keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changeLedger(func(ledger *voting.Ledger) { ledger.LoseRecords(keys) })
}

// changeLedger publishes the result of change, and has it saved. The caller holds mutex.
func (s *Service) changeLedger(change func(*voting.Ledger)) {
	s.updateStanding(func(standing *Standing) { change(&standing.Ledger) })
	s.state.noteChange()
	s.state.requestSave()
}

// GetCoverageSignal returns the signal that is notified when a new checkpoint may be due. Only one task may wait for it.
func (s *Service) GetCoverageSignal() sched.Signal { return s.coverageSignal }
