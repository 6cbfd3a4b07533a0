package tree

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ipfs/go-cid"
	car "github.com/ipld/go-car/v2"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// maxCARSectionBytes is the largest record with a CID.
const maxCARSectionBytes = record.MaxSize + 128

// blockID identifies a block whatever the version of its CID.
type blockID struct {
	key   record.Key
	codec uint64
}

// ImportCAR verifies and stores each block of a CAR file of version 1 or 2, and returns its roots. It fails if a root leads to a block
// that the file lacks. It stores the roots last, and holds about 150 bytes for each block in memory.
func (i Importer) ImportCAR(ctx context.Context, content io.Reader) ([]cid.Cid, error) {
	// The buffer also hides the Seek of a pipe, which go-car would call.
	reader, err := car.NewBlockReader(bufio.NewReaderSize(content, carBufferBytes),
		car.MaxAllowedSectionSize(maxCARSectionBytes), car.MaxAllowedHeaderSize(record.MaxSize))
	if err != nil {
		return nil, fmt.Errorf("%w: read the header of the CAR file: %w", ErrInvalid, err)
	}
	if len(reader.Roots) == 0 {
		return nil, fmt.Errorf("%w: the CAR file has no root", ErrInvalid)
	}
	importer := carImporter{Importer: i, linksByBlock: map[blockID][]cid.Cid{}, rootBlocks: map[blockID][]byte{}}
	for _, root := range reader.Roots {
		if id, err := newBlockID(root); err == nil {
			importer.rootBlocks[id] = nil
		}
	}
	for index := 0; ctx.Err() == nil; index++ {
		block, err := reader.Next()
		if err == io.EOF { //nolint:errorlint // go-car returns it unwrapped at the end.
			return reader.Roots, importer.storeRoots(reader.Roots)
		} else if err != nil {
			return nil, fmt.Errorf("%w: read block %d of the CAR file, which may have up to %d bytes: %w", ErrInvalid, index, record.MaxSize, err)
		}
		if err := importer.addBlock(block.Cid(), block.RawData()); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

func newBlockID(id cid.Cid) (blockID, error) {
	key, err := ExtractKey(id)
	return blockID{key, id.Type()}, err
}

type carImporter struct {
	Importer
	linksByBlock map[blockID][]cid.Cid
	rootBlocks   map[blockID][]byte
}

func (i carImporter) addBlock(id cid.Cid, data []byte) error {
	if _, isInline := getInlineBlock(id); isInline {
		return nil
	}
	block, err := newBlockID(id)
	if _, isRepeated := i.linksByBlock[block]; err != nil || isRepeated {
		return err
	}
	if len(data) > record.MaxSize {
		return fmt.Errorf("%w: block %s has %d bytes, the limit is %d bytes", ErrInvalid, id, len(data), record.MaxSize)
	}
	if i.linksByBlock[block], err = ListChildren(id, data); err != nil {
		return err
	}
	if _, isRoot := i.rootBlocks[block]; isRoot {
		i.rootBlocks[block] = data
		return nil
	}
	return i.Store(id, record.Record{Key: block.key, Data: data})
}

func (i carImporter) storeRoots(roots []cid.Cid) error {
	if err := i.checkComplete(roots); err != nil {
		return err
	}
	if err := i.startRoot(); err != nil {
		return err
	}
	for _, root := range roots {
		if block, err := newBlockID(root); err == nil {
			if err := i.Store(root, record.Record{Key: block.key, Data: i.rootBlocks[block]}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i carImporter) checkComplete(roots []cid.Cid) error {
	for pending := slices.Clone(roots); len(pending) > 0; {
		id := pending[len(pending)-1]
		targets, err := i.takeTargets(id)
		if err != nil {
			return err
		}
		pending = append(pending[:len(pending)-1], targets...)
	}
	return nil
}

var errIncompleteCAR = errors.New("the CAR file is truncated or partial")

// takeTargets returns what the block id links to, or nothing if it has done so before.
func (i carImporter) takeTargets(id cid.Cid) ([]cid.Cid, error) {
	if data, isInline := getInlineBlock(id); isInline {
		return ListChildren(id, data)
	}
	block, err := newBlockID(id)
	if err != nil {
		return nil, err
	}
	targets, isPresent := i.linksByBlock[block]
	if !isPresent {
		return nil, fmt.Errorf("%w: %w: its root leads to block %s, which it lacks", ErrInvalid, errIncompleteCAR, id)
	}
	i.linksByBlock[block] = nil
	return targets, nil
}
