package tree

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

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
// that the file lacks, or to a file or directory that Export would refuse. It stores the roots last, and holds about 200 bytes for each block in memory.
func (i Importer) ImportCAR(ctx context.Context, content io.Reader) ([]cid.Cid, error) {
	var reader *car.BlockReader
	stream, err := newCARStream(content)
	if err == nil {
		reader, err = car.NewBlockReader(stream, car.MaxAllowedSectionSize(maxCARSectionBytes), car.MaxAllowedHeaderSize(record.MaxSize))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: read the header of the CAR file: %w", ErrInvalid, err)
	}
	if len(reader.Roots) == 0 {
		return nil, fmt.Errorf("%w: the CAR file has no root", ErrInvalid)
	}
	importer := carImporter{Importer: i, shapes: carChecker{}, rootBlocks: map[blockID][]byte{}}
	for _, root := range reader.Roots {
		if id, err := newBlockID(root); err == nil {
			importer.rootBlocks[id] = nil
		}
	}
	for index := 0; ctx.Err() == nil; index++ {
		sectionOffset := stream.offset
		block, err := reader.Next()
		if err == io.EOF { //nolint:errorlint // go-car returns it unwrapped at the end.
			if err := stream.checkEnd(sectionOffset); err != nil {
				return nil, err
			}
			return reader.Roots, importer.storeRoots(ctx, reader.Roots)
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
	shapes     carChecker
	rootBlocks map[blockID][]byte
}

func (i carImporter) addBlock(id cid.Cid, data []byte) error {
	if _, isInline := GetInlineBlock(id); isInline {
		return nil
	}
	block, err := newBlockID(id)
	if _, isRepeated := i.shapes[block]; err != nil || isRepeated {
		return err
	}
	if len(data) > record.MaxSize {
		return fmt.Errorf("%w: block %s has %d bytes, the limit is %d bytes", ErrInvalid, id, len(data), record.MaxSize)
	}
	if i.shapes[block], err = newBlockShape(id, data); err != nil {
		return err
	}
	if _, isRoot := i.rootBlocks[block]; isRoot {
		i.rootBlocks[block] = data
		return nil
	}
	return i.Store(id, record.Record{Key: block.key, Data: data})
}

func (i carImporter) storeRoots(ctx context.Context, roots []cid.Cid) error {
	if err := i.shapes.checkRoots(ctx, roots); err != nil {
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

// carStream tells the end of a CAR file from a truncation, for both of which go-car can return io.EOF. It also hides the Seek of a pipe, which go-car would call.
type carStream struct {
	buffer *bufio.Reader
	offset uint64
	// dataEnd is the offset at which the blocks of a file of version 2 end, or 0.
	dataEnd uint64
}

func newCARStream(content io.Reader) (*carStream, error) {
	buffer, header := bufio.NewReaderSize(content, carBufferBytes), car.Header{}
	start, err := buffer.Peek(car.PragmaSize + car.HeaderSize)
	if encoded, isVersion2 := bytes.CutPrefix(start, car.Pragma); isVersion2 {
		_, err = header.ReadFrom(bytes.NewReader(encoded))
	} else if errors.Is(err, io.EOF) { // A file of version 1 can be shorter.
		err = nil
	}
	return &carStream{buffer: buffer, dataEnd: header.DataOffset + header.DataSize}, err
}

func (s *carStream) Read(destination []byte) (int, error) {
	count, err := s.buffer.Read(destination)
	s.offset += uint64(count)
	return count, err
}

// checkEnd fails unless the stream has ended at sectionOffset, where the next block would start.
func (s *carStream) checkEnd(sectionOffset uint64) error {
	if s.offset != sectionOffset || s.offset < s.dataEnd {
		return fmt.Errorf("%w: %w: it ends after %d bytes, before the end of a block", ErrInvalid, errIncompleteCAR, s.offset)
	}
	return nil
}
