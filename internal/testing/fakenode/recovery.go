package fakenode

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// ProbeMembers implements api.Recovery. Every member answers.
func (n *Node) ProbeMembers(positions []placement.Position) (reports []api.ProcessReport) {
	for _, position := range positions {
		reports = append(reports, api.ProcessReport{Position: position, ProcessID: 1, MayFound: true, WaitsForUnlisted: true})
	}
	return reports
}

// ApplySnapshot implements api.Recovery. It checks only the size.
func (n *Node) ApplySnapshot(content []byte) error {
	if len(content) < identity.SnapshotHeaderSize {
		return fmt.Errorf("%w: %w", api.ErrRefused, identity.ErrInvalidSnapshot)
	}
	return nil
}
