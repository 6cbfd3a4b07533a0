package prunelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/fenwick-commons/fenwick/client"
)

// ErrRewritten reports a node that serves a file which does not extend the copy that it served before.
var ErrRewritten = errors.New("the node's file does not extend the local copy")

// FetchResult counts the files of a call of Fetch.
type FetchResult struct {
	DownloadedCount, UnchangedCount int
	DownloadedBytes                 int64
}

// Fetch copies the log of gateway's node into directory, which may hold earlier copies and other nodes' logs.
// It skips files whose size has not changed. It never discards an entry that it has fetched before: it saves a
// contradicting file beside the local copy, and after the other files returns an error wrapping ErrRewritten.
func Fetch(ctx context.Context, gateway *client.Client, directory string) (FetchResult, error) {
	var result FetchResult
	files, err := gateway.ListPruneLogFiles(ctx)
	if err != nil {
		return result, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return result, err
	}
	var conflicts error
	for _, file := range files {
		// The node chooses the names, so only well-formed ones become paths.
		if _, ok := parseFileName(file.Name); !ok {
			continue
		}
		path := filepath.Join(directory, file.Name)
		if info, err := os.Stat(path); err == nil && info.Size() == file.Size {
			result.UnchangedCount++
			continue
		}
		var download limitedBuffer
		if err := gateway.DownloadPruneLogFile(ctx, file.Name, &download); err != nil {
			return result, errors.Join(conflicts, fmt.Errorf("download %s: %w", file.Name, err))
		}
		if err := saveCopy(path, download.content); errors.Is(err, ErrRewritten) {
			conflicts = errors.Join(conflicts, err)
		} else if err != nil {
			return result, errors.Join(conflicts, err)
		}
		result.DownloadedCount++
		result.DownloadedBytes += int64(len(download.content))
	}
	return result, conflicts
}

// saveCopy writes content to path, unless that would discard a committed entry of the file there.
func saveCopy(path string, content []byte) error {
	local, err := newOSSource(path).readPrefix(maxFileSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	// Entries after the last commit marker may be lost in a power failure, so they need not match.
	if file, err := parseFile(path, local); err == nil && !bytes.HasPrefix(content, local[:max(0, file.committedSize-len(commitMarker))]) {
		conflictPath := fmt.Sprintf("%s.conflict-%d.log", path, len(content))
		return errors.Join(fmt.Errorf("%s: %w; it was saved as %s", path, ErrRewritten, conflictPath), renameio.WriteFile(conflictPath, content, 0o644))
	}
	return renameio.WriteFile(path, content, 0o644)
}

// limitedBuffer is an io.Writer that refuses more than maxFileSize bytes.
type limitedBuffer struct{ content []byte }

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if len(b.content)+len(data) > maxFileSize {
		return 0, errFileTooLarge
	}
	b.content = append(b.content, data...)
	return len(data), nil
}
