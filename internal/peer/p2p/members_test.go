package p2p

import (
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// No test dials these addresses.
const privateAddressText, publicAddressText = "/ip4/192.168.1.2/tcp/7420", "/dns4/node.example.org/tcp/7420"

// newFixedMemberCache returns a cache that never expires, and whose members have publicAddresses.
func newFixedMemberCache(publicAddresses map[identity.PublicKey][]multiaddr.Multiaddr) *memberCache {
	cache := &memberCache{members: map[identity.PublicKey]*cachedMember{}, expiresAt: math.MaxInt64}
	for key, addresses := range publicAddresses {
		cache.members[key] = &cachedMember{}
		for _, address := range addresses {
			cache.members[key].addPublicAddress(address.String(), address)
		}
		cache.kinds |= cache.members[key].kinds
	}
	return cache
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
	cache := newMemberCache(slices.Values(peers), nil, local)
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
	cache := newMemberCache(slices.Values(peers[:4]), func() (transport.PeerChanges, bool) { return changes, isComplete }, peers[0].PublicKey)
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
	cache := newMemberCache(slices.Values(peers), nil, identity.PublicKey{})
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

func BenchmarkMemberCacheRefresh(b *testing.B) {
	peers := createPeers(40_000)
	cache := newMemberCache(slices.Values(peers), nil, identity.PublicKey{})
	cache.isMember(peers[0].PublicKey)
	b.ReportAllocs()
	for b.Loop() {
		cache.expiresAt = 0
		cache.isMember(peers[0].PublicKey)
	}
}
