package node

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// ProbeMembers implements api.Recovery.
func (n *Node) ProbeMembers(positions []placement.Position) (reports []api.ProcessReport) {
	for _, report := range n.membership.ProbeProcesses(positions) {
		reports = append(reports, api.ProcessReport{
			Position: report.Position, ProcessID: report.ProcessID, HasLease: report.HasLease,
			MayFound: report.MayFound, SnapshotHeader: report.SnapshotHeader, AdmissionCount: report.AdmissionCount, WaitsForUnlisted: report.WaitsForUnlisted,
		})
	}
	return reports
}

// ApplySnapshot implements api.Recovery.
func (n *Node) ApplySnapshot(content []byte) error {
	if err := n.membership.ApplySnapshot(content); err != nil {
		return fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	return nil
}

// handleProbeProcess answers wire.MethodProbeProcess.
func (n *Node) handleProbeProcess() transport.Message {
	report := n.membership.DescribeProcess()
	report.MayFound = report.MayFound && n.checkCapacity() == nil
	report.AdmissionCount = n.registrar.CountAdmissions()
	return wire.Encode(wire.StatusOK, &report)
}
