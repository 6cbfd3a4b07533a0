package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Ledger lists the acknowledged records, and the nodes known to have stored each. The zero value is empty.
// It is safe for concurrent use.
type Ledger struct {
	mutex   sync.Mutex
	entries []record.Entry
	copies  map[placement.Position][]uint32 // indexes into entries
}

// Add notes an acknowledged record and the members that gave a receipt for it.
func (l *Ledger) Add(key record.Key, size int, replicas []placement.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, holder := range replicas {
		l.appendCopies(holder, uint32(len(l.entries)))
	}
	l.entries = append(l.entries, record.Entry{Key: key, Size: uint32(size)})
}

// AddCopies notes that holder has stored the records at indexes.
func (l *Ledger) AddCopies(holder placement.Position, indexes ...uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendCopies(holder, indexes...)
}

func (l *Ledger) appendCopies(holder placement.Position, indexes ...uint32) {
	if l.copies == nil {
		l.copies = map[placement.Position][]uint32{}
	}
	l.copies[holder] = append(l.copies[holder], indexes...)
}

// ListEntries returns the records in order of acknowledgement. The caller must not modify them.
func (l *Ledger) ListEntries() []record.Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.entries)
}

// ListCopies returns the distinct records of at least minSize bytes that holder is known to have stored at some time.
func (l *Ledger) ListCopies(holder placement.Position, minSize uint32) (keys []record.Key) {
	l.mutex.Lock()
	entries, indexes := l.entries, slices.Clone(l.copies[holder])
	l.mutex.Unlock()
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		if entries[index].Size >= minSize {
			keys = append(keys, entries[index].Key)
		}
	}
	return keys
}

// ListCopyIndexes returns the indexes, from firstIndex on, of the records that holder is known to have stored at some time.
func (l *Ledger) ListCopyIndexes(holder placement.Position, firstIndex int) []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.copies[holder]), func(index uint32) bool { return int(index) < firstIndex })
}

// DrawSample returns entries in random order, up to the first with which they have maxBytes.
func DrawSample(entries []record.Entry, maxBytes int64) (sample []record.Entry) {
	for _, index := range rand.Perm(len(entries)) {
		if maxBytes <= 0 {
			break
		}
		sample, maxBytes = append(sample, entries[index]), maxBytes-int64(entries[index].Size)
	}
	return sample
}

// Selector chooses the next record to read. It is safe for concurrent use.
type Selector func() record.Key

// NewSkewedSelector chooses 80% of reads by a Zipf distribution with exponent 1 over entries,
// and 20% by a crawl that starts at the least popular record.
func NewSkewedSelector(entries []record.Entry) Selector {
	return newSkewedSelector(len(entries), 0, func(index int) record.Key { return entries[index].Key })
}

// NewDerivedSelector is NewSkewedSelector for the first recordCount records of seed, which other processes have uploaded.
// It generates each record that it chooses, and its crawl skips crawlOffset records.
func NewDerivedSelector(seed uint64, recordCount int, sizes SizeDistribution, crawlOffset int) Selector {
	source := NewWorkload(seed)
	return newSkewedSelector(recordCount, crawlOffset, func(index int) (key record.Key) {
		_ = source.useRecord(uint64(index+1), sizes, func(item record.Record) error {
			key = item.Key
			return nil
		})
		return key
	})
}

func newSkewedSelector(count, crawlOffset int, getKey func(index int) record.Key) Selector {
	var crawledCount atomic.Int64
	return func() record.Key {
		if rand.Float64() < 0.2 {
			return getKey(count - 1 - (crawlOffset+int(crawledCount.Add(1)-1))%count)
		}
		return getKey(drawZipfRank(rand.Float64, count) - 1)
	}
}

// NewCrawlSelector chooses each of entries in turn, from the last to the first, and then starts again.
func NewCrawlSelector(entries []record.Entry) Selector {
	var readCount atomic.Int64
	return func() record.Key { return entries[len(entries)-1-int(readCount.Add(1)-1)%len(entries)].Key }
}

// NewHotSelector chooses hotKey for half of the reads, and leaves the others to base.
func NewHotSelector(hotKey record.Key, base Selector) Selector {
	return func() record.Key {
		if rand.Float64() < 0.5 {
			return hotKey
		}
		return base()
	}
}

// drawZipfRank returns a rank from 1 to count with probability proportional to 1/rank, by rejection
// from the log-uniform distribution. rand.Zipf supports only exponents above 1.
func drawZipfRank(drawUniform func() float64, count int) int {
	for {
		rank := min(math.Floor(math.Pow(float64(count+1), drawUniform())), float64(count))
		if drawUniform()*rank*math.Log1p(1/rank) < math.Ln2 {
			return int(rank)
		}
	}
}
