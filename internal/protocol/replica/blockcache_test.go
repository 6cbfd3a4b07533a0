package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestConcurrentPartsShareOneReadOfEachBlock(t *testing.T) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		const size = 2*blockSize + 100
		expected, actual, readBytes := make([]byte, size), make([]byte, size), 0
		runtime.FillRandom(expected)
		cache := blockCache{runtime: runtime, blocks: map[blockID]*cachedBlock{}, readStore: func(_ record.Key, offset int, part []byte) error {
			sched.Sleep(runtime, time.Millisecond)
			readBytes += copy(part, expected[offset:])
			return nil
		}}
		readPart := func(key record.Key, offset int) {
			if err := cache.readPart(record.Entry{Key: key, Size: size}, offset, actual[offset:min(offset+ParallelPartSize, size)]); err != nil {
				t.Error(err)
			}
		}
		tasks := sched.NewTaskGroup(runtime, size)
		for offset := 0; offset < size; offset += ParallelPartSize {
			tasks.Go(func() { readPart(record.Key{}, offset) })
		}
		if tasks.Wait(); !bytes.Equal(actual, expected) || readBytes != size {
			t.Errorf("parts match = %v after reads of %d bytes, expected true and %d", bytes.Equal(actual, expected), readBytes, size)
		}
		for index := range byte(maxCachedBlockCount) {
			readPart(record.Key{1, index}, 0)
		}
		fullCount := len(cache.blocks)
		if sched.Sleep(runtime, blockLifetime); fullCount != maxCachedBlockCount || len(cache.blocks) != 0 {
			t.Errorf("the cache had %d blocks and later %d, expected %d and 0", fullCount, len(cache.blocks), maxCachedBlockCount)
		}
	})
}
