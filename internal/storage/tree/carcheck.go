package tree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/boxo/ipld/unixfs/hamt"
	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// blockShape is what ImportCAR keeps of a block, to check at the end that the readers accept what its roots lead to.
type blockShape struct {
	// targets is the result of ListChildren, until the check has visited the block.
	targets []cid.Cid
	// byteCount is the size of the block.
	byteCount int32
	// At most one of file and directory is set. A raw block has neither.
	file      *fileShape
	directory *directoryShape
}

// fileShape describes a block of a file and, once children is nil, all the blocks below it.
type fileShape struct {
	size     int64
	children []fileChild
	// height is the number of links on the longest path.
	height int
	// pathBytes and maxOverheadBytes are the largest arguments of checkFileLimits in a read of the whole content, which ends with overheadBytes.
	pathBytes, maxOverheadBytes, overheadBytes int64
}

type directoryShape struct {
	block []byte
	// height is the number of names in the longest path, once isMeasured.
	height     int
	isMeasured bool
	// isListed is set once the block has been read as a part of any directory.
	isListed bool
}

func newFileShape(block []byte, node fileNode) *fileShape {
	overheadBytes := getOverheadBytes(len(block), len(node.data))
	shape := &fileShape{size: node.size, maxOverheadBytes: overheadBytes, overheadBytes: overheadBytes}
	if len(node.children) > 0 {
		shape.children, shape.pathBytes = node.children, getBlockCost(len(block))
	}
	return shape
}

// newBlockShape fails for a block that is malformed, or that is UnixFS and contradicts itself.
func newBlockShape(id cid.Cid, data []byte) (shape blockShape, err error) {
	shape.byteCount = int32(len(data))
	if shape.targets, err = ListChildren(id, data); err != nil || id.Type() != cid.DagProtobuf {
		return shape, err
	}
	switch metadata, err := decodeUnixFS(id, data); {
	case errors.Is(err, errSurplusBlockSizes):
		return shape, err
	case err != nil: // dag-pb need not be UnixFS.
	case isFileType(metadata):
		node, err := decodeFileNode(id, data)
		shape.file = newFileShape(data, node)
		return shape, err
	case metadata.GetType() == unixfs.TDirectory || metadata.GetType() == unixfs.THAMTShard:
		shape.directory = &directoryShape{block: data}
	}
	return shape, nil
}

var errIncompleteCAR = errors.New("the CAR file is truncated or partial")

// carChecker has the shape of each block of a CAR file.
type carChecker map[blockID]blockShape

func (c carChecker) getShape(id cid.Cid) (blockShape, error) {
	if data, isInline := GetInlineBlock(id); isInline {
		return newBlockShape(id, data)
	}
	block, err := newBlockID(id)
	shape, isPresent := c[block]
	if err == nil && !isPresent {
		err = fmt.Errorf("%w: %w: its root leads to block %s, which it lacks", ErrInvalid, errIncompleteCAR, id)
	}
	return shape, err
}

// checkRoots fails if roots lead to a missing block, or to a file or directory that Export would refuse.
func (c carChecker) checkRoots(ctx context.Context, roots []cid.Cid) error {
	for pending := slices.Clone(roots); len(pending) > 0; {
		id := pending[len(pending)-1]
		shape, err := c.getShape(id)
		switch {
		case err != nil:
		case shape.file != nil:
			_, err = c.measureFile(id, 0)
		case shape.directory != nil && !shape.directory.isListed:
			_, err = c.measureDirectory(ctx, id, 0)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		pending = append(pending[:len(pending)-1], shape.targets...)
		if block, err := newBlockID(id); err == nil {
			shape.targets = nil
			c[block] = shape
		}
	}
	return nil
}

// measureFile completes the shape of the block id, which is depth links below the root of a file.
func (c carChecker) measureFile(id cid.Cid, depth int) (fileShape, error) {
	shape, err := c.getShape(id)
	switch {
	case err != nil:
		return fileShape{}, err
	case id.Type() == cid.Raw:
		overheadBytes := getOverheadBytes(int(shape.byteCount), int(shape.byteCount))
		shape.file = &fileShape{size: int64(shape.byteCount), maxOverheadBytes: overheadBytes, overheadBytes: overheadBytes}
	case shape.file == nil:
		return fileShape{}, fmt.Errorf("%w: a file links to block %s, which is no part of a file", ErrInvalid, id)
	}
	file, ownBytes := shape.file, shape.file.pathBytes
	if depth+file.height > maxDepth {
		return fileShape{}, newDepthError(id)
	}
	for _, child := range file.children {
		below, err := c.measureFile(child.id, depth+1)
		if err == nil {
			file.height, file.pathBytes = max(file.height, below.height+1), max(file.pathBytes, ownBytes+below.pathBytes)
			file.maxOverheadBytes = max(file.maxOverheadBytes, file.overheadBytes+below.maxOverheadBytes)
			file.overheadBytes = max(file.overheadBytes+below.overheadBytes, math.MinInt64/4)
			err = cmp.Or(child.checkSize(below.size), checkFileLimits(id, file.pathBytes, file.maxOverheadBytes))
		}
		if err != nil {
			return fileShape{}, err
		}
	}
	file.children = nil
	return *file, nil
}

// measureDirectory returns the height of the entry id, which is depth names below a directory.
func (c carChecker) measureDirectory(ctx context.Context, id cid.Cid, depth int) (height int, err error) {
	shape, err := c.getShape(id)
	if err != nil {
		return 0, err
	}
	directory := cmp.Or(shape.directory, &directoryShape{isMeasured: true})
	if depth+directory.height > maxDepth {
		return 0, newDepthError(id)
	}
	if directory.isMeasured {
		return directory.height, nil
	}
	links, err := c.listDirectory(ctx, id)
	for index := 0; index < len(links) && err == nil; index++ {
		height, err = c.measureDirectory(ctx, links[index].CID, depth+1)
		directory.height = max(directory.height, height+1)
	}
	directory.isMeasured, directory.isListed = true, true
	return directory.height, err
}

// listDirectory lists the directory id as Export does. In a sharded one, it also looks up each name, as Resolve does.
func (c carChecker) listDirectory(ctx context.Context, id cid.Cid) ([]Link, error) {
	var mutex sync.Mutex // Protects isListed, because shards are read concurrently.
	entry, err := Resolve(ctx, func(_ context.Context, key record.Key) ([]byte, error) {
		mutex.Lock()
		defer mutex.Unlock()
		shape, isPresent := c[blockID{key, cid.DagProtobuf}]
		switch {
		case !isPresent:
			return nil, fmt.Errorf("%w: %w: it lacks this shard", ErrInvalid, errIncompleteCAR)
		case shape.directory == nil:
			return nil, fmt.Errorf("%w: the block is no shard", ErrInvalid)
		}
		shape.directory.isListed = true
		return shape.directory.block, nil
	}, id)
	if err != nil {
		return nil, err
	}
	links, err := entry.ListLinks(ctx, maxDirectoryBytes)
	if metadata, _ := decodeUnixFS(id, entry.node.RawData()); err != nil || metadata.GetType() != unixfs.THAMTShard {
		return links, err
	}
	shard, err := hamt.NewHamtFromDag(newBlockReader(entry.source, maxDirectoryBytes), entry.node)
	for index := 0; index < len(links) && err == nil; index++ {
		if _, err = shard.Find(ctx, links[index].Name); err != nil {
			err = fmt.Errorf("%w: directory %s lists %.300q, but its shards do not lead to that name: %w", ErrInvalid, id, links[index].Name, err)
		}
	}
	return links, err
}
