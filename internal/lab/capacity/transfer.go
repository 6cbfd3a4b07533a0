package capacity

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

// minDownloadShare is the fraction of a range up to which a download takes in further ranges.
const minDownloadShare = 0.125

// startFetch starts the next download of member, or advances its take-over. A download has one range, or several that lack little.
func (m *model) startFetch(member *node) {
	if len(member.fetching) > 0 {
		return
	}
	lacked, isJoinCopying := m.chooseMissingRange(member)
	if !member.isActive && !isJoinCopying {
		// A step changes what the node lacks.
		m.continueJoin(member)
		lacked, _ = m.chooseMissingRange(member)
	}
	if lacked == nil {
		return
	}
	keys := lacked.keys
	if lacked.need == needCopy && m.costs.repairDelay > 0 && keys.isInheritable() {
		m.inheritDeferral(keys, member)
		return
	}
	bytes, end := 0.0, m.now
	member.isFetchingPart = lacked.need == needPart
	addRange := func(added *missingRange) {
		keys := added.keys
		lackingBytes := m.costs.rangeBytes * (float64(keys.findReplica(member).lackingShare) - float64(added.partCount)/repairpolicy.PartCount)
		if member.isFetchingPart {
			lackingBytes = m.costs.rangeBytes / repairpolicy.PartCount
		}
		member.fetching, bytes, end = append(member.fetching, keys), bytes+lackingBytes, max(end, m.reserveUplinks(keys, member, lackingBytes))
	}
	addRange(lacked)
	for index := 0; index < len(member.missing) && bytes < minDownloadShare*m.costs.rangeBytes; index++ {
		if other := &member.missing[index]; other.need == lacked.need && other != lacked {
			addRange(other)
		}
	}
	end = max(end, m.now+bytes/m.costs.downloadRate)
	member.fetchBytes, member.fetchRate = bytes, bytes/max(end-m.now, 1e-9)
	m.scheduleFetchEnd(member, end)
}

func (m *model) scheduleFetchEnd(member *node, end seconds) {
	member.fetchEndAt = end
	m.schedule(end, member, func() { m.finishFetch(member) })
}

// finishFetch stores the downloaded ranges that member still needs.
func (m *model) finishFetch(member *node) {
	if m.wake(member); m.isMeasuring() {
		m.metrics.transferredBytes += member.fetchBytes
	}
	for _, keys := range member.fetching {
		fetched := keys.findReplica(member)
		if fetched == nil || fetched.need == needNone || fetched.need == needSource {
			continue
		}
		lacked := &member.missing[member.findMissing(keys)]
		if member.isFetchingPart && lacked.partCount < repairpolicy.PartCount-1 {
			lacked.partCount++
			continue
		}
		previous := *fetched
		m.storeCopy(keys, member)
		if m.refreshRange(keys); !previous.isInGroup {
			m.finishPiece(member, takenRange{keys, previous.isHeld()}, m.costs.rangeBytes*float64(previous.lackingShare))
		}
	}
	member.fetching = member.fetching[:0]
}

func (m *model) isFull(member *node) bool {
	return float64(len(member.held)+1)*m.costs.rangeBytes > maxQuotaFill*float64(m.config.CapacityBytes)
}

// chooseMissingRange returns nil if member can fetch nothing now. isJoinCopying reports that it can fetch a range that it has yet to take over.
// Joining nodes copy cells in an order that they all share, and other ranges with the same need go in order of age.
func (m *model) chooseMissingRange(member *node) (chosen *missingRange, isJoinCopying bool) {
	isFull, lastNeed := m.isFull(member), needCopy
	if member.resumeAt != 0 && m.now >= member.resumeAt {
		lastNeed = needInterim
	}
	for index := range member.missing {
		lacked := &member.missing[index]
		if lacked.need > lastNeed || isFull && !lacked.keys.findReplica(member).isHeld() {
			continue
		}
		if isJoinCopying = isJoinCopying || lacked.need == needUpdate || lacked.need >= needCopy; lacked.need == needUpdate || lacked.need == needCopy {
			member.resumeAt = 0
		}
		if chosen == nil || lacked.need < chosen.need || lacked.need == chosen.need &&
			(lacked.need == needCopy && lacked.cellOrder < chosen.cellOrder || lacked.need != needCopy && lacked.deadline < chosen.deadline) {
			chosen = lacked
		}
	}
	return chosen, isJoinCopying
}

// reserveUplinks spreads bytes over the online holders of keys so that they finish together, and returns that time.
func (m *model) reserveUplinks(keys *keyRange, receiver *node, bytes float64) (end seconds) {
	sources := make([]*node, 0, 32)
	for index := range keys.replicas {
		if current := &keys.replicas[index]; current.isHeld() && current.node.isRunning && current.node != receiver {
			sources = append(sources, current.node)
		}
	}
	slices.SortFunc(sources, func(a, b *node) int { return cmp.Compare(a.uplinkFreeAt, b.uplinkFreeAt) })
	totalSeconds, usedCount := bytes/m.costs.uploadRate, 0
	for ; usedCount < len(sources) && (usedCount == 0 || sources[usedCount].uplinkFreeAt < end); usedCount++ {
		totalSeconds += max(sources[usedCount].uplinkFreeAt, m.now)
		end = totalSeconds / float64(usedCount+1)
	}
	for _, source := range sources[:usedCount] {
		source.uplinkFreeAt = end
	}
	return end
}
