package membership

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// HangMeter tells a hung disk from an overload of all disks. Its methods must not wait for the disk.
type HangMeter interface {
	// MeasureHang returns lease.DiskReport.HangDuration for a disk that has failed.
	MeasureHang() time.Duration
	// GetHangTolerance returns the argument of lease.DiskReport.IsFit.
	GetHangTolerance() time.Duration
}

// noHangs is the default HangMeter.
type noHangs struct{}

func (noHangs) MeasureHang() time.Duration      { return 0 }
func (noHangs) GetHangTolerance() time.Duration { return 0 }

// buildDiskReport describes the node's disk. A build that is too old counts as a failure.
func (n *nodeContext) buildDiskReport() lease.DiskReport {
	report := lease.DiskReport{IsFailed: n.isUnfit()}
	if report.IsFailed && !n.features.IsOutdated() {
		report.HangDuration = n.hangs.MeasureHang()
	}
	return report
}

// isReplierFit is false if the disk of the replier makes it count as silent.
func (n *nodeContext) isReplierFit(reply *wire.HeartbeatReply) bool {
	return lease.DiskReport{IsFailed: reply.DiskFailed, HangDuration: reply.HangDuration}.IsFit(n.hangs.GetHangTolerance())
}
