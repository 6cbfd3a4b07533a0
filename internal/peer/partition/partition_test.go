package partition

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestBothEndsOfALinkFollowEachWrite(t *testing.T) {
	keys := []identity.PublicKey{{'a'}, {'b'}, {'c'}}
	a, b, c := keys[0:1], keys[1:2], keys[2:3]
	path := filepath.Join(t.TempDir(), "partition.json")
	if err := Write(path, nil); err != nil {
		t.Fatal(err)
	}
	filters := map[identity.PublicKey]*Filter{}
	for _, key := range keys {
		var err error
		if filters[key], err = OpenFilter(path, key); err != nil {
			t.Fatal(err)
		}
	}
	for _, testCase := range []struct {
		name string
		cuts []Cut
		// expected has the sender and the receiver of each dropped link.
		expected []string
	}{
		{"two nodes from the rest", []Cut{{From: keys[:2]}}, []string{"ac", "ca", "bc", "cb"}},
		{"one way", []Cut{{From: a, OneWay: true}}, []string{"ab", "ac"}},
		{"pairwise", []Cut{{From: a, To: b}}, []string{"ab", "ba"}},
		{"cuts accumulate", []Cut{{From: a, To: b, OneWay: true}, {From: c, To: b}}, []string{"ab", "bc", "cb"}},
		{"healed", nil, nil},
	} {
		if err := Write(path, testCase.cuts); err != nil {
			t.Fatal(err)
		}
		for _, sender := range keys {
			for _, receiver := range keys {
				link := string([]byte{sender[0], receiver[0]})
				_, senderDrops := filters[sender].CheckLink(receiver)
				receiverDrops, _ := filters[receiver].CheckLink(sender)
				if expected := slices.Contains(testCase.expected, link); senderDrops != expected || receiverDrops != expected {
					t.Errorf("%s: link %s: sender drops %v, receiver drops %v, expected %v", testCase.name, link, senderDrops, receiverDrops, expected)
				}
			}
		}
	}
}
