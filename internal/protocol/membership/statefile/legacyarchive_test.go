package statefile

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

func FuzzArchiveFile(f *testing.F) {
	content := fakemember.EncodeArchiveFile(f)
	f.Add(uint32(20), []byte{0xff}, uint32(0))
	f.Add(uint32(0), []byte{}, uint32(100_000))
	f.Fuzz(func(t *testing.T, offset uint32, patch []byte, truncatedCount uint32) {
		changed := slices.Clone(content)
		copy(changed[int(offset)%len(changed):], patch)
		tombstones, _ := appendArchived(nil, changed[:len(changed)-int(truncatedCount)%len(changed)])
		for _, tombstone := range tombstones {
			if tombstone.Member.IsPresent() {
				t.Fatalf("the damaged file has the present member %s", tombstone.Member.Position())
			}
		}
	})
}
