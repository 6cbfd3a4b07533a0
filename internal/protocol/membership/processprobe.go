package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// DescribeProcess returns the reply to wire.MethodProbeProcess, without regard to the node's capacity.
func (s *Service) DescribeProcess() wire.ProcessReport {
	return wire.ProcessReport{
		Position: s.position, ProcessID: s.heartbeats.processID, HasLease: s.hasLease(),
		MayFound: !s.HasLeft() && !s.isUnfit(), SnapshotHeader: s.snapshots.encodeHeader(),
	}
}

// ProbeProcesses returns the reports of those members at positions that answer within controlTimeout, which may include this node.
func (s *Service) ProbeProcesses(positions []placement.Position) (reports []wire.ProcessReport) {
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	for _, position := range positions {
		if member := s.FindMember(position); member != nil && !s.hasRevokedKey(member) {
			fanout.Send(member, wire.MethodProbeProcess.NewRequest())
		}
	}
	for reply, ok := fanout.Receive(controlTimeout); ok; reply, ok = fanout.Receive(controlTimeout) {
		report, _ := rpc.Decode[wire.ProcessReport](reply)
		if report != nil && report.Position == reply.Peer.Position() && len(report.SnapshotHeader) <= identity.SnapshotHeaderSize {
			reports = append(reports, *report)
		}
	}
	return reports
}
