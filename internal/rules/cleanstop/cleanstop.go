// Package cleanstop tells a restart after a clean stop from the restore of an older disk. It performs no I/O,
// and its types are not safe for concurrent use. journal/decisions/clean-stops.md has the reasons.
//
// A stopping process writes a Seal. The next one claims to be its direct successor, and the members of the panel testify.
//
// Invariants:
//   - A confirmed process has the key set of the seal that it has opened. No process since its predecessor has held a lease,
//     apart from those that have passed the claim on to it, each with its keys.
//   - A witness confirms a succession only if it knows every process to which it has granted a lease since the predecessor.
//
// The caller grants and takes no lease after Stop, and durably invalidates a seal before its successor does either.
package cleanstop

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// KeyDigest is the SHA-256 of the ascending keys of a store.
type KeyDigest [32]byte

// Seal is the final state of a process.
type Seal struct {
	// ProcessID, Panel and PredecessorID are those of the opened seal if the process has passed on its claim.
	ProcessID uint64    `cbor:"1,keyasint"`
	Keys      KeyDigest `cbor:"2,keyasint"`
	// Panel is that of the node's last lease.
	Panel   []lease.MemberID `cbor:"3,keyasint"`
	Witness Witness          `cbor:"4,keyasint"`
	// PredecessorID is that of the process's own Claim.
	PredecessorID uint64 `cbor:"5,keyasint"`
	// IntermediateIDs has the processes since ProcessID that have passed on their claim.
	IntermediateIDs []uint64 `cbor:"6,keyasint,omitempty"`
}

// Claim names the process whose seal another has opened, and that one's predecessor. Either is zero if there is none.
// A witness that a short process has not reached still remembers the earlier one.
type Claim struct {
	PredecessorID, EarlierID uint64
	// IntermediateIDs is that of the seal. The claimant continues those processes, so they do not refute it.
	IntermediateIDs []uint64
}

// maxIntermediateCount bounds the size of a heartbeat.
const maxIntermediateCount = 8

// firstStartID stands for the predecessor of a founder's first process. No process has it.
const firstStartID = math.MaxUint64

// NewFirstSeal returns the seal of a founder that has never run. subjects has the founders on whose panels it is.
func NewFirstSeal(panel []lease.MemberID, subjects []placement.Position) Seal {
	seal := Seal{ProcessID: firstStartID, Keys: sha256.Sum256(nil), Panel: panel, Witness: Witness{PanelSize: len(panel)}}
	for _, position := range subjects {
		seal.Witness.Subjects = append(seal.Witness.Subjects, Subject{Position: position, ProcessIDs: []uint64{firstStartID}})
	}
	return seal
}

// maxAwaitedRoundCount rounds with a lease are enough for the panel to get its own leases when a whole network starts.
const maxAwaitedRoundCount = 5

// Tracker is a process's claim of a clean start, and its state as a witness for other members. The zero value makes no claim.
type Tracker struct {
	// claim is the seal of the predecessor. It is nil without one, and once the claim is refuted.
	claim       *Seal
	confirmers  []placement.Position
	isConfirmed bool
	// leasedRoundCount counts the rounds that have ended with a lease. In each, the panel has had the time to refute the claim.
	leasedRoundCount int
	witness          Witness
}

// OpenSeal claims the succession of seal, and reports whether it has: keys must be those of the seal.
// isLatest is evidence from outside the disk that no process has followed the seal. Without it the node inherits nothing
// as a witness, or members that were restored together would confirm each other.
func (t *Tracker) OpenSeal(seal Seal, keys KeyDigest, isLatest bool) bool {
	if keys != seal.Keys {
		return false
	}
	if t.claim = &seal; isLatest {
		t.witness = seal.Witness.inherit()
	}
	return true
}

// GetClaim returns what the node's heartbeats claim.
func (t *Tracker) GetClaim() Claim {
	if t.claim == nil {
		return Claim{}
	}
	return Claim{PredecessorID: t.claim.ProcessID, EarlierID: t.claim.PredecessorID, IntermediateIDs: t.claim.IntermediateIDs}
}

