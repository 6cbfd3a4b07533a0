package tree

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/ipfs/go-cid"
)

// File reads a stored file. It returns exactly the declared number of bytes or an error, and checks each block that it reads against
// the size that its parent declares. It holds the blocks on the path from the root, and at most fetchConcurrency others.
type File struct {
	// SectionReader makes seeking free: blocks are fetched only by a read.
	*io.SectionReader
	io.Closer
}

// Open returns a reader of an entry of KindFile, which is not safe for concurrent use.
func (e Entry) Open(ctx context.Context) (*File, error) {
	cursor := &fileCursor{source: e.source}
	cursor.ctx, cursor.cancel = context.WithCancel(ctx)
	err := cursor.pushBlock(fileChild{e.CID, e.Size}, e.node.RawData())
	cursor.rootOverheadBytes = cursor.overheadBytes
	if err == nil && e.Size == 0 { // No read will reach the blocks.
		err = cursor.checkRemainingBlocks()
	}
	if err != nil {
		cursor.cancel()
		return nil, err
	}
	return &File{io.NewSectionReader(cursor, 0, e.Size), cursor}, nil
}

// getBlockCost returns what a block of blockBytes counts as, towards the limits of maxBufferedBytes.
func getBlockCost(blockBytes int) int64 { return int64(max(blockBytes, minBlockCost)) }

// getOverheadBytes returns the cost of a file's block, less a credit for the dataBytes of content in it. The credit also covers the blocks above it.
func getOverheadBytes(blockBytes, dataBytes int) int64 {
	if dataBytes == 0 {
		return getBlockCost(blockBytes)
	}
	return getBlockCost(blockBytes) - 2*int64(dataBytes+minBlockCost)
}

// checkFileLimits bounds the memory and the work of reading a file, at the block id. pathBytes is the cost of the blocks with links
// on one path, and overheadBytes the sum of getOverheadBytes of the blocks read.
func checkFileLimits(id cid.Cid, pathBytes, overheadBytes int64) error {
	switch {
	case pathBytes > maxBufferedBytes:
		return fmt.Errorf("%w: the nested blocks of a file, at %s, exceed the limit of %d bytes", ErrInvalid, id, maxBufferedBytes)
	case overheadBytes > maxBufferedBytes:
		return fmt.Errorf("%w: the blocks of a file, at %s, exceed its content by more than the limit of %d bytes", ErrInvalid, id, maxBufferedBytes)
	}
	return nil
}

// fileFrame is a block on the path from a file's root to the current block.
type fileFrame struct {
	fileNode
	// nextIndex is the next child to read. ahead has the started fetches of the children from nextIndex on.
	nextIndex int
	ahead     []chan fetchedChild
	// endOffset is where the block's content ends in the file.
	endOffset int64
	// pathBytes is as in checkFileLimits, down to this block. reservedBytes is what the block holds of the budget.
	pathBytes     int64
	reservedBytes int
}

type fetchedChild struct {
	block []byte
	err   error
}

// fileCursor is an io.ReaderAt that keeps its read-ahead while the offsets are consecutive.
type fileCursor struct {
	ctx    context.Context
	cancel context.CancelFunc
	source Source
	// frames starts with the root.
	frames []fileFrame
	// data is the content that the current block has itself, and starts at dataOffset of the file.
	data       []byte
	dataOffset int64
	// overheadBytes is as in checkFileLimits, since the last restart. It starts at rootOverheadBytes.
	overheadBytes, rootOverheadBytes int64
	// maxLeafSize is the largest content of a block without links so far.
	maxLeafSize int64
	// aheadCount counts the fetches in frames, and the abandoned ones that are still in progress.
	aheadCount atomic.Int64
}

func (c *fileCursor) Close() error {
	c.cancel()
	return nil
}

// ReadAt needs a range within the file, as io.SectionReader ensures.
func (c *fileCursor) ReadAt(destination []byte, offset int64) (count int, err error) {
	if offset < c.dataOffset || offset > c.getDataEnd() {
		c.restart()
	}
	for count < len(destination) && err == nil {
		if next := offset + int64(count); next < c.getDataEnd() {
			count += copy(destination[count:], c.data[next-c.dataOffset:])
		} else if isRead, readErr := c.readNextBlock(next); !isRead {
			err = cmp.Or(readErr, io.ErrUnexpectedEOF) // The checks of the sizes rule out an early end.
		}
	}
	if err == nil && offset+int64(count) == c.frames[0].size {
		if err = c.checkRemainingBlocks(); err != nil {
			count = 0 // A caller that has every byte may ignore the error.
		}
	}
	if err != nil {
		c.restart()
	}
	return count, err
}

func (c *fileCursor) getDataEnd() int64 { return c.dataOffset + int64(len(c.data)) }

// checkRemainingBlocks reads the blocks after the last byte, which must be empty.
func (c *fileCursor) checkRemainingBlocks() error {
	for {
		if isRead, err := c.readNextBlock(c.frames[0].size); !isRead {
			return err
		}
	}
}

// restart makes the root the current block, and abandons the read-ahead.
func (c *fileCursor) restart() {
	for len(c.frames) > 1 {
		c.popFrame()
	}
	root := &c.frames[0]
	c.abandonFetches(root, len(root.ahead))
	root.nextIndex, c.data, c.dataOffset, c.overheadBytes = 0, root.data, 0, c.rootOverheadBytes
}

