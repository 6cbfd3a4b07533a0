package retirement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// The model has one cell and one member, the holder, that enters its group, saves records and is evicted, up to twice.
// The creator is a complete member that misses each of those writes, and learns of events late. Any checkpoint that it has
// ever made can come back with a restored disk, when every other copy but the holder's is lost.

const maxTenureCount, maxSnapshotCount = 2, 3

// holderView is what one table has of the holder.
type holderView struct {
	// incarnation is zero without a record.
	incarnation uint64
	isEvicted   bool
}

func (v holderView) getTenure() Tenure { return Tenure{Incarnation: v.incarnation} }

// recordSet has one bit for each record.
type recordSet uint8

// world is a state of the model. Snapshots are indexes into model.snapshots, where 0 is none.
type world struct {
	// network is the table of the majority, and storedAt the number of drafts before it stored that record.
	network                       holderView
	storedAt                      int
	latest, draft                 int
	draftCount                    int
	holderSnapshot, groupSnapshot int
	incarnations                  [maxTenureCount]uint64
	tenureCount                   int
	saved                         recordSet
	creator                       holderView
	creatorSnapshot               int
	// comparedEra is that of the creator's snapshot at its last comparison.
	comparedEra         int
	creatorFormerHolder uint64
	creatorRecords      recordSet
	// lacking has, for each snapshot, the records that any checkpoint of its marker lacks. isCovered reports that there is one.
	lacking   [maxSnapshotCount + 1]recordSet
	isCovered [maxSnapshotCount + 1]bool
}

type model struct {
	// hasLyingSigner lets a draft come from an empty table. A snapshot then reaches the whole group at once.
	hasLyingSigner bool
	// skipsConfirmation lets an omitted tenure save records.
	skipsConfirmation bool
	snapshots         []*Snapshot
	indexes           map[string]int
}

func getEra(snapshot *Snapshot) int { return int(snapshot.Floor / identity.EraLength) }

func (m *model) planDraft(t *testing.T, w *world, isTableEmpty bool) {
	table := Table{Latest: m.snapshots[w.latest]}
	switch {
	case isTableEmpty || w.network.incarnation == 0:
	case w.network.isEvicted:
		table.Tombstones = []Tombstone{{Tenure: w.network.getTenure(), StoredAt: time.Unix(int64(w.storedAt), 0)}}
	default:
		table.Present = []Tenure{w.network.getTenure()}
	}
	w.draftCount++
	draft, err := table.PlanSnapshot(time.Unix(int64(w.draftCount), 0))
	if err != nil {
		t.Fatal(err)
	}
	key := fmt.Sprintf("%d %x", draft.Floor, draft.Body)
	if m.indexes[key] == 0 {
		m.indexes[key], m.snapshots = len(m.snapshots), append(m.snapshots, mustParse(t, draft))
	}
	w.draft = m.indexes[key]
}

// storeRecord is the majority's change of its table. It drops a retired tombstone.
func (m *model) storeRecord(w *world, view holderView) {
	if view != w.network {
		w.network, w.storedAt = view, w.draftCount
	}
	if w.network.isEvicted && m.snapshots[w.latest].Retires(w.network.getTenure()) {
		w.network = holderView{}
	}
}

func (w *world) isHolderPresent() bool { return w.network.incarnation != 0 && !w.network.isEvicted }

// updateCreator gives the creator the majority's record. A tenure that has ended becomes its former holder.
func (w *world) updateCreator() {
	next := w.network
	if next.incarnation == 0 && w.creator.incarnation != 0 && !w.creator.isEvicted {
		next = holderView{w.creator.incarnation, true} // Its peers confirm the removal.
	}
	if next != w.creator && next.incarnation != 0 && (next.isEvicted || w.creator.incarnation != 0 && !w.creator.isEvicted) {
		w.creatorFormerHolder = next.incarnation
	}
	w.creator = next
}

func (m *model) createCheckpoint(w *world) {
	var holders []Tenure
	if w.creator.incarnation != 0 && !w.creator.isEvicted {
		holders = append(holders, w.creator.getTenure())
	}
	if w.creatorFormerHolder != 0 {
		holders = append(holders, Tenure{Incarnation: w.creatorFormerHolder})
	}
	snapshot := m.snapshots[w.creatorSnapshot]
	for offset, listing := range []*Listing{&snapshot.Listing, &snapshot.Previous} {
		if listing.MayCover(w.comparedEra >= getEra(snapshot)-offset, holders) {
			w.isCovered[getEra(snapshot)-offset] = true
			w.lacking[getEra(snapshot)-offset] |= ^w.creatorRecords
		}
	}
}

type action struct {
	name string
	// apply returns false if the action is not possible.
	apply func(w *world) bool
}

