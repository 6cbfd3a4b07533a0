package registrar

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// formatNetworkFile returns the network file of an invited node, with everything in table and statements that decides
// whether a receipt or a network log counts. It leaves out what grows with the network's age, which a node learns from its peers.
func formatNetworkFile(network identity.Network, table []*identity.Member, statements *identity.StatementSet) ([]byte, error) {
	isFounderOrNotary := map[identity.PublicKey]bool{}
	for _, founder := range network.Founders {
		isFounderOrNotary[founder.Certificate.PublicKey] = true
	}
	for _, delegation := range statements.List(identity.KindNotary) {
		isFounderOrNotary[delegation.Subject] = true
	}
	network.Revocations = slices.DeleteFunc(mergeRevocations(network.Revocations, table), func(revocation identity.Member) bool {
		return !isFounderOrNotary[revocation.Certificate.PublicKey] && !revocation.GetRevocationKind().IsStolen()
	})
	notaryStatements := slices.Concat(statements.List(identity.KindNotary), statements.List(identity.KindNotaryRevocation))
	if network.Statements = slices.Concat(notaryStatements, statements.List(identity.KindRegistrarRevocation)); len(network.Statements) > 0 {
		network.Version = identity.CurrentNetworkVersion
	}
	content, err := json.Marshal(network)
	if len(content) > transport.MaxBodySize {
		network.Statements, network.IsAbridged = notaryStatements, true
		network.Revocations = slices.DeleteFunc(network.Revocations, func(revocation identity.Member) bool {
			return !isFounderOrNotary[revocation.Certificate.PublicKey]
		})
		content, err = json.Marshal(network)
	}
	if len(content) > transport.MaxBodySize {
		return nil, fmt.Errorf("the network file has %d bytes, and a message at most %d", len(content), transport.MaxBodySize)
	}
	return content, err
}

// mergeRevocations returns the latest revocation of each position among revocations and table, in ascending order of position.
func mergeRevocations(revocations []identity.Member, table []*identity.Member) []identity.Member {
	latest := map[placement.Position]identity.Member{}
	for _, revocation := range revocations {
		latest[revocation.Position()] = revocation
	}
	for _, member := range table {
		if member.State != identity.StateRevoked {
			continue
		}
		if known, isKnown := latest[member.Position()]; !isKnown || identity.CompareMembers(member, &known) > 0 {
			latest[member.Position()] = *member
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b identity.Member) int { return a.Position().Compare(b.Position()) })
}
