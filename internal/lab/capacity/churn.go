package capacity

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

const (
	// DefaultMedianDowntime is that of the target network.
	DefaultMedianDowntime = 30 * time.Minute
	// downtimeSigma is the standard deviation of the logarithm of a returning node's downtime. It makes the mean
	// 7.4 times the median, and one downtime in 40 longer than 50 times the median.
	downtimeSigma = 2
	// meanReplacementDelay is the time from a permanent departure to the join of a new node.
	meanReplacementDelay = time.Hour
	// A pause has a uniformly distributed length.
	minPause, maxPause = time.Minute, 8 * time.Minute
)

// DrawDowntime returns the time for which a returning node stays offline.
func DrawDowntime(random *rand.Rand, median time.Duration) time.Duration {
	return time.Duration(min(float64(median)*math.Exp(downtimeSigma*random.NormFloat64()), float64(2*maxDuration)))
}

func (m *model) scheduleChurn() {
	for range m.config.JoinCount {
		m.schedule(0, nil, m.admitNode)
	}
	for range m.config.OutageCount {
		m.schedule(0, nil, func() { m.departNode(m.config.MedianDowntime.Seconds()) })
	}
	for range int(math.Round(m.config.PausedShare * float64(m.config.NodeCount))) {
		m.scheduleDuringChurn(0, m.pauseNode)
	}
	m.scheduleDeparture()
}

// scheduleDuringChurn drops action if churn has stopped by then.
func (m *model) scheduleDuringChurn(delay seconds, action func()) {
	if m.now+delay < m.churnEnd {
		m.schedule(m.now+delay, nil, action)
	}
}

// scheduleDeparture continues a Poisson process in which every online node is equally likely to depart.
func (m *model) scheduleDeparture() {
	departuresPerSecond := m.config.ChurnPerHour / 2 * float64(len(m.online)) / time.Hour.Seconds()
	m.scheduleDuringChurn(m.random.ExpFloat64()/departuresPerSecond, func() {
		downtime := math.Inf(1)
		if m.random.Float64() < m.config.ReturnShare {
			downtime = DrawDowntime(m.random, m.config.MedianDowntime).Seconds()
		} else {
			m.scheduleDuringChurn(m.random.ExpFloat64()*meanReplacementDelay.Seconds(), m.admitNode)
		}
		m.departNode(downtime)
		m.scheduleDeparture()
	})
}

// drawRunningIndex returns the index in online of a random node that is not paused, or -1.
func (m *model) drawRunningIndex() int {
	for range len(m.online) {
		if index := m.random.IntN(len(m.online)); m.online[index].isRunning {
			return index
		}
	}
	return -1
}

// setRunning cancels the work and the timers of n.
func (n *node) setRunning(isRunning bool) {
	n.epoch++
	n.isRunning, n.fetching, n.auditCount, n.reviewAt, n.isPollScheduled, n.resumeAt = isRunning, nil, 0, math.Inf(1), false, 0
	for index := range n.surplus {
		n.surplus[index].isAudited = false
	}
}

// resumeWork follows the refresh of the ranges of member, which has begun to run.
func (m *model) resumeWork(member *node) {
	if m.reviewDeferrals(member); !member.isActive {
		m.schedulePoll(member)
	}
	m.wake(member)
}

// pauseNode pauses a random node, and the next one when that resumes. A node votes again once it has compared its ranges.
// Its download continues where it has stopped.
func (m *model) pauseNode() {
	duration := minPause.Seconds() + m.random.Float64()*(maxPause-minPause).Seconds()
	m.scheduleDuringChurn(duration, m.pauseNode)
	if index := m.drawRunningIndex(); index >= 0 {
		member := m.online[index]
		download, remainingSeconds := member.fetching, member.fetchEndAt-m.now
		member.setRunning(false)
		m.refreshNode(member)
		m.schedule(m.now+duration+m.costs.comparisonLatency, nil, func() {
			member.setRunning(true)
			if member.fetching = download; len(download) > 0 {
				m.scheduleFetchEnd(member, m.now+remainingSeconds)
			}
			member.endSilence((*repairpolicy.SilenceHistory).AddRecovery)
			m.refreshNode(member)
			m.resumeWork(member)
		})
	}
}