func (c *fileCursor) popFrame() {
	frame := &c.frames[len(c.frames)-1]
	c.abandonFetches(frame, len(frame.ahead))
	c.source.releaseBytes(frame.reservedBytes)
	*frame, c.frames = fileFrame{}, c.frames[:len(c.frames)-1]
}

// abandonFetches drops the first count fetches of frame.
func (c *fileCursor) abandonFetches(frame *fileFrame, count int) {
	for _, fetched := range frame.ahead[:count] {
		go func() {
			<-fetched
			c.aheadCount.Add(-1)
		}()
	}
	frame.ahead = frame.ahead[count:]
}

// readNextBlock moves to the next block in depth-first order, skipping the children that end before offset. It returns false after the last block.
func (c *fileCursor) readNextBlock(offset int64) (isRead bool, err error) {
	for childOffset := c.getDataEnd(); ; {
		frame := &c.frames[len(c.frames)-1]
		if frame.nextIndex == len(frame.children) {
			if frame.sizeErr != nil && childOffset != frame.endOffset {
				return false, frame.sizeErr
			}
			if len(c.frames) == 1 {
				return false, nil
			}
			c.popFrame()
			continue
		}
		child := frame.children[frame.nextIndex]
		if child.size != unknownSize && childOffset < offset && childOffset+child.size <= offset {
			c.abandonFetches(frame, min(len(frame.ahead), 1))
			frame.nextIndex, childOffset = frame.nextIndex+1, childOffset+child.size
			continue
		}
		c.data, c.dataOffset = nil, childOffset
		block, err := c.fetchNextChild(frame)
		if err == nil {
			err = c.pushBlock(child, block)
		}
		if child.size == unknownSize && len(c.data) > 0 && c.getDataEnd() <= offset { // Content that is only skipped earns no credit.
			c.overheadBytes += getBlockCost(len(block)) - getOverheadBytes(len(block), len(c.data))
		}
		return err == nil, err
	}
}

// fetchNextChild returns the block of the next child of frame, which is the last of frames.
func (c *fileCursor) fetchNextChild(frame *fileFrame) ([]byte, error) {
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	maxAheadCount := min(c.source.limitReadAhead(int(c.aheadCount.Load())), fetchConcurrency)
	if len(frame.ahead) == 0 {
		c.startFetch(frame)
	}
	c.readAhead(maxAheadCount)
	fetched := <-frame.ahead[0]
	frame.nextIndex, frame.ahead[0], frame.ahead = frame.nextIndex+1, nil, frame.ahead[1:]
	c.aheadCount.Add(-1)
	return fetched.block, fetched.err
}

// readAhead starts the fetches of the next children in the file's order. It stops after one that probably has links, whose children precede the rest.
func (c *fileCursor) readAhead(maxCount int) {
	for depth := len(c.frames) - 1; depth >= max(len(c.frames)-2, 0); depth-- {
		frame := &c.frames[depth]
		for index, child := range frame.children[frame.nextIndex:] {
			if index == len(frame.ahead) {
				if c.aheadCount.Load() >= int64(maxCount) {
					return
				}
				c.startFetch(frame)
			}
			if child.id.Type() != cid.Raw && child.size > c.maxLeafSize {
				return
			}
		}
	}
}

// startFetch fetches the first child of frame that has no fetch yet.
func (c *fileCursor) startFetch(frame *fileFrame) {
	id, fetched := frame.children[frame.nextIndex+len(frame.ahead)].id, make(chan fetchedChild, 1)
	frame.ahead = append(frame.ahead, fetched)
	c.aheadCount.Add(1)
	go func() {
		block, err := c.source.fetchBlock(c.ctx, id)
		fetched <- fetchedChild{block, err}
	}()
}

// pushBlock makes block, the content of child, the current one. After an error, the caller must restart.
func (c *fileCursor) pushBlock(child fileChild, block []byte) error {
	reservedBytes := estimateDecodedBytes(child.id, block)
	if err := c.source.reserveBytes(reservedBytes); err != nil {
		return fmt.Errorf("decode block %s: %w", child.id, err)
	}
	node, err := decodeSequentialFileNode(child.id, block)
	frame := fileFrame{fileNode: node, endOffset: c.dataOffset + node.size, reservedBytes: reservedBytes}
	if len(c.frames) > 0 {
		parent := &c.frames[len(c.frames)-1]
		if frame.pathBytes = parent.pathBytes; err == nil && node.size > parent.endOffset-c.dataOffset {
			err = parent.sizeErr
		}
	}
	if len(node.children) > 0 {
		frame.pathBytes += getBlockCost(len(block))
	} else {
		c.maxLeafSize = max(c.maxLeafSize, node.size)
	}
	c.frames, c.data, c.overheadBytes = append(c.frames, frame), node.data, c.overheadBytes+getOverheadBytes(len(block), len(node.data))
	if err == nil {
		err = child.checkSize(node.size)
	}
	if err == nil {
		err = checkFileLimits(child.id, frame.pathBytes, c.overheadBytes)
	}
	return err
}