// IsPending reports whether the claim is neither confirmed nor refuted.
func (t *Tracker) IsPending() bool { return t.claim != nil && !t.isConfirmed }

// IsConfirmed reports whether the panel has confirmed the claim, and no member has refuted it.
func (t *Tracker) IsConfirmed() bool { return t.isConfirmed }

// IsAwaited reports whether the claim is pending, and likely to be decided by the next rounds.
func (t *Tracker) IsAwaited() bool { return t.IsPending() && t.leasedRoundCount < maxAwaitedRoundCount }

// AddTestimony counts the reply of a member of the panel, and reports whether that has refuted a confirmed claim.
func (t *Tracker) AddTestimony(from lease.MemberID, testimony Testimony) (isRetracted bool) {
	switch {
	case t.claim == nil:
	case testimony == TestimonyRefutes:
		isRetracted = t.isConfirmed
		t.DropClaim()
	case testimony == TestimonyConfirms && slices.Contains(t.claim.Panel, from) && !slices.Contains(t.confirmers, from.Position):
		t.confirmers = append(t.confirmers, from.Position)
	}
	return isRetracted
}

// FinishRound follows each round of heartbeats, and reports whether that has confirmed the claim.
// The confirmers intersect the grantors of every lease of another process.
func (t *Tracker) FinishRound(hasLease bool) (isConfirmed bool) {
	if hasLease {
		t.leasedRoundCount++
	}
	if !t.IsPending() || len(t.confirmers) < max(quorum.TwoThirds(len(t.claim.Panel)), 1) {
		return false
	}
	t.isConfirmed = true
	return true
}

// DropClaim is for a node whose disk may be older than its last process. It then testifies only to what this process has seen.
func (t *Tracker) DropClaim() {
	t.claim, t.isConfirmed, t.witness = nil, false, t.witness.selectOwn()
}

// AddHeartbeat must precede each grant to subject, on whose panel the node is. It returns the testimony about the sender's claim.
// A node without a lease may have been replaced on that panel, and one that has not heard its own may have an old disk.
func (t *Tracker) AddHeartbeat(subject placement.Position, processID uint64, claim Claim, hasLease bool) Testimony {
	testimony := t.witness.addHeartbeat(subject, processID, claim)
	if testimony == TestimonyConfirms && (!hasLease || t.leasedRoundCount == 0) {
		return TestimonyNone
	}
	return testimony
}

// UpdatePanels must precede the confirmation of a newcomer. panelSize is that of the node's view.
// It forgets the subjects that can get a lease without the members that have witnessed their last process.
func (t *Tracker) UpdatePanels(panelSize int, isOnPanel func(subject placement.Position) bool) {
	hasGrown := panelSize > t.witness.PanelSize
	t.witness.PanelSize = panelSize
	t.witness.Subjects = slices.DeleteFunc(t.witness.Subjects, func(known Subject) bool {
		return hasGrown || !isOnPanel(known.Position)
	})
}

// PassesOnClaim reports whether BuildSeal leaves the decision of the pending claim to the next process.
// A confirmation of that one then also holds for this one.
func (t *Tracker) PassesOnClaim() bool {
	return t.IsAwaited() && len(t.claim.IntermediateIDs) < maxIntermediateCount
}

// BuildSeal returns the seal of the process with processID. It passes on unconfirmed inherited knowledge only with the claim
// whose refutation would void it.
func (t *Tracker) BuildSeal(processID uint64, keys KeyDigest, panel []lease.MemberID) Seal {
	witness := t.witness.inherit()
	if t.PassesOnClaim() {
		seal := *t.claim
		seal.Keys, seal.Witness, seal.IntermediateIDs = keys, witness, append(slices.Clip(seal.IntermediateIDs), processID)
		return seal
	}
	if t.IsPending() {
		witness = t.witness.selectOwn()
	}
	return Seal{ProcessID: processID, Keys: keys, Panel: panel, Witness: witness, PredecessorID: t.GetClaim().PredecessorID}
}
