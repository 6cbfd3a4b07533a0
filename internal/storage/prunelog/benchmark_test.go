package prunelog

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// BenchmarkLog times each operation on a log of 700,000 deletions in memory.
func BenchmarkLog(b *testing.B) {
	for _, keyCount := range []int{proof.MaxBatchCount, 256, 32} {
		intents := make([]Intent, 700_000/keyCount)
		for index := range intents {
			intents[index] = newIntent(index, keyCount)
		}
		var fs *memfs.FS
		appendAll := func() {
			fs = memfs.New(1)
			log := openLog(b, sched.System{}, fs)
			for _, intent := range intents {
				requireNoError(b, logBatch(log, intent))
			}
		}
		appendAll()
		directory, totalSize := b.TempDir(), 0
		for index, current := range must(findFSSources(fs)) {
			content := must(current.readPrefix(MaxFileSize))
			writeFile(b, fmt.Sprintf("%s/%d.log", directory, index), content)
			totalSize += len(content)
		}
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"append", appendAll},
			{"open", func() { openLog(b, sched.System{}, fs) }},
			{"verify", func() { must(verifyPaths(directory)) }},
			{"show", func() { must(WriteDeletions(b.Context(), io.Discard, []string{directory}, selectAll)) }},
		} {
			b.Run(fmt.Sprintf("%s/keys=%d", operation.name, keyCount), func(b *testing.B) {
				for b.Loop() {
					operation.run()
				}
				b.ReportMetric(float64(totalSize)/float64(len(intents)*keyCount), "B/deletion")
			})
		}
	}
}

// BenchmarkVerifyGroups verifies 262,144 deletions against the logs of 3 notaries with 40,000 members each.
func BenchmarkVerifyGroups(b *testing.B) {
	const deletionCount = 1 << 18
	for _, keyCount := range []int{64, 2048} {
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) {
			f, distant := newAuditFixture(testNetwork), make([]testNode, 40_000)
			for index := range distant {
				distant[index].certificate.Position = placement.Position{0x80, byte(index >> 8), byte(index)}
			}
			var checkpoints []proof.NotaryCheckpoint
			for index := range 3 {
				checkpoints = append(checkpoints, f.startFounder(index, distant...).latest)
			}
			slices.SortFunc(checkpoints, proof.CompareCheckpoints)
			log, directory := openOSLog(b)
			for seed := range deletionCount / keyCount {
				intent := newIntent(seed, keyCount)
				for index := range intent.Proofs {
					intent.Proofs[index] = signProof(&intent, testPruner, testGroup[index], newFullBitmap(keyCount), checkpoints...)
				}
				requireNoError(b, logBatch(log, intent))
			}
			for _, notary := range f.notaries {
				notary.encoder.AddHead(testPruner.certificate, log.GetHead())
				writeFile(b, filepath.Join(directory, networklog.FormatFileName(notary.latest.Log)), notary.signCheckpoint(1).content)
			}
			for b.Loop() {
				must(Verify(b.Context(), []string{directory}, VerifyOptions{Network: &f.network, IsStrict: true}))
			}
			b.ReportMetric(float64(deletionCount*b.N)/b.Elapsed().Seconds(), "deletions/s")
		})
	}
}
