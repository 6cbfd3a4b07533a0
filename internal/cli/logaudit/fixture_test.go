package logaudit

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path"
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
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

const (
	draftKeyCount = 10
	// docs/prune-log.md specifies these.
	preambleSize = 24
	commitMarker = "--fenwick-commit"
	// firstIntentOffset is within the first intent of a file.
	firstIntentOffset = 600
)

type testNode struct {
	key         identity.PrivateKey
	certificate identity.Certificate
}

var (
	testAuthority = identity.DeriveKey(identity.Seed{0xa0})
	testNetwork   = &identity.Network{Version: identity.NetworkFormatVersion, Authority: testAuthority.Public(), Hour: identity.Duration(time.Hour)}
	testTime      = time.Date(2030, time.March, 4, 5, 6, 7, 8, time.UTC)
	testOutsider  = newTestNode(0x90)
	testPruner    = newTestNode(0xa1)
)

func newTestNode(firstByte byte) testNode {
	key := identity.DeriveKey(identity.Seed{firstByte})
	return testNode{key, identity.IssueCertificate(testAuthority, key.Public(), placement.Position{firstByte})}
}

func must[T any](value T, err error) T {
	panicOnError(err)
	return value
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// constantRuntime makes a log's bytes a function of its batches and of chain.
type constantRuntime struct {
	sched.System
	chain prunelog.ChainID
}

func (constantRuntime) Go(func())           {}
func (constantRuntime) Now() sched.Instant  { return 0 }
func (constantRuntime) WallTime() time.Time { return testTime }
func (r constantRuntime) FillRandom(buffer []byte) {
	binary.BigEndian.PutUint64(buffer, uint64(r.chain))
}

// draft describes a log of three files. Every file but the last is sealed.
type draft struct {
	pruner testNode
	chain  prunelog.ChainID
	// seeds has one element for each batch of each file.
	seeds [3][]int
}

func newDraft() *draft {
	return &draft{pruner: testPruner, chain: 7, seeds: [3][]int{{0, 1, 2}, {3, 4, 5}, {6, 7, 8}}}
}

// signedLog has, for each file, its preamble followed by one element per entry with its commit marker.
type signedLog [][][]byte

func (d *draft) sign() (signed signedLog) {
	fs := memfs.New(1)
	runtime := constantRuntime{chain: d.chain}
	log := must(prunelog.Open(runtime, fs, must(quota.Open(fs, 1<<30)), testNetwork.Authority, d.pruner.key, d.pruner.certificate))
	for _, seeds := range d.seeds {
		panicOnError(log.StartNextFile())
		for _, seed := range seeds {
			d.logBatch(log, seed)
		}
	}
	for _, name := range must(fs.List(prunelog.Directory)) {
		content := must(vfs.ReadFile(fs, path.Join(prunelog.Directory, name)))
		entries := bytes.SplitAfter(content[preambleSize:], []byte(commitMarker))
		signed = append(signed, slices.Insert(entries[:len(entries)-1], 0, content[:preambleSize]))
	}
	return signed
}

// logBatch logs the deletion of draftKeyCount keys. Different seeds give different keys.
func (d *draft) logBatch(log *prunelog.Log, seed int) {
	intent := prunelog.Intent{Nonce: proof.Nonce(record.ComputeKey(fmt.Append(nil, seed))), ChallengedAt: testTime}
	all := proof.NewBitmap(draftKeyCount)
	for index := range draftKeyCount {
		intent.Keys, intent.Digests = append(intent.Keys, record.Key{0x10, byte(seed), byte(index)}), append(intent.Digests, proof.Digest{1})
		all.Set(index)
	}
	challenge := proof.Challenge{Network: testNetwork.Authority, Pruner: d.pruner.certificate.Position, Nonce: intent.Nonce, Keys: intent.Keys}
	var group []testNode
	for index := range byte(quorum.GroupSize) {
		member := newTestNode(0x10 + index)
		group, intent.Group = append(group, member), append(intent.Group, member.certificate)
		challenge.Group = append(challenge.Group, member.certificate.Position)
	}
	for _, member := range group[:quorum.Proof] {
		intent.Proofs = append(intent.Proofs, proof.Sign(challenge, member.certificate.Position, member.key, all, intent.Digests))
	}
	reservation := must(log.Reserve(draftKeyCount))
	panicOnError(reservation.AppendIntent(intent))
	panicOnError(reservation.AppendOutcome(all, testTime))
}

func (l signedLog) writeTo(t testing.TB, directory string) string {
	for _, parts := range l {
		if parts != nil {
			content := bytes.Join(parts, nil)
			writeFile(t, filepath.Join(directory, findFileName(content)), content)
		}
	}
	return directory
}

// findFileName returns the name that a node gives to the file with content.
func findFileName(content []byte) string {
	const chainOffset = preambleSize + 57 + 162
	chain, index := binary.BigEndian.Uint64(content[chainOffset:]), binary.BigEndian.Uint32(content[chainOffset+8:])
	return prunelog.FileID{Chain: prunelog.ChainID(chain), Index: index}.FormatName()
}

// verifyPaths verifies the prune logs in directory by themselves, because the networks of these tests have no notary.
func verifyPaths(directory string) (prunelog.Report, error) {
	return prunelog.Verify(context.Background(), listFiles(directory), prunelog.VerifyOptions{Network: testNetwork})
}

func listFiles(directory string) []string {
	return must(filepath.Glob(filepath.Join(directory, "*.log")))
}

func writeFile(t testing.TB, path string, content []byte) {
	t.Helper()
	requireNoError(t, os.WriteFile(path, content, 0o644))
}
