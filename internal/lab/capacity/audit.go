package capacity

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

func (k *keyRange) isProvable() bool { return k.proverCount >= quorum.Proof }

// surplusRange is a copy that its node no longer needs.
type surplusRange struct {
	keys  *keyRange
	since seconds
	// cause, unless nil, is the return that made the copy surplus, and starts its clock.
	cause     *nodeReturn
	isAudited bool
}

func (n *node) findSurplus(keys *keyRange) int {
	return slices.IndexFunc(n.surplus, func(current surplusRange) bool { return current.keys == keys })
}

func (m *model) setSurplus(keys *keyRange, current *replica, isSurplus bool) {
	if member := current.node; isSurplus && !current.isSurplus {
		member.surplus = append(member.surplus, surplusRange{keys: keys, since: m.now})
		m.wake(member)
	} else if current.isSurplus && !isSurplus {
		index := member.findSurplus(keys)
		member.surplus = slices.Delete(member.surplus, index, index+1)
	}
	current.isSurplus = isSurplus
}

// startAudits starts audits of pruner's oldest provable surplus ranges.
func (m *model) startAudits(pruner *node) {
	for index := 0; index < len(pruner.surplus) && pruner.auditCount < m.costs.maxAuditCount; index++ {
		if audited := &pruner.surplus[index]; !audited.isAudited && audited.keys.isProvable() {
			keys := audited.keys
			audited.isAudited, pruner.auditCount = true, pruner.auditCount+1
			m.schedule(m.reserveDisks(keys, pruner)+m.costs.auditLatency, pruner, func() { m.finishAudit(keys, pruner) })
		}
	}
}

func (m *model) finishAudit(keys *keyRange, pruner *node) {
	pruner.auditCount--
	m.wake(pruner)
	index := pruner.findSurplus(keys)
	if index < 0 {
		return
	}
	if pruner.surplus[index].isAudited = false; !keys.isProvable() {
		return
	}
	m.countDeletion(pruner.surplus[index])
	keys.findReplica(pruner).lackingShare = 1
	pruner.held = removeItem(pruner.held, slices.Index(pruner.held, keys))
	m.refreshRange(keys)
}

// reserveDisks queues a read of keys on pruner and on the six provers that finish soonest, and returns when all have finished.
func (m *model) reserveDisks(keys *keyRange, pruner *node) (end seconds) {
	computeEnd := func(reader *node) seconds {
		return max(reader.diskFreeAt, m.now) + m.costs.rangeBytes/m.costs.computeProofRate(reader, m.now)
	}
	provers := make([]*node, 0, quorum.GroupSize)
	for index := range keys.replicas {
		if current := &keys.replicas[index]; current.isInGroup && current.isCurrent() && current.node.isRunning {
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
