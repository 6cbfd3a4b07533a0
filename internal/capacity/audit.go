package capacity

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

func (k *keyRange) isProvable() bool { return k.proverCount >= quorum.Proof }

// startAudits starts audits of pruner's oldest provable surplus ranges.
func (m *model) startAudits(pruner *node) {
	for _, keys := range pruner.surplus {
		if pruner.auditCount == maxAuditCount {
			return
		}
		if audited := &keys.replicas[keys.findIndex(pruner)]; keys.isProvable() && int(audited.auditEpoch) != pruner.epoch+1 {
			audited.auditEpoch, pruner.auditCount = int32(pruner.epoch+1), pruner.auditCount+1
			m.schedule(m.reserveDisks(keys, pruner)+auditLatencySeconds, pruner, func() { m.finishAudit(keys, pruner) })
		}
	}
}

func (m *model) finishAudit(keys *keyRange, pruner *node) {
	pruner.auditCount--
	m.wake(pruner)
	audited := &keys.replicas[keys.findIndex(pruner)]
	if audited.auditEpoch = 0; !audited.isSurplus || !keys.isProvable() {
		return
	}
	m.countDeletion(audited, keys.provableSince)
	audited.isHeld = false
	setMembership(&pruner.held, keys, false)
	m.refreshRange(keys)
}

// reserveDisks queues a read of keys on pruner and on the six provers that finish soonest, and returns when all have finished.
func (m *model) reserveDisks(keys *keyRange, pruner *node) (end seconds) {
	computeEnd := func(reader *node) seconds {
		return max(reader.diskFreeAt, m.now) + m.costs.rangeBytes/m.costs.computeProofRate(reader, m.now)
	}
	provers := make([]*node, 0, quorum.GroupSize)
	for index := range keys.replicas {
		if current := &keys.replicas[index]; current.isInGroup && current.isCurrent() && current.node.isOnline {
			provers = append(provers, current.node)
		}
	}
	slices.SortFunc(provers, func(a, b *node) int { return cmp.Compare(computeEnd(a), computeEnd(b)) })
	for _, reader := range append(provers[:quorum.Proof], pruner) {
		reader.diskFreeAt = computeEnd(reader)
		end = max(end, reader.diskFreeAt)
	}
	return end
}
