package retirement

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// Tombstone is a departed tenure in the table of the node that plans a snapshot.
type Tombstone struct {
	Tenure
	StoredAt time.Time
}

// Table is what a node knows when it plans a snapshot.
type Table struct {
	Generation identity.Generation
	// Latest is the snapshot that the node has applied.
	Latest     *Snapshot
	Present    []Tenure
	Tombstones []Tombstone
}

// Draft is an unsigned snapshot.
type Draft struct {
	Floor uint64
	Body  []byte
	// RetiredCount is the number of the table's tombstones that it retires.
	RetiredCount int
}

// PlanSnapshot returns the successor of t.Latest, prepared at now.
func (t *Table) PlanSnapshot(now time.Time) (Draft, error) {
	draft := Draft{Floor: max(t.Latest.Floor, t.Generation.GetFounderIncarnation()) + identity.EraLength}
	if identity.ExtractGeneration(draft.Floor) != t.Generation {
		return Draft{}, fmt.Errorf("generation %d has no snapshot number left; \"fenwick network recover\" starts a new one", t.Generation)
	}
	flags := make(map[entry]entry, len(t.Present))
	for _, listed := range t.Latest.entries {
		if listed&flagPresent != 0 {
			flags[listed&^flagMask] = flagPreviouslyPresent
		}
	}
	for _, tenure := range t.Present {
		flags[hashTenure(tenure)] |= flagPresent
	}
	for _, tombstone := range t.Tombstones {
		switch {
		case !t.Latest.Omits(tombstone.Tenure):
		// The latest snapshot may have missed a member that was present. A checkpoint whose creator missed it too lacks its records.
		case tombstone.StoredAt.Unix() >= t.Latest.PreparedAt.Unix():
			flags[hashTenure(tombstone.Tenure)] = 0
		default:
			draft.RetiredCount++
		}
	}
	encoded := body{PreparedAtUnix: now.Unix(), PreviousFloor: t.Latest.Floor, Entries: make([]byte, 0, entrySize*len(flags))}
	for _, hash := range slices.Sorted(maps.Keys(flags)) {
		encoded.Entries = binary.BigEndian.AppendUint64(encoded.Entries, uint64(hash|flags[hash]))
	}
	draft.Body = codec.Encode(&encoded)
	if len(draft.Body) > identity.MaxStatementBodySize {
		return Draft{}, fmt.Errorf("the snapshot lists %d tenures, and a statement holds %d", len(flags), identity.MaxStatementBodySize/entrySize)
	}
	return draft, nil
}

// Sign returns the statement of d.
func (d Draft) Sign(issuer identity.Issuer) identity.Statement {
	return issuer.SignStatement(identity.KindSnapshot, issuer.Delegation.PublicKey, d.Floor, d.Body)
}

// Backlog is the tombstones of a table.
type Backlog struct {
	Count int
	// Age is the time since the latest snapshot or, if that is shorter, since the oldest tombstone was stored. It is in unscaled hours.
	Age time.Duration
}

const day = 24 * time.Hour

// IsDue reports whether a snapshot should be signed. A small network waits longer, because nodes no longer probe a retired member.
func (b Backlog) IsDue() bool {
	return b.Count >= 2048 && b.Age >= day || b.Count >= 64 && b.Age >= 30*day
}

// IsOverdue reports whether several snapshots have been missed.
func (b Backlog) IsOverdue() bool { return Backlog{Count: b.Count / 4, Age: b.Age / 4}.IsDue() }

// minUncoveredRoundCount checks, an hour apart, outlast the longest deferred repair.
const minUncoveredRoundCount = 6

// AllowsSigning reports whether a registrar signs a due snapshot, if uncoveredCount ranges have lacked checkpoints in each of roundCount checks.
// An undecided cell never gets one, and must not stop retirement everywhere. The marker keeps its missing keys unavailable.
func (b Backlog) AllowsSigning(uncoveredCount, roundCount int) bool {
	return uncoveredCount == 0 || b.IsOverdue() && roundCount >= minUncoveredRoundCount
}
