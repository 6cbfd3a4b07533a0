package networklog

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// founderNotaryCount founders, the first in the network file, are notaries without a delegation.
const founderNotaryCount = 3

// ListNotaries returns the keys that have the role of a notary under statements.
func ListNotaries(network *identity.Network, statements *identity.StatementSet) (notaries []identity.PublicKey) {
	for index := range min(len(network.Founders), founderNotaryCount) {
		if key := network.Founders[index].Certificate.PublicKey; !statements.IsDelegationRevoked(identity.RoleNotary, key) {
			notaries = append(notaries, key)
		}
	}
	for _, delegation := range statements.ListDelegations(identity.RoleNotary) {
		if !slices.Contains(notaries, delegation.PublicKey) {
			notaries = append(notaries, delegation.PublicKey)
		}
	}
	return notaries
}

// isAppointed reports whether the authority has ever made key a notary. delegation may be zero.
func isAppointed(network *identity.Network, key identity.PublicKey, delegation identity.Delegation) bool {
	return slices.Contains(ListNotaries(network, identity.NewStatementSet(nil)), key) ||
		delegation.Role == identity.RoleNotary && delegation.PublicKey == key && delegation.Verify(network.Authority) == nil
}

// IsRevoked reports whether the network file revokes the certificate of key, or its role as a notary.
func IsRevoked(network *identity.Network, key identity.PublicKey) bool {
	hasKey := func(revocation identity.Member) bool { return revocation.Certificate.PublicKey == key }
	return slices.ContainsFunc(network.Revocations, hasKey) ||
		identity.NewStatementSet(network.Statements).IsDelegationRevoked(identity.RoleNotary, key)
}
