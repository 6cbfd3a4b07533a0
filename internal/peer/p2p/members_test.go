package p2p

import (
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// No test dials these addresses.
const privateAddressText, publicAddressText = "/ip4/192.168.1.2/tcp/7420", "/dns4/node.example.org/tcp/7420"

// newFixedMemberCache returns a cache that never expires, and whose members have publicAddresses.
func newFixedMemberCache(publicAddresses map[identity.PublicKey][]multiaddr.Multiaddr) *memberCache {
	cache := newListedMemberCache(nil, nil, identity.PublicKey{})
	cache.expiresAt, cache.findPublicAddresses = math.MaxInt64, func(key identity.PublicKey) []multiaddr.Multiaddr { return publicAddresses[key] }
	for key, addresses := range publicAddresses {
		cache.members[key] = cachedMember{kinds: classifyAddresses(addresses)}
		cache.kinds |= cache.members[key].kinds
	}
	return cache
}

// newListedMemberCache returns a cache of peers, whose elements the caller may change.
func newListedMemberCache(peers []transport.Peer, listChanges func() (transport.PeerChanges, bool), localKey identity.PublicKey) *memberCache {
	findAddresses := func(key identity.PublicKey) []string {
		if index := slices.IndexFunc(peers, func(peer transport.Peer) bool { return peer.PublicKey == key }); index >= 0 {
			return peers[index].Addresses
		}
		return nil
	}
	return newMemberCache(&Config{ListPeers: slices.Values(peers), ListPeerChanges: listChanges, FindPeerAddresses: findAddresses}, localKey)
}

func formatCircuit(relayKey identity.PublicKey) string {
	return fmt.Sprintf("%s/p2p/%s/p2p-circuit", publicAddressText, derivePeerID(relayKey))
}

// createPeers returns peerCount members, of which those at odd indexes have one relay, and the others a public address.
func createPeers(peerCount int) []transport.Peer {
	peers := make([]transport.Peer, peerCount)
	for index := range peers {
		binary.BigEndian.PutUint32(peers[index].PublicKey[:], uint32(index+1))
		peers[index].Addresses = []string{privateAddressText, publicAddressText}
		if index%2 == 1 {
			circuit := formatCircuit(peers[index-1].PublicKey)
			peers[index].Addresses = []string{privateAddressText, circuit, circuit}
		}
	}
	return peers
}

func TestMemberCacheFollowsChanges(t *testing.T) {
	peers := createPeers(5)
	local, relayed, turnsPrivate, turnsPublic, departs := peers[0].PublicKey, peers[1].PublicKey, peers[2].PublicKey, peers[3].PublicKey, peers[4].PublicKey
	cache := newListedMemberCache(peers, nil, local)
	expectPublicKeys := func(expected ...identity.PublicKey) {
		t.Helper()
		actual := cache.shufflePublicKeys()
		slices.SortFunc(actual, func(a, b identity.PublicKey) int { return slices.Compare(a[:], b[:]) })
		if !slices.Equal(actual, expected) {
			t.Errorf("the public members are %v, expected %v", actual, expected)
		}
	}
	expectPublicKeys(turnsPrivate, departs)
	if !cache.isMember(departs) || cache.hasSeveralRelays(relayed) {
		t.Errorf("isMember is %t and hasSeveralRelays is %t, expected true and false", cache.isMember(departs), cache.hasSeveralRelays(relayed))
	}
	peers[1].Addresses = []string{formatCircuit(local), formatCircuit(turnsPublic)}
	peers[2].Addresses, peers[3].Addresses = nil, []string{publicAddressText}
	cache.peers, cache.expiresAt = slices.Values(peers[:4]), 0
	expectPublicKeys(turnsPublic)
	if cache.isMember(departs) || !cache.hasSeveralRelays(relayed) {
		t.Errorf("isMember is %t and hasSeveralRelays is %t, expected false and true", cache.isMember(departs), cache.hasSeveralRelays(relayed))
	}
}

func TestMemberCacheAppliesChangesWithoutAScan(t *testing.T) {
	peers := createPeers(5)
	var changes transport.PeerChanges
	isComplete := false
	cache := newListedMemberCache(peers[:4], func() (transport.PeerChanges, bool) { return changes, isComplete }, peers[0].PublicKey)
	if !cache.isMember(peers[2].PublicKey) || cache.isPrivateNetwork() {
		t.Fatal("the first refresh has not found the public member at index 2")
	}
	cache.peers, cache.expiresAt, isComplete = nil, 0, true
	changes.Absent = []identity.PublicKey{peers[2].PublicKey}
	if cache.isMember(peers[2].PublicKey) || !cache.isPrivateNetwork() {
		t.Error("the cache still has the only public member after its departure")
	}
	cache.expiresAt, changes = 0, transport.PeerChanges{Present: peers[4:]}
	if !cache.isMember(peers[4].PublicKey) || !cache.isMember(peers[1].PublicKey) || cache.isPrivateNetwork() {
		t.Error("the cache lacks a public newcomer or an unchanged member")
	}
}

func TestMemberCacheRefreshParsesOnlyChanges(t *testing.T) {
	const maxAllocatedBytes = 256 << 10
	peers := createPeers(40_000)
	cache := newListedMemberCache(peers, nil, identity.PublicKey{})
	allocatedBytes := uint64(math.MaxUint64) // The minimum excludes the first refresh, and the allocations of other tests' goroutines.
	for index := range 5 {
		peers[index].Addresses, cache.expiresAt = []string{"/dns4/moved.example.org/tcp/7420"}, 0
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		addresses := cache.getPublicAddresses(peers[index].PublicKey)
		runtime.ReadMemStats(&after)
		allocatedBytes = min(allocatedBytes, after.TotalAlloc-before.TotalAlloc)
		if len(addresses) != 1 || addresses[0].String() != peers[index].Addresses[0] {
			t.Errorf("the public addresses are %v, expected %v", addresses, peers[index].Addresses)
		}
	}
	if allocatedBytes > maxAllocatedBytes {
		t.Errorf("a refresh with one change among %d members allocated %d bytes, expected at most %d", len(peers), allocatedBytes, maxAllocatedBytes)
	}
}

func TestMemberCacheKeepsNoAddress(t *testing.T) {
	peers := createPeers(3)
	cache, addresses := newListedMemberCache(peers, nil, peers[0].PublicKey), weak.Make(&peers[2].Addresses[0])
	if own, other := cache.getPublicAddresses(peers[0].PublicKey), cache.getPublicAddresses(peers[2].PublicKey); own != nil || len(other) != 1 {
		t.Errorf("the public addresses are %v for the local node and %v for another, expected none and one", own, other)
	}
	peers[2].Addresses = nil
	if runtime.GC(); addresses.Value() != nil {
		t.Error("the cache keeps the addresses of a member reachable")
	}
	runtime.KeepAlive(cache)
}

func BenchmarkMemberCacheRefresh(b *testing.B) {
	peers := createPeers(40_000)
	cache := newListedMemberCache(peers, nil, identity.PublicKey{})
	cache.isMember(peers[0].PublicKey)
	b.ReportAllocs()
	for b.Loop() {
		cache.expiresAt = 0
		cache.isMember(peers[0].PublicKey)
	}
}
