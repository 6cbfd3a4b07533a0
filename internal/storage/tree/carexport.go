package tree

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	car "github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
)

const (
	carBufferBytes = 64 << 10
	// indexedBlockBytes is the memory of go-car's index for each block. Charging every visit also ends a tree that repeats its subtrees.
	indexedBlockBytes = 192
	// dataModelExpansion bounds the memory of a dag-cbor or dag-json block and its links, as a multiple of its size.
	dataModelExpansion = 10
	// maxBlockDepth bounds the prefetcher. It allows a sharded directory and a file of several levels at each of maxDepth levels.
	maxBlockDepth = 8 * maxDepth
)

// Scope selects the blocks below the end of a path, as "dag-scope" does in the IPFS Trustless Gateway specification.
type Scope string

// The scopes.
const (
	// ScopeAll is every block that the entry leads to.
	ScopeAll Scope = "all"
	// ScopeEntity is a whole file, or a directory without its entries.
	ScopeEntity Scope = "entity"
	ScopeBlock  Scope = "block"
)

// ByteRange is the offsets First to Last of a file, both included. A negative one counts from the end.
type ByteRange struct{ First, Last int64 }

// WholeFile is the range of every byte.
var WholeFile = ByteRange{0, -1}

// unboundedRange is WholeFile without an offset that depends on the file's size.
var unboundedRange = ByteRange{0, math.MaxInt64}

// CAROptions selects the blocks of a CAR file.
type CAROptions struct {
	Scope Scope
	// Range applies to a file with ScopeEntity.
	Range ByteRange
	// HasDuplicates repeats a block at each link to it.
	HasDuplicates bool
	// HasPathBlocks adds the blocks that lead from the root to the entry.
	HasPathBlocks bool
}

// CAR is an entry whose root block has been read, and which can be written as a CAR file.
type CAR struct {
	source  Source
	options CAROptions
	// blocks has those of the path, and last that of the entry.
	blocks []carBlock
	output storage.WritableCar
	queue  carQueue
	paths  pathChecker
	// frames has the blocks on the current path that have links left to write. A DAG may be too deep for recursion.
	frames []carFrame
}

// carFrame has the selected links of a block, from nextIndex on.
type carFrame struct {
	links     []Link
	nextIndex int
	// writeChild is as in writeBlockAndLinks.
	writeChild func(int, carBlock) error
	// pathLength and indexLength are those of the block, for CAR.paths.
	pathLength, indexLength int
	reservedBytes           int
}

type carBlock struct {
	id   cid.Cid
	data []byte
	// pathLength identifies the path of the block's entry in CAR.paths.
	pathLength int
}

// OpenCAR resolves the entry that names lead to from root. The entry need not be UnixFS.
func (s Source) OpenCAR(ctx context.Context, root cid.Cid, names []string, options CAROptions) (*CAR, error) {
	c, id := &CAR{source: s, options: options, paths: pathChecker{check: s.CheckPath}}, root
	pathLength, err := c.paths.checkNames(names)
	if err != nil {
		return nil, err
	}
	if len(names) > 0 {
		var mutex sync.Mutex
		recorder := s
		recorder.observeBlock = func(id cid.Cid, data []byte) error {
			mutex.Lock()
			defer mutex.Unlock()
			c.blocks = append(c.blocks, carBlock{id: id, data: data})
			return s.reserveBytes(len(data))
		}
		if id, err = recorder.ResolveCID(ctx, root, names...); err != nil {
			return nil, err
		}
		c.blocks = slices.DeleteFunc(c.blocks, func(block carBlock) bool { return block.id == id || !options.HasPathBlocks })
	}
	data, err := s.fetchBlock(ctx, id)
	c.blocks = append(c.blocks, carBlock{id: id, data: data, pathLength: pathLength})
	if err == nil && options.Scope == ScopeAll {
		var reservedBytes int
		_, reservedBytes, err = c.listLinks(c.blocks[len(c.blocks)-1]) // A malformed root fails before the first byte.
		s.releaseBytes(reservedBytes)
	}
	return c, err
}

