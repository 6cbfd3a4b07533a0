package networklog

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// AddEviction records that the member with certificate was evicted, as two absent entries. A single one states no cause,
// as in every log that aa26e3ce has written.
func (e *Encoder) AddEviction(certificate identity.Certificate) {
	e.AddMember(certificate, StateAbsent)
	e.AddMember(certificate, StateAbsent)
}

// Observation is the last entry in which a member is present or evicted.
type Observation struct {
	Date       time.Time
	IsEviction bool
	// CountedAt is the date of its last joining or active entry, or zero, and UncountedAt that of its last leaving or absent one.
	CountedAt, UncountedAt time.Time
}

// IsLastCounted reports whether the member's last entry has it joining or active.
func (o Observation) IsLastCounted() bool { return o.CountedAt.After(o.UncountedAt) }

// MergeObservations updates latest, which has the Observation of each member, with the log content. It verifies nothing.
func MergeObservations(latest map[placement.Position]Observation, content []byte) {
	// isEviction and isCounted describe the entries since the last checkpoint.
	isAbsent, isEviction, isCounted := map[placement.Position]bool{}, map[placement.Position]bool{}, map[placement.Position]bool{}
	isUncounted := map[placement.Position]bool{} // It describes the last of those entries.
	for _, entry := range splitEntries(content) {
		if position, state, isMember := decodeState(entry); isMember {
			if state != StateAbsent || isAbsent[position] {
				isEviction[position] = state == StateAbsent
			}
			isAbsent[position] = state == StateAbsent
			isCounted[position] = isCounted[position] || state == StateJoining || state == StateActive
			isUncounted[position] = state == StateAbsent || state == StateLeaving
		} else if getKind(entry) == kindCheckpoint {
			checkpoint := decodeCheckpoint(entry)
			date := time.Unix(0, checkpoint.Log.StartedAt).Add(checkpoint.Time)
			for position := range isEviction {
				observation := latest[position]
				if date.After(observation.Date) {
					observation.Date, observation.IsEviction = date, isEviction[position]
				}
				if isCounted[position] && date.After(observation.CountedAt) {
					observation.CountedAt = date
				}
				latest[position] = observation
			}
			for position := range isUncounted {
				if observation := latest[position]; isUncounted[position] && date.After(observation.UncountedAt) {
					observation.UncountedAt = date
					latest[position] = observation
				}
			}
			clear(isUncounted)
			clear(isEviction)
			clear(isCounted)
		}
	}
}
