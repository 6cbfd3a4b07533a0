package coordinator

import (
	"cmp"
	"encoding/binary"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	defaultCacheBytes = 32 << 20
	// cacheEntryOverhead is the memory of an entry besides the record's bytes.
	cacheEntryOverhead = 192
	recentKeyCount     = 4096
)

// recordCache holds verified records in least-recently-used order. It admits a record on its second miss within
// about recentKeyCount misses, so that a crawl of cold records costs no memory and evicts nothing.
type recordCache struct {
	capacityBytes int

	mutex      sync.Mutex // protects the fields below
	records    *simplelru.LRU[record.Key, []byte]
	usedBytes  int
	recentKeys [recentKeyCount]uint32
}

func newRecordCache(capacityBytes int) *recordCache {
	cache := &recordCache{capacityBytes: cmp.Or(capacityBytes, defaultCacheBytes)}
	// NewLRU fails only for a size below 1.
	cache.records, _ = simplelru.NewLRU(math.MaxInt, func(_ record.Key, data []byte) { cache.usedBytes -= len(data) + cacheEntryOverhead })
	return cache
}

func (c *recordCache) get(key record.Key) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.records.Get(key)
}

// add may keep data, which must not be part of a much larger buffer.
func (c *recordCache) add(key record.Key, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recent, tag := &c.recentKeys[binary.BigEndian.Uint32(key[24:])%recentKeyCount], binary.BigEndian.Uint32(key[28:])
	if *recent != tag || len(data)+cacheEntryOverhead > c.capacityBytes/4 || c.records.Contains(key) {
		*recent = tag
		return
	}
	c.records.Add(key, data)
	for c.usedBytes += len(data) + cacheEntryOverhead; c.usedBytes > c.capacityBytes; {
		c.records.RemoveOldest()
	}
}
