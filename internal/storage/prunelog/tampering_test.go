package prunelog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var corpusDirectory = flag.String("corpus", "", "also write the logs of TestVerifyTamperedLog to `DIRECTORY`, for testing other verifiers")

const draftKeyCount = 10

// draftEntry is an entry before it is numbered, chained and signed.
type draftEntry struct {
	intent  *Intent
	outcome *outcome
	// alter, if it is not nil, edits the entry just before it is signed.
	alter func(*entry)
}

// draft is a log of three files that a test edits the way a dishonest pruner would, before signing it.
// Each file has a header, intents as entries 1, 3 and 5 with their outcomes, and, except for the last, a seal.
type draft struct {
	headers [3]header
	files   [3][]draftEntry
	signer  identity.PrivateKey
	// wallTime is that of every entry.
	wallTime time.Time
}

func newDraft() *draft {
	log := &draft{signer: testPruner.key, wallTime: testTime}
	for fileIndex := range log.files {
		log.headers[fileIndex] = header{
			version: formatVersion, network: testNetwork.Authority, pruner: testPruner.certificate,
			id: FileID{Chain: 7, Index: uint32(fileIndex)}, deletionCount: int64(3 * draftKeyCount * fileIndex),
		}
		for batchIndex := range 3 {
			intent := newIntent(3*fileIndex+batchIndex, draftKeyCount)
			decision := outcome{intentNumber: uint32(2*batchIndex + 1), decidedAt: testTime, deleted: newFullBitmap(draftKeyCount)}
			log.files[fileIndex] = append(log.files[fileIndex], draftEntry{intent: &intent}, draftEntry{outcome: &decision})
		}
		if fileIndex < 2 {
			log.files[fileIndex] = append(log.files[fileIndex], draftEntry{})
		}
	}
	return log
}

// getEntry returns the entry with number in file 1.
func (d *draft) getEntry(number int) *draftEntry { return &d.files[1][number-1] }

// getIntent returns entry 3 of file 1.
func (d *draft) getIntent() *Intent { return d.getEntry(3).intent }

// signedLog has, for each file, its preamble followed by one element per entry with its commit marker.
type signedLog [][][]byte

func (d *draft) sign() signedLog {
	var log signedLog
	var hash entryHash
	for fileIndex, entries := range d.files {
		parts := [][]byte{encodePreamble(formatVersion)}
		for number := range len(entries) + 1 {
			item := entry{kind: kindHeader, number: uint32(number), wallTime: d.wallTime, previousHash: hash, body: d.headers[fileIndex].encode()}
			if number > 0 {
				current := entries[number-1]
				item.kind, item.body = kindSeal, nil
				if current.intent != nil {
					item.kind, item.body = kindIntent, current.intent.encode()
				} else if current.outcome != nil {
					item.kind, item.body = kindOutcome, current.outcome.encode()
				}
				if current.alter != nil {
					current.alter(&item)
				}
			}
			var encoded []byte
			encoded, hash = appendEntry(nil, item, d.signer)
			parts = append(parts, append(encoded, commitMarker...))
		}
		log = append(log, parts)
	}
	return log
}

func (l signedLog) writeTo(t testing.TB, directory string) string {
	requireNoError(t, os.MkdirAll(directory, 0o755))
	for index, parts := range l {
		if parts != nil {
			writeFile(t, filepath.Join(directory, FileID{Chain: 7, Index: uint32(index)}.FormatName()), bytes.Join(parts, nil))
		}
	}
	return directory
}

// flipBodyByte alters the body of entry 3 of file 1 as an outsider can: without a new signature.
func flipBodyByte(offset int, repairsChecksum bool) func(signedLog) {
	return func(log signedLog) {
		part := log[1][1+3]
		part[entryPrefixSize+offset] ^= 1
		if repairsChecksum {
			appendChecksum(part[:len(part)-len(commitMarker)-checksumSize], 0)
		}
	}
}

