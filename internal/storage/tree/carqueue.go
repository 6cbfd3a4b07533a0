package tree

import (
	"context"
	"errors"

	"github.com/ipfs/go-cid"
)

// carQueue has the next blocks of a CAR file, in order, so that raw blocks are read concurrently across files and directories.
type carQueue struct {
	source Source
	write  func(context.Context, carBlock) error
	blocks []queuedBlock
	// isQueued has the CIDs of blocks, and usedSlots the sum of their slotCount.
	isQueued  map[cid.Cid]bool
	usedSlots int
}

type queuedBlock struct {
	id        cid.Cid
	slotCount int
	// fetched receives one result.
	fetched chan fetchResult
}

type fetchResult struct {
	data []byte
	err  error
}

// A carQueue has SmallFetchConcurrency slots. They hold largeAheadCount large blocks or, without Source.FetchSmall, fetchConcurrency of any size.
const largeAheadCount = 32

// reserveBlock writes blocks until there is room for the block id, and appends it.
func (q *carQueue) reserveBlock(ctx context.Context, id cid.Cid, isSmall bool) (fetched chan<- fetchResult, err error) {
	block := queuedBlock{id: id, slotCount: 1, fetched: make(chan fetchResult, 1)}
	if q.source.FetchSmall == nil {
		block.slotCount = SmallFetchConcurrency / fetchConcurrency
	} else if !isSmall {
		block.slotCount = SmallFetchConcurrency / largeAheadCount
	}
	if err := q.writeUntil(ctx, SmallFetchConcurrency-block.slotCount); err != nil {
		return nil, err
	}
	for len(q.blocks) >= q.source.limitReadAhead(len(q.blocks)) {
		if err := q.writeUntil(ctx, q.usedSlots-1); err != nil {
			return nil, err
		}
	}
	q.blocks, q.isQueued[id], q.usedSlots = append(q.blocks, block), true, q.usedSlots+block.slotCount
	return block.fetched, nil
}

// addBlock queues a block that has been read.
func (q *carQueue) addBlock(ctx context.Context, block carBlock) error {
	fetched, err := q.reserveBlock(ctx, block.id, len(block.data) <= SmallBlockBytes)
	if err == nil {
		fetched <- fetchResult{data: block.data}
	}
	return err
}

// addRawLink queues the raw block at link, and starts to read it.
func (q *carQueue) addRawLink(ctx context.Context, link Link) error {
	isSmall := q.source.FetchSmall != nil && link.isSmallFile()
	fetched, err := q.reserveBlock(ctx, link.CID, isSmall)
	if err != nil {
		return err
	}
	go func() {
		var result fetchResult
		if !isSmall {
			result.data, result.err = q.source.fetchBlock(ctx, link.CID)
		} else if data, isFetched := q.source.fetchSmall(ctx, link.CID); isFetched {
			result.data = data
		} else {
			result.err = errNotFetched
		}
		fetched <- result
	}()
	return nil
}

var errNotFetched = errors.New("the block was not read ahead")

// writeUntil writes the first blocks until the others take at most maxSlots.
func (q *carQueue) writeUntil(ctx context.Context, maxSlots int) error {
	for q.usedSlots > maxSlots {
		first := q.blocks[0]
		result := <-first.fetched
		if errors.Is(result.err, errNotFetched) {
			result.data, result.err = q.source.fetchBlock(ctx, first.id)
		}
		if result.err == nil {
			result.err = q.write(ctx, carBlock{id: first.id, data: result.data})
		}
		if result.err != nil {
			return result.err
		}
		q.blocks, q.usedSlots = q.blocks[1:], q.usedSlots-first.slotCount
		delete(q.isQueued, first.id)
	}
	return nil
}
