package p2p

import (
	"maps"
	"slices"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// privateFailureCount is the number of consecutive failed dial-back rounds after which a node is private. One can fail in a short outage.
const privateFailureCount = 2

// reachability decides which public addresses a node advertises, and whether it needs relays. It performs no I/O.
//
// Invariant: a public address is withdrawn only for a replacement. Dial-backs and reservations need a connection to a member,
// so members that withdrew their addresses while they were disconnected would never connect again.
type reachability struct {
	// previous has the public addresses from before the start, with those through relays.
	previous []multiaddr.Multiaddr
	// advertised is previous until dial-backs or reservations replace it.
	advertised []multiaddr.Multiaddr
	// confirmed has the result of the last successful round, unless the node has become private since.
	confirmed    []multiaddr.Multiaddr
	failureCount int
	// reservations has this node's addresses through each of its relays, and nil for a relay that it is still asking.
	reservations map[identity.PublicKey][]multiaddr.Multiaddr
	// priorityRelay, unless zero, has not yet answered a request for a new reservation for which claimPriority returned true.
	priorityRelay identity.PublicKey
}

func (r *reachability) isPublic() bool  { return len(r.confirmed) > 0 }
func (r *reachability) isPrivate() bool { return r.failureCount >= privateFailureCount }

// isIPv6Only reports a public node that members without IPv6 cannot dial.
func (r *reachability) isIPv6Only() bool {
	return r.isPublic() && !slices.ContainsFunc(r.confirmed, mayUseIPv4)
}

// isReachableOnlyByIPv6 reports a node that has a confirmed address, or is private and has a relay, but has neither with IPv4.
func (r *reachability) isReachableOnlyByIPv6() bool {
	circuits := r.listRelayAddresses()
	return (r.isIPv6Only() || r.isPrivate() && len(circuits) > 0) && !slices.ContainsFunc(circuits, mayUseIPv4)
}

// needsRelays is also true from the start for a node that had relays, so that a restart does not wait for the failed rounds.
func (r *reachability) needsRelays() bool {
	return r.isPrivate() || r.isIPv6Only() || !r.isPublic() && slices.ContainsFunc(r.previous, isRelayAddress)
}

func (r *reachability) listRelayAddresses() []multiaddr.Multiaddr {
	return slices.Concat(slices.Collect(maps.Values(r.reservations))...)
}

// addRound records a dial-back round that has confirmed addresses, or none.
func (r *reachability) addRound(addresses []multiaddr.Multiaddr) {
	if len(addresses) > 0 {
		r.confirmed, r.failureCount = addresses, 0
	} else if r.failureCount++; r.isPrivate() {
		r.confirmed = nil
	}
}

// updateAdvertised must follow each change of the other fields.
func (r *reachability) updateAdvertised() {
	switch relayed := r.listRelayAddresses(); {
	case r.isIPv6Only():
		if len(relayed) == 0 {
			relayed = multiaddr.FilterAddrs(r.advertised, isRelayAddress)
		}
		r.advertised = slices.Concat(r.confirmed, relayed)
	case r.isPublic():
		r.advertised = r.confirmed
	case !r.isPrivate():
		r.advertised = slices.Concat(r.previous, relayed)
	case len(relayed) > 0:
		r.advertised = relayed
	}
}

// dialBackVotes counts the answers for one address. A tester without a route has answered, but not against the address.
type dialBackVotes struct{ successCount, failureCount, noRouteCount int }

// evaluateRound returns the candidates that at least half of their answers confirm. A round that confirms none is conclusive
// only if every candidate has an answer.
func evaluateRound(candidates []multiaddr.Multiaddr, votes []dialBackVotes) (confirmed []multiaddr.Multiaddr, isConclusive bool) {
	for index, count := range votes {
		if count.successCount >= max(count.failureCount, 1) {
			confirmed = append(confirmed, candidates[index])
		}
	}
	return confirmed, len(confirmed) > 0 || len(votes) > 0 && !slices.Contains(votes, dialBackVotes{})
}
