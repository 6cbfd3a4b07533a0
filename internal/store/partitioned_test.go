package store

import (
	"fmt"
	"slices"
	"sort"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

// partition is one file with the keys from first up to the next partition, in arrival order.
type partition struct {
	first record.Key
	name  string
	file  vfs.File
	end   int64
}

// partitionedStore is a prototype of the layout that journal/sequential-layout.md rejects: each write goes straight to the
// file of its key range, and a full file is split. It does only the data's I/O. It has no checksums, no tombstones and no recovery.
type partitionedStore struct {
	fs *seekFS
	// growthBytes is the step in which files are preallocated.
	growthBytes int64
	index       index
	partitions  []*partition
	fileCount   int
	copiedBytes int64
}

// BenchmarkPartitioned runs the workloads of BenchmarkLayout, with files that grow in steps of 8 MiB.
func BenchmarkPartitioned(b *testing.B) { runLayoutBenchmark(b, makePartitionedOpener(8<<20)) }

// BenchmarkFragmented is BenchmarkPartitioned without preallocation.
func BenchmarkFragmented(b *testing.B) { runLayoutBenchmark(b, makePartitionedOpener(vfs.BlockSize)) }

func makePartitionedOpener(growthBytes int64) func(*workload) workloadStore {
	return func(w *workload) workloadStore {
		if w.store != nil {
			return w.store
		}
		return &partitionedStore{fs: w.fs, growthBytes: growthBytes, partitions: []*partition{{}}}
	}
}

func (p *partitionedStore) findPartition(key record.Key) int {
	return sort.Search(len(p.partitions), func(index int) bool { return p.partitions[index].first.Compare(key) > 0 }) - 1
}

func (p *partitionedStore) listEntries(index int) []record.Entry {
	bounds := record.Range{First: p.partitions[index].first, Last: record.FullRange.Last}
	if index+1 < len(p.partitions) {
		bounds.Last, _ = p.partitions[index+1].first.Previous()
	}
	return p.AppendEntries(nil, bounds, 0)
}

// appendRecords writes records, which ascend by key, with one fsync per partition.
func (p *partitionedStore) appendRecords(records []record.Record) {
	for index, next := range records {
		target := p.partitions[p.findPartition(next.Key)]
		var err error
		if target.file == nil {
			target.name, p.fileCount = fmt.Sprint("partition-", p.fileCount), p.fileCount+1
			target.file, err = p.fs.Create(target.name)
			panicOnError(err)
			panicOnError(p.fs.SyncDirectory("."))
		}
		p.index.put(indexEntry{next.Key, location{offset: uint32(target.end), sizeAndFlags: uint32(len(next.Data))}})
		_, err = target.file.WriteAt(next.Data, target.end)
		panicOnError(err)
		target.end += int64(len(next.Data))
		if index == len(records)-1 || p.partitions[p.findPartition(records[index+1].Key)] != target {
			panicOnError(target.file.Allocate((target.end + p.growthBytes - 1) / p.growthBytes * p.growthBytes))
			panicOnError(target.file.Sync())
		}
	}
}

// rewritePartition copies the live records of the partition at index to new files, with a new partition from each of firstKeys.
func (p *partitionedStore) rewritePartition(index int, firstKeys ...record.Key) {
	var records []record.Record
	for _, entry := range p.listEntries(index) {
		records = append(records, record.Record{Key: entry.Key, Data: zeroData[:entry.Size]})
		p.copiedBytes += int64(entry.Size)
	}
	p.ReadBatch(getKeys(records), func(int, []byte) {})
	previous := p.partitions[index]
	p.partitions[index] = &partition{first: previous.first}
	for _, first := range firstKeys {
		p.partitions = slices.Insert(p.partitions, index+1, &partition{first: first})
	}
	if p.appendRecords(records); previous.file != nil {
		panicOnError(p.fs.Remove(previous.name))
	}
}

func (p *partitionedStore) Put(_ quota.Priority, records []record.Record) error {
	p.appendRecords(records)
	if index := p.findPartition(records[0].Key); p.partitions[index].end > min(max(p.index.bytes/4096, 64<<20), 256<<20) {
		entries := p.listEntries(index)
		p.rewritePartition(index, entries[len(entries)/2].Key)
	}
	return nil
}

func (p *partitionedStore) ReadBatch(keys []record.Key, visit func(index int, data []byte)) {
	var entries []indexEntry
	for index, key := range keys {
		source := p.findPartition(key)
		if entries = append(entries, *p.index.find(key)); index+1 < len(keys) && p.findPartition(keys[index+1]) == source {
			continue
		}
		sortByOffset(entries)
		for _, entry := range entries {
			useBuffer(int64(entry.getSize()), func(buffer []byte) {
				_, err := p.partitions[source].file.ReadAt(buffer, int64(entry.offset))
				panicOnError(err)
				keyIndex, _ := slices.BinarySearchFunc(keys, entry.key, record.Key.Compare)
				visit(keyIndex, buffer)
			})
		}
		entries = nil
	}
}

func (p *partitionedStore) AppendEntries(destination []record.Entry, bounds record.Range, _ int) []record.Entry {
	p.index.visitRange(bounds, func(entry *indexEntry) bool {
		destination = append(destination, record.Entry{Key: entry.key, Size: entry.getSize()})
		return true
	})
	return destination
}

func (p *partitionedStore) SetRanges(retained record.RangeSet) {
	ranges := keyRanges{retained: retained}
	for _, keys := range ranges.listPartitions() {
		if index := p.findPartition(keys.First); p.partitions[index].first != keys.First {
			p.rewritePartition(index, keys.First)
		}
	}
}

func (p *partitionedStore) GetStats() Stats {
	return Stats{RecordCount: p.index.count, RecordBytes: p.index.bytes, CompactedBytes: p.copiedBytes}
}

func (p *partitionedStore) removeKeys(keys []record.Key) error {
	for _, key := range keys {
		p.index.remove(key)
	}
	return nil
}

// EndRemovals copies the survivors out of each partition with removed records.
func (p *partitionedStore) EndRemovals() {
	for index, current := range p.partitions {
		deadBytes := current.end
		for _, entry := range p.listEntries(index) {
			deadBytes -= int64(entry.Size)
		}
		if deadBytes > 0 {
			p.rewritePartition(index)
		}
	}
}
