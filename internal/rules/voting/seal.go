package voting

import (
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Sealed is the part of a Ledger that Saved omits, because a suspect node needs none of it.
// With both, a confirmed clean restart is no more than a lapse of the lease.
type Sealed struct {
	Suspect         record.RangeSet `cbor:"1,keyasint,omitempty"`
	Unverified      record.RangeSet `cbor:"2,keyasint,omitempty"`
	IncompleteExits record.RangeSet `cbor:"3,keyasint,omitempty"`
	// OutsideHolders has the former holders of keys that the node does not retain.
	OutsideHolders []SavedHolder   `cbor:"4,keyasint,omitempty"`
	Entrants       []SealedEntrant `cbor:"5,keyasint,omitempty"`
}

// SealedEntrant is a member that has entered the groups of Keys since the node last completed them.
type SealedEntrant struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	Keys     record.RangeSet
}

// sealedDoubt is what Ledger.suspect and Ledger.unverified would be without the restart.
type sealedDoubt struct{ suspect, unverified record.RangeSet }

// Seal complements Export. lacking has the keys in which the node knows of a record that it lacks, which a restart forgets.
func (l *Ledger) Seal(retained, lacking record.RangeSet) Sealed {
	lacking = lacking.Add(l.overflow.keys...)
	sealed := Sealed{Suspect: l.suspect.Add(lacking...), Unverified: l.unverified.Add(lacking...), IncompleteExits: l.incompleteExits}
	for _, holder := range l.formerHolders {
		if keys := holder.Keys.Subtract(retained); len(keys) > 0 {
			sealed.OutsideHolders = append(sealed.OutsideHolders, SavedHolder{Tenure: holder.Tenure, Keys: keys})
		}
	}
	for _, known := range l.entrants {
		sealed.Entrants = append(sealed.Entrants, SealedEntrant{Position: known.position, Keys: known.keys})
	}
	return sealed
}

// RestoreSealed must directly follow RestoreLedger. The node stays suspect until ConfirmSeal. The outside holders expire at expiresAt.
func (l *Ledger) RestoreSealed(sealed Sealed, expiresAt sched.Instant) {
	l.sealed = &sealedDoubt{suspect: sealed.Suspect, unverified: sealed.Unverified}
	l.incompleteExits = sealed.IncompleteExits
	for _, holder := range sealed.OutsideHolders {
		l.AddFormerHolder(holder.Tenure, holder.Keys, expiresAt)
	}
	for _, known := range sealed.Entrants {
		l.AddEntrant(known.Position, known.Keys)
	}
}

// ConfirmSeal ends the suspicion that only the restart has caused. It does nothing once DistrustDisk has followed RestoreSealed.
func (l *Ledger) ConfirmSeal() {
	if l.sealed != nil {
		l.suspect, l.unverified, l.sealed = l.suspect.Intersect(l.sealed.suspect), l.unverified.Intersect(l.sealed.unverified), nil
	}
}

// markUnverified adds keys to unverified for a reason that outlasts ConfirmSeal.
func (l *Ledger) markUnverified(keys record.RangeSet) {
	l.unverified = l.unverified.Add(keys...)
	if l.sealed != nil && len(keys) > 0 {
		l.sealed = &sealedDoubt{suspect: l.sealed.suspect, unverified: l.sealed.unverified.Add(keys...)}
	}
}
