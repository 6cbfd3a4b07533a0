package capacity

// diskBytesPerSecond is the assumed speed of bulk I/O. The hard disk streams 150 MB/s and seeks, at 150 per second, once per 4 MiB.
var diskBytesPerSecond = map[Disk]float64{
	DiskHDD: 1 / (1/150e6 + 1/(150.0*(4<<20))),
	DiskSSD: 500e6,
}

// Measured costs. docs/capacity.md lists their sources.
const (
	hashBytesPerSecond     = 1.6e9
	proofSecondsPerRecord  = 1.3e-6
	verifySecondsPerMember = 2 * 50e-6 // A member record has a certificate and a signature.
)

// Properties of the protocol.
const (
	// minAuditShare is the fraction of a disk that audits keep while it is saturated with transfers.
	minAuditShare = 0.25
	// maxQuotaFill is the fraction of the capacity at which repair and hand-off stop.
	maxQuotaFill = 0.999
	sourceCount  = 3
	gossipFanout = 4
	// The encoded sizes of a member record with one address and one reach range, and of the 11 votes of an eviction.
	memberRecordBytes = 314
	evictionBytes     = 1111
)

// costs are the rates of one node's background work, in bytes per second, and the size of a key range.
type costs struct {
	rangeBytes             float64
	diskRate, proofCPURate float64
	// transferRate is for each direction. The store writes fetched ranges once, so a transfer costs each disk its size.
	transferRate float64
}

func newCosts(config Config) costs {
	diskRate := diskBytesPerSecond[config.Disk] * (1 - config.ClientShare)
	linkRate := config.LinkMegabits * 1e6 / 8 * (1 - config.ClientShare)
	return costs{
		rangeBytes:   config.computeArchiveBytes() / config.computeRangeCount(),
		diskRate:     diskRate,
		proofCPURate: 1 / (1/hashBytesPerSecond + proofSecondsPerRecord/float64(config.MeanRecordBytes)),
		transferRate: min(linkRate, diskRate*(1-minAuditShare)),
	}
}

// computeProofRate returns the speed at which member reads and hashes for audits, beside its current transfers.
func (c costs) computeProofRate(member *node, now seconds) float64 {
	available := c.diskRate
	if member.fetching != nil {
		available -= member.fetchRate
	}
	if member.uplinkFreeAt > now {
		available -= c.transferRate
	}
	return min(max(available, c.diskRate*minAuditShare), c.proofCPURate)
}
