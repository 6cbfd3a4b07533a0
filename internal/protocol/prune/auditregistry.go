package prune

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// AuditRegistry is the commit lock and the register of running audits. It implements the exclusion rule.
type AuditRegistry struct {
	mutex   sync.Mutex // the commit lock; protects entries and their bitmaps
	entries []*auditRegistration
}

type auditRegistration struct {
	keys     []record.Key // ascending
	canceled proof.Bitmap
}

func (e *auditRegistration) overlaps(bounds record.Range) bool {
	_, ok := record.Span(e.keys...).Intersect(bounds)
	return ok
}

// CancelAudits excludes ascending keys from every running audit. A node calls it before it looks a key up for a proof or a receipt.
func (g *AuditRegistry) CancelAudits(keys ...record.Key) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, entry := range g.entries {
		if len(keys) == 0 || !entry.overlaps(record.Span(keys...)) {
			continue
		}
		for _, key := range keys {
			if index, found := slices.BinarySearchFunc(entry.keys, key, record.Key.Compare); found {
				entry.canceled.Set(index)
			}
		}
	}
}

// listRanges returns the key ranges of the running audits that overlap bounds.
func (g *AuditRegistry) listRanges(bounds record.Range) (ranges record.RangeSet) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, entry := range g.entries {
		if entry.overlaps(bounds) {
			ranges = ranges.Add(record.Span(entry.keys...))
		}
	}
	return ranges
}

// register must precede the challenge. keys must lie outside listRanges.
func (g *AuditRegistry) register(keys []record.Key) *auditRegistration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	entry := &auditRegistration{keys: keys, canceled: proof.NewBitmap(len(keys))}
	g.entries = append(g.entries, entry)
	return entry
}

func (g *AuditRegistry) unregister(entry *auditRegistration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.entries = slices.DeleteFunc(g.entries, func(other *auditRegistration) bool { return other == entry })
}

// narrow registers only the selected keys of entry anew. At least one must be selected. It must precede the challenge.
func (g *AuditRegistry) narrow(entry *auditRegistration, isSelected func(index int) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	entry.keys = selectItems(entry.keys, isSelected)
	entry.canceled = proof.NewBitmap(len(entry.keys))
}

// runLocked calls commit, which must not block, under the commit lock with the canceled keys of entry.
func (g *AuditRegistry) runLocked(entry *auditRegistration, commit func(canceled proof.Bitmap)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	commit(entry.canceled)
}
