package prunelog

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// These sizes hold for certificates without terms, and intents without checkpoints.
const (
	headerEnd        = maxHeaderEnd - identity.MaxTermsSize
	intentPrefixSize = 45 + quorum.GroupSize*(maxCertificateSize-identity.MaxTermsSize) + 1
)

type testNode struct {
	key         identity.PrivateKey
	certificate identity.Certificate
}

var (
	testAuthority = identity.DeriveKey(identity.Seed{0xa0})
	testNetwork   = &identity.Network{Version: identity.NetworkFormatVersion, Authority: testAuthority.Public(), Hour: identity.Duration(time.Hour)}
	testTime      = time.Date(2030, time.March, 4, 5, 6, 7, 8, time.UTC)
	// Test keys start with a byte below 0x40, so testGroup is nearer to them than testPruner and testOutsider.
	testGroup    = []testNode{newTestNode(0x10), newTestNode(0x14), newTestNode(0x18), newTestNode(0x1c), newTestNode(0x20), newTestNode(0x24), newTestNode(0x28)}
	testOutsider = newTestNode(0x90)
	testPruner   = newTestNode(0xa0 + 1)
)

func newTestNode(firstByte byte) testNode {
	key := identity.DeriveKey(identity.Seed{firstByte})
	return testNode{key, identity.IssueCertificate(testAuthority, key.Public(), placement.Position{firstByte})}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newRecords returns count records in ascending order of key. Different seeds give different records.
func newRecords(seed, count int) []record.Record {
	var records []record.Record
	for serial := 0; len(records) < count; serial++ {
		if item := record.New(fmt.Appendf(nil, "record %d of batch %d", serial, seed)); item.Key[0] < 0x40 {
			records = append(records, item)
		}
	}
	slices.SortFunc(records, func(a, b record.Record) int { return a.Key.Compare(b.Key) })
	return records
}

func newFullBitmap(length int) proof.Bitmap {
	bitmap := proof.NewBitmap(length)
	for index := range length {
		bitmap.Set(index)
	}
	return bitmap
}

// signProof returns prover's proof for the keys of intent that held selects.
func signProof(intent *Intent, pruner, prover testNode, held proof.Bitmap, checkpoints ...proof.NotaryCheckpoint) proof.Proof {
	challenge := proof.Challenge{Network: testNetwork.Authority, Pruner: pruner.certificate.Position, Group: intent.listPositions(), Nonce: intent.Nonce, Keys: intent.Keys}
	return proof.Sign(challenge, prover.certificate.Position, prover.key, held, intent.Digests, checkpoints...)
}

// setGroup replaces the group of intent, and its proofs by those of the first 6 members for every key.
func setGroup(intent *Intent, pruner testNode, group []testNode) {
	intent.Group, intent.Proofs = nil, nil
	for _, member := range group {
		intent.Group = append(intent.Group, member.certificate)
	}
	for _, member := range group[:quorum.Proof] {
		intent.Proofs = append(intent.Proofs, signProof(intent, pruner, member, newFullBitmap(len(intent.Keys))))
	}
}

// newIntent returns testPruner's intent for newRecords(seed, keyCount), with 6 proofs of every key.
func newIntent(seed, keyCount int) Intent {
	intent := Intent{Nonce: proof.Nonce(record.ComputeKey(fmt.Append(nil, seed))), ChallengedAt: testTime}
	digester := proof.NewDigester(intent.Nonce)
	for _, item := range newRecords(seed, keyCount) {
		intent.Keys, intent.Digests = append(intent.Keys, item.Key), append(intent.Digests, digester.Compute(item.Data))
	}
	setGroup(&intent, testPruner, testGroup)
	return intent
}

func openLog(t testing.TB, runtime sched.Runtime, fs vfs.FS) *Log {
	t.Helper()
	log, err := Open(runtime, fs, must(quota.Open(fs, 1<<30)), testNetwork.Authority, testPruner.key, testPruner.certificate)
	requireNoError(t, err)
	return log
}

// logBatch logs intent and the deletion of all of its keys.
func logBatch(log *Log, intent Intent) error {
	reservation, err := log.Reserve(len(intent.Keys))
	if err != nil {
		return err
	}
	defer reservation.Release()
	if err := reservation.AppendIntent(intent); err != nil {
		return err
	}
	return reservation.AppendOutcome(newFullBitmap(len(intent.Keys)), testTime.Add(time.Second))
}

func verifyFS(fs vfs.FS) (Report, error) {
	return VerifyFS(context.Background(), fs, VerifyOptions{Network: testNetwork})
}

func verifyPaths(paths ...string) (Report, error) {
	return Verify(context.Background(), paths, VerifyOptions{Network: testNetwork})
}

func listDeletions(t testing.TB, fs vfs.FS) []Deletion {
	t.Helper()
	var deletions []Deletion
	requireNoError(t, ReadDeletionsFS(fs, func(deletion Deletion) error { deletions = append(deletions, deletion); return nil }))
	return deletions
}

// openOSLog returns a log on the real filesystem, and its directory.
func openOSLog(t testing.TB) (*Log, string) {
	root := t.TempDir()
	return openLog(t, sched.System{}, must(vfs.NewOS(root))), filepath.Join(root, Directory)
}

func listFiles(directory string) []string {
	return must(filepath.Glob(filepath.Join(directory, "*.log")))
}

func writeFile(t testing.TB, path string, content []byte) {
	t.Helper()
	requireNoError(t, os.WriteFile(path, content, 0o644))
}
