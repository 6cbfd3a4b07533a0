// Package denylist matches records and paths against a file in the compact denylist format of IPIP-383.
// It also accepts a bare key or CID as a rule.
package denylist

import (
	"crypto/sha256"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/internal/core/record"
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

type pathRule struct {
	decision
	path     string
	isPrefix bool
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
}

// IsDenied reports whether the last rule that matches path under the block key denies it.
// path has no leading or trailing slash, and is empty for the record itself.
func (l *List) IsDenied(key record.Key, path string) bool {
	var result decision
	if path == "" {
		result = l.keyRules[key]
	}
	for _, rule := range l.pathRules[key] {
		if path == rule.path || rule.isPrefix && strings.HasPrefix(path, rule.path) {
			result.merge(rule.decision)
		}
	}
	if len(l.hashedRules) > 0 || len(l.legacyRules) > 0 {
		result.merge(l.matchDoubleHashes(key, path))
	}
	return result.isDenied
}

func (l *List) matchDoubleHashes(key record.Key, path string) (result decision) {
	hash := multihash.Multihash(append([]byte{multihash.SHA2_256, record.KeySize}, key[:]...))
	for _, function := range l.hashFunctions {
		subject := strings.TrimSuffix(hash.B58String()+"/"+path, "/")
		doubleHash, _ := multihash.Sum([]byte(subject), function.code, function.length) // Parse has tried the function.
		result.merge(l.hashedRules[string(doubleHash)])
	}
	if len(l.legacyRules) > 0 {
		// A legacy rule names a CID, and a record is the same block under either codec.
		for _, codec := range []uint64{cid.Raw, cid.DagProtobuf} {
			result.merge(l.legacyRules[sha256.Sum256([]byte(cid.NewCidV1(codec, hash).String()+"/"+path))])
		}
	}
	return result
}
