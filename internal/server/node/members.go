package node

import (
	"fmt"
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// ListMembers returns the whole member table, as IterateMembers yields it.
func (n *Node) ListMembers() []api.Member {
	return slices.Collect(n.IterateMembers(placement.Position{}))
}

// IterateMembers implements api.Node.
func (n *Node) IterateMembers(start placement.Position) iter.Seq[api.Member] {
	return func(yield func(api.Member) bool) {
		for member := range n.membership.WalkMembers(start) {
			if !yield(n.describeMember(member)) {
				return
			}
		}
	}
}

// ListNeighbors implements api.Node.
func (n *Node) ListNeighbors() []api.Member {
	view := n.membership.GetLocalState().View
	return append(n.FindMembers(view.Ring.ListNeighbors(n.config.Certificate.GetRingPositions(), quorum.GroupSize-1)), n.describeMember(view.Self))
}

// FindMembers implements api.Node.
func (n *Node) FindMembers(positions []placement.Position) (rows []api.Member) {
	for _, member := range n.membership.GetLocalState().GetMembers(positions) {
		rows = append(rows, n.describeMember(member))
	}
	return rows
}

func (n *Node) describeMember(member *identity.Member) api.Member {
	row := api.Member{
		Position: member.Position(), RingPositions: member.Certificate.GetRingPositions(), State: member.GetState(), PublicKey: member.Certificate.PublicKey,
		Addresses: append([]string{}, member.Addresses...), Incarnation: member.Incarnation, Certificate: member.Certificate,
		Domain: member.Certificate.GetDomain(), UploadAllowanceBytes: member.Certificate.GetUploadAllowance(),
	}
	switch {
	case member.IsPresent():
		row.Reach = member.Reach
	case member.State == identity.StateRevoked:
		row.RevocationSignature = member.Signature
		kind := member.GetRevocationKind()
		row.Revocation = &api.RevocationStatus{
			IsLossAccepted: kind.IsLost(), IsStolen: kind.IsStolen(), IsHandedOver: member.GetHandOverStage() == identity.StageHandedOver,
		}
	case len(member.Evictions) > 0:
		row.EvictedSecondsAgo = new(int64(n.membership.GetRecordAge(member.Position()).Seconds()))
	}
	return row
}

// SyncMembers implements api.Node.
func (n *Node) SyncMembers() error {
	if err := n.membership.SyncMembers(); err != nil {
		return fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	return nil
}
