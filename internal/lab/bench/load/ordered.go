package load

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// orderedStreamCount is the number of points of the ring at which PreloadInKeyOrder writes at a time.
const orderedStreamCount = 4

// PreloadInKeyOrder is Preload for a wide cluster on one disk. In random order each replica costs an fsync of its own;
// in key order the writes in flight go to a few groups and share them. findGateway returns an entry node for a key.
// The ledger gets the records in the order of generation, so that popularity does not follow the key.
func (w *Workload) PreloadInKeyOrder(ctx context.Context, driver Driver, clientCount, recordCount int, sizes SizeDistribution, findGateway func(record.Key) string) (*Measurement, error) {
	type upload struct {
		key      record.Key
		serial   uint64
		size     int
		replicas []placement.Position
	}
	uploads, ordered := make([]upload, recordCount), make([]*upload, recordCount)
	firstSerial := w.Generator.serial.Add(uint64(recordCount)) - uint64(recordCount) + 1
	var nextIndex atomic.Int64
	if _, err := RunUntilError(ctx, runtime.NumCPU(), recordCount, func() error {
		index := nextIndex.Add(1) - 1
		ordered[index] = &uploads[index]
		return w.useRecord(firstSerial+uint64(index), sizes, func(item record.Record) error {
			uploads[index] = upload{key: item.Key, serial: firstSerial + uint64(index), size: len(item.Data)}
			return nil
		})
	}); err != nil {
		return nil, err
	}
	slices.SortFunc(ordered, func(a, b *upload) int { return a.key.Compare(b.key) })
	queue, streamLength := make(chan *upload, recordCount), (recordCount+orderedStreamCount-1)/orderedStreamCount
	for offset := range streamLength {
		for index := offset; index < recordCount; index += streamLength {
			queue <- ordered[index]
		}
	}
	measurement, err := RunUntilError(ctx, clientCount, recordCount, func() error {
		next := <-queue
		return w.useRecord(next.serial, sizes, func(item record.Record) error {
			return retryOperation(ctx, func() (err error) {
				gateway := findGateway(item.Key)
				if next.replicas, err = driver.Upload(gateway, item); err != nil {
					return w.noteError(fmt.Errorf("upload %s through %s: %w", item.Key, gateway, err))
				}
				return nil
			})
		})
	})
	if err == nil {
		for _, done := range uploads {
			w.Ledger.Add(done.key, done.size, done.replicas)
		}
	}
	return measurement, err
}

// useRecord calls use with the record of serial, whose bytes are valid during the call.
func (w *Workload) useRecord(serial uint64, sizes SizeDistribution, use func(record.Record) error) error {
	buffer := w.buffers.Get().(*[]byte)
	defer w.buffers.Put(buffer)
	item := w.Generator.deriveRecord(serial, sizes, *buffer)
	*buffer = item.Data
	return use(item)
}