// GetRoot returns the CID of the entry, which is the root in the header.
func (c *CAR) GetRoot() cid.Cid { return c.blocks[len(c.blocks)-1].id }

// Write writes a CAR file of version 1, with the blocks in depth-first order. It may be called once.
// What it reserves of the source's budget is the caller's to release.
func (c *CAR) Write(ctx context.Context, destination io.Writer) (err error) {
	buffer := bufio.NewWriterSize(destination, carBufferBytes)
	c.output, err = storage.NewWritable(buffer, []cid.Cid{c.GetRoot()},
		car.WriteAsCarV1(true), car.UseWholeCIDs(true), car.AllowDuplicatePuts(c.options.HasDuplicates))
	if err != nil {
		return err
	}
	last := len(c.blocks) - 1
	if c.options.Scope == ScopeAll {
		var stop func()
		c.source, stop = c.source.startPrefetcher(ctx, c.blocks[last].id, c.blocks[last].data, prefetchOptions{isRecursive: true, skipsRepeats: !c.options.HasDuplicates})
		defer stop()
	}
	c.queue = carQueue{source: c.source, write: c.writeBlock, isQueued: map[cid.Cid]bool{}}
	for _, block := range c.blocks[:last] {
		if err := c.writeBlock(ctx, block); err != nil {
			return err
		}
	}
	switch c.options.Scope {
	case ScopeAll:
		err = c.writeAll(ctx, c.blocks[last])
	case ScopeEntity:
		err = c.writeEntity(ctx, c.blocks[last])
	default:
		err = c.writeBlock(ctx, c.blocks[last])
	}
	for err == nil && len(c.frames) > 0 {
		err = c.writeNextLink(ctx)
	}
	if err == nil {
		err = c.queue.writeUntil(ctx, 0)
	}
	if err != nil {
		return err
	}
	return buffer.Flush()
}

func (c *CAR) writeBlock(ctx context.Context, block carBlock) error {
	if err := errors.Join(ctx.Err(), c.source.reserveBytes(indexedBlockBytes)); err != nil {
		return err
	}
	return c.output.Put(ctx, block.id.KeyString(), block.data)
}

// listLinks returns the links of block, and the bytes that it has reserved for them.
func (c *CAR) listLinks(block carBlock) (links []Link, reservedBytes int, err error) {
	reservedBytes = estimateDecodedBytes(block.id, block.data)
	if hasDataModelLinks(block.id.Type()) {
		reservedBytes = dataModelExpansion * len(block.data)
	} else if block.id.Type() == cid.DagProtobuf && reservedBytes > 0 {
		reservedBytes += len(block.data)
	}
	if err := c.source.reserveBytes(reservedBytes); err != nil {
		return nil, 0, err
	}
	links, err = decodeLinks(block.id, block.data)
	return links, reservedBytes, err
}

// writeBlockAndLinks queues block, and leaves the links that selectLinks returns to writeNextLink. That passes each one that is not raw
// to writeChild, with its index there.
func (c *CAR) writeBlockAndLinks(ctx context.Context, block carBlock, selectLinks func([]Link) []Link, writeChild func(int, carBlock) error) error {
	links, reservedBytes, err := c.listLinks(block)
	if err == nil {
		err = c.queue.addBlock(ctx, block)
	}
	if err == nil {
		links = selectLinks(links)
	}
	if err != nil || len(links) == 0 {
		c.source.releaseBytes(reservedBytes)
		return err
	}
	c.frames = append(c.frames, carFrame{
		links: links, writeChild: writeChild, pathLength: block.pathLength, indexLength: c.paths.getIndexLength(block), reservedBytes: reservedBytes,
	})
	return nil
}

