// Package denylist matches records and paths against a file in the compact denylist format of IPIP-383.
// It also accepts a bare key or CID as a rule.
package denylist

import (
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// decision is the effect of a rule. Of the rules that match, the one with the greatest lineNumber applies.
type decision struct {
	lineNumber int32
	isDenied   bool
}

func (d *decision) merge(other decision) {
	if other.lineNumber > d.lineNumber {
		*d = other
	}
}

type pathPattern struct {
	path     string
	isPrefix bool
}

type pathRule struct {
	decision
	pathPattern
}

// hashFunction is the function and the digest length of a double-hashed rule.
type hashFunction struct {
	code   uint64
	length int
}

// List is an immutable set of rules.
type List struct {
	keyRules  map[record.Key]decision
	pathRules map[record.Key][]pathRule
	// hashedRules is indexed by the bytes of a multihash with one of hashFunctions, and legacyRules by a SHA-256.
	hashedRules   map[string]decision
	hashFunctions []hashFunction
	legacyRules   map[record.Key]decision
	ruleCount     int
	checksumLines []checksumLine
}

func newList() *List {
	return &List{
		keyRules: map[record.Key]decision{}, pathRules: map[record.Key][]pathRule{},
		hashedRules: map[string]decision{}, legacyRules: map[record.Key]decision{},
	}
}

// emptyKeys are those of the empty block, and of the empty UnixFS directory and file, CBOR map and JSON object.
// Unrelated trees share them, so IPIP-383 exempts them from every rule.
var emptyKeys = []record.Key{
	record.ComputeKey(nil), record.ComputeKey([]byte("\x0a\x02\x08\x01")), record.ComputeKey([]byte("\x0a\x04\x08\x02\x18\x00")),
	record.ComputeKey([]byte("\xa0")), record.ComputeKey([]byte("{}")),
}

// legacyCodecs are those of a tree's blocks. A legacy rule names a CID, and a record is the same block under every codec.
var legacyCodecs = []uint64{cid.Raw, cid.DagProtobuf, cid.DagCBOR, cid.DagJSON, cid.DagJOSE, plainJSONCodec, plainCBORCodec}

// The multicodec codes of JSON and CBOR without links.
const plainJSONCodec, plainCBORCodec = 0x0200, 0x51

// findBlockKey returns the SHA-256 of the block id, or false if id has neither that nor the block itself.
func findBlockKey(id cid.Cid) (record.Key, bool) {
	if key, err := tree.ExtractKey(id); err == nil {
		return key, true
	}
	hash, err := multihash.Decode(id.Hash())
	if err != nil || hash.Code != multihash.IDENTITY {
		return record.Key{}, false
	}
	return record.ComputeKey(hash.Digest), true
}

// IsDenied reports whether the last rule that matches path under the block key denies it. A rule that denies a path in clear text also matches those below.
// path has no leading or trailing slash, and is empty for the record itself.
func (l *List) IsDenied(key record.Key, path string) bool {
	return l.findDecision(key, cid.Undef, path).isDenied
}

// IsCIDDenied is IsDenied for the block id, which may have any codec, or contain its block.
func (l *List) IsCIDDenied(id cid.Cid, path string) bool {
	key, hasKey := findBlockKey(id)
	return hasKey && l.findDecision(key, id, path).isDenied
}

// findDecision takes cid.Undef for id if only key is known.
func (l *List) findDecision(key record.Key, id cid.Cid, path string) decision {
	result := l.findDirectDecision(key, id, path)
	for _, rule := range l.pathRules[key] {
		below, hasPrefix := strings.CutPrefix(path, rule.path)
		isAncestor := hasPrefix && !rule.isPrefix && strings.HasPrefix(below, "/")
		// An exception for the ancestor lifts its rule, but opens nothing that another rule denies.
		if isAncestor && rule.isDenied && l.findDirectDecision(key, id, rule.path).isDenied {
			result.merge(rule.decision)
		}
	}
	return result
}

// findDirectDecision is findDecision without the rules for the ancestors of path.
func (l *List) findDirectDecision(key record.Key, id cid.Cid, path string) (result decision) {
	if slices.Contains(emptyKeys, key) {
		return result
	}
	if path == "" {
		result = l.keyRules[key]
	}
	for _, rule := range l.pathRules[key] {
		if path == rule.path || rule.isPrefix && strings.HasPrefix(path, rule.path) {
			result.merge(rule.decision)
		}
	}
	if len(l.hashedRules) > 0 || len(l.legacyRules) > 0 {
		result.merge(l.matchDoubleHashes(append([]byte{multihash.SHA2_256, record.KeySize}, key[:]...), legacyCodecs, path))
		if id.Defined() {
			result.merge(l.matchDoubleHashes(id.Hash(), []uint64{id.Type()}, path))
		}
	}
	return result
}

func (l *List) matchDoubleHashes(hash multihash.Multihash, codecs []uint64, path string) (result decision) {
	for _, function := range l.hashFunctions {
		subject := strings.TrimSuffix(hash.B58String()+"/"+path, "/")
		doubleHash, _ := multihash.Sum([]byte(subject), function.code, function.length) // Parse has tried the function.
		result.merge(l.hashedRules[string(doubleHash)])
	}
	if len(l.legacyRules) > 0 {
		for _, codec := range codecs {
			result.merge(l.legacyRules[sha256.Sum256([]byte(cid.NewCidV1(codec, hash).String()+"/"+path))])
		}
	}
	return result
}
