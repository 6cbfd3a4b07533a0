package prunelog

import (
	"fmt"
	"io"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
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
