package tree

import (
	"container/heap"
	"context"
	"encoding/binary"
	"sync"

	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Unless the walk waits for it, a read starts only below prefetchConcurrency reads in progress and maxPrefetchedBytes held.
const prefetchConcurrency, maxPrefetchedBytes = 256, 64 << 20

// shardIndexLength is the length of the name of a link to a shard, with shardLinkCount links in each.
const shardIndexLength = 2

// prefetcher reads the dag-pb blocks below those that a walk has fetched, ahead of it and in batches. Otherwise each directory would take a round trip.
// It never fails: the walk fetches a block itself if the prefetcher lacks it.
type prefetcher struct {
	ctx    context.Context
	source Source
	// isRecursive is false for a walk over the root blocks of one directory's entries.
	isRecursive bool

	mutex sync.Mutex // Protects the fields below, and those of their blocks.
	// blockByKey has the blocks that the walk has not taken, and queue those that startReads has not reached.
	blockByKey             map[record.Key]*prefetchedBlock
	queue                  prefetchQueue
	activeCount, heldBytes int
}

type prefetchedBlock struct {
	key record.Key
	// order has the index of each link from the root, so that it sorts depth first.
	order string
	// isLast is true if the walk does not follow the block's links.
	isLast bool
	// isDone is nil until the read starts. data is nil after a failure.
	isDone chan struct{}
	data   []byte
}

func (b *prefetchedBlock) getCost() int { return minBlockCost + len(b.order) + len(b.data) }

// startPrefetcher returns s with a prefetcher for a depth-first walk below root or, if that is nil, below the first block that the walk fetches.
func (s Source) startPrefetcher(ctx context.Context, root ipld.Node, isRecursive bool) (_ Source, stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if s.FetchSmall != nil {
		s.prefetcher = &prefetcher{ctx: ctx, source: s, isRecursive: isRecursive, blockByKey: map[record.Key]*prefetchedBlock{}}
		if root != nil && root.Cid().Type() == cid.DagProtobuf {
			s.prefetcher.addChildren(&prefetchedBlock{}, root.RawData())
		}
	}
	return s, stop
}

// fetchProtobuf is Fetch for a dag-pb block.
func (s Source) fetchProtobuf(ctx context.Context, key record.Key) ([]byte, error) {
	if s.prefetcher == nil {
		return s.Fetch(ctx, key)
	}
	block := s.prefetcher.takeBlock(key)
	if block.data != nil {
		return block.data, nil
	}
	data, err := s.Fetch(ctx, key)
	s.prefetcher.addChildren(block, data)
	return data, err
}

// takeBlock waits for the read of key, which it starts if that is only queued. The result has no data if key was not queued.
func (p *prefetcher) takeBlock(key record.Key) *prefetchedBlock {
	p.mutex.Lock()
	block := p.blockByKey[key]
	if delete(p.blockByKey, key); block == nil {
		p.mutex.Unlock()
		return &prefetchedBlock{isLast: !p.isRecursive}
	}
	p.startRead(block)
	p.mutex.Unlock()
	<-block.isDone
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.heldBytes -= block.getCost()
	p.startReads()
	return block
}

// addChildren queues the dag-pb blocks that parent, whose content is data, links to.
func (p *prefetcher) addChildren(parent *prefetchedBlock, data []byte) {
	children := p.listChildren(parent, data)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, child := range children {
		if p.blockByKey[child.key] == nil && len(p.queue)*child.getCost() < maxPrefetchedBytes {
			p.blockByKey[child.key] = child
			heap.Push(&p.queue, child)
		}
	}
	p.startReads()
}

// listChildren scans data up to its first defect, because decoding it would take most of the walk's time once more.
func (p *prefetcher) listChildren(parent *prefetchedBlock, data []byte) (children []*prefetchedBlock) {
	if parent.isLast {
		return nil
	}
	metadata, err := unixfs.FSNodeFromBytes(findProtobufData(data))
	isShard := err == nil && metadata.Type() == unixfs.THAMTShard
	for link := range iterateProtobufFields(data, linksFieldNumber) {
		id, err := cid.Cast(findProtobufField(link, hashFieldNumber))
		if err != nil || id.Type() != cid.DagProtobuf {
			continue
		}
		if key, err := ExtractKey(id); err == nil {
			leadsToShard := isShard && len(findProtobufField(link, nameFieldNumber)) == shardIndexLength
			order := binary.BigEndian.AppendUint32([]byte(parent.order), uint32(len(children)))
			children = append(children, &prefetchedBlock{key: key, order: string(order), isLast: !p.isRecursive && !leadsToShard})
		}
	}
	return children
}

// startReads needs the mutex.
func (p *prefetcher) startReads() {
	for len(p.queue) > 0 && p.activeCount < prefetchConcurrency && p.heldBytes < maxPrefetchedBytes && p.ctx.Err() == nil {
		p.startRead(heap.Pop(&p.queue).(*prefetchedBlock)) //nolint:errcheck // The queue has no other type.
	}
}

// startRead needs the mutex, and does nothing if the read has started.
func (p *prefetcher) startRead(block *prefetchedBlock) {
	if block.isDone == nil {
		block.isDone, p.activeCount = make(chan struct{}), p.activeCount+1
		go p.readBlock(block)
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
	p.addChildren(block, block.data)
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
