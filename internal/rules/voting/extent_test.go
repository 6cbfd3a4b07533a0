package voting

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func describeStore(keys ...record.Key) StoreContent {
	return StoreContent{HasKeys: func(bounds record.Range) bool { return slices.ContainsFunc(keys, bounds.Contains) }}
}

func TestSelectExtent(t *testing.T) {
	const unbounded = placement.UnboundedExtent
	near, far := record.Key{0, 1}, record.Key{0xff} // At 2^48 and, around the end of the ring, 2^56 of 2^64 from the member.
	retaining, unreadable := describeStore(near), describeStore(near)
	retaining.Retained, unreadable.HasUnreadableData = record.RangeSet{record.Span(far)}, true
	for name, testCase := range map[string]struct {
		stated   placement.Extent
		content  StoreContent
		expected placement.Extent
	}{
		"the first":                   {unbounded, describeStore(near), 50},
		"surplus":                     {50, describeStore(near, far), 58},
		"a wider range":               {50, retaining, 58},
		"the opposite point":          {50, describeStore(record.Key{0x80}), unbounded},
		"a slightly smaller store":    {51, describeStore(near), 51},
		"pruned surplus":              {58, describeStore(near), 50},
		"unreadable before the first": {unbounded, unreadable, unbounded},
		"unreadable surplus":          {58, unreadable, 58},
		"unreadable and outgrown":     {40, unreadable, 50},
	} {
		var self identity.Member
		self.SetExtent(testCase.stated)
		if actual := SelectExtent(&self, testCase.content); actual != testCase.expected {
			t.Errorf("%s: SelectExtent() = %d, expected %d", name, actual, testCase.expected)
		}
	}
}

func TestSelectedExtentContainsEveryStoredKey(t *testing.T) {
	boundedCount := 0
	for index := range 1000 {
		self := identity.Member{Certificate: identity.Certificate{RingPrefixes: placement.NewRingPrefixes([]uint32{1, 0, 1 << 31, 1<<32 - 1})}}
		key := record.Key(sha256.Sum256([]byte{byte(index), byte(index >> 8)}))
		self.SetHiddenFromRevoked(true)
		self.SetExtent(SelectExtent(&self, describeStore(key)))
		if !MayStoreKeys(&self, record.Span(key)) || !self.IsHiddenFromRevoked() {
			t.Fatalf("the extension %x excludes the stored key %s, or lacks its flag", self.Extension, key)
		}
		if self.SetHiddenFromRevoked(false); !MayStoreKeys(&self, placement.GetRingRange(1, 4)) {
			boundedCount++
		}
	}
	if boundedCount < 100 {
		t.Errorf("%d of 1000 extents exclude a ring that the member is not on, expected about 187", boundedCount)
	}
}
