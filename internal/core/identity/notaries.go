package identity

import "slices"

// founderNotaryCount founders, the first in the network file, are notaries without a delegation.
const founderNotaryCount = 3

// ListFoundingNotaries returns the founders that are notaries unless a statement revokes that role.
func (n *Network) ListFoundingNotaries() []Member {
	return n.Founders[:min(len(n.Founders), founderNotaryCount)]
}

// ListNotaries returns the keys that have the role of a notary under statements.
func ListNotaries(network *Network, statements *StatementSet) (notaries []PublicKey) {
	founders := network.ListFoundingNotaries()
	for index := range founders {
		if key := founders[index].Certificate.PublicKey; !statements.IsDelegationRevoked(RoleNotary, key) {
			notaries = append(notaries, key)
		}
	}
	for _, delegation := range statements.ListDelegations(RoleNotary) {
		if !slices.Contains(notaries, delegation.PublicKey) {
			notaries = append(notaries, delegation.PublicKey)
		}
	}
	return notaries
}

// IsNotaryRevoked reports whether the network file revokes the certificate of key, or its role as a notary.
func IsNotaryRevoked(network *Network, key PublicKey) bool {
	hasKey := func(revocation Member) bool { return revocation.Certificate.PublicKey == key }
	return slices.ContainsFunc(network.Revocations, hasKey) ||
		NewStatementSet(network.Statements).IsDelegationRevoked(RoleNotary, key)
}

// ListCountersigners returns the notaries whose countersignatures count under the network file.
func ListCountersigners(network *Network) []PublicKey {
	return slices.DeleteFunc(ListNotaries(network, NewStatementSet(network.Statements)), func(key PublicKey) bool { return IsNotaryRevoked(network, key) })
}
