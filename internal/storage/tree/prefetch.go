package tree

import (
	"container/heap"
	"context"
	"encoding/binary"
	"sync"

	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Unless the walk waits for it, a read starts only below prefetchConcurrency reads in progress and maxPrefetchedBytes held.
const prefetchConcurrency, maxPrefetchedBytes = 256, 64 << 20

// orderIndexBytes is the size of one index in prefetchedBlock.order.
const orderIndexBytes = 4

// shardIndexLength is the length of the name of a link to a shard, with shardLinkCount links in each.
const shardIndexLength = 2

// prefetchOptions describes a walk.
type prefetchOptions struct {
	// isRecursive is false for a walk over the root blocks of one directory's entries.
	isRecursive bool
	// skipsRepeats is true if the walk fetches no block twice.
	skipsRepeats bool
}

// prefetcher reads the blocks that can have links below those that a walk has fetched, ahead of it and in batches. Otherwise each directory would take a round trip.
// It never fails: the walk fetches a block itself if the prefetcher lacks it.
type prefetcher struct {
	ctx    context.Context
	source Source
	prefetchOptions

	mutex sync.Mutex // Protects the fields below, and those of their blocks.
	// blockByKey has the blocks that the walk has not taken, and queue those that startReads has not reached.
	blockByKey             map[record.Key]*prefetchedBlock
	queue                  prefetchQueue
	activeCount, heldBytes int
	// isTaken is used only with skipsRepeats.
	isTaken map[record.Key]bool
}

type prefetchedBlock struct {
	key   record.Key
	codec uint64
	// order has the index of each link from the root, so that it sorts depth first.
	order string
	// isLast is true if the walk does not follow the block's links.
	isLast bool
	// isDone is nil until the read starts. data is nil after a failure.
	isDone chan struct{}
	data   []byte
}

func (b *prefetchedBlock) getCost() int { return minBlockCost + len(b.order) + len(b.data) }

// startPrefetcher returns s with a prefetcher for a depth-first walk below root. rootData is nil if the walk has yet to fetch root.
func (s Source) startPrefetcher(ctx context.Context, root cid.Cid, rootData []byte, options prefetchOptions) (_ Source, stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if s.FetchSmall != nil {
		s.prefetcher = &prefetcher{ctx: ctx, source: s, prefetchOptions: options, blockByKey: map[record.Key]*prefetchedBlock{}, isTaken: map[record.Key]bool{}}
		s.prefetcher.addChildren(&prefetchedBlock{codec: root.Type()}, rootData)
	}
	return s, stop
}

// fetchWithCodec is Fetch through the prefetcher, if there is one.
func (s Source) fetchWithCodec(ctx context.Context, key record.Key, codec uint64) ([]byte, error) {
	if s.prefetcher == nil || codec == cid.Raw {
		return s.Fetch(ctx, key)
	}
	block := s.prefetcher.takeBlock(key)
	if block == nil {
		block = &prefetchedBlock{codec: codec, isLast: !s.prefetcher.isRecursive}
	} else if block.data != nil {
		return block.data, nil
	}
	data, err := s.Fetch(ctx, key)
	s.prefetcher.addChildren(block, data)
	return data, err
}

// takeBlock waits for the read of key, which it starts if that is only queued. It returns nil if key was not queued.
func (p *prefetcher) takeBlock(key record.Key) *prefetchedBlock {
	p.mutex.Lock()
	if p.skipsRepeats {
		p.isTaken[key] = true
	}
	block := p.blockByKey[key]
	if delete(p.blockByKey, key); block == nil {
		p.mutex.Unlock()
		return nil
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

// addChildren queues the blocks that parent, whose content is data, links to, except raw ones.
func (p *prefetcher) addChildren(parent *prefetchedBlock, data []byte) {
	children := p.listChildren(parent, data)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, child := range children {
		if p.blockByKey[child.key] == nil && !p.isTaken[child.key] && len(p.queue)*child.getCost() < maxPrefetchedBytes {
			p.blockByKey[child.key] = child
			heap.Push(&p.queue, child)
		}
	}
	p.startReads()
}

// listChildren leaves a defect for the walk to report. It only scans a dag-pb block, because decoding takes most of a walk's time.
func (p *prefetcher) listChildren(parent *prefetchedBlock, data []byte) (children []*prefetchedBlock) {
	addChild := func(id cid.Cid, leadsToShard bool) {
		if key, err := ExtractKey(id); err == nil && id.Type() != cid.Raw {
			order := binary.BigEndian.AppendUint32([]byte(parent.order), uint32(len(children)))
			children = append(children, &prefetchedBlock{key: key, codec: id.Type(), order: string(order), isLast: !p.isRecursive && !leadsToShard})
		}
	}
	switch {
	case parent.isLast || len(parent.order) > orderIndexBytes*maxBlockDepth:
	case parent.codec == cid.DagProtobuf:
		metadata, err := unmarshalUnixFS(data)
		isShard := err == nil && metadata.GetType() == unixfs.THAMTShard
		for link := range iterateProtobufFields(data, linksFieldNumber) {
			if id, err := cid.Cast(findProtobufField(link, hashFieldNumber)); err == nil {
				addChild(id, isShard && len(findProtobufField(link, nameFieldNumber)) == shardIndexLength)
			}
		}
	case hasDataModelLinks(parent.codec):
		links, _ := decodeDataModelLinks(parent.codec, data)
		for _, link := range links {
			addChild(link.CID, false)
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
