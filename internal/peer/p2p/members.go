package p2p

import (
	"hash/maphash"
	"iter"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// memberCacheLifetime limits how often requests of peers can cause a scan of the member table.
const memberCacheLifetime = 5 * time.Second

// addressKinds summarizes the public, direct addresses of a member. Parsed addresses would take most of the cache's memory.
type addressKinds uint8

const (
	hasAnyAddress addressKinds = 1 << iota
	// These are the addresses for which usesIPv4, and mayUseIPv4, holds.
	hasIPv4
	mayHaveIPv4
)

// cachedMember has no pointer. Among 40,000 members, references to their addresses would keep the spans of every decoded record in use.
type cachedMember struct {
	addressHash uint64
	// refreshCount is that of the last refresh that listed the member.
	refreshCount uint32
	// kinds is zero for the local node.
	kinds addressKinds
}

// parsePublicAddresses returns the valid, public and direct ones of texts.
func parsePublicAddresses(texts []string) (addresses []multiaddr.Multiaddr) {
	for index := range texts {
		if parsed, _ := parseAddresses(texts[index : index+1]); len(parsed) > 0 && isPublicDirectAddress(parsed[0]) {
			addresses = append(addresses, parsed[0])
		}
	}
	return addresses
}

func classifyAddresses(publicAddresses []multiaddr.Multiaddr) (kinds addressKinds) {
	for _, address := range publicAddresses {
		if kinds |= hasAnyAddress; usesIPv4(address) {
			kinds |= hasIPv4
		}
		if mayUseIPv4(address) {
			kinds |= mayHaveIPv4
		}
	}
	return kinds
}

var addressSeed = maphash.MakeSeed()

func hashAddresses(texts []string) (hash uint64) {
	for _, text := range texts {
		hash = maphash.Comparable(addressSeed, [2]uint64{hash, maphash.String(addressSeed, text)})
	}
	return hash
}

// memberCache has the present members and the kinds of their addresses. A refresh parses only the addresses that have changed.
type memberCache struct {
	peers iter.Seq[transport.Peer]
	// listChanges is Config.ListPeerChanges.
	listChanges func() (transport.PeerChanges, bool)
	// findAddresses is Config.FindPeerAddresses.
	findAddresses func(identity.PublicKey) []string
	// findPublicAddresses returns the public, direct ones of those.
	findPublicAddresses func(identity.PublicKey) []multiaddr.Multiaddr
	localKey            identity.PublicKey

	mutex   sync.Mutex // protects the fields below
	members map[identity.PublicKey]cachedMember
	// kinds is the union of those of members.
	kinds        addressKinds
	refreshCount uint32
	expiresAt    instant
}

func newMemberCache(config *Config, localKey identity.PublicKey) *memberCache {
	return &memberCache{
		peers: config.ListPeers, listChanges: config.ListPeerChanges, findAddresses: config.FindPeerAddresses,
		findPublicAddresses: func(key identity.PublicKey) []multiaddr.Multiaddr {
			return parsePublicAddresses(config.FindPeerAddresses(key))
		},
		localKey: localKey, members: map[identity.PublicKey]cachedMember{},
	}
}

// lockRefreshed takes mutex, and refreshes the cache if it has expired.
func (m *memberCache) lockRefreshed() {
	m.mutex.Lock()
	now := readClock()
	if now < m.expiresAt && len(m.members) > 0 { // There is no member until the node has loaded its table.
		return
	}
	if m.expiresAt = now + memberCacheLifetime; m.applyChangesLocked() {
		return
	}
	m.kinds = 0
	m.refreshCount++
	for member := range m.peers {
		m.updateMemberLocked(member)
	}
	maps.DeleteFunc(m.members, func(_ identity.PublicKey, cached cachedMember) bool { return cached.refreshCount != m.refreshCount })
}

// applyChangesLocked reports whether it has made the cache current without a scan of the member table.
func (m *memberCache) applyChangesLocked() bool {
	if m.listChanges == nil {
		return false
	}
	changes, isComplete := m.listChanges()
	if !isComplete || len(changes.Present)+len(changes.Absent) == 0 {
		return isComplete
	}
	for _, key := range changes.Absent {
		delete(m.members, key)
	}
	for _, member := range changes.Present {
		m.updateMemberLocked(member)
	}
	previousKinds := m.kinds
	m.kinds = 0
	for _, cached := range m.members {
		if m.kinds |= cached.kinds; m.kinds == previousKinds {
			break
		}
	}
	return true
}

func (m *memberCache) updateMemberLocked(member transport.Peer) {
	cached := m.members[member.PublicKey]
	if hash := hashAddresses(member.Addresses); hash != cached.addressHash && member.PublicKey != m.localKey {
		cached = cachedMember{addressHash: hash, kinds: classifyAddresses(parsePublicAddresses(member.Addresses))}
	}
	cached.refreshCount = m.refreshCount
	m.members[member.PublicKey] = cached
	m.kinds |= cached.kinds
}

func (m *memberCache) isMember(key identity.PublicKey) bool {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	_, isMember := m.members[key]
	return isMember
}

// isPrivateNetwork reports whether other members are known and none of them has a public address.
func (m *memberCache) isPrivateNetwork() bool {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	return len(m.members) > 1 && m.kinds == 0
}

// hasSeveralRelays reports whether the member with key advertises more than one relay.
func (m *memberCache) hasSeveralRelays(key identity.PublicKey) bool {
	addresses, _ := parseAddresses(m.findAddresses(key))
	return countRelays(addresses) > 1
}

// getPublicAddresses returns the public, direct addresses of the other member with key.
func (m *memberCache) getPublicAddresses(key identity.PublicKey) []multiaddr.Multiaddr {
	if m.getAddressKinds(key) == 0 {
		return nil
	}
	return m.findPublicAddresses(key)
}

// getAddressKinds describes the result of getPublicAddresses at the last refresh, and parses nothing.
func (m *memberCache) getAddressKinds(key identity.PublicKey) addressKinds {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	return m.members[key].kinds
}

// hasPublicAddress reports whether any other member has a public address of kind.
func (m *memberCache) hasPublicAddress(kind addressKinds) bool {
	m.lockRefreshed()
	defer m.mutex.Unlock()
	return m.kinds&kind != 0
}

// shufflePublicKeys returns the other members that have a public address, in random order.
func (m *memberCache) shufflePublicKeys() []identity.PublicKey {
	m.lockRefreshed()
	keys := make([]identity.PublicKey, 0, len(m.members))
	for key, cached := range m.members {
		if cached.kinds != 0 {
			keys = append(keys, key)
		}
	}
	m.mutex.Unlock()
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}
