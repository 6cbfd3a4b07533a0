package checker

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// testSigner is a node, or the authority, of logs that the tests write from docs/prune-log.md.
type testSigner struct {
	key      ed25519.PrivateKey
	position Hash
}

func newTestSigner(index byte) testSigner {
	return testSigner{ed25519.NewKeyFromSeed(append(make([]byte, 31), index)), Hash{index}}
}

func (s testSigner) getPublicKey() []byte { return s.key.Public().(ed25519.PublicKey) }

func (s testSigner) signParts(parts ...[]byte) []byte {
	return ed25519.Sign(s.key, slices.Concat(parts...))
}

func (s testSigner) issueCertificate(node testSigner) []byte {
	body := slices.Concat(node.getPublicKey(), node.position[:])
	return append(body, s.signParts([]byte(certificateDomain), s.getPublicKey(), body)...)
}

var (
	testAuthority = newTestSigner(200)
	testPruner    = newTestSigner(100)
)

// The offsets of an intent body with testKeyCount keys.
const (
	testKeyCount = 3
	groupOffset  = 45
	keysOffset   = 941
	proofsOffset = keysOffset + 64*testKeyCount
	proofSize    = 66
)

func encodeUint32(value int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(value)) }

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// buildIntent returns an intent body in which the members with the given indexes prove all keys.
func buildIntent(nonce byte, proverIndexes ...byte) []byte {
	var certificates, positions, pairs, proofs []byte
	for index := range byte(groupSize) {
		member := newTestSigner(index)
		certificates, positions = append(certificates, testAuthority.issueCertificate(member)...), append(positions, member.position[:]...)
	}
	for index := range byte(testKeyCount) {
		pairs = append(pairs, slices.Repeat([]byte{index + 1}, 64)...)
	}
	nonceBytes, heldHash := slices.Repeat([]byte{nonce}, 32), sha256.Sum256(pairs)
	for _, index := range proverIndexes {
		prover := newTestSigner(index)
		signature := prover.signParts([]byte(proofDomain), testAuthority.getPublicKey(), testPruner.position[:], prover.position[:], nonceBytes, heldHash[:], positions)
		proofs = slices.Concat(proofs, []byte{index}, signature, []byte{1<<testKeyCount - 1})
	}
	return slices.Concat(nonceBytes, make([]byte, 8), encodeUint32(testKeyCount), []byte{byte(len(proverIndexes))}, certificates, pairs, proofs)
}

func buildOutcome(intentNumber int, deleted byte) []byte {
	return slices.Concat(encodeUint32(intentNumber), make([]byte, 8), []byte{deleted})
}

// testLog is the files of one chain. Each file is a list of chunks: the preamble, then one chunk per entry with its commit marker.
type testLog struct {
	files        [][][]byte
	signer       testSigner
	previousHash Hash
}

func (l *testLog) startFile(deletionCount int) {
	l.files = append(l.files, [][]byte{appendChecksum([]byte(logPreamble))})
	l.appendEntry('H', slices.Concat(testAuthority.getPublicKey(), testAuthority.issueCertificate(testPruner),
		make([]byte, 8), encodeUint32(len(l.files)-1), make([]byte, 4), encodeUint32(deletionCount)))
}

func (l *testLog) appendEntry(entryType byte, body []byte) {
	file := &l.files[len(l.files)-1]
	signed := slices.Concat(encodeUint32(minEntrySize+len(body)), []byte{entryType}, encodeUint32(len(*file)-1), make([]byte, 16), l.previousHash[:], body)
	l.previousHash = sha256.Sum256(signed)
	*file = append(*file, append(appendChecksum(append(signed, l.signer.signParts([]byte(entryDomain), l.previousHash[:])...)), commitMarker...))
}

// buildLog returns a log of two files, with 5 deletions and an intent without an outcome.
func buildLog() *testLog {
	log := &testLog{signer: testPruner}
	log.startFile(0)
	log.appendEntry('I', buildIntent(1, 0, 1, 2, 3, 4, 5))
	log.appendEntry('O', buildOutcome(1, 0b111))
	log.appendEntry('S', nil)
	log.startFile(3)
	log.appendEntry('I', buildIntent(2, 6, 5, 4, 3, 2, 1, 0))
	log.appendEntry('I', buildIntent(3, 1, 2, 3, 4, 5, 6))
	log.appendEntry('O', buildOutcome(1, 0b101))
	return log
}

// appendAudit appends an intent and an outcome that deletes all of its keys.
func (l *testLog) appendAudit(intent []byte) {
	l.appendEntry('I', intent)
	l.appendEntry('O', buildOutcome(len(l.files[len(l.files)-1])-2, 0b111))
}

func writeTestFile(t *testing.T, path string, content []byte) string {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, content, 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func (l *testLog) writeFiles(t *testing.T) string {
	directory := t.TempDir()
	for index, chunks := range l.files {
		if chunks != nil {
			writeTestFile(t, filepath.Join(directory, fmt.Sprintf("%010d-%016x.log", index, 0)), slices.Concat(chunks...))
		}
	}
	return directory
}

const logPreamble = logMagic + "\x00\x00\x00\x01"