func replaceMember(index int, member testNode) func(*draft) {
	return func(d *draft) {
		group := slices.Clone(testGroup)
		group[index] = member
		setGroup(d.getIntent(), testPruner, group)
	}
}

// changeGroup replaces the member at memberIndex by successor at the decision, for the keys from start to end.
func changeGroup(memberIndex int, successor testNode, start, end int) func(*draft) {
	return func(d *draft) {
		group := append(slices.Delete(d.getIntent().listPositions(), memberIndex, memberIndex+1), successor.certificate.Position)
		d.getEntry(4).outcome.changes = []GroupChange{{Start: start, End: end, Group: group}}
	}
}

// citeCheckpoints makes each proof cite as many checkpoints as its index.
func citeCheckpoints(d *draft) {
	var checkpoints []proof.NotaryCheckpoint
	for index := range d.getIntent().Proofs {
		d.getIntent().Proofs[index] = signProof(d.getIntent(), testPruner, testGroup[index], newFullBitmap(draftKeyCount), checkpoints...)
		checkpoints = append(checkpoints, proof.NotaryCheckpoint{Log: proof.NetworkLogID{Notary: identity.PublicKey{byte(index)}}})
	}
}

func newRegistrar(signer identity.PrivateKey) identity.Issuer {
	delegation := identity.Delegation{Role: identity.RoleRegistrar, PublicKey: testOutsider.key.Public(), ExpiresAt: 100, FirstSerial: 1, LastSerial: 9}
	return identity.Issuer{Authority: testNetwork.Authority, Key: testOutsider.key, Delegation: delegation.Sign(signer)}
}

func reissueCertificate(node testNode, issuer identity.Issuer) testNode {
	terms := identity.TermFields{Serial: 9, IssuedAt: 100, Domain: "rack"}
	return testNode{node.key, issuer.IssueCertificate(node.key.Public(), node.certificate.Position, "", terms)}
}

// tamperingCase is an edit before signing (alterDraft), after it (alterSigned), or both.
type tamperingCase struct {
	name        string
	alterDraft  func(*draft)
	alterSigned func(signedLog)
	// expectedReason is empty if the log stays valid.
	expectedFile, expectedEntry int
	expectedReason              string
}