func (m *model) listActions(t *testing.T) []action {
	plan := func(isTableEmpty bool) func(w *world) bool {
		return func(w *world) bool {
			isPossible := w.draft == 0 && w.draftCount < maxSnapshotCount && w.groupSnapshot == w.latest && (!isTableEmpty || m.hasLyingSigner)
			if isPossible {
				m.planDraft(t, w, isTableEmpty)
			}
			return isPossible
		}
	}
	return []action{
		{"the holder enters the group and saves a record", func(w *world) bool {
			if w.isHolderPresent() || w.tenureCount == maxTenureCount {
				return false
			}
			next := holderView{incarnation: max(slices.Max(w.incarnations[:])+1, m.snapshots[w.holderSnapshot].Floor)}
			if m.snapshots[w.latest].Retires(next.getTenure()) || m.snapshots[w.groupSnapshot].Omits(next.getTenure()) && !m.skipsConfirmation {
				return false
			}
			m.storeRecord(w, next)
			w.incarnations[w.tenureCount], w.saved = next.incarnation, w.saved|1<<w.tenureCount
			w.tenureCount++
			return true
		}},
		{"the holder saves another record", func(w *world) bool {
			w.saved |= 1 << (maxTenureCount + w.tenureCount)
			return w.isHolderPresent()
		}},
		{"the holder is evicted", func(w *world) bool {
			isPossible := w.isHolderPresent()
			m.storeRecord(w, holderView{w.network.incarnation, true})
			return isPossible
		}},
		{"the holder fetches the snapshot", func(w *world) bool { w.holderSnapshot = w.latest; return true }},
		{"the signer plans a snapshot", plan(false)},
		{"the signer plans from an empty table", plan(true)},
		{"the snapshot is published", func(w *world) bool {
			isPossible := w.draft != 0
			w.latest, w.draft = w.draft, 0
			if m.hasLyingSigner {
				w.groupSnapshot = w.latest
			}
			m.storeRecord(w, w.network)
			return isPossible
		}},
		{"the group fetches the snapshot", func(w *world) bool { w.groupSnapshot = w.latest; return true }},
		{"the creator fetches the snapshot", func(w *world) bool { w.creatorSnapshot = w.latest; return true }},
		{"the creator updates its table", func(w *world) bool { w.updateCreator(); return true }},
		{"the creator completes a comparison", func(w *world) bool {
			w.updateCreator() // The sources have the same group.
			w.creatorRecords, w.creatorFormerHolder, w.comparedEra = w.saved, 0, getEra(m.snapshots[w.creatorSnapshot])
			return true
		}},
		{"the creator saves a checkpoint", func(w *world) bool {
			m.createCheckpoint(w)
			return true
		}},
	}
}

// describeViolation returns "" unless a checkpoint that rule 3 accepts lacks a record whose holder nobody names.
func (m *model) describeViolation(w *world) string {
	if w.saved == 0 || w.network.incarnation != 0 {
		return ""
	}
	latest := m.snapshots[w.latest]
	if era := getEra(latest) - 1; era < 1 {
		return "the holder is forgotten, and there is no marker"
	} else if w.isCovered[era] && w.lacking[era]&w.saved != 0 {
		return "a checkpoint covers the marker, and lacks a record of the forgotten holder"
	}
	if !m.hasLyingSigner && !latest.Retires(Tenure{Incarnation: slices.Max(w.incarnations[:])}) {
		return "the holder is forgotten, and its last record would be accepted"
	}
	return ""
}

// explore visits every reachable state, and returns the shortest counterexample or "".
func (m *model) explore(t *testing.T) (counterexample string, stateCount, retiredCount int) {
	m.snapshots, m.indexes = []*Snapshot{{}}, map[string]int{}
	actions, traces := m.listActions(t), map[world]string{{}: ""}
	for queue := []world{{}}; len(queue) > 0; queue = queue[1:] {
		for _, next := range actions {
			w := queue[0]
			if !next.apply(&w) {
				continue
			} else if _, isVisited := traces[w]; isVisited {
				continue
			}
			traces[w], queue = traces[queue[0]]+next.name+"; ", append(queue, w)
			if violation := m.describeViolation(&w); violation != "" {
				return traces[w] + violation, len(traces), retiredCount
			}
			if era := getEra(m.snapshots[w.latest]); w.saved != 0 && w.network.incarnation == 0 && w.isCovered[era-1] {
				retiredCount++
			}
		}
	}
	return "", len(traces), retiredCount
}

func TestEveryRetirementHistory(t *testing.T) {
	for _, hasLyingSigner := range []bool{false, true} {
		counterexample, stateCount, retiredCount := (&model{hasLyingSigner: hasLyingSigner}).explore(t)
		t.Logf("lying signer = %t: %d states, %d with a retired holder and a checkpoint", hasLyingSigner, stateCount, retiredCount)
		if counterexample != "" {
			t.Errorf("lying signer = %t: %s", hasLyingSigner, counterexample)
		} else if retiredCount == 0 {
			t.Errorf("lying signer = %t: no history retires the holder", hasLyingSigner)
		}
	}
}

// Package membership has this guard, so a mutation of this package cannot remove it.
func TestModelNeedsTheRefusalToConfirmAnOmittedTenure(t *testing.T) {
	counterexample, _, _ := (&model{hasLyingSigner: true, skipsConfirmation: true}).explore(t)
	if t.Log(counterexample); counterexample == "" {
		t.Error("the model has no counterexample without the guard")
	}
}
