package prune

import (
	"slices"
	"sort"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// maxPreparedCount digests take about 8 MB, and stand for 13 GB of full-size records.
	maxPreparedCount = 1 << 16
	// Records that average under minPreparedRecordSize are not worth the memory of their digests.
	minPreparedRecordSize = 16 << 10
)

// preparedAudit is the nonce of a future audit of keys, and the pruner's own digests of the records that it has handed off.
type preparedAudit struct {
	keys    record.Range
	nonce   proof.Nonce
	digests map[record.Key]proof.Digest
}

// preparedAudits lets a displaced node read its surplus once, for the hand-off and for the audit. See journal/decisions/join-reads.md.
//
// Invariant: a nonce stays in memory until takeAudit returns it, once. So it is new to every prover that receives it.
type preparedAudits struct {
	mutex  sync.Mutex       // protects audits and their digests
	audits []*preparedAudit // oldest first, with disjoint keys
}

func (p *preparedAudits) findIndex(key record.Key) int {
	return slices.IndexFunc(p.audits, func(current *preparedAudit) bool { return current.keys.Contains(key) })
}

// findAudit returns the audit whose keys contain key, or nil.
func (p *preparedAudits) findAudit(key record.Key) *preparedAudit {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findIndex(key); index >= 0 {
		return p.audits[index]
	}
	return nil
}

// takeAudit is findAudit, and removes the audit.
func (p *preparedAudits) takeAudit(key record.Key) (taken *preparedAudit) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findIndex(key); index >= 0 {
		taken = p.audits[index]
		p.audits = slices.Delete(p.audits, index, index+1)
	}
	return taken
}

// addAudit narrows added to the keys around key that no other audit has. It returns the audit that then contains key.
func (p *preparedAudits) addAudit(added *preparedAudit, key record.Key) *preparedAudit {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	free := record.RangeSet{added.keys}
	for _, other := range p.audits {
		free = free.Subtract(record.RangeSet{other.keys})
	}
	if index := slices.IndexFunc(free, func(keys record.Range) bool { return keys.Contains(key) }); index >= 0 {
		added.keys, p.audits = free[index], append(p.audits, added)
	}
	return p.audits[p.findIndex(key)]
}

// addDigests does nothing if target has been taken. It drops the oldest audits beyond maxPreparedCount digests.
func (p *preparedAudits) addDigests(target *preparedAudit, entries []record.Entry, sums []batchhash.Sum) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Contains(p.audits, target) {
		return
	}
	for index, entry := range entries {
		target.digests[entry.Key] = sums[index]
	}
	digestCount := 0
	for index, current := range slices.Backward(p.audits) {
		if digestCount += len(current.digests); digestCount > maxPreparedCount {
			p.audits = slices.Delete(p.audits, 0, index+1)
			break
		}
	}
}

// drawAudit returns an audit of keys with a new nonce and no digests.
func (s *Service) drawAudit(keys record.Range) *preparedAudit {
	var nonce proof.Nonce
	s.Runtime.FillRandom(nonce[:])
	return &preparedAudit{keys: keys, nonce: nonce, digests: map[record.Key]proof.Digest{}}
}

// PrepareDigests takes ascending entries that a peer is fetching, and their concatenated bytes.
// It computes the digests of those that will be surplus once the running joins have ended.
func (s *Service) PrepareDigests(entries []record.Entry, data []byte) {
	if len(data)*max(s.sizeMultiplier, 1) < len(entries)*minPreparedRecordSize {
		return
	}
	for len(entries) > 0 {
		target := s.prepared.findAudit(entries[0].Key)
		if target == nil {
			keys, isOutgoing := s.findOutgoingBatch(entries[0].Key)
			if !isOutgoing { // A fetch is for one cell.
				return
			}
			target = s.prepared.addAudit(s.drawAudit(keys), entries[0].Key)
		}
		var contents [][]byte
		for _, entry := range entries {
			if target.keys.Contains(entry.Key) {
				contents, data = append(contents, data[:entry.Size]), data[entry.Size:]
			}
		}
		s.prepared.addDigests(target, entries[:len(contents)], batchhash.NewHMAC(target.nonce).ComputeSums(contents))
		entries = entries[len(contents):]
	}
}

// findOutgoingBatch divides the future cell of key into equal parts that fit an audit, and returns that of key.
// It returns false if this node stays in the group of key.
func (s *Service) findOutgoingBatch(key record.Key) (keys record.Range, isOutgoing bool) {
	view := s.Membership.GetLocalState().View
	ring := view.GetFutureRing()
	if ring.FindGroup(key).Contains(view.Self.Position()) {
		return record.Range{}, false
	}
	keys = ring.FindCell(record.Range{First: key, Last: record.FullRange.Last}).Range
	for cell := range ring.SplitCells(slices.DeleteFunc(slices.Clone(view.Retained), func(retained record.Range) bool { return !retained.Contains(key) })) {
		if cell.Range.Contains(key) {
			keys = cell.Range
		}
	}
	count, byteCount := s.Store.CountRange(keys)
	partCount := 1 + int(max(count/int64(s.Options.BatchCount), byteCount/int64(s.Options.BatchBytes)))
	index := sort.Search(partCount, func(index int) bool { return keys.Interpolate(index+1, partCount).Compare(key) >= 0 })
	return record.Range{First: keys.Interpolate(index, partCount), Last: keys.Interpolate(index+1, partCount)}, true
}