func listTamperingCases() []tamperingCase {
	const proofMismatch = "does not match the pruner, group, nonce, keys and digests"
	foreignKey := identity.DeriveKey(identity.Seed{0xff})
	selfAdmitted := testNode{foreignKey, identity.IssueCertificate(foreignKey, foreignKey.Public(), testGroup[6].certificate.Position)}
	readmit := func(node testNode) testNode {
		return testNode{node.key, identity.IssueCertificate(testAuthority, node.key.Public(), placement.Position{0x30})}
	}
	withoutFirstKey := newFullBitmap(draftKeyCount)
	withoutFirstKey[0] &^= 1
	dropFirstKeyOfOneProof := func(d *draft) {
		d.getIntent().Proofs[0] = signProof(d.getIntent(), testPruner, testGroup[0], withoutFirstKey)
	}
	cases := []tamperingCase{
		{name: "unaltered"},
		{name: "first file expired", alterSigned: func(log signedLog) { log[0] = nil }},
		{name: "torn tail", alterSigned: func(log signedLog) { log[2][7] = log[2][7][:40] }},
		{name: "zero-filled tail", alterSigned: func(log signedLog) { log[2] = append(log[2], make([]byte, 4096)) }},
		{name: "key with five proofs that is not deleted", alterDraft: func(d *draft) {
			dropFirstKeyOfOneProof(d)
			d.getEntry(4).outcome.deleted = withoutFirstKey
			d.headers[2].deletionCount--
		}},
		{name: "six proofs from different members per key", alterDraft: func(d *draft) {
			dropFirstKeyOfOneProof(d)
			d.getIntent().Proofs = append(d.getIntent().Proofs, signProof(d.getIntent(), testPruner, testGroup[6], proof.Bitmap{1, 0}))
		}},

		{name: "seventh member replaced before the decision", alterDraft: changeGroup(6, testOutsider, 2, 5)},
		{name: "proofs with checkpoints", alterDraft: citeCheckpoints},
		{name: "member with terms", alterDraft: replaceMember(6, reissueCertificate(testGroup[6], identity.NewRootIssuer(testAuthority)))},
		{name: "member of a registrar", alterDraft: replaceMember(6, reissueCertificate(testGroup[6], newRegistrar(testAuthority)))},

		{"member of a self-appointed registrar", replaceMember(6, reissueCertificate(testGroup[6], newRegistrar(foreignKey))), nil, 1, 3, "not signed by this network's authority"},
		{"altered terms", func(d *draft) {
			member := reissueCertificate(testGroup[6], identity.NewRootIssuer(testAuthority))
			member.certificate.Terms += "x"
			replaceMember(6, member)(d)
		}, nil, 1, 3, "not signed by this network's authority"},
		{"prover replaced before the decision", changeGroup(0, testOutsider, 2, 5), nil, 1, 4, "has 5 provers, expected at least 6"},
		{"pruner in the group at the decision", changeGroup(6, testPruner, 2, 5), nil, 1, 4, "without the pruner"},
		{"duplicate in the group at the decision", changeGroup(6, testGroup[5], 2, 5), nil, 1, 4, "is not 7 ascending positions"},
		{"changed group past the keys", changeGroup(6, testOutsider, 2, draftKeyCount+1), nil, 1, 4, "has the key indexes"},
		{"checkpoint removed from a proof", func(d *draft) {
			citeCheckpoints(d)
			d.getIntent().Proofs[1].Checkpoints = nil
		}, nil, 1, 3, proofMismatch},
		{"two checkpoints of one notary in a proof", func(d *draft) {
			d.getIntent().Proofs[0] = signProof(d.getIntent(), testPruner, testGroup[0], newFullBitmap(draftKeyCount),
				proof.NotaryCheckpoint{EntryCount: 1}, proof.NotaryCheckpoint{EntryCount: 2})
		}, nil, 1, 3, "strictly ascending order of notary"},
		{"re-signed key", func(d *draft) { d.getIntent().Keys[4][31] ^= 1 }, nil, 1, 3, proofMismatch},
		{"re-signed digest", func(d *draft) { d.getIntent().Digests[4][0] ^= 1 }, nil, 1, 3, proofMismatch},
		{"re-signed nonce", func(d *draft) { d.getIntent().Nonce[0] ^= 1 }, nil, 1, 3, proofMismatch},
		{"re-signed signer", func(d *draft) { d.getIntent().Proofs[0].Prover = testGroup[6].certificate.Position }, nil, 1, 3, proofMismatch},
		{"re-signed group", func(d *draft) { d.getIntent().Group[6] = testOutsider.certificate }, nil, 1, 3, proofMismatch},
		{"re-signed bitmap", func(d *draft) {
			dropFirstKeyOfOneProof(d)
			d.getIntent().Proofs[0].Held = newFullBitmap(draftKeyCount)
		}, nil, 1, 3, proofMismatch},
		{"proofs given to another pruner", func(d *draft) { setGroup(d.getIntent(), testOutsider, testGroup) }, nil, 1, 3, proofMismatch},
		{"proof from another challenge", func(d *draft) { d.getIntent().Proofs[5] = d.getEntry(1).intent.Proofs[5] }, nil, 1, 3, proofMismatch},
		{"five provers", func(d *draft) { d.getIntent().Proofs = d.getIntent().Proofs[:5] }, nil, 1, 4, "has 5 provers, expected at least 6"},
		{"five provers for one key", dropFirstKeyOfOneProof, nil, 1, 4, "has 5 provers, expected at least 6"},
		{"duplicate prover", func(d *draft) { d.getIntent().Proofs[5] = d.getIntent().Proofs[0] }, nil, 1, 3, "duplicate prover"},
		{"prover outside the group", func(d *draft) { d.getIntent().Proofs[5].Prover = testOutsider.certificate.Position }, nil, 1, 3, "names group member 255"},
		{"duplicate member", replaceMember(6, testGroup[5]), nil, 1, 3, "duplicate group member"},
		{"one key at two positions", replaceMember(6, readmit(testGroup[0])), nil, 1, 3, "duplicate group member"},
		{"unsorted group", replaceMember(0, testOutsider), nil, 1, 3, "not in ascending order"},
		{"pruner in the group", replaceMember(6, testPruner), nil, 1, 3, "the pruner is group member 6"},
		{"pruner in the group at another position", replaceMember(6, readmit(testPruner)), nil, 1, 3, "the pruner is group member 6"},
		{"self-admitted member", replaceMember(6, selfAdmitted), nil, 1, 3, "not signed by this network's authority"},
		{"repeated key", func(d *draft) {
			d.getIntent().Keys[1] = d.getIntent().Keys[0]
			setGroup(d.getIntent(), testPruner, testGroup)
		}, nil, 1, 3, "repeated or not in ascending order"},
		{"replayed intent", func(d *draft) { d.getEntry(3).intent = d.files[0][0].intent }, nil, 1, 3, "was already used in entry 1"},
		{"second outcome", func(d *draft) { d.getEntry(4).outcome.intentNumber = 1 }, nil, 1, 4, "not an earlier intent without an outcome"},
		{"outcome before its intent", func(d *draft) { d.getEntry(4).outcome.intentNumber = 5 }, nil, 1, 4, "not an earlier intent without an outcome"},
		{"outcome bit past the keys", func(d *draft) { d.getEntry(4).outcome.deleted.Set(draftKeyCount) }, nil, 1, 4, "not valid for 10 keys"},
		{"re-chained without an intent", func(d *draft) { d.files[1] = slices.Delete(d.files[1], 2, 3) }, nil, 1, 3, "not an earlier intent"},
		{"re-chained without an outcome", func(d *draft) { d.files[1] = slices.Delete(d.files[1], 5, 6) }, nil, 2, 0, "counts 60 earlier deletions, expected 50"},
		{"entry after the seal", func(d *draft) { d.files[1] = append(d.files[1], draftEntry{}) }, nil, 1, 7, "1 entries after it"},
		{"unknown type", func(d *draft) { d.getEntry(3).alter = func(item *entry) { item.kind = 'X' } }, nil, 1, 3, "has type 'X'"},
		{"trailing body byte", func(d *draft) { d.getEntry(3).alter = func(item *entry) { item.body = append(item.body, 0) } }, nil, 1, 3, "does not match 10 keys"},
		{"wrong previous hash", func(d *draft) { d.getEntry(3).alter = func(item *entry) { item.previousHash[0] ^= 1 } }, nil, 1, 3, "previous hash does not match entry 2"},
		{"signed by another node", func(d *draft) { d.signer = testOutsider.key }, nil, 1, 3, "the pruner's signature does not match"},
		{"self-admitted pruner", func(d *draft) { d.headers[0].pruner.Signature[0] ^= 1 }, nil, 0, 0, "not signed by this network's authority"},
		{"another network", func(d *draft) { d.headers[1].network = foreignKey.Public() }, nil, 1, 0, "belongs to network"},
		{"second chain", func(d *draft) { d.headers[2].id.Chain++ }, nil, 2, 0, "has another chain"},
		{"first file with earlier deletions", func(d *draft) { d.headers[0].deletionCount = 1 }, nil, 0, 0, "expected zero"},

		{"batch removed", nil, func(log signedLog) { log[1] = slices.Delete(log[1], 1+3, 1+5) }, 1, 5, "expected entry 3 here"},
		{"outcome removed", nil, func(log signedLog) { log[2] = slices.Delete(log[2], 1+2, 1+3) }, 2, 3, "expected entry 2 here"},
		{"entries exchanged", nil, func(log signedLog) { log[1][3], log[1][4] = log[1][4], log[1][3] }, 1, 3, "expected entry 2 here"},
		{"file removed", nil, func(log signedLog) { log[1] = nil }, 2, 0, "files 1 to 1 of the chain are missing"},
		{"sealed file truncated", nil, func(log signedLog) { log[1] = log[1][:1+5] }, 1, 4, "does not end with a seal"},
		{"sealed file extended", nil, func(log signedLog) { log[1] = append(log[1], []byte{0}) }, 1, 7, "does not end with a seal"},
		{"file replaced by a re-signed one", nil, func(log signedLog) {
			other := newDraft()
			other.getEntry(4).outcome.decidedAt = testTime.Add(time.Second)
			log[1] = other.sign()[1]
		}, 2, 0, "does not match the seal"},
		{"newer format", nil, func(log signedLog) { log[2][0] = encodePreamble(formatVersion + 1) }, 2, 0, "has version 4"},
	}
	firstProofOffset := intentPrefixSize + 64*draftKeyCount
	for _, field := range []struct {
		name   string
		offset int
	}{{"nonce", 0}, {"time", 39}, {"group", intentPrefixSize - 70}, {"key", intentPrefixSize + 31}, {"digest", intentPrefixSize + 32}, {"signer", firstProofOffset}} {
		cases = append(cases,
			tamperingCase{"altered " + field.name, nil, flipBodyByte(field.offset, false), 1, 3, "checksum does not match"},
			tamperingCase{"altered " + field.name + " and checksum", nil, flipBodyByte(field.offset, true), 1, 3, "the pruner's signature does not match"})
	}
	return cases
}

