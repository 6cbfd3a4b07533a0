package tree

import (
	"context"
	"fmt"
	"io"

	unixfsio "github.com/ipfs/boxo/ipld/unixfs/io"
)

// File reads a stored file. It returns exactly the declared number of bytes or an error.
type File struct {
	// SectionReader makes seeking free: blocks are fetched only by a read.
	*io.SectionReader
	io.Closer
}

// Open returns a reader of an entry of KindFile, which is not safe for concurrent use.
func (e Entry) Open(ctx context.Context) (*File, error) {
	service, err := e.newBlockReader(maxBufferedBytes)
	if err != nil {
		return nil, err
	}
	reader, err := unixfsio.NewDagReader(ctx, e.node, service)
	if err != nil {
		return nil, fmt.Errorf("%w: open file %s: %w", ErrInvalid, e.CID, err)
	}
	return &File{io.NewSectionReader(&fileCursor{entry: e, service: service, reader: reader}, 0, e.Size), reader}, nil
}

// fileCursor is an io.ReaderAt that keeps its read-ahead while the offsets are consecutive.
type fileCursor struct {
	entry   Entry
	service *blockService
	reader  unixfsio.DagReader
	offset  int64
}

func (c *fileCursor) ReadAt(destination []byte, offset int64) (int, error) {
	if offset != c.offset {
		c.service.allowance.Store(maxBufferedBytes) // A seek discards the read-ahead.
		if _, err := c.reader.Seek(offset, io.SeekStart); err != nil {
			return 0, fmt.Errorf("seek to offset %d of file %s: %w", offset, c.entry.CID, err)
		}
	}
	count, err := io.ReadFull(c.reader, destination)
	c.offset = offset + int64(count)
	// The extra 1/64 covers the interior blocks, which are about 1/5,000 of an imported file.
	c.service.allowance.Add(int64(count + count/64))
	c.service.releaseDecoded(count / 64)
	// A failed fetch may wrap io.EOF, so only the unwrapped values mean the end of the blocks.
	if err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // See above.
		err = fmt.Errorf("%w: file %s ends after %d bytes, but declares %d", ErrInvalid, c.entry.CID, c.offset, c.entry.Size)
	}
	return count, err
}
