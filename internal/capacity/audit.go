package capacity

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

func (k *keyRange) isProvable() bool { return k.proverCount >= quorum.Proof }

// startAudit starts the audit of pruner's oldest provable surplus range. A node audits one range at a time.
func (m *model) startAudit(pruner *node) {
	if pruner.isAuditing {
		return
	}
	index := slices.IndexFunc(pruner.surplus, (*keyRange).isProvable)
	if index < 0 {
		return
	}
	keys := pruner.surplus[index]
	pruner.isAuditing = true
	m.schedule(m.reserveDisks(keys, pruner), pruner, func() {
		pruner.isAuditing = false
		m.wake(pruner)
		index := keys.findIndex(pruner)
		if index < 0 || !keys.replicas[index].isSurplus || !keys.isProvable() {
			return
		}
		m.countDeletion(keys.replicas[index].surplusSince, keys.provableSince)
		keys.replicas[index].isHeld = false
		setMembership(&pruner.held, keys, false)
		m.refreshRange(keys)
	})
}

// reserveDisks queues a read of keys on pruner and on every prover, and returns when the pruner and six provers have finished.
// A seventh prover that is slower stops at that time.
func (m *model) reserveDisks(keys *keyRange, pruner *node) seconds {
	computeEnd := func(reader *node) seconds {
		return max(reader.diskFreeAt, m.now) + m.costs.rangeBytes/m.costs.computeProofRate(reader, m.now)
	}
	provers, ends := make([]*node, 0, quorum.GroupSize), make([]seconds, 0, quorum.GroupSize)
	for index := range keys.replicas {
		if current := &keys.replicas[index]; current.isInGroup && current.isCurrent() && current.node.isOnline {
			provers, ends = append(provers, current.node), append(ends, computeEnd(current.node))
		}
	}
	slices.Sort(ends)
	pruner.diskFreeAt = computeEnd(pruner)
	end := max(pruner.diskFreeAt, ends[quorum.Proof-1])
	for _, prover := range provers {
		prover.diskFreeAt = min(computeEnd(prover), max(end, prover.diskFreeAt))
	}
	return end
}
