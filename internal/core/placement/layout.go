package placement

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Resident is a member that counts for the placement of newcomers.
type Resident struct {
	Position Position
	Prefixes RingPrefixes
	// Domain is empty for a member that is a domain of its own.
	Domain string
}

// Newcomer describes a member to place.
type Newcomer struct {
	PublicKey [32]byte
	Domain    string
	// RingCount is the number of rings that it is to be on.
	RingCount int
	// Position overrides the choice unless it is nil. With several rings, the member is at that key on the key's ring.
	Position *Position
}

// Layout chooses the positions of an issuer's newcomers, for balance and to keep the members of a failure domain apart.
type Layout struct {
	planner *Planner
	// positions and domains are by the planner's slot.
	positions []Position
	domains   []domainID
	domainIDs map[string]domainID
}

// NewLayout returns the layout of residents, for an issuer with share.
func NewLayout(ringCount int, residents []Resident, share GapShare) *Layout {
	layout, prefixes := &Layout{domainIDs: map[string]domainID{}}, make([]RingPrefixes, len(residents))
	layout.positions, layout.domains = make([]Position, len(residents)), make([]domainID, len(residents))
	for slot, resident := range residents {
		layout.positions[slot], prefixes[slot], layout.domains[slot] = resident.Position, resident.Prefixes, layout.assignID(resident.Domain)
	}
	layout.planner = NewPlanner(ringCount, prefixes)
	layout.planner.Share = share
	return layout
}

// AddResident makes later choices count resident.
func (l *Layout) AddResident(resident Resident) {
	l.positions, l.domains = append(l.positions, resident.Position), append(l.domains, l.assignID(resident.Domain))
	l.planner.AddMember(resident.Prefixes)
}

// PlaceNewcomer chooses the identity and the rings of newcomer. It breaks the rule for domains only on a ring where
// every gap does.
func (l *Layout) PlaceNewcomer(newcomer Newcomer) Resident {
	ringCount, domains := len(l.planner.rings), l.prepareChoice(newcomer.Domain)
	if newcomer.Position == nil {
		position := l.chooseIdentity(domains).WithOwner(newcomer.PublicKey)
		return Resident{position, l.planner.choosePrefixes(position, newcomer.RingCount, domains), newcomer.Domain}
	}
	position := *newcomer.Position
	prefixes := l.planner.choosePrefixes(position, newcomer.RingCount, domains)
	if !prefixes.HasRing(FindRingIndex(record.Key(position), ringCount)) {
		prefixes = l.planner.choosePrefixes(position, newcomer.RingCount-1, domains) // The ring of the position replaces the last choice.
	}
	return Resident{position, prefixes.WithKey(record.Key(position)), newcomer.Domain}
}

func (l *Layout) assignID(domain string) domainID {
	id, isKnown := l.domainIDs[domain]
	if !isKnown && domain != "" {
		id = domainID(len(l.domainIDs) + 1)
		l.domainIDs[domain] = id
	}
	return id
}

func (l *Layout) prepareChoice(domain string) domainChoice {
	return domainChoice{newcomer: l.domainIDs[domain], bySlot: l.domains, domainCount: len(l.domainIDs)}
}

// chooseIdentity regards domains only with one ring, on which a member is at its identity.
func (l *Layout) chooseIdentity(domains domainChoice) Position {
	sorted := l.sortPositions()
	if len(l.planner.rings) > 1 || domains.domainCount == 0 {
		return l.planner.Share.choosePosition(sorted, domainChoice{})
	}
	domains.bySlot = l.sortDomains(sorted)
	return l.planner.Share.choosePosition(sorted, domains)
}

func (l *Layout) sortPositions() []Position {
	sorted := slices.Clone(l.positions)
	slices.SortFunc(sorted, Position.Compare)
	return sorted
}

// sortDomains returns the domain of each of the sorted positions.
func (l *Layout) sortDomains(sorted []Position) []domainID {
	domains := make([]domainID, len(sorted))
	for slot, position := range l.positions {
		rank, _ := slices.BinarySearchFunc(sorted, position, Position.Compare)
		domains[rank] = l.domains[slot]
	}
	return domains
}

// BreaksDomainRule reports whether resident, which has not been added, would be in a group with too many of its domain.
func (l *Layout) BreaksDomainRule(resident Resident) bool {
	domains := l.prepareChoice(resident.Domain)
	if domains.newcomer == 0 {
		return false
	}
	if len(l.planner.rings) == 1 {
		sorted := l.sortPositions()
		successor, _ := slices.BinarySearchFunc(sorted, resident.Position, Position.Compare)
		domains.bySlot = l.sortDomains(sorted)
		return domains.measureGap(listIdentityEntries(sorted), successor-1) <= quorum.GroupSize
	}
	for ringIndex, entries := range l.planner.rings {
		if resident.Prefixes.HasRing(ringIndex) {
			successor, _ := slices.BinarySearchFunc(entries, ringEntry{prefix: resident.Prefixes.getPrefix(ringIndex)}, comparePrefixes)
			if domains.measureGap(entries, successor-1) <= quorum.GroupSize {
				return true
			}
		}
	}
	return false
}
