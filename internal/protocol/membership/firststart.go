package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// recoverTable adds the table of peer, which reply shows to be established, to a lost one, and reports whether that is recovered now.
func (h *heartbeater) recoverTable(peer *identity.Member, reply *wire.HeartbeatReply) bool {
	isLeased := reply.Leased
	if generation := h.directory.GetGeneration(); generation != h.sourceGeneration {
		h.tableSources, h.sourceGeneration = nil, generation
	}
	if !h.sourceGeneration.Includes(reply.Incarnation) {
		return false
	}
	isSource := slices.Contains(h.tableSources, peer.Position())
	// The sources suffice only because the panel has shrunk. Some may have departed, so the node copies the present ones again.
	if isSource && !isLeased && lifecycle.IsTableRecovered(false, len(h.tableSources), len(h.publisher.GetLocalState().ListPanel(h.position))) {
		h.tableSources, isSource = nil, false
	}
	if isSource && !isLeased || !h.exchanger.ExchangeTables(peer) {
		return false
	}
	// A table has no trace of the retired members except its marker, which the node derives from the statements.
	if reply.StatementDigest != h.features.GetSet().GetDigest() && h.features.FetchUrgently(peer) != nil {
		return false
	}
	if h.retirer.applyIfSnapshotExists(); !isSource {
		h.tableSources = append(h.tableSources, peer.Position())
	}
	if !lifecycle.IsTableRecovered(isLeased, len(h.tableSources), len(h.views.refreshView().ListPanel(h.position))) {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.directory.table.Generation == h.sourceGeneration {
		h.directory.establishTable()
	}
	return true
}
