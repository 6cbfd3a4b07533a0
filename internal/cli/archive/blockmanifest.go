package archive

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// blockManifest collects the lines of an import's manifest, and writes them only once the import has succeeded: Check would pass a partial one.
// A nil value discards them.
type blockManifest struct {
	path string
	// existing, unless nil, is the file that path had at the start. The reader of a named pipe ends when it is closed.
	existing *os.File
	// spool has no name, so it is no part of the input, and a kill leaves nothing behind.
	spool  *os.File
	buffer *bufio.Writer
}

// openBlockManifest returns nil if path is empty. It fails if path is the input, or has content other than an earlier block manifest.
func openBlockManifest(path, inputPath string) (_ *blockManifest, err error) {
	if path == "" {
		return nil, nil
	}
	if err := outputfile.CheckOverwrite(path, isBlockManifest); err != nil {
		return nil, err
	}
	if isInput(path, inputPath) {
		return nil, fmt.Errorf("%q is the input, and is not replaced", path)
	}
	m := &blockManifest{path: path}
	if m.existing, err = os.OpenFile(path, os.O_WRONLY, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if m.spool, err = os.CreateTemp(filepath.Dir(path), outputfile.TemporaryPrefix); err != nil && m.existing != nil {
		m.spool, err = os.CreateTemp("", outputfile.TemporaryPrefix)
	}
	if err == nil {
		err = os.Remove(m.spool.Name())
	}
	if err != nil {
		m.close()
		return nil, err
	}
	m.buffer = bufio.NewWriter(m.spool)
	return m, nil
}

// isInput reports whether path is the regular file that inputPath selects.
func isInput(path, inputPath string) bool {
	input, inputErr := os.Stat(inputPath)
	if inputPath == stdinPath {
		input, inputErr = os.Stdin.Stat()
	}
	info, err := os.Stat(path)
	return err == nil && inputErr == nil && info.Mode().IsRegular() && os.SameFile(info, input)
}

// isBlockManifest reports whether content has only lines that addEntry writes: a key, and a CID with that digest.
func isBlockManifest(content io.Reader) bool {
	lines := bufio.NewScanner(content)
	for lines.Scan() {
		_, name, _ := strings.Cut(lines.Text(), "  ")
		if key, err := parseBlockName(name); err != nil || (manifest.Entry{Key: key, Name: name}).String() != lines.Text() {
			return false
		}
	}
	return lines.Err() == nil
}

// parseBlockName returns the key of the block that a block manifest lists under name.
func parseBlockName(name string) (record.Key, error) {
	id, err := cid.Decode(name)
	if err != nil {
		return record.Key{}, err
	}
	return tree.ExtractKey(id)
}

func (m *blockManifest) addEntry(entry manifest.Entry) (err error) {
	if m != nil {
		_, err = fmt.Fprintln(m.buffer, entry)
	}
	return err
}

// getExisting returns the file that commit will replace, or nil.
func (m *blockManifest) getExisting() io.Writer {
	if m == nil || m.existing == nil {
		return nil
	}
	return m.existing
}

func (m *blockManifest) commit() error {
	if m == nil {
		return nil
	}
	if err := m.buffer.Flush(); err != nil {
		return err
	}
	size, err := m.spool.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return outputfile.Replace(m.path, io.NewSectionReader(m.spool, 0, size), isBlockManifest)
}

func (m *blockManifest) close() {
	if m != nil {
		m.existing.Close() // It accepts nil.
		m.spool.Close()
	}
}