func TestVerifyTamperedLog(t *testing.T) {
	for _, testCase := range listTamperingCases() {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			unsigned := newDraft()
			if testCase.alterDraft != nil {
				testCase.alterDraft(unsigned)
			}
			signed := unsigned.sign()
			if testCase.alterSigned != nil {
				testCase.alterSigned(signed)
			}
			if *corpusDirectory != "" {
				writeCorpusCase(t, testCase, signed)
			}
			directory := signed.writeTo(t, t.TempDir())
			defer checkSecondVerifier(t, testNetwork, directory, testCase.expectedReason == "")
			report, err := verifyPaths(directory)
			if testCase.expectedReason == "" {
				requireNoError(t, err)
				return
			}
			expectedFile := filepath.Join(directory, FileID{Chain: 7, Index: uint32(testCase.expectedFile)}.FormatName())
			if err == nil || !slices.ContainsFunc(report.Problems, func(problem Problem) bool {
				return problem.File == expectedFile && int(problem.Entry) == testCase.expectedEntry && strings.Contains(problem.Reason, testCase.expectedReason)
			}) {
				t.Errorf("Verify() = %v, expected %q at entry %d of file %d", err, testCase.expectedReason, testCase.expectedEntry, testCase.expectedFile)
			}
		})
	}
}

