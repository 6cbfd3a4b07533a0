package node

import (
	"fmt"
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// ListMembers returns what IterateMembers yields.
func (n *Node) ListMembers() []api.Member { return slices.Collect(n.IterateMembers()) }

// IterateMembers implements api.Node.
func (n *Node) IterateMembers() iter.Seq[api.Member] {
	return func(yield func(api.Member) bool) {
		for _, member := range n.membership.ListMembers() {
			if !yield(n.describeMember(member)) {
				return
			}
		}
	}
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
