package prune

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/proof"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// Guard is the commit lock and the register of running audits. It implements the exclusion rule.
type Guard struct {
	mutex   sync.Mutex // the commit lock; protects entries and their bitmaps
	entries []*guardEntry
}

type guardEntry struct {
	keys     []record.Key // ascending
	canceled proof.Bitmap
}

func (e *guardEntry) overlaps(keys []record.Key) bool {
	_, ok := record.Span(e.keys...).Intersect(record.Span(keys...))
	return ok
}

// CancelAudits excludes ascending keys from every running audit. A node calls it before it looks a key up for a proof or a receipt.
func (g *Guard) CancelAudits(keys ...record.Key) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, entry := range g.entries {
		if len(keys) == 0 || !entry.overlaps(keys) {
			continue
		}
		for _, key := range keys {
			if index, found := slices.BinarySearchFunc(entry.keys, key, record.Key.Compare); found {
				entry.canceled.Set(index)
			}
		}
	}
}

// register must precede the challenge. It returns nil if keys overlap a running audit.
func (g *Guard) register(keys []record.Key) *guardEntry {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if slices.ContainsFunc(g.entries, func(entry *guardEntry) bool { return entry.overlaps(keys) }) {
		return nil
	}
	entry := &guardEntry{keys: keys, canceled: proof.NewBitmap(len(keys))}
	g.entries = append(g.entries, entry)
	return entry
}

func (g *Guard) unregister(entry *guardEntry) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.entries = slices.DeleteFunc(g.entries, func(other *guardEntry) bool { return other == entry })
}

// commit calls remove, under the commit lock, with the proved keys whose audit was not canceled. remove must not block.
// commit returns those keys as a bitmap, or an empty bitmap if remove returns false.
func (g *Guard) commit(entry *guardEntry, proved proof.Bitmap, remove func(keys []record.Key) bool) proof.Bitmap {
	deleted, keys := proof.NewBitmap(len(entry.keys)), make([]record.Key, 0, len(entry.keys))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index, key := range entry.keys {
		if proved.Get(index) && !entry.canceled.Get(index) {
			deleted.Set(index)
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 || !remove(keys) {
		return proof.NewBitmap(len(entry.keys))
	}
	return deleted
}
