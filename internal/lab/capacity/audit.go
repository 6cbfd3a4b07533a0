package capacity

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

func (k *keyRange) isProvable() bool { return k.proverCount >= quorum.Proof }

// surplusRange is a copy that its node no longer needs, or keeps as a spare.
type surplusRange struct {
	keys *keyRange
	// since is displacedAt, or the release of a spare copy.
	displacedAt, since seconds
	// cause, unless nil, is the return that made the copy surplus, and starts its clock.
	cause              *nodeReturn
	rank               uint8
	isAudited, isSpare bool
}

func (n *node) findSurplus(keys *keyRange) int {
	return slices.IndexFunc(n.surplus, func(current surplusRange) bool { return current.keys == keys })
}

// setSurplus keeps the surplus of the node of current up to date. Where spare copies exist, a displaced copy is stale.
func (m *model) setSurplus(keys *keyRange, current *replica, rank uint8) {
	member, previous := current.node, current.surplusRank
	if current.surplusRank = rank; rank == previous {
		return
	}
	if previous == 0 {
		member.surplus = append(member.surplus, surplusRange{keys: keys, rank: rank, displacedAt: m.now, since: m.now})
		if m.config.SpareBytes > 0 {
			m.addMissedUploads(current, 0)
		}
	} else if index := member.findSurplus(keys); rank > 0 {
		member.surplus[index].rank = rank
	} else {
		if m.config.SpareBytes > 0 && current.isHeld() {
			m.addMissedUploads(current, m.now-member.surplus[index].displacedAt)
		}
		member.surplus = slices.Delete(member.surplus, index, index+1)
	}
	member.spareLimit = -1
	m.wake(member)
}

// startAudits starts audits of pruner's oldest provable surplus ranges. Like the daemon, it joins no long queue,
// but looks again later, so that a paused member which resumes meanwhile can replace a busy disk.
func (m *model) startAudits(pruner *node) {
	for index := 0; index < len(pruner.surplus) && pruner.auditCount < m.costs.maxAuditCount; index++ {
		audited := &pruner.surplus[index]
		if audited.isAudited || audited.isSpare || !audited.keys.isProvable() {
			continue
		}
		keys, readers := audited.keys, m.selectReaders(audited.keys, pruner)
		if slices.ContainsFunc(readers, func(reader *node) bool { return reader.diskFreeAt > m.now+m.costs.maxAuditDelay }) {
			m.scheduleAuditRetry(pruner)
			continue
		}
		end := m.now
		for _, reader := range readers {
			reader.diskFreeAt = m.computeReadEnd(reader)
			end = max(end, reader.diskFreeAt)
		}
		audited.isAudited, pruner.auditCount = true, pruner.auditCount+1
		m.schedule(end+m.costs.auditLatency, pruner, func() { m.finishAudit(keys, pruner) })
	}
}

func (m *model) scheduleAuditRetry(pruner *node) {
	if pruner.auditRetryAt <= m.now {
		pruner.auditRetryAt = m.now + m.costs.maxAuditDelay
		m.schedule(pruner.auditRetryAt, nil, func() { m.wake(pruner) })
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

// selectReaders returns pruner and the six provers of keys that would finish reading it soonest.
func (m *model) selectReaders(keys *keyRange, pruner *node) []*node {
	provers := m.readers[:0]
	for index := range keys.replicas {
		if current := &keys.replicas[index]; current.isInGroup && current.isCurrent() && current.node.isRunning {
			provers = append(provers, current.node)
		}
	}
	slices.SortFunc(provers, func(a, b *node) int { return cmp.Compare(m.computeReadEnd(a), m.computeReadEnd(b)) })
	return append(provers[:quorum.Proof], pruner)
}

func (m *model) computeReadEnd(reader *node) seconds {
	return max(reader.diskFreeAt, m.now) + m.costs.rangeBytes/m.costs.computeProofRate(reader, m.now)
}
