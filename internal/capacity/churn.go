package capacity

import (
	"math"
	"slices"
	"time"
)

const (
	// downtimeSigma is the standard deviation of the logarithm of a returning node's downtime. It makes the mean
	// 7.4 times the median, and one downtime in 40 longer than 50 times the median.
	downtimeSigma = 2
	// meanReplacementDelay is the time from a permanent departure to the join of a new node.
	meanReplacementDelay = time.Hour
)

func (m *model) scheduleChurn() {
	for range m.config.JoinCount {
		m.schedule(0, nil, m.admitNode)
	}
	for range m.config.OutageCount {
		m.schedule(0, nil, func() { m.departNode(m.config.MedianDowntime.Seconds()) })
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
			downtime = m.config.MedianDowntime.Seconds() * math.Exp(downtimeSigma*m.random.NormFloat64())
		} else {
			m.scheduleDuringChurn(m.random.ExpFloat64()*meanReplacementDelay.Seconds(), m.admitNode)
		}
		if len(m.online) > 0 {
			m.departNode(downtime)
		}
		m.scheduleDeparture()
	})
}

// departNode crashes a random online node. Its disk is destroyed if downtime is infinite.
func (m *model) departNode(downtime seconds) {
	index := m.random.IntN(len(m.online))
	member := m.online[index]
	m.online[index] = m.online[len(m.online)-1]
	m.online = m.online[:len(m.online)-1]
	member.epoch++
	member.isOnline, member.departedAt, member.fetching, member.isAuditing = false, m.now, nil, false

	held := member.held
	if math.IsInf(downtime, 1) {
		member.held = nil
		for _, keys := range held {
			keys.replicas[keys.findIndex(member)].isHeld = false
		}
	} else if m.churnEnd == 0 || m.now+downtime < m.churnEnd {
		m.schedule(m.now+downtime, nil, func() { m.returnNode(member) })
	}
	for _, keys := range slices.Clone(member.surplus) {
		m.refreshRange(keys)
	}
	m.refreshAround(member, false)
	m.schedule(m.now+m.config.DepartureTimeout.Seconds(), member, func() { m.evictNode(member) })
}

func (m *model) evictNode(member *node) {
	m.activeCount -= countIf(member.isActive)
	member.isMember, member.isActive = false, false
	for _, keys := range member.held {
		keys.replicas[keys.findIndex(member)].isStale = true
	}
	m.ring.remove(member)
	m.countMemberRecord(memberRecordBytes + evictionBytes)
	m.refreshAround(member, true)
}

func (m *model) admitNode() { m.returnNode(&node{point: m.ring.assignPoint(), departedAt: m.now}) }

// returnNode brings member online. Unless it is still a member, it starts a take-over with whatever its disk holds.
func (m *model) returnNode(member *node) {
	member.epoch++
	member.isOnline, member.unprunedSteps, member.pausedUntil, member.resumeAt, member.uplinkFreeAt, member.diskFreeAt = true, nil, 0, 0, 0, 0
	m.online = append(m.online, member)
	wasEvicted := !member.isMember
	if wasEvicted {
		member.isMember, member.joinedAt = true, m.now
		member.missedShare = min(1, m.config.UploadsPerSecond*(m.now-member.departedAt)/float64(m.config.RecordCount))
		m.ring.insert(member)
		m.countMemberRecord(memberRecordBytes)
	}
	m.refreshAround(member, wasEvicted)
	for _, keys := range member.held {
		if keys.findIndex(member) >= keys.rankedCount {
			m.refreshRange(keys)
		}
	}
	m.wake(member)
}

func (m *model) activateNode(member *node) {
	member.isActive, member.unprunedSteps, member.pausedUntil = true, nil, 0
	m.activeCount++
	m.countMemberRecord(memberRecordBytes)
	if m.isMeasuring() {
		m.metrics.takeOverTimes.add(m.now - member.joinedAt)
	}
	m.refreshAround(member, true)
}
