package bench

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// copyTracker follows the copies of the acknowledged records through what each node lists. It performs no I/O.
type copyTracker struct {
	departureTimeout time.Duration
	holders          map[placement.Position]*trackedHolder
	// ring has the nodes that run, are paused, or stopped less than departureTimeout ago.
	ring    *placement.Ring
	entries []record.Entry
	indexes map[record.Key]uint32 // into entries
	returns []*trackedReturn
	// samples has those of the sampleCount samples that await a key list.
	samples     []*copySample
	sampleCount int
	// A live copy is on a node that runs or is paused.
	fewestLiveCount, fewestRunningCount int
	// scarceCount of the sampledCount samples of a record had fewer live copies than a write quorum.
	scarceCount, sampledCount int
}

// trackedHolder is the last observation of a node.
type trackedHolder struct {
	*node
	state            devnet.ProcessState
	stoppedAt        time.Time
	isMember, isFull bool
	held             []uint32 // ascending indexes of records
	// listedEntryCount records were acknowledged before held was requested.
	listedEntryCount int
	// surplus has the copies that returns have displaced, until their blocks are free.
	surplus []surplusCopy
}

type surplusCopy struct {
	index uint32
	cause *trackedReturn
}

// trackedReturn is the start of a node with its disk.
type trackedReturn struct {
	name      string
	startedAt time.Time
	absence   time.Duration
	// freed is in order of time.
	freed []freedCopy
	// untimedBytes is the surplus in groups with two full members, which may lack records for as long as they are full.
	freedBytes, untimedBytes int64
}

type freedCopy struct {
	delay time.Duration
	size  uint32
}

func newCopyTracker(departureTimeout time.Duration) *copyTracker {
	return &copyTracker{
		departureTimeout: departureTimeout, holders: map[placement.Position]*trackedHolder{}, indexes: map[record.Key]uint32{},
		fewestLiveCount: quorum.GroupSize, fewestRunningCount: quorum.GroupSize,
	}
}

// setEntries replaces the records with entries, of which they are a prefix.
func (t *copyTracker) setEntries(entries []record.Entry) {
	for index := len(t.entries); index < len(entries); index++ {
		t.indexes[entries[index].Key] = uint32(index)
	}
	t.entries = entries
}

// setStates notes the state of each node at now. It drops the surplus of stopped nodes, and copies that are needed again.
func (t *copyTracker) setStates(states map[*node]devnet.ProcessState, now time.Time) {
	var members []*node
	hasChanged := false
	for current, state := range states {
		holder := t.holders[current.position]
		if holder == nil {
			holder = &trackedHolder{node: current}
			t.holders[current.position] = holder
		}
		if state == devnet.ProcessStopped && holder.state != state {
			holder.stoppedAt, holder.surplus = now, nil
			t.abandonHolder(holder)
		}
		isMember := state != devnet.ProcessStopped || now.Sub(holder.stoppedAt) < t.departureTimeout
		if hasChanged, holder.state, holder.isMember = hasChanged || isMember != holder.isMember, state, isMember; isMember {
			members = append(members, current)
		}
	}
	if !hasChanged {
		return
	}
	t.ring = buildRing(listHolders(members))
	for position, holder := range t.holders {
		holder.surplus = slices.DeleteFunc(holder.surplus, func(pending surplusCopy) bool {
			return holder.isHeld(pending.index) && t.ring.FindGroup(t.entries[pending.index].Key).Contains(position)
		})
	}
}

func (h *trackedHolder) isHeld(index uint32) bool {
	_, isFound := slices.BinarySearch(h.held, index)
	return isFound
}

// startReturn starts the clock of the copies that returner displaces. states has returner as running.
func (t *copyTracker) startReturn(returner *node, states map[*node]devnet.ProcessState, now time.Time) {
	cause, previousRing := &trackedReturn{name: returner.name, startedAt: now, absence: now.Sub(t.holders[returner.position].stoppedAt)}, t.ring
	t.returns = append(t.returns, cause)
	t.setStates(states, now)
	responsibility := t.ring.FindResponsibility(returner.position)
	for index, entry := range t.entries {
		if !responsibility.Contains(entry.Key) {
			continue
		}
		group := t.ring.FindGroup(entry.Key)
		displaced := slices.DeleteFunc(previousRing.FindGroup(entry.Key), group.Contains)
		isTimed := len(slices.DeleteFunc(group, func(member placement.Position) bool { return t.holders[member].isFull })) >= quorum.Proof
		for _, position := range displaced {
			switch holder := t.holders[position]; {
			case holder.state == devnet.ProcessStopped || !holder.isHeld(uint32(index)):
			case isTimed:
				holder.surplus = append(holder.surplus, surplusCopy{uint32(index), cause})
			default:
				cause.untimedBytes += int64(entry.Size)
			}
		}
	}
}

// setKeys notes what holder lists. It returns false if one of keys is not among the records yet.
func (t *copyTracker) setKeys(holder *trackedHolder, keys []record.Key) (isComplete bool) {
	holder.held = make([]uint32, 0, len(keys)) // Samples share the previous list.
	for _, key := range keys {
		if index, isKnown := t.indexes[key]; isKnown {
			holder.held = append(holder.held, index)
		}
	}
	slices.Sort(holder.held)
	return len(holder.held) == len(keys)
}

// noteReclaimed stops the clock of the surplus that h no longer lists, because at now it had no unreclaimed byte.
func (h *trackedHolder) noteReclaimed(entries []record.Entry, now time.Time) {
	h.surplus = slices.DeleteFunc(h.surplus, func(pending surplusCopy) bool {
		if h.isHeld(pending.index) {
			return false
		}
		cause, size := pending.cause, entries[pending.index].Size
		cause.freed, cause.freedBytes = append(cause.freed, freedCopy{now.Sub(cause.startedAt), size}), cause.freedBytes+int64(size)
		return true
	})
}

// findDelayQuantile returns the delay in seconds within which fraction of the bytes of copies, which is not empty, were freed.
func findDelayQuantile(copies []freedCopy, fraction float64) float64 {
	slices.SortFunc(copies, func(a, b freedCopy) int { return int(a.delay - b.delay) })
	remainingBytes := 0.0
	for _, freed := range copies {
		remainingBytes += fraction * float64(freed.size)
	}
	for _, freed := range copies[:len(copies)-1] {
		if remainingBytes -= float64(freed.size); remainingBytes <= 0 {
			return freed.delay.Seconds()
		}
	}
	return copies[len(copies)-1].delay.Seconds()
}
