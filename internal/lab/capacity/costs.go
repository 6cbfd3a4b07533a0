package capacity

import (
	"cmp"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// computeDiskRate returns the speed of bulk I/O in bytes per second. A hard disk streams 150 MB/s and seeks 150 times per second.
func computeDiskRate(config Config) float64 {
	if config.Disk == DiskSSD {
		return 500e6
	}
	return 1 / (1/150e6 + 1/(150*float64(config.BytesPerSeek)))
}

// Measured costs. journal/decisions/capacity.md and docs/benchmarks.md have their sources.
const (
	hashBytesPerSecond     = 1.6e9
	proofSecondsPerRecord  = 1.3e-6
	verifySecondsPerMember = 2 * 50e-6 // A member record has a certificate and a signature.
	measuredBytesPerSeek   = 4.3e6
	// linkEfficiency is the fraction of a link's spare capacity that transfers achieve.
	linkEfficiency = 0.87
	// startSeconds is from the start of a process to its first comparison, apart from reading the store's index.
	startSeconds          = 2
	indexSecondsPerRecord = 4e-6
	// auditLatencySeconds is the part of an audit that occupies no disk for long: round trips and the commit.
	auditLatencySeconds = 0.3
	// comparisonSeconds is for a lease and a comparison of identical cells, at round trips of 80 ms.
	comparisonSeconds = 0.45
)

// Properties of the protocol.
const (
	// minAuditShare is the fraction of a disk that audits keep while it is saturated with transfers.
	minAuditShare = 0.25
	// maxQuotaFill is the fraction of the capacity at which repair and hand-off stop.
	maxQuotaFill = 0.999
	// A node runs up to maxAuditCount audits of up to maxAuditBytes.
	maxAuditCount, maxAuditBytes = 32, 256 << 20
	// maxStaleShare is the most that a returner may lack of a range that it takes over.
	maxStaleShare = 0.5
	// maxQueueShare is the longest queue of a disk that an audit joins, as a fraction of the proof lifetime.
	maxQueueShare = 5.0 / 16
	// A take-over step has at most maxFetchedStepBytes of new data. The steps of one join reach stepDeliveryCount members in all.
	maxFetchedStepBytes        = 32 << 30
	stepDeliveryCount          = 160_000
	minStepCount, maxStepCount = 4, 32
	// The encoded sizes of a member record, of what each ring adds to it and to a reach, of the 11 votes of an eviction,
	// and of the offers that a node receives for one record.
	memberRecordBytes, prefixBytesPerRing, reachBytesPerRing = 322, 4, 16
	evictionBytes                                            = 1111
	offerBytes                                               = 130
)

// costs are the rates of one node's background work, in bytes per second, and the size of a key range.
type costs struct {
	rangeBytes             float64
	diskRate, proofCPURate float64
	// The store writes fetched ranges once, so a transfer costs each disk its size.
	downloadRate, uploadRate                float64
	startSeconds, repairDelay, leaseSeconds seconds
	auditLatency, comparisonLatency         seconds
	// maxAuditDelay allows for one whole range in a queue, because the daemon would alternate the batches of the two.
	maxAuditDelay seconds
	// maxAuditCount is the number of ranges that a node audits at a time.
	maxAuditCount int
	// uploadedSharePerSecond is relative to the archive.
	uploadedSharePerSecond float64
	// stepBytes is the share of a node's range that one step takes over.
	stepBytes float64
	// reachBytes is what a joining member adds to its record.
	memberRecordBytes, reachBytes float64
}

func newCosts(config Config) costs {
	scale := config.Hour.Hours() // real seconds per simulated second
	diskRate := scale * computeDiskRate(config) * (1 - config.ClientShare)
	computeTransferRate := func(megabits float64) float64 {
		return min(scale*megabits*1e6/8*(1-config.ClientShare)*linkEfficiency, diskRate*(1-minAuditShare))
	}
	nodeRecordCount := quorum.GroupSize * config.RecordCount / int64(config.NodeCount)
	nodeBytes := nodeRecordCount * config.MeanRecordBytes
	var repairDelay time.Duration
	if config.RepairDelayBytes > 0 {
		repairDelay = voting.ComputeRepairDelay(nodeBytes, config.RepairDelayBytes)
	}
	rangeBytes := config.computeArchiveBytes() / config.computeRangeCount()
	proofLifetime := (&identity.Network{Hour: identity.Duration(config.Hour)}).ProofLifetime().Seconds() / scale
	return costs{
		maxAuditDelay: maxQueueShare*proofLifetime + rangeBytes/diskRate,
		startSeconds:  (startSeconds + indexSecondsPerRecord*float64(nodeRecordCount)) / scale, repairDelay: repairDelay.Seconds(),
		leaseSeconds: config.DepartureTimeout.Seconds() / 2, auditLatency: auditLatencySeconds / scale, comparisonLatency: comparisonSeconds / scale,
		maxAuditCount:          int(min(max(maxAuditCount*maxAuditBytes/rangeBytes, 2), maxAuditCount)),
		uploadedSharePerSecond: scale * config.UploadsPerSecond / float64(config.RecordCount),
		memberRecordBytes:      float64(memberRecordBytes + offerBytes + prefixBytesPerRing*config.RingCount), reachBytes: float64(reachBytesPerRing * config.RingCount),
		stepBytes:    float64(nodeBytes) / float64(min(max(stepDeliveryCount/config.NodeCount, minStepCount), maxStepCount)),
		rangeBytes:   rangeBytes,
		diskRate:     diskRate,
		proofCPURate: scale / (1/hashBytesPerSecond + proofSecondsPerRecord/float64(config.MeanRecordBytes)),
		downloadRate: computeTransferRate(config.LinkMegabits),
		uploadRate:   computeTransferRate(cmp.Or(config.UplinkMegabits, config.LinkMegabits)),
	}
}

// computeProofRate returns the speed at which member reads and hashes for audits, beside its current transfers.
func (c costs) computeProofRate(member *node, now seconds) float64 {
	available := c.diskRate
	if member.fetching != nil {
		available -= member.fetchRate
	}
	if member.uplinkFreeAt > now {
		available -= c.uploadRate
	}
	return min(max(available, c.diskRate*minAuditShare), c.proofCPURate)
}