// writeNextLink follows the next link of the last frame. It removes the frame before its last link, so a chain takes no memory for its depth.
func (c *CAR) writeNextLink(ctx context.Context) (err error) {
	last := len(c.frames) - 1
	frame := c.frames[last]
	if c.frames[last].nextIndex++; frame.nextIndex == len(frame.links)-1 {
		c.frames = slices.Delete(c.frames, last, last+1)
		defer c.source.releaseBytes(frame.reservedBytes)
	}
	link := frame.links[frame.nextIndex]
	child := carBlock{id: link.CID}
	switch child.pathLength, err = c.paths.checkName(frame.pathLength, link.Name[min(frame.indexLength, len(link.Name)):]); {
	case err != nil || c.isRepeated(ctx, child.id):
		return err
	case child.id.Type() == cid.Raw:
		return c.queue.addRawLink(ctx, link)
	}
	if child.data, err = c.source.fetchBlock(ctx, child.id); err != nil {
		return err
	}
	return frame.writeChild(frame.nextIndex, child)
}

// isRepeated reports whether the file needs nothing more at and below the block id. With another scope, it may need other children than before.
func (c *CAR) isRepeated(ctx context.Context, id cid.Cid) bool {
	if _, isInline := GetInlineBlock(id); isInline || c.options.HasDuplicates || c.options.Scope != ScopeAll {
		return false
	}
	isWritten, _ := c.output.Has(ctx, id.KeyString()) // It fails only for a malformed CID.
	return isWritten || c.queue.isQueued[id]
}

func (c *CAR) writeAll(ctx context.Context, block carBlock) error {
	return c.writeBlockAndLinks(ctx, block,
		func(links []Link) []Link { return links }, func(_ int, child carBlock) error { return c.writeAll(ctx, child) })
}

func (c *CAR) writeEntity(ctx context.Context, block carBlock) error {
	switch metadata, err := decodeUnixFS(block.id, block.data); {
	case errors.Is(err, errSurplusBlockSizes): // It may be a file.
		return c.writeAll(ctx, block)
	case err != nil: // A block of another format is an entity by itself.
	case metadata.GetType() == unixfs.THAMTShard:
		return c.writeShard(ctx, block, getShardIndexLength(metadata.GetFanout()))
	case isFileType(metadata):
		size, err := getFileSize(block.id, metadata)
		if err != nil {
			return err
		}
		first, last := c.options.Range.First, c.options.Range.Last
		if first < 0 {
			first = max(size+first, 0)
		}
		if last < 0 {
			last += size
		}
		return c.writeFileRange(ctx, block, ByteRange{first, last})
	}
	return c.writeBlock(ctx, block)
}

// writeShard follows the links whose name is only an index of indexLength digits. The others are entries.
func (c *CAR) writeShard(ctx context.Context, block carBlock, indexLength int) error {
	return c.writeBlockAndLinks(ctx, block,
		func(links []Link) []Link {
			return slices.DeleteFunc(links, func(link Link) bool { return len(link.Name) != indexLength })
		},
		func(_ int, child carBlock) error { return c.writeShard(ctx, child, indexLength) })
}

// writeFileRange writes block, and the blocks below it that have bytes of the range selected, whose offsets are relative to block.
// A child within selected, or at an unknown offset, is written whole, whatever sizes are declared.
func (c *CAR) writeFileRange(ctx context.Context, block carBlock, selected ByteRange) error {
	metadata, err := decodeFileMetadata(block.id, block.data)
	if err != nil {
		return err
	}
	var childRanges []ByteRange
	return c.writeBlockAndLinks(ctx, block, func(links []Link) (overlapping []Link) {
		if selected == unboundedRange || checkBlockSizes(block.id, metadata, len(links)) != nil {
			childRanges = slices.Repeat([]ByteRange{unboundedRange}, len(links))
			return links
		}
		offset := int64(len(metadata.GetData()))
		for index, size := range metadata.GetBlocksizes() {
			end := offset + int64(min(size, uint64(math.MaxInt64-offset)))
			if selected.First <= offset && end-1 <= selected.Last {
				overlapping, childRanges = append(overlapping, links[index]), append(childRanges, unboundedRange)
			} else if offset <= selected.Last && end > selected.First && selected.First <= selected.Last {
				overlapping, childRanges = append(overlapping, links[index]), append(childRanges, ByteRange{selected.First - offset, selected.Last - offset})
			}
			offset = end
		}
		return overlapping
	}, func(index int, child carBlock) error { return c.writeFileRange(ctx, child, childRanges[index]) })
}
