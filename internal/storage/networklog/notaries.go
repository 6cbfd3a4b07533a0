package networklog

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// isAppointed reports whether the authority has ever made key a notary. delegation may be zero.
func isAppointed(network *identity.Network, key identity.PublicKey, delegation identity.Delegation) bool {
	return slices.Contains(identity.ListNotaries(network, identity.NewStatementSet(nil)), key) ||
		delegation.Role == identity.RoleNotary && delegation.PublicKey == key && delegation.Verify(network.Authority) == nil
}
