// Package record defines immutable records, their content-derived keys, and ranges of keys.
package record

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

const (
	// KeySize is the length of a key in bytes.
	KeySize = sha256.Size
	// MaxSize is the largest record in bytes.
	MaxSize = 4 << 20
)

// ErrMalformedHex is wrapped by every error of DecodeHex.
var ErrMalformedHex = errors.New("malformed hexadecimal value")

// Key is the SHA-256 of a record's bytes. Keys order as big-endian integers.
type Key [KeySize]byte

// Record is a key with the bytes that hash to it.
type Record struct {
	Key  Key
	Data []byte
}

// Entry describes a stored record without its bytes.
type Entry struct {
	Key  Key
	Size uint32
	// Damaged reports that the stored bytes failed a checksum, could not be read, or are in a replaced file and not verified yet.
	Damaged bool
}

// ComputeKey returns the key of data.
func ComputeKey(data []byte) Key { return sha256.Sum256(data) }

// New returns the record that holds data, without copying it.
func New(data []byte) Record { return Record{Key: ComputeKey(data), Data: data} }

// ParseKey parses 64 hexadecimal digits in either case.
func ParseKey(text string) (Key, error) {
	var key Key
	err := key.UnmarshalText([]byte(text))
	return key, err
}

// DecodeHex fills destination from exactly 2*len(destination) hexadecimal digits. name labels the value in errors.
func DecodeHex(name string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%w: %s has %d characters, expected %d", ErrMalformedHex, name, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%w: %s %q: %w", ErrMalformedHex, name, text, err)
	}
	return nil
}

// DecodeBinary fills destination from exactly len(destination) bytes. name labels the value in errors.
//
// Byte arrays in messages implement the binary marshaling interfaces, because the CBOR library otherwise copies each byte by reflection.
func DecodeBinary(name string, destination, data []byte) error {
	if len(data) != len(destination) {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(data), len(destination))
	}
	copy(destination, data)
	return nil
}

// String returns the key in lower-case hexadecimal.
func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return DecodeHex("key", k[:], text) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (k Key) MarshalBinary() ([]byte, error) { return k[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (k *Key) UnmarshalBinary(data []byte) error { return DecodeBinary("key", k[:], data) }

// Compare returns -1, 0 or 1 as k is less than, equal to or greater than other.
func (k Key) Compare(other Key) int { return compareKeys(&k, &other) }

func compareKeys(a, b *Key) int { return cmp.Compare(findDifferingWords(a, b)) }

// IsLess reports whether *a < *b. Operations on ranges spend most of their time here, so it copies no key.
func IsLess(a, b *Key) bool {
	wordA, wordB := findDifferingWords(a, b)
	return wordA < wordB
}

// findDifferingWords returns the first 64-bit words in which a and b differ, or two equal words.
func findDifferingWords(a, b *Key) (wordA, wordB uint64) {
	for offset := 0; offset <= KeySize-8 && wordA == wordB; offset += 8 {
		wordA, wordB = binary.BigEndian.Uint64(a[offset:]), binary.BigEndian.Uint64(b[offset:])
	}
	return wordA, wordB
}

// Next returns k+1, and false if that wraps around to zero.
func (k Key) Next() (Key, bool) {
	for offset := KeySize - 8; offset >= 0; offset -= 8 {
		word := binary.BigEndian.Uint64(k[offset:]) + 1
		if binary.BigEndian.PutUint64(k[offset:], word); word != 0 {
			return k, true
		}
	}
	return k, false
}

// Previous returns k-1, and false if that wraps around to the largest key.
func (k Key) Previous() (Key, bool) {
	for offset := KeySize - 8; offset >= 0; offset -= 8 {
		word := binary.BigEndian.Uint64(k[offset:])
		if binary.BigEndian.PutUint64(k[offset:], word-1); word != 0 {
			return k, true
		}
	}
	return k, false
}

// SumSizes returns the total size of entries.
func SumSizes(entries []Entry) (byteCount int) {
	for index := range entries {
		byteCount += int(entries[index].Size)
	}
	return byteCount
}

// SearchEntries returns the index of key in the ascending entries.
func SearchEntries(entries []Entry, key Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(entries, key, func(entry Entry, key Key) int { return entry.Key.Compare(key) })
}

// TakeBatch returns the keys and total size of the longest prefix of entries that has at most byteLimit bytes.
// The prefix has at least one entry, unless entries is empty.
func TakeBatch(entries []Entry, byteLimit int) (keys []Key, byteCount int) {
	count := 0
	for ; count < len(entries) && (count == 0 || byteCount+int(entries[count].Size) <= byteLimit); count++ {
		byteCount += int(entries[count].Size)
	}
	keys = make([]Key, count)
	for index := range keys {
		keys[index] = entries[index].Key
	}
	return keys, byteCount
}
