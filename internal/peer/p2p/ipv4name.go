package p2p

import (
	"context"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// Only a lookup shows whether a /dns/ name has an IPv4 address. These limits apply to the lookups after one dial-back round.
const (
	maxNameLookupCount = 16
	nameLookupTimeout  = 5 * time.Second
)

// updateIPv4Member sets ipv4Member, if the alarm of GetReachabilityAlarm depends on the members' names. It blocks for up to nameLookupTimeout.
func (n *natTraversal) updateIPv4Member(resolver *madns.Resolver) {
	n.mutex.Lock()
	previous, isPublicOnlyByIPv6 := n.ipv4Member, n.ipv6OnlySince != 0 && n.state.isPublic()
	n.mutex.Unlock()
	var found identity.PublicKey
	if isPublicOnlyByIPv6 && !n.members.hasPublicAddress(hasIPv4) {
		found = n.findIPv4Member(resolver, append([]identity.PublicKey{previous}, n.members.shufflePublicKeys()...))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ipv4Member = found
}

// findIPv4Member returns the first of keys that advertises a name with a public IPv4 address, or the zero key.
func (n *natTraversal) findIPv4Member(resolver *madns.Resolver, keys []identity.PublicKey) identity.PublicKey {
	ctx, cancel := context.WithTimeout(n.ctx, nameLookupTimeout)
	defer cancel()
	lookupCount := 0
	for _, key := range keys {
		for _, address := range multiaddr.FilterAddrs(n.members.getPublicAddresses(key), mayUseIPv4) {
			if lookupCount++; lookupCount > maxNameLookupCount {
				return identity.PublicKey{}
			}
			resolved, _ := resolver.Resolve(ctx, address) // A failed lookup shows no IPv4 address.
			if slices.ContainsFunc(multiaddr.FilterAddrs(resolved, isPublicDirectAddress), usesIPv4) {
				return key
			}
		}
	}
	return identity.PublicKey{}
}
