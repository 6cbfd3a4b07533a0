package registrar

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// formatNetworkFile returns the network file of an invited node, with everything in table and statements that decides
// whether a receipt or a network log counts. It leaves out what grows with the network's age, which a node learns from its peers.
func formatNetworkFile(
	network identity.Network, findFounder memberbase.FounderFinder, table []*identity.Member, statements *identity.StatementSet,
) (content []byte, err error) {
	isNotary := map[identity.PublicKey]bool{}
	for _, founder := range network.ListFoundingNotaries() {
		isNotary[founder.Certificate.PublicKey] = true
	}
	for _, delegation := range statements.List(identity.KindNotary) {
		isNotary[delegation.Subject] = true
	}
	isOfNotary := func(revocation *identity.Member) bool { return isNotary[revocation.Certificate.PublicKey] }
	isOfFounderOrNotary := func(revocation *identity.Member) bool {
		return isOfNotary(revocation) || findFounder(revocation.Certificate.PublicKey) != nil
	}
	encodeFile := func(isKept func(revocation *identity.Member) bool) {
		network.Revocations = slices.DeleteFunc(network.Revocations, func(revocation identity.Member) bool { return !isKept(&revocation) })
		content, err = json.Marshal(network)
	}
	notaryStatements := slices.Concat(statements.List(identity.KindNotary), statements.List(identity.KindNotaryRevocation))
	network.Revocations = mergeRevocations(network.Revocations, table)
	network.SetStatements(slices.Concat(notaryStatements, statements.List(identity.KindRegistrarRevocation)))
	encodeFile(func(revocation *identity.Member) bool {
		return isOfFounderOrNotary(revocation) || revocation.GetRevocationKind().IsStolen()
	})
	if len(content) > transport.MaxBodySize {
		network.Statements, network.IsAbridged = notaryStatements, true
		encodeFile(isOfFounderOrNotary)
	}
	if len(content) > transport.MaxBodySize { // Thousands of founders are revoked. The node learns of them as of the evicted ones.
		encodeFile(isOfNotary)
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

// selectFounderPage returns the founders from index on that fit one reply, and the number of later ones.
func selectFounderPage(founders []identity.Member, index uint32) (page []identity.Member, remainingCount uint32) {
	founders = founders[min(uint64(index), uint64(len(founders))):]
	page = founders[:min(len(founders), wire.FounderPageCount)]
	return page, uint32(len(founders) - len(page))
}
