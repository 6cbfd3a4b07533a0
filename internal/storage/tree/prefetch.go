package tree

import (
	"container/heap"
	"context"
	"encoding/binary"
	"sync"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// A prefetcher has up to prefetchConcurrency reads in progress, and starts none while it holds maxPrefetchedBytes.
const prefetchConcurrency, maxPrefetchedBytes = 256, 64 << 20

// prefetcher reads the dag-pb blocks below those that a walk has fetched, ahead of it and in batches. Otherwise each directory would take a round trip.
// It never fails: the walk fetches a block itself if the prefetcher lacks it.
type prefetcher struct {
	ctx    context.Context
	source Source

	mutex sync.Mutex // Protects the fields below, and those of their blocks.
	// blockByKey has the blocks that the walk has not taken, and queue those whose read has not started.
	blockByKey             map[record.Key]*prefetchedBlock
	queue                  prefetchQueue
	activeCount, heldBytes int
}

type prefetchedBlock struct {
	key record.Key
	// order has the index of each link from the root, so that it sorts depth first.
	order string
	// isDone is nil until the read starts. data is nil after a failure.
	isDone chan struct{}
	data   []byte
}

func (b *prefetchedBlock) getCost() int { return minBlockCost + len(b.order) + len(b.data) }

// startPrefetcher returns s with a Fetch for a depth-first walk over every dag-pb block below rootBlock, or below the first that it fetches.
func (s Source) startPrefetcher(ctx context.Context, rootBlock []byte) (_ Source, stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if s.FetchSmall != nil {
		p := &prefetcher{ctx: ctx, source: s, blockByKey: map[record.Key]*prefetchedBlock{}}
		p.addChildren("", rootBlock)
		s.Fetch = p.fetch
	}
	return s, stop
}

func (p *prefetcher) fetch(ctx context.Context, key record.Key) ([]byte, error) {
	block := p.takeBlock(key)
	if block.data != nil {
		return block.data, nil
	}
	data, err := p.source.Fetch(ctx, key)
	p.addChildren(block.order, data)
	return data, err
}

// takeBlock waits for the read of key if that has started, and cancels it otherwise.
func (p *prefetcher) takeBlock(key record.Key) *prefetchedBlock {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	block := p.blockByKey[key]
	if delete(p.blockByKey, key); block == nil {
		return &prefetchedBlock{}
	}
	if block.isDone != nil {
		p.mutex.Unlock()
		<-block.isDone
		p.mutex.Lock()
		p.heldBytes -= block.getCost()
		p.startReads()
	}
	return block
}

// addChildren queues the dag-pb blocks that data, the block at order, links to.
func (p *prefetcher) addChildren(order string, data []byte) {
	keys := listProtobufChildren(data)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, key := range keys {
		if p.blockByKey[key] == nil && len(p.queue) < maxPrefetchedBytes/(minBlockCost+len(order)) {
			p.blockByKey[key] = &prefetchedBlock{key: key, order: string(binary.BigEndian.AppendUint32([]byte(order), uint32(index)))}
			heap.Push(&p.queue, p.blockByKey[key])
		}
	}
	p.startReads()
}

// startReads needs the mutex.
func (p *prefetcher) startReads() {
	for len(p.queue) > 0 && p.activeCount < prefetchConcurrency && p.heldBytes < maxPrefetchedBytes && p.ctx.Err() == nil {
		if block := heap.Pop(&p.queue).(*prefetchedBlock); p.blockByKey[block.key] == block { //nolint:errcheck // The queue has no other type.
			block.isDone, p.activeCount = make(chan struct{}), p.activeCount+1
			go p.readBlock(block)
		}
	}
}

func (p *prefetcher) readBlock(block *prefetchedBlock) {
	defer close(block.isDone)
	data, isFetched := p.source.FetchSmall(p.ctx, block.key)
	p.mutex.Lock()
	if isFetched {
		block.data = data
	}
	p.activeCount, p.heldBytes = p.activeCount-1, p.heldBytes+block.getCost()
	p.mutex.Unlock()
	p.addChildren(block.order, block.data)
}

// listProtobufChildren returns the keys of the dag-pb blocks that block links to, up to its first defect, without decoding the rest.
func listProtobufChildren(block []byte) (keys []record.Key) {
	for link := range iterateProtobufFields(block, linksFieldNumber) {
		for hash := range iterateProtobufFields(link, hashFieldNumber) {
			if id, err := cid.Cast(hash); err == nil && id.Type() == cid.DagProtobuf {
				if key, err := ExtractKey(id); err == nil {
					keys = append(keys, key)
				}
			}
		}
	}
	return keys
}

// prefetchQueue implements heap.Interface.
type prefetchQueue []*prefetchedBlock

func (q prefetchQueue) Len() int           { return len(q) }
func (q prefetchQueue) Less(a, b int) bool { return q[a].order < q[b].order }
func (q prefetchQueue) Swap(a, b int)      { q[a], q[b] = q[b], q[a] }
func (q *prefetchQueue) Push(block any)    { *q = append(*q, block.(*prefetchedBlock)) } //nolint:errcheck // As in startReads.

func (q *prefetchQueue) Pop() any {
	last := len(*q) - 1
	block := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return block
}
