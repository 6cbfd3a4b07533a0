package load

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// orderedBatchCount is the number of consecutive keys in one request of PreloadInKeyOrder.
const orderedBatchCount = 64

// PreloadInKeyOrder is Preload for a wide cluster on one disk. In random order each replica costs an fsync of its own;
// a batch of consecutive keys goes to a few groups and shares them. findGateway returns the URL and a client of an entry node for a key.
// The ledger gets the records in the order of generation, so that popularity does not follow the key. A batch names no replicas, so the caller adds the copies.
func (w *Workload) PreloadInKeyOrder(ctx context.Context, driver Driver, clientCount, recordCount int, sizes SizeDistribution, findGateway func(record.Key) (string, *client.Client)) error {
	type upload struct {
		key    record.Key
		serial uint64
		size   int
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
		return err
	}
	slices.SortFunc(ordered, func(a, b *upload) int { return a.key.Compare(b.key) })
	batches := slices.Collect(slices.Chunk(ordered, orderedBatchCount))
	nextIndex.Store(0)
	_, err := RunUntilError(ctx, clientCount, len(batches), func() error {
		var items []record.Record
		for _, next := range batches[nextIndex.Add(1)-1] {
			_ = w.useRecord(next.serial, sizes, func(item record.Record) error {
				items = append(items, record.Record{Key: item.Key, Data: bytes.Clone(item.Data)})
				return nil
			})
		}
		gateway, gatewayClient := findGateway(items[len(items)/2].Key)
		for _, item := range uploadBatch(ctx, gatewayClient, items) {
			if err := RetryOperation(ctx, func() error {
				if _, err := driver.Upload(gateway, item); err != nil {
					return w.noteError(fmt.Errorf("upload %s through %s: %w", item.Key, gateway, err))
				}
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		for _, done := range uploads {
			w.Ledger.Add(done.key, done.size, nil)
		}
	}
	return err
}

// uploadBatch returns those of items that still need an upload: the large ones, those that failed, or all if the gateway takes no batches.
func uploadBatch(ctx context.Context, gateway *client.Client, items []record.Record) []record.Record {
	var contents [][]byte
	for _, item := range items {
		if len(item.Data) <= client.MaxBatchRecordSize {
			contents = append(contents, item.Data)
		}
	}
	outcomes, _ := gateway.PutBatch(ctx, contents) // The single uploads report any error that lasts.
	return slices.DeleteFunc(items, func(item record.Record) bool { return slices.Contains(outcomes, client.PutOutcome{Key: item.Key}) })
}

// useRecord calls use with the record of serial, whose bytes are valid during the call.
func (w *Workload) useRecord(serial uint64, sizes SizeDistribution, use func(record.Record) error) error {
	buffer := w.buffers.Get().(*[]byte)
	defer w.buffers.Put(buffer)
	item := w.Generator.deriveRecord(serial, sizes, *buffer)
	*buffer = item.Data
	return use(item)
}
