package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// peerJobNode is the Node of the packages gossip, exchange, catchup, probe and revoked, which describe its methods.
// Those packages talk to peers without the node's lock, and reach its state only through this type and memberDirectory.
type peerJobNode struct {
	*nodeContext
	*localStatePublisher
	state        *statestore.Store
	confirmation *confirmationState
	views        *viewBuilder
	merger       *recordMerger
	leases       *leaseHolder
	grants       *leaseGrantor
	disputes     *disputeResolver
	retirer      *retirer
	heartbeats   *heartbeater
}

func (n *peerJobNode) RefreshView() *View  { return n.views.refreshView() }
func (n *peerJobNode) ApplyRetirements()   { n.retirer.applyIfSnapshotExists() }
func (n *peerJobNode) HasLease() bool      { return n.hasLease() }
func (n *peerJobNode) HasLeaseBasis() bool { return n.leases.hasLeaseBasis() }
func (n *peerJobNode) SaveChanges() error  { return n.state.SaveChanges() }

func (n *peerJobNode) IsAskingPromptly(self *identity.Member) bool {
	return n.confirmation.isAskingPromptly(self)
}

func (n *peerJobNode) IsReachingPanel() bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.leases.holder.IsReachingPanel(n.runtime.Now())
}

func (n *peerJobNode) ListRevokedPositions() []placement.Position {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return slices.Clone(n.grants.revocations.ListPositions())
}

func (n *peerJobNode) GetViewInterval() time.Duration {
	return max(n.views.getViewDelay(), n.views.getViewInterval())
}

func (n *peerJobNode) MergeRelayed(members []identity.Member) {
	_, _ = n.merger.merge(members, originPushed, nil) // An invalid record is ignored.
}

func (n *peerJobNode) MergePulled(members []identity.Member, peer *identity.Member) []identity.Member {
	newer, _ := n.merger.merge(members, originPulled, peer) // An invalid record is ignored.
	return newer
}

func (n *peerJobNode) VerifyPulled(members []identity.Member, peer *identity.Member) ([]*identity.Member, []identity.Member) {
	accepted, newer, _ := n.merger.selectSuperseding(members, peer)
	return accepted, newer
}

func (n *peerJobNode) StorePulled(accepted []*identity.Member) {
	n.merger.storeMembers(accepted, originPulled)
}

func (n *peerJobNode) MergeTombstones(members []identity.Member, peer *identity.Member) {
	_, _ = n.merger.merge(members, originHistory, peer)
}

func (n *peerJobNode) StoreTombstones(confirmed []*identity.Member) {
	n.merger.storeMembers(confirmed, originHistory)
}

func (n *peerJobNode) PollEvictions(peers, evicted []*identity.Member) ([]lease.DisputeTally, int) {
	return n.disputes.pollEvictions(peers, evicted)
}

func (n *peerJobNode) SendHeartbeat(peer *identity.Member) *wire.HeartbeatReply {
	view := n.GetView()
	return decodeHeartbeatReply(n.client.Call(peer, transport.ClassControl, n.heartbeats.buildRequest(view.Self, view.ListPanel(n.position)), controlTimeout))
}
