package tree

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	ipldprime "github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	"github.com/ipld/go-ipld-prime/traversal"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/internal/core/blocklinks"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// addBlock stores data, and returns its CID with codec.
func (s memoryStore) addBlock(codec uint64, data []byte) cid.Cid {
	s[record.ComputeKey(data)] = data
	return must(cid.V1Builder{Codec: codec, MhType: multihash.SHA2_256}.Sum(data))
}

func encodeCBORLink(id cid.Cid) []byte {
	if id.ByteLen() < 23 {
		return append([]byte{0xd8, 42, byte(0x41 + id.ByteLen()), 0}, id.Bytes()...)
	}
	return append([]byte{0xd8, 42, 0x58, byte(1 + id.ByteLen()), 0}, id.Bytes()...)
}

// FuzzLinkScanners compares the scanners with the decoders of go-ipld-prime, on each block that those accept.
func FuzzLinkScanners(f *testing.F) {
	link := encodeCBORLink(merkledag.NewRawNode(nil).Cid())
	for _, seed := range []string{
		"\x83" + string(link) + "\xa2\x61a\xfb\x3f\xf0\x00\x00\x00\x00\x00\x00\x61b" + string(link) + "\x58\x29" + string(link),
		"\x84\x1b\xff\xff\xff\xff\xff\xff\xff\xff\x38\x63\xf6\x80",
		`[{"/":"bafkqaaa"}, { "\/" : "bafkqaalb" }, {"\u002f":"bafkqaalc"}, {"/":"bafkqaaa","a":1}, {"a":{"/":"bafkqaaa"},"/":"x"}]`,
		`{"/":{"bytes":"YQ"}}`, `["{\"/\":\"bafkqaaa\"}", "{", "/", {"/":1}]`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		for code, decoder := range map[uint64]codec.Decoder{cid.DagCBOR: dagcbor.Decode, cid.DagJSON: dagjson.Decode} {
			var actual []string
			err := blocklinks.ScanLinks(code, block, func(id cid.Cid) { actual = append(actual, id.KeyString()) })
			node, decodeErr := ipldprime.Decode(block, decoder)
			if decodeErr != nil || code == cid.DagJSON && !json.Valid(block) { // The decoder accepts some invalid JSON.
				continue
			}
			var expected []string
			for _, link := range must(traversal.SelectLinks(node)) {
				expected = append(expected, link.Binary())
			}
			if err != nil || !slices.Equal(actual, expected) {
				t.Errorf("codec %#x: the scanner found %q and returned %v, expected %q", code, actual, err, expected)
			}
		}
	})
}

func TestDataModelBlocksTakeMemoryInProportionToTheirSize(t *testing.T) {
	const count = 300_000
	list := []byte{0x9a, count >> 24, count >> 16, count >> 8 & 0xff, count & 0xff}
	for _, testCase := range []struct {
		name              string
		codec             uint64
		block             []byte
		expectedLinkCount int
		expected          error
	}{
		{"nested maps that declare absent entries", cid.DagCBOR, bytes.Repeat([]byte("\xb9\x04\x00\x61a"), 1023), 0, ErrInvalid},
		{"nested lists", cid.DagCBOR, append(bytes.Repeat([]byte{0x81}, count), 0), 0, nil},
		{"table", cid.DagCBOR, slices.Concat(list, bytes.Repeat([]byte("\xa3\x61a\x01\x61b\x02\x61c\x19\x01\x01"), count)), 0, nil},
		{"byte string", cid.DagCBOR, append([]byte{0x5a, 0, 0x38, 0, 0}, make([]byte, 0x380000)...), 0, nil},
		{"shortest links", cid.DagCBOR, slices.Concat(list, bytes.Repeat(encodeCBORLink(cid.MustParse("bafkqaaa")), count)), count, nil},
		{"trailing byte", cid.DagCBOR, []byte{0, 0}, 0, ErrInvalid},
		{"indefinite length", cid.DagCBOR, []byte{0x9f, 0xff}, 0, ErrInvalid},
		{"unsigned integers", cid.DagJSON, fmt.Appendf(nil, "[%s0]", bytes.Repeat([]byte("10000000000000000000,[],{},"), count/10)), 0, nil},
		{"link that is no CID", cid.DagJSON, []byte(`{"/":"text"}`), 0, ErrInvalid},
	} {
		id := memoryStore{}.addBlock(testCase.codec, testCase.block)
		// The constant covers an error's text, and the buffers of package regexp.
		if actual, limit := measureAllocatedBytes(func() {
			if links, err := decodeLinks(id, testCase.block); !errors.Is(err, testCase.expected) || len(links) != testCase.expectedLinkCount {
				t.Errorf("%s: decodeLinks returned %d links and %v, expected %d and %v", testCase.name, len(links), err, testCase.expectedLinkCount, testCase.expected)
			}
		}), dataModelExpansion*len(testCase.block)+128<<10; actual > limit {
			t.Errorf("%s: a block of %d bytes has allocated %d bytes, expected at most %d", testCase.name, len(testCase.block), actual, limit)
		}
	}
}

func TestCAROfADeepChainIsComplete(t *testing.T) {
	store := memoryStore{}
	root := store.addBlock(cid.DagCBOR, []byte{0})
	for range 2 * maxBlockDepth {
		root = store.addBlock(cid.DagCBOR, encodeCBORLink(root))
	}
	if copied, err := store.copyThroughCAR(t, root); err != nil || len(copied) != len(store) {
		t.Errorf("the copy has %d blocks and the error %v, expected %d blocks", len(copied), err, len(store))
	}
}

func TestPathMayEndAtABlockOfAnyCodec(t *testing.T) {
	store, directory := memoryStore{}, unixfs.EmptyDirNode()
	expected := store.addBlock(cid.DagCBOR, []byte("\xa1\x61a\x01"))
	must(0, directory.AddRawLink("entry", &ipld.Link{Cid: expected}))
	root := store.addBlock(cid.DagProtobuf, directory.RawData())
	if actual := must(store.newSource().OpenCAR(t.Context(), root, []string{"entry"}, CAROptions{Scope: ScopeAll})).GetRoot(); actual != expected {
		t.Errorf("the CAR file has the root %s, expected %s", actual, expected)
	}
	for _, names := range [][]string{{"entry"}, {"entry", "a"}} {
		if _, err := Resolve(t.Context(), store.fetch, root, names...); !errors.Is(err, ErrInvalid) {
			t.Errorf("Resolve(%q) returned %v, expected ErrInvalid", names, err)
		}
	}
}

func TestImportRefusesADirectoryThatCannotBeListed(t *testing.T) {
	links := make([]Link, 1025)
	for index := range links {
		links[index] = Link{Name: fmt.Sprintf("%0220d", index), CID: merkledag.NewRawNode(nil).Cid()}
	}
	for maxBytes, isAccepted := range map[int64]bool{shardThresholdSize: false, 4 * shardThresholdSize: true} {
		store := memoryStore{}
		root, err := (&partialDirectory{links: links}).storeBlocks(t.Context(), &blockService{store: store.store}, maxBytes)
		if (err == nil) != isAccepted {
			t.Fatalf("with maxBytes %d, storeBlocks returned %v", maxBytes, err)
		} else if isAccepted {
			must(must(Resolve(t.Context(), store.fetch, root.Cid())).ListLinks(t.Context(), maxBytes))
		}
	}
}
