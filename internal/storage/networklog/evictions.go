package networklog

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// AddEviction records that the member with certificate was evicted, as two absent entries. A single one states no cause.
// Notaries of aa26e3ce never repeat an absent entry, and its verifiers accept one.
func (e *Encoder) AddEviction(certificate identity.Certificate) {
	e.AddMember(certificate, StateAbsent)
	e.AddMember(certificate, StateAbsent)
}

// Observation is the entry of a present member, or an eviction.
type Observation struct {
	Date       time.Time
	IsEviction bool
}

// MergeObservations updates latest, which has the last Observation of each member, with the log content. It verifies nothing.
func MergeObservations(latest map[placement.Position]Observation, content []byte) {
	isAbsent, isEviction := map[placement.Position]bool{}, map[placement.Position]bool{}
	for _, entry := range splitEntries(content) {
		if position, state, isMember := decodeState(entry); isMember {
			if state != StateAbsent || isAbsent[position] {
				isEviction[position] = state == StateAbsent
			}
			isAbsent[position] = state == StateAbsent
		} else if getKind(entry) == kindCheckpoint {
			checkpoint := decodeCheckpoint(entry)
			date := time.Unix(0, checkpoint.Log.StartedAt).Add(checkpoint.Time)
			for position := range isEviction {
				if date.After(latest[position].Date) {
					latest[position] = Observation{date, isEviction[position]}
				}
			}
			clear(isEviction)
		}
	}
}
