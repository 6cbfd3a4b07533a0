// Package textfile reads and writes the small files that operators edit and exchange.
package textfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the largest file that Read accepts, in bytes.
const MaxSize = 64 << 20

// Read returns the file at path as UTF-8. A byte order mark selects the encoding and is removed.
func Read(path string) ([]byte, error) { return readLimited(path, MaxSize) }

func readLimited(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxSize+1))
	if err == nil && int64(len(content)) > maxSize {
		return nil, fmt.Errorf("read %s: size exceeds the limit of %d bytes", path, maxSize)
	}
	return content, err
}

// ReadLines returns the trimmed lines of the file at path, except blank lines and those that start with "#".
// A line ends in LF, CRLF or CR.
func ReadLines(path string) ([]string, error) { return ReadLargeLines(path, MaxSize) }

// ReadLargeLines is ReadLines for a file of up to maxSize bytes.
func ReadLargeLines(path string, maxSize int64) ([]string, error) {
	content, err := readLimited(path, maxSize)
	var lines []string
	for line := range strings.Lines(strings.ReplaceAll(string(content), "\r", "\n")) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	return lines, err
}

// ReadJSON decodes the file at path into destination.
func ReadJSON[T any](path string, destination *T) error {
	return ReadLargeJSON(path, MaxSize, destination)
}

// ReadLargeJSON is ReadJSON for a file of up to maxSize bytes.
func ReadLargeJSON[T any](path string, maxSize int64, destination *T) error {
	content, err := readLimited(path, maxSize)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, destination); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// Write replaces the file at path atomically. The new content is durable on return.
func Write(path string, content []byte, mode os.FileMode) error {
	parentPath := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(parentPath)); err != nil {
		return err
	}
	parent, err := os.Open(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// WriteJSON is Write for the indented JSON form of value. It writes no file that ReadJSON would refuse for its size.
func WriteJSON[T any](path string, value T, mode os.FileMode) error {
	return WriteLargeJSON(path, MaxSize, value, mode)
}

// WriteLargeJSON is WriteJSON for a file of up to maxSize bytes.
func WriteLargeJSON[T any](path string, maxSize int64, value T, mode os.FileMode) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if content = append(content, '\n'); int64(len(content)) > maxSize {
		return fmt.Errorf("write %s: %d bytes exceed the limit of %d, so the file is unchanged", path, len(content), maxSize)
	}
	return Write(path, content, mode)
}