// departNode crashes a random running node. Its disk is destroyed if downtime is infinite.
func (m *model) departNode(downtime seconds) {
	index := m.drawRunningIndex()
	if index < 0 {
		return
	}
	member := m.online[index]
	m.online = removeItem(m.online, index)
	member.setRunning(false)
	member.isOnline, member.departedAt = false, m.now
	if math.IsInf(downtime, 1) {
		for _, keys := range member.held {
			keys.findReplica(member).lackingShare = 1
		}
		defer func() { member.held = nil }()
	} else if m.churnEnd == 0 || m.now+downtime < m.churnEnd {
		m.schedule(m.now+downtime+m.costs.startSeconds, nil, func() { m.returnNode(member) })
	}
	m.refreshNode(member)
	m.schedule(m.now+m.config.DepartureTimeout.Seconds(), member, func() { m.evictNode(member) })
}

// addToRings searches from the nearest member of the range at each position.
func (m *model) addToRings(member *node) {
	for ringIndex, added := range member.positions {
		r := &m.rings[ringIndex]
		r.insert(added, r.ranges[min(int(added.point/r.rangeWidth), len(r.ranges)-1)].replicas[0].node.positions[ringIndex])
	}
}

func (m *model) evictNode(member *node) {
	m.activeCount -= countIf(member.isActive)
	member.isMember, member.isActive = false, false
	member.endSilence((*repairpolicy.SilenceHistory).AddEviction)
	m.countMemberRecord(m.costs.memberRecordBytes + evictionBytes)
	m.rankAround(member)
	member.missing = nil
	m.schedule(m.now+placement.ReturnPeriod.Seconds(), member, func() {
		for ringIndex, removed := range member.positions {
			m.rings[ringIndex].remove(removed)
		}
	})
}

// admitNode varies the low bits of each point, because a node that has been away for longer than placement.ReturnPeriod may have the same.
func (m *model) admitNode() {
	member, tally := &node{hash: m.random.Uint32()}, placement.NewNeighborTally[*node](m.rings[0].gaps.Len(), len(m.rings))
	for ringIndex := range m.rings {
		member.positions = append(member.positions, &position{ringMember: ringMember{member, m.rings[ringIndex].choosePoint(tally) + m.random.Uint64N(1<<24)}})
	}
	m.returnNode(member)
}

// addMissedUploads makes current, which is held, lack the uploads of duration.
func (m *model) addMissedUploads(current *replica, duration seconds) {
	const minMissedShare, maxMissedShare = 1e-9, 0.999
	missedShare := float32(max(m.costs.uploadedSharePerSecond*duration, minMissedShare))
	current.lackingShare = min(current.lackingShare+missedShare, maxMissedShare)
}

// returnNode brings member online. Unless it is still a member, it starts a take-over with whatever its disk holds.
func (m *model) returnNode(member *node) {
	member.setRunning(true)
	member.isOnline, member.uplinkFreeAt, member.diskFreeAt = true, 0, 0
	m.online = append(m.online, member)
	member.silences = repairpolicy.SilenceHistory{}
	if member.isMember {
		member.endSilence((*repairpolicy.SilenceHistory).AddRecovery)
		m.refreshNode(member)
		m.resumeWork(member)
		return
	}
	member.isMember, member.join = true, join{joinedAt: m.now, lastReturn: &nodeReturn{startedAt: m.now - m.costs.startSeconds}}
	if m.isMeasuring() {
		m.metrics.returns = append(m.metrics.returns, member.lastReturn)
	}
	for _, keys := range member.held {
		stale := keys.findReplica(member)
		stale.isInReach = false
		m.addMissedUploads(stale, m.now-member.departedAt)
	}
	if member.positions[0].next == nil {
		m.addToRings(member)
	}
	m.countMemberRecord(m.costs.memberRecordBytes)
	m.rankAround(member)
	for _, keys := range member.held {
		if keys.findIndex(member) >= int(keys.rankedCount) {
			m.refreshRange(keys)
		}
	}
	m.resumeWork(member)
}