// writeCorpusCase writes valid/NAME or invalid/NAME, with the log files and the network file.
func writeCorpusCase(t *testing.T, testCase tamperingCase, signed signedLog) {
	verdict := "invalid"
	if testCase.expectedReason == "" {
		verdict = "valid"
	}
	directory := signed.writeTo(t, filepath.Join(*corpusDirectory, verdict, strings.ReplaceAll(testCase.name, " ", "-")))
	writeFile(t, filepath.Join(directory, "network.json"), must(json.Marshal(testNetwork)))
}

func TestVerifyDetectsAnAlteredByteAtEveryOffset(t *testing.T) {
	unsigned := newDraft()
	unsigned.files[0] = unsigned.files[0][:2]
	content := bytes.Join(unsigned.sign()[0], nil)
	for offset := -1; offset < len(content); offset++ {
		altered := slices.Clone(content)
		if offset >= 0 {
			altered[offset] ^= 0x80 >> (offset % 2 * 7)
		}
		_, err := verifySources(t.Context(), []source{newMemorySource(altered)}, VerifyOptions{Network: testNetwork})
		if (err == nil) != (offset < 0) {
			t.Errorf("Verify() with byte %d of %d altered = %v", offset, len(content), err)
		}
	}
}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Close() error { return nil }

func newMemorySource(content []byte) source {
	return source{name: "memory", open: func() (readerAtCloser, int64, error) {
		return memoryFile{bytes.NewReader(content)}, int64(len(content)), nil
	}}
}

