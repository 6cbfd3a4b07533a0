package lease

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Grantee is a member that has sent this node a heartbeat, and on whose panel this node has been since.
type Grantee struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	// PanelSize is from the member's latest heartbeat.
	PanelSize uint8
}

// Grantor is a node's state as a member of other nodes' panels. It survives restarts.
type Grantor struct {
	Grantees []Grantee
	// Votes has the latest incarnation of each member that the node has voted to evict.
	Votes []MemberID
}

// FindGrantee returns the element of Grantees for position, or nil.
func (g *Grantor) FindGrantee(position placement.Position) *Grantee {
	if index := slices.IndexFunc(g.Grantees, func(known Grantee) bool { return known.Position == position }); index >= 0 {
		return &g.Grantees[index]
	}
	return nil
}

// RecordGrantee stores latest, and reports whether Grantees changed.
func (g *Grantor) RecordGrantee(latest Grantee) (isChanged bool) {
	if known := g.FindGrantee(latest.Position); known != nil {
		isChanged, *known = *known != latest, latest
		return isChanged
	}
	g.Grantees = append(g.Grantees, latest)
	return true
}

// HasVoted reports whether the node has voted to evict subject, or a later incarnation of it. It grants subject no lease then.
func (g *Grantor) HasVoted(subject MemberID) bool {
	return slices.ContainsFunc(g.Votes, func(vote MemberID) bool {
		return vote.Position == subject.Position && vote.Incarnation >= subject.Incarnation
	})
}

// Signer describes a node that is asked for an eviction vote.
type Signer struct {
	// HasLease is required because an evicted node has been replaced on the panel by a member that grants leases.
	HasLease bool
	// IsOnPanel refers to the signer's own view. The collector may not know of a newcomer that has displaced it.
	IsOnPanel bool
	// IsAbstaining holds from the signer's activation until a lease duration after its confirmation.
	// Until then, leases may rest on the members that it displaced.
	IsAbstaining bool
	// Silence is the result of Holder.MeasureSilence for the subject, plus that of Holder.LimitSealedSilence.
	Silence time.Duration
}

// MaySign reports whether the node may vote for the eviction.
func (s Signer) MaySign(departureTimeout time.Duration) bool {
	return s.HasLease && s.IsOnPanel && !s.IsAbstaining && s.Silence >= departureTimeout
}
