package catchup

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// RecoverTable adds the table of peer, which reply shows to be established, to a lost one, and reports whether that is recovered now.
func (c *Copier) RecoverTable(peer *identity.Member, reply *wire.HeartbeatReply) bool {
	isLeased := reply.Leased
	if generation := c.table.GetGeneration(); generation != c.sourceGeneration {
		c.tableSources, c.sourceGeneration = nil, generation
	}
	if !c.sourceGeneration.Includes(reply.Incarnation) {
		return false
	}
	isSource := slices.Contains(c.tableSources, peer.Position())
	// The sources suffice only because the panel has shrunk. Some may have departed, so the node copies the present ones again.
	if isSource && !isLeased && lifecycle.IsTableRecovered(false, len(c.tableSources), len(c.progress.GetStatus().ListPanel(c.client.Position))) {
		c.tableSources, isSource = nil, false
	}
	if isSource && !isLeased || !c.exchanger.ExchangeTables(peer) {
		return false
	}
	// A table has no trace of the retired members except its marker, which the node derives from the statements.
	if reply.StatementDigest != c.statements.GetSet().GetDigest() && c.statements.FetchUrgently(peer) != nil {
		return false
	}
	if c.node.ApplyRetirements(); !isSource {
		c.tableSources = append(c.tableSources, peer.Position())
	}
	if !lifecycle.IsTableRecovered(isLeased, len(c.tableSources), len(c.node.RefreshView().ListPanel(c.client.Position))) {
		return false
	}
	c.progress.EstablishTable(c.sourceGeneration)
	return true
}