func TestVerifyComparesCopiesOfAFile(t *testing.T) {
	current := newDraft().sign().writeTo(t, t.TempDir())
	earlier := newDraft().sign()
	earlier[2] = earlier[2][:1+3]
	report, err := verifyPaths(earlier.writeTo(t, t.TempDir()), current)
	if err != nil || report.DeletionCount != 9*draftKeyCount || report.FileCount != 3 {
		t.Errorf("Verify() with an earlier copy = %+v, %v, expected %d deletions in 3 files", report, err, 9*draftKeyCount)
	}

	// A pruner that re-signs its newest file without a batch has a log that is valid alone.
	rewritten := newDraft()
	rewritten.files[2] = slices.Delete(rewritten.files[2], 2, 4)
	rewritten.files[2][3].outcome.intentNumber = 3
	rewrittenDirectory := rewritten.sign().writeTo(t, t.TempDir())
	must(verifyPaths(rewrittenDirectory))
	if report, _ := verifyPaths(current, rewrittenDirectory); len(report.Problems) != 1 || report.Problems[0].Entry != 3 {
		t.Errorf("Verify() with a rewritten copy reports %v, expected one problem at entry 3", report.Problems)
	}
}

func TestACopiedChainIDDoesNotAffectItsOwner(t *testing.T) {
	imitation := newDraft()
	imitation.signer, imitation.headers[0].pruner, imitation.files[0] = testOutsider.key, testOutsider.certificate, nil
	report, err := verifyPaths(newDraft().sign().writeTo(t, t.TempDir()), imitation.sign()[:1].writeTo(t, t.TempDir()))
	if err != nil || report.ChainCount != 2 {
		t.Errorf("Verify() = %+v, %v, expected 2 valid chains", report, err)
	}
}

func TestVerifyRecomputesDigests(t *testing.T) {
	records := map[record.Key][]byte{}
	for seed := range 9 {
		for _, item := range newRecords(seed, draftKeyCount) {
			records[item.Key] = item.Data
		}
	}
	options := VerifyOptions{Network: testNetwork, FetchRecord: func(_ context.Context, key record.Key) ([]byte, error) {
		if data, ok := records[key]; ok {
			return data, nil
		}
		return nil, errors.New("record not found")
	}}
	unsigned := newDraft()
	if report, err := Verify(t.Context(), []string{unsigned.sign().writeTo(t, t.TempDir())}, options); err != nil || report.RecomputedCount != 9*draftKeyCount {
		t.Errorf("Verify() = %+v, %v, expected %d recomputed digests", report, err, 9*draftKeyCount)
	}

	// Provers that collude with the pruner sign a digest that nobody computed. Only the bytes expose that.
	intent := unsigned.getIntent()
	intent.Digests[0] = proof.Digest{}
	setGroup(intent, testPruner, testGroup)
	delete(records, intent.Keys[1])
	records[intent.Keys[2]] = []byte("other bytes")
	directory := unsigned.sign().writeTo(t, t.TempDir())
	must(verifyPaths(directory))
	_, err := Verify(t.Context(), []string{directory}, options)
	for index, format := range []string{"the digest of key %s does not match", "%s: record not found", "%s: the 11 bytes received have another hash"} {
		if expected := fmt.Sprintf(format, intent.Keys[index]); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Verify() = %v, expected %q", err, expected)
		}
	}
}

