package memberbase

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// createMembers returns count records in every state, in ascending order. One has the prefixes of another ring count.
func createMembers(count, ringCount int) (members []identity.Member) {
	for index, member := range fakemember.NewOnRings(count, ringCount) {
		switch index % 7 {
		case 1:
			member = fakemember.ForgeEviction(*member)
		case 2:
			member.State, member.Reach = states[index%len(states)], nil
		case 3:
			member.SetHiddenFromRevoked(true)
		}
		members = append(members, *member)
	}
	members[1].Certificate.PublicKey = members[0].Certificate.PublicKey
	members[1].Certificate.PublicKey[31]++
	members[count/2].Certificate.RingPrefixes = placement.NewRingPrefixes(make([]uint32, 2*ringCount))
	return members
}

func encodeFounders(t testing.TB, ringCount int, founders []identity.Member) []byte {
	t.Helper()
	content, err := EncodeFounders(ringCount, founders)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestBaseHasItsRecords(t *testing.T) {
	for _, ringCount := range []int{1, 32} {
		members := createMembers(600, ringCount)
		content := encodeFounders(t, ringCount, members)
		base, err := Open(content, ComputeHash(content), nil)
		if err != nil {
			t.Fatal(err)
		}
		for slot := range members {
			expected, version := &members[slot], ComputeVersion(&members[slot])
			if actual, err := base.DecodeMember(slot); err != nil || !reflect.DeepEqual(actual, expected) || base.GetSummary(slot) != expected.Summarize() {
				t.Fatalf("slot %d has %+v with summary %+v and error %v, expected %+v", slot, actual, base.GetSummary(slot), err, expected)
			}
			isInBucket := false
			for other, otherVersion := range base.WalkBucket(uint8(version % BucketCount)) {
				isInBucket = isInBucket || other == slot && otherVersion == version
			}
			if isInBucket != (expected.GetState() != identity.StateDeparted) || base.GetVersion(slot) != version {
				t.Fatalf("slot %d in state %s has version %x and is in its bucket: %v; expected version %x", slot, expected.GetState(), base.GetVersion(slot), isInBucket, version)
			}
			byVersion, byKey := slices.Collect(base.WalkVersionSlots(version)), slices.Collect(base.WalkKeySlots(expected.Certificate.PublicKey))
			if !slices.Equal(byVersion, []int{slot}) || !slices.Equal(byKey, []int{slot}) {
				t.Fatalf("the version of slot %d has slots %v, and its key %v", slot, byVersion, byKey)
			}
		}
	}
}

// A network file names its founders' base by this hash, so no release may change it.
func TestFoundersBaseIsAFunctionOfItsRecords(t *testing.T) {
	const expected = "d855d6e00b09ecba9134a7334bd3a67405773f10fa5c558202571f47e4436e9b"
	founders := createMembers(600, 32)
	rand.Shuffle(len(founders), func(a, b int) { founders[a], founders[b] = founders[b], founders[a] })
	if actual := ComputeHash(encodeFounders(t, 32, founders)); actual.String() != expected {
		t.Errorf("the base has hash %s, expected %s", actual, expected)
	}
}

func TestCopiedRecordsGiveTheSameBase(t *testing.T) {
	members := createMembers(100, 4)
	content := encodeFounders(t, 4, members[:90])
	source, err := Open(content, ComputeHash(content), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, addedCount := range []int{0, 10, 20} { // The builder is told of too few, all and too many.
		builder := NewSuccessorBuilder(source, addedCount)
		for slot := range members {
			if slot < source.Len() {
				err = errors.Join(err, builder.CopyMember(slot))
			} else {
				err = errors.Join(err, builder.AddMember(&members[slot], 0))
			}
		}
		if err != nil || !bytes.Equal(builder.Encode(), encodeFounders(t, 4, members)) {
			t.Errorf("with addedCount = %d, the base differs from a new one, with error %v", addedCount, err)
		}
	}
}

func TestDuplicateFounderIsRefused(t *testing.T) {
	founders := createMembers(3, 1)
	if _, err := EncodeFounders(1, append(founders, founders[0])); err == nil {
		t.Error("EncodeFounders has accepted two records with one position")
	}
}

func TestDamagedBaseDoesNotOpen(t *testing.T) {
	content := encodeFounders(t, 2, createMembers(4, 2))
	hash := ComputeHash(content)
	for offset := range content {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1
		_, damagedErr := Open(damaged, hash, nil)
		_, truncatedErr := Open(content[:offset], ComputeHash(content[:offset]), nil)
		if damagedErr == nil || truncatedErr == nil {
			t.Fatalf("at offset %d, a changed bit gives error %v and a truncation %v", offset, damagedErr, truncatedErr)
		}
	}
}

// FuzzOpen checks that no content with a valid hash makes a method read out of bounds.
func FuzzOpen(f *testing.F) {
	f.Add(encodeFounders(f, 1, createMembers(2, 1)))
	f.Add(encodeFounders(f, 2, createMembers(3, 2)))
	f.Fuzz(func(t *testing.T, content []byte) {
		base, err := Open(content, ComputeHash(content), nil)
		if err != nil {
			return
		}
		ring := base.GetIndex().NewRing(func(int) (placement.Role, record.RangeSet) { return placement.RoleUnlimited, nil })
		for slot := range base.Len() {
			_, _ = base.DecodeMember(slot) // An error is a valid result.
			ring.FindGroup(record.Key(base.GetSummary(slot).Position))
			for other := range base.WalkVersionSlots(base.GetVersion(slot)) {
				base.GetStoredAtUnix(other)
				base.GetPublicKey(other)
			}
		}
	})
}
