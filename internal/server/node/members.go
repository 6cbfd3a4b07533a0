package node

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// ListMembers implements api.Node.
func (n *Node) ListMembers() []api.Member {
	known := n.membership.ListMembers()
	members := make([]api.Member, len(known))
	for index, member := range known {
		members[index] = api.Member{
			Position: member.Position(), RingPositions: member.Certificate.GetRingPositions(), State: member.GetState(), PublicKey: member.Certificate.PublicKey,
			Addresses: append([]string{}, member.Addresses...), Incarnation: member.Incarnation, Certificate: member.Certificate,
		}
		switch {
		case member.IsPresent():
			members[index].Reach = member.Reach
		case member.State == identity.StateRevoked:
			members[index].RevocationSignature = member.Signature
			kind := member.GetRevocationKind()
			members[index].Revocation = &api.RevocationStatus{
				IsLossAccepted: kind.IsLost(), IsStolen: kind.IsStolen(), IsHandedOver: member.GetHandOverStage() == identity.StageHandedOver,
			}
		case len(member.Evictions) > 0:
			members[index].EvictedSecondsAgo = new(int64(n.membership.GetRecordAge(member.Position()).Seconds()))
		}
	}
	return members
}

// SyncMembers implements api.Node.
func (n *Node) SyncMembers() error {
	if err := n.membership.SyncMembers(); err != nil {
		return fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	return nil
}