func TestVerifyCountsNotices(t *testing.T) {
	unsigned := newDraft()
	if report := must(verifyPaths(unsigned.sign().writeTo(t, t.TempDir()))); len(report.Notices) != 0 {
		t.Errorf("an ordinary log has notices %v, expected none", report.Notices)
	}
	intent := unsigned.getIntent()
	intent.Keys[draftKeyCount-1] = record.Key(testPruner.certificate.Position)
	setGroup(intent, testPruner, testGroup)
	unsigned.getEntry(2).outcome.decidedAt = testTime.Add(testNetwork.ProofLifetime() + 1)
	signed := unsigned.sign()
	signed[0], signed[2] = nil, append(signed[2], []byte{0, 0, 1})
	network := *testNetwork
	network.Revocations = []identity.Member{identity.NewRevocation(testAuthority, testGroup[0].certificate, identity.RevocationLost)}
	report := must(Verify(t.Context(), []string{signed.writeTo(t, t.TempDir())}, VerifyOptions{Network: &network}))
	expected := map[NoticeKind]int64{
		NoticeEarlierFiles: 1, NoticeTornTail: 3, NoticeNearerPruner: 1, NoticeLateDecision: draftKeyCount, NoticeRevokedProver: 6 * draftKeyCount,
	}
	for _, notice := range report.Notices {
		if notice.Count != expected[notice.Kind] || len(report.Notices) != len(expected) {
			t.Errorf("one of %d notices is %q, expected the counts %v", len(report.Notices), notice, expected)
		}
	}
	if len(report.Notices) == 0 {
		t.Error("the report has no notices")
	}
}

// FuzzVerifyFile checks that arbitrary bytes cause no panic, and that only the original deletions can be valid.
func FuzzVerifyFile(f *testing.F) {
	unsigned := newDraft()
	unsigned.files[0] = unsigned.files[0][:2]
	f.Add(bytes.Join(unsigned.sign()[0], nil))
	f.Fuzz(func(t *testing.T, content []byte) {
		sources := []source{newMemorySource(content)}
		_, verifyErr := verifySources(t.Context(), sources, VerifyOptions{Network: testNetwork})
		readErr := readDeletions(sources, func(deletion Deletion) error {
			if !slices.Contains(unsigned.files[0][0].intent.Keys, deletion.Key) {
				return fmt.Errorf("key %s is not in the original", deletion.Key)
			}
			return nil
		})
		if verifyErr == nil && readErr != nil {
			t.Errorf("Verify() accepts a file for which ReadDeletions() = %v", readErr)
		}
	})
}

// FuzzDecodeBodies reaches the body decoders, which checksums shield from FuzzVerifyFile.
func FuzzDecodeBodies(f *testing.F) {
	unsigned := newDraft()
	f.Add(unsigned.getEntry(1).intent.encode(), unsigned.getEntry(2).outcome.encode())
	f.Fuzz(func(t *testing.T, intentBody, outcomeBody []byte) {
		file := &parsedFile{header: unsigned.headers[0], entries: []entry{
			{kind: kindHeader}, {kind: kindIntent, number: 1, body: intentBody}, {kind: kindOutcome, number: 2, body: outcomeBody},
		}}
		batches, problems := file.decodeBatches()
		for _, current := range batches {
			if !bytes.Equal(current.intent.encode(), intentBody) {
				t.Error("the decoded intent encodes to other bytes")
			}
			current.summarize()
			requireNoError(t, current.visitDeletions(func(deletion Deletion) error {
				if len(problems) == 0 && len(deletion.Provers) < quorum.Proof {
					return fmt.Errorf("key %s has %d provers and no problem was reported", deletion.Key, len(deletion.Provers))
				}
				return nil
			}))
		}
	})
}
