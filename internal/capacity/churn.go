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
	// gapRetention is how long the authority counts a node that has left as present.
	gapRetention = 24 * time.Hour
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
	member.isOnline, member.departedAt, member.auditCount = false, m.now, 0
	member.endFetch()

	held := member.held
	m.deferRepair(held, m.now+m.config.DepartureTimeout.Seconds())
	if math.IsInf(downtime, 1) {
		member.held = nil
		for _, keys := range held {
			keys.replicas[keys.findIndex(member)].isHeld = false
		}
	} else if m.churnEnd == 0 || m.now+downtime < m.churnEnd {
		m.schedule(m.now+downtime+m.costs.startSeconds, nil, func() { m.returnNode(member) })
	}
	for _, keys := range slices.Clone(member.surplus) {
		m.refreshRange(keys)
	}
	m.refreshAround(member, false)
	m.schedule(m.now+m.config.DepartureTimeout.Seconds(), member, func() { m.evictNode(member) })
	m.schedule(m.now+(m.config.DepartureTimeout+gapRetention).Seconds(), member, func() { m.setOnRings(member, false) })
}

func (m *model) setOnRings(member *node, isOnRings bool) {
	if member.isOnRings == isOnRings {
		return
	}
	for ringIndex, point := range member.points {
		if isOnRings {
			m.rings[ringIndex].insert(member, point)
		} else {
			m.rings[ringIndex].remove(member, point)
		}
	}
	member.isOnRings = isOnRings
}

func (m *model) evictNode(member *node) {
	m.activeCount -= countIf(member.isActive)
	member.isMember, member.isActive, member.hasTakenHeld = false, false, false
	for _, keys := range member.held {
		keys.replicas[keys.findIndex(member)].isStale = true
	}
	m.countMemberRecord(m.costs.memberRecordBytes + evictionBytes)
	m.refreshAround(member, true)
}

// admitNode varies the low bits of each point, because a node that has been away for longer than gapRetention may have the same.
func (m *model) admitNode() {
	member := &node{departedAt: m.now}
	for ringIndex := range m.rings {
		current := &m.rings[ringIndex]
		member.points = append(member.points, current.choosePoint(m.random.IntN(len(current.points)))+m.random.Uint64N(1<<24))
	}
	m.returnNode(member)
}

// returnNode brings member online. Unless it is still a member, it starts a take-over with whatever its disk holds.
func (m *model) returnNode(member *node) {
	member.epoch++
	member.isOnline, member.resumeAt, member.uplinkFreeAt, member.diskFreeAt = true, 0, 0, 0
	m.online = append(m.online, member)
	wasEvicted := !member.isMember
	if wasEvicted {
		member.isMember, member.joinedAt = true, m.now
		member.missedShare = min(1, m.config.UploadsPerSecond*(m.now-member.departedAt)/float64(m.config.RecordCount))
		member.lastReturn = &nodeReturn{startedAt: m.now - m.costs.startSeconds}
		if m.isMeasuring() {
			m.metrics.returns = append(m.metrics.returns, member.lastReturn)
		}
		m.schedule(m.now+m.config.DepartureTimeout.Seconds()/2, member, func() { m.takeOverHeld(member) })
		m.setOnRings(member, true)
		m.countMemberRecord(m.costs.memberRecordBytes)
	}
	m.refreshAround(member, wasEvicted)
	for _, keys := range member.held {
		if keys.findIndex(member) >= keys.rankedCount {
			m.refreshRange(keys)
		}
	}
	m.wake(member)
}

// takeOverHeld follows a return by one lease.
func (m *model) takeOverHeld(member *node) {
	if member.hasTakenHeld = true; m.isTakingSteps(member) && len(member.held) > 0 {
		m.publishStep(member)
		for _, keys := range member.held {
			m.takeOverRange(keys, member)
		}
	}
}

// takeOverRange refreshes a range that member has returned with. The clock of the copy that it displaces starts at the return.
func (m *model) takeOverRange(keys *keyRange, member *node) {
	farthest := keys.findFarthestMember()
	m.refreshRange(keys)
	if index := keys.findIndex(farthest); index >= 0 && keys.replicas[index].isSurplus {
		keys.replicas[index].surplusSince, keys.replicas[index].cause = member.lastReturn.startedAt, member.lastReturn
	}
}

func (m *model) publishStep(member *node) {
	member.stepFraction = 0
	m.countMemberRecord(m.costs.memberRecordBytes + m.costs.reachBytes)
}

func (m *model) activateNode(member *node) {
	m.deferRepair(member.missing, m.now)
	member.isActive = true
	m.activeCount++
	m.countMemberRecord(m.costs.memberRecordBytes)
	if m.isMeasuring() {
		m.metrics.takeOverTimes.add(m.now - member.joinedAt)
	}
	m.refreshAround(member, true)
}
