package capacity

import (
	"math"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

const (
	// reclaimDeadline is the promised time to reclaim a surplus copy.
	reclaimDeadline = 30 * time.Minute
	// minSampleCount is the least number of samples during churn. A long simulation has one per hour.
	minSampleCount = 48
)

// metrics accumulates a Result. Sums cover the time for which isMeasuring is true; extremes cover the whole run.
type metrics struct {
	samples                                        []Sample
	mostHeldCount, fewestLiveCount, lostRangeCount int
	transferredBytes                               float64
	memberRecordCount, memberRecordBytes           float64
	reclaimTimes, proofTimes, takeOverTimes        histogram
	lastWorkAt                                     seconds
	finalReclaimTimes, returnedByteTimes           histogram
	returns                                        []*nodeReturn
	// underReplicatedCount is the ranges with fewer than 5 live copies, and underReplicatedSeconds its integral to the end of churn.
	underReplicatedCount   int
	underReplicatedSeconds float64
}

// nodeReturn follows the surplus that the return of an evicted node causes.
type nodeReturn struct {
	startedAt, lastFreedAt seconds
	freedRangeCount        int
}

func newMetrics() metrics { return metrics{fewestLiveCount: quorum.GroupSize} }

// isMeasuring is true for the second half of churn, when the evenly spaced start is forgotten, and throughout a run without churn.
func (m *model) isMeasuring() bool {
	return m.churnEnd == 0 || m.now >= m.churnEnd/2 && m.now < m.churnEnd
}

// countUnderReplicated adds change to the ranges with fewer than 5 live copies. Hourly samples would miss most of those.
func (m *model) countUnderReplicated(change int) {
	m.metrics.underReplicatedCount += change
	m.metrics.underReplicatedSeconds += float64(change) * max(m.churnEnd-max(m.now, m.churnEnd/2), 0)
}

func (m *model) countMemberRecord(bytes float64) {
	if m.metrics.lastWorkAt = m.now; m.isMeasuring() {
		m.metrics.memberRecordCount++
		m.metrics.memberRecordBytes += bytes
	}
}

func (m *model) countDeletion(deleted surplusRange) {
	surplusSince, cause := deleted.since, deleted.cause
	if cause != nil {
		surplusSince, cause.lastFreedAt, cause.freedRangeCount = cause.startedAt, m.now, cause.freedRangeCount+1
	}
	if m.metrics.lastWorkAt = m.now; m.isMeasuring() {
		m.metrics.reclaimTimes.add(m.now - surplusSince)
		m.metrics.proofTimes.add(m.now - max(deleted.since, deleted.keys.provableSince))
		if cause != nil {
			m.metrics.returnedByteTimes.add(m.now - surplusSince)
		}
	}
	if m.now >= m.churnEnd {
		m.metrics.finalReclaimTimes.add(m.now - max(surplusSince, m.churnEnd))
	}
}

func (m *model) measureNetwork() Sample {
	sample := Sample{Hours: m.now / time.Hour.Seconds(), OnlineCount: float64(len(m.online))}
	for _, member := range m.online {
		fill := float64(len(member.held)) * m.costs.rangeBytes / float64(m.config.CapacityBytes)
		sample.MeanFill += fill / sample.OnlineCount
		sample.FullestFill = max(sample.FullestFill, fill)
		sample.FullShare += float64(countIf(m.isFull(member))) / sample.OnlineCount
		sample.JoiningShare += float64(countIf(!member.isActive)) / sample.OnlineCount
		spareCount := member.countSpares()
		sample.SpareBytes += float64(spareCount) * m.costs.rangeBytes / sample.OnlineCount
		sample.SurplusBytes += float64(len(member.surplus)-spareCount) * m.costs.rangeBytes / sample.OnlineCount
		if member.isActive {
			sample.RepairBytes += float64(len(member.missing)) * m.costs.rangeBytes / sample.OnlineCount
		}
	}
	for _, current := range m.rings {
		for index := range current.ranges {
			keys := &current.ranges[index]
			sample.UnderReplicatedShare += float64(countIf(keys.isUnderReplicated())) / float64(m.rangeCount)
			sample.UnwritableShare += float64(countIf(keys.voterCount < quorum.Write)) / float64(m.rangeCount)
		}
	}
	return sample
}

func (m *model) takeSample() {
	m.metrics.samples = append(m.metrics.samples, m.measureNetwork())
	m.scheduleDuringChurn(min(time.Hour.Seconds(), m.churnEnd/minSampleCount), m.takeSample)
}

// averageSamples returns the mean of the second half of the samples.
func (m *model) averageSamples() (mean Sample) {
	samples := m.metrics.samples[len(m.metrics.samples)/2:]
	for _, sample := range samples {
		sums := mean.listFields()
		for index, field := range sample.listFields() {
			*sums[index] += *field / float64(len(samples))
		}
	}
	return mean
}

func (m *model) buildResult() Result {
	metrics := &m.metrics
	result := Result{
		Config: m.config, HasCollapsed: m.hasCollapsed(), Samples: metrics.samples, Mean: m.averageSamples(), Final: m.measureNetwork(),
		PeakFill:         float64(metrics.mostHeldCount) * m.costs.rangeBytes / float64(m.config.CapacityBytes),
		FewestLiveCopies: metrics.fewestLiveCount, LostShare: float64(metrics.lostRangeCount) / float64(m.rangeCount),
		ReclaimTime: metrics.reclaimTimes.summarize(), TakeOverTime: metrics.takeOverTimes.summarize(),
		ProofTime: metrics.proofTimes.summarize(), FinalReclaimTime: metrics.finalReclaimTimes.summarize(),
		ReturnedByteTime: metrics.returnedByteTimes.summarize(),
		TransferredBytes: metrics.transferredBytes,
		ReclaimedBytes:   float64(metrics.reclaimTimes.count) * m.costs.rangeBytes,
		SettleSeconds:    max(0, metrics.lastWorkAt-m.churnEnd),
	}
	var returnTimes histogram
	for _, finished := range metrics.returns {
		if 2*finished.freedRangeCount*m.config.NodeCount >= quorum.GroupSize*m.rangeCount {
			returnTimes.add(finished.lastFreedAt - finished.startedAt)
		}
	}
	result.ReturnTime = returnTimes.summarize()
	if measured := min(m.now, m.churnEnd) - m.churnEnd/2; measured > 0 {
		remainingSeconds := float64(metrics.underReplicatedCount) * max(m.churnEnd-m.now, 0)
		result.Mean.UnderReplicatedShare = (metrics.underReplicatedSeconds - remainingSeconds) / measured / float64(m.rangeCount)
		result.TransferMegabits = metrics.transferredBytes * 8 / 1e6 / measured / result.Mean.OnlineCount
		result.MemberRecordsPerSecond = metrics.memberRecordCount / measured
		result.GossipKilobits = metrics.memberRecordBytes * 8 / 1e3 / measured
		result.GossipCoreShare = result.MemberRecordsPerSecond * verifySecondsPerMember
	}
	return result
}

// histogramBase is the ratio of the bounds of a histogram's buckets, the first of which ends at 1 second.
const histogramBase = 1.01

// histogram counts durations in logarithmic buckets.
type histogram struct {
	buckets []int64
	count   int64
	// lateCount is the number of durations above reclaimDeadline.
	lateCount int64
	maximum   seconds
}

func (h *histogram) add(duration seconds) {
	index := int(math.Ceil(math.Log(max(duration, 1)) / math.Log(histogramBase)))
	for len(h.buckets) <= index {
		h.buckets = append(h.buckets, 0)
	}
	h.buckets[index]++
	h.lateCount += int64(countIf(duration > reclaimDeadline.Seconds()))
	h.count, h.maximum = h.count+1, max(h.maximum, duration)
}

func (h *histogram) findQuantile(fraction float64) seconds {
	remaining := fraction * float64(h.count)
	for index, count := range h.buckets {
		if remaining -= float64(count); remaining <= 0 {
			return min(math.Pow(histogramBase, float64(index)), h.maximum)
		}
	}
	return h.maximum
}

func (h *histogram) summarize() Distribution {
	return Distribution{
		Count: h.count, MedianSeconds: h.findQuantile(0.5), P99Seconds: h.findQuantile(0.99), MaxSeconds: h.maximum,
		LateShare: float64(h.lateCount) / float64(max(h.count, 1)),
	}
}
