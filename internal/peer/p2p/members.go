package p2p

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// memberCacheLifetime limits how often requests of peers can cause a scan of the member table.
const memberCacheLifetime = 5 * time.Second

type cachedMember struct {
	// addressTexts shares its memory with the member's record.
	addressTexts []string
	// refreshCount is that of the last refresh that listed the member.
	refreshCount uint32
}

// memberCache has the present members and their parsed public addresses. A refresh parses only the addresses that have changed.
type memberCache struct {
	peers    iter.Seq[transport.Peer]
	localKey identity.PublicKey

	mutex   sync.Mutex // protects the fields below
	members map[identity.PublicKey]*cachedMember
	// publicAddresses has the other members with public addresses of their own. Its slices are never modified.
	publicAddresses map[identity.PublicKey][]multiaddr.Multiaddr
	refreshCount    uint32
	expiresAt       instant
}

func newMemberCache(peers iter.Seq[transport.Peer], localKey identity.PublicKey) *memberCache {
	return &memberCache{
		peers: peers, localKey: localKey,
		members: map[identity.PublicKey]*cachedMember{}, publicAddresses: map[identity.PublicKey][]multiaddr.Multiaddr{},
	}
}

// lockRefreshed takes mutex, and refreshes the cache if it has expired.
func (m *memberCache) lockRefreshed() {
	m.mutex.Lock()
	now := readClock()
	if now < m.expiresAt && len(m.members) > 0 { // There is no member until the node has loaded its table.
		return
	}
	m.expiresAt = now + memberCacheLifetime
	m.refreshCount++
	for member := range m.peers {
		m.updateMemberLocked(member)
	}
	for key, cached := range m.members {
		if cached.refreshCount != m.refreshCount {
			delete(m.members, key)
			delete(m.publicAddresses, key)
		}
	}
}

func (m *memberCache) updateMemberLocked(member transport.Peer) {
	cached := m.members[member.PublicKey]
	if cached == nil {
		cached = &cachedMember{}
		m.members[member.PublicKey] = cached
	}
	hasChanged := !slices.Equal(cached.addressTexts, member.Addresses)
	cached.addressTexts, cached.refreshCount = member.Addresses, m.refreshCount
	if !hasChanged || member.PublicKey == m.localKey {
		return
	}
	addresses, _ := parseAddresses(member.Addresses)
	addresses = multiaddr.FilterAddrs(addresses, isPublicDirectAddress)
	if len(addresses) > 0 {
		m.publicAddresses[member.PublicKey] = addresses
	} else {
		delete(m.publicAddresses, member.PublicKey)
	}
}

func (m *memberCache) isMember(key identity.PublicKey) bool {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	return m.members[key] != nil
}

// isPrivateNetwork reports whether other members are known and none of them has a public address.
func (m *memberCache) isPrivateNetwork() bool {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	return len(m.members) > 1 && len(m.publicAddresses) == 0
}

// hasSeveralRelays reports whether the member with key advertises more than one relay.
func (m *memberCache) hasSeveralRelays(key identity.PublicKey) bool {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	cached := m.members[key]
	if cached == nil {
		return false
	}
	addresses, _ := parseAddresses(cached.addressTexts)
	return countRelays(addresses) > 1
}

// getPublicAddresses returns the public, direct addresses of the member with key. The caller must not modify them.
func (m *memberCache) getPublicAddresses(key identity.PublicKey) []multiaddr.Multiaddr {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	return m.publicAddresses[key]
}

// hasPublicAddress reports whether isMatch accepts a public address of any other member.
func (m *memberCache) hasPublicAddress(isMatch func(multiaddr.Multiaddr) bool) bool {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	for _, addresses := range m.publicAddresses {
		if slices.ContainsFunc(addresses, isMatch) {
			return true
		}
	}
	return false
}

// shufflePublicKeys returns the other members that have a public address, in random order.
func (m *memberCache) shufflePublicKeys() []identity.PublicKey {
	m.lockRefreshed()
	keys := slices.AppendSeq(make([]identity.PublicKey, 0, len(m.publicAddresses)), maps.Keys(m.publicAddresses))
	m.mutex.Unlock()
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}
