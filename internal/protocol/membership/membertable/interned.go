package membertable

import (
	"hash/maphash"
	"sync"
	"weak"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
)

// minSweepCount exceeds the records that a node on 32 rings has in use.
const minSweepCount = 2048

// internedBase decodes the records of a base on demand. Callers compare records by address, so it returns the same *identity.Member
// for as long as any caller has that, even across compactions. The time at which the collector frees the others is not observable.
type internedBase struct {
	*memberbase.Base
	interned *internedRecords
}

// internedRecords is shared by all bases of one table.
type internedRecords struct {
	seed maphash.Seed

	mutex         sync.Mutex // protects the fields below
	byFingerprint map[uint64]weak.Pointer[identity.Member]
	// sweepCount is the length of byFingerprint at which its freed records are dropped.
	sweepCount int
}

// newInternedBase shares the records of previous, which may be nil.
func newInternedBase(base *memberbase.Base, previous *internedBase) *internedBase {
	if previous != nil {
		return &internedBase{base, previous.interned}
	}
	return &internedBase{base, &internedRecords{seed: maphash.MakeSeed()}}
}

func (b *internedBase) getMember(slot int) *identity.Member {
	records := b.interned
	fingerprint := b.ComputeFingerprint(slot, records.seed)
	records.mutex.Lock()
	defer records.mutex.Unlock()
	member := records.byFingerprint[fingerprint].Value()
	if member == nil || member.Position() != b.GetIndex().GetPosition(slot) {
		member = decodeMember(b.Base, slot)
		records.addMember(fingerprint, member)
	}
	return member
}

// decodeMember returns a copy that is not interned.
func decodeMember(base *memberbase.Base, slot int) *identity.Member {
	member, err := base.DecodeMember(slot)
	if err != nil {
		panic(err) // The hash of the base has shown that a memberbase.Builder has encoded the record.
	}
	return member
}

// internMember makes getMember return member, which equals the record at slot.
func (b *internedBase) internMember(slot int, member *identity.Member) {
	b.interned.mutex.Lock()
	defer b.interned.mutex.Unlock()
	b.interned.addMember(b.ComputeFingerprint(slot, b.interned.seed), member)
}

// addMember requires mutex.
func (r *internedRecords) addMember(fingerprint uint64, member *identity.Member) {
	if len(r.byFingerprint) >= r.sweepCount {
		used := map[uint64]weak.Pointer[identity.Member]{} // A map does not shrink.
		for fingerprint, pointer := range r.byFingerprint {
			if pointer.Value() != nil {
				used[fingerprint] = pointer
			}
		}
		r.byFingerprint, r.sweepCount = used, max(2*len(used), minSweepCount)
	}
	r.byFingerprint[fingerprint] = weak.Make(member)
}
