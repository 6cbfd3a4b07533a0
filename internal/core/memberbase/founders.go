package memberbase

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// DefaultMaxListedCount is the most founders that a new network file lists in full. That takes 1.2 MB, and needs no second file.
	DefaultMaxListedCount = 1000
	// contactCount founders stay listed beside a base, so that a node can fetch the base from them.
	contactCount = 64
)

// SignFounders signs the founders of network, which lists all of them, and whose records the caller has verified.
// If they are more than maxListedCount, it returns the content of their base, and network then names that and lists only contacts.
func SignFounders(network *identity.Network, authority identity.PrivateKey, maxListedCount int) (content []byte, err error) {
	founders := network.Founders
	if len(founders) <= maxListedCount {
		network.SignFounders(authority)
		return nil, nil
	}
	if content, err = EncodeFounders(network.GetRingCount(), founders); err != nil {
		return nil, err
	}
	// The order of the founders may follow their sites, so the contacts are evenly spaced in it.
	notaries := network.ListFoundingNotaries()
	others, spacedCount := founders[len(notaries):], min(contactCount, maxListedCount)-len(notaries)
	network.Founders = slices.Clone(notaries)
	for index := range spacedCount {
		network.Founders = append(network.Founders, others[index*len(others)/spacedCount])
	}
	network.SignFoundersBase(authority, identity.FoundersBase{
		SHA256: record.Key(ComputeHash(content)), SizeBytes: uint32(len(content)), FounderCount: uint32(len(founders)),
	})
	return content, nil
}

// CheckFounders returns an error if network names a base other than base, which may be nil.
// The founders that such a file lists are not a member table: they would form groups and panels of their own.
func CheckFounders(network *identity.Network, base *Base) error {
	if named := network.FoundersBase; named != nil && (base == nil || base.hash != Hash(named.SHA256)) {
		return fmt.Errorf("the network file lists %d of %d founders, and their base %s is not loaded", len(network.Founders), named.FounderCount, named.SHA256)
	}
	return nil
}

// FounderFinder returns the first record of the founder with publicKey, or nil. It is safe for concurrent use.
type FounderFinder func(publicKey identity.PublicKey) *identity.Member

// NewFounderFinder returns the finder of the founders of network. base has passed CheckFounders.
func NewFounderFinder(network *identity.Network, base *Base) FounderFinder {
	if base != nil {
		return base.findByKey
	}
	listed := make(map[identity.PublicKey]*identity.Member, len(network.Founders))
	for index := range network.Founders {
		listed[network.Founders[index].Certificate.PublicKey] = &network.Founders[index]
	}
	return func(publicKey identity.PublicKey) *identity.Member { return listed[publicKey] }
}

func (b *Base) findByKey(publicKey identity.PublicKey) *identity.Member {
	for slot := range b.WalkKeySlots(publicKey) {
		if member, err := b.DecodeMember(slot); err == nil {
			return member
		}
	}
	return nil
}

// CopyPage returns up to size bytes from offset on, of those with which b was opened.
func (b *Base) CopyPage(offset uint32, size int) []byte {
	defer runtime.KeepAlive(b)
	remainder := b.content[min(uint64(offset), uint64(len(b.content))):]
	return bytes.Clone(remainder[:min(size, len(remainder))])
}
