package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// listPruneLogFiles returns the regular files of the prune log in ascending order of name.
func (g *Gateway) listPruneLogFiles() ([]api.PruneLogFile, error) {
	entries, err := os.ReadDir(g.pruneLogDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list prune log: %w", err)
	}
	files := []api.PruneLogFile{}
	for _, entry := range entries {
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue // It expired after the listing.
		} else if err != nil {
			return nil, fmt.Errorf("list prune log: %w", err)
		}
		if info.Mode().IsRegular() {
			files = append(files, api.PruneLogFile{Name: entry.Name(), Size: info.Size()})
		}
	}
	return files, nil
}

func (g *Gateway) listPruneLog(w http.ResponseWriter, _ *http.Request) error {
	files, err := readFromDisk(g.pruneLogCalls, g.listPruneLogFilesWithDigest)
	if err != nil {
		return err
	}
	return g.documentBudget.writeDocument(w, api.PruneLogListing{Files: files})
}

func (g *Gateway) listPruneLogFilesWithDigest() ([]api.PruneLogFile, error) {
	files, err := g.listPruneLogFiles()
	for index, file := range slices.Backward(files) {
		if filepath.Ext(file.Name) == ".log" {
			files[index].Digest = g.computePruneLogDigest(file)
			break
		}
	}
	return files, err
}

// computePruneLogDigest returns the SHA-256 of the first listed.Size bytes of a file, or zero if they are unreadable.
func (g *Gateway) computePruneLogDigest(listed api.PruneLogFile) record.Key {
	file, err := os.OpenInRoot(g.pruneLogDirectory, listed.Name)
	if err != nil {
		return record.Key{}
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.CopyN(hash, file, listed.Size); err != nil {
		return record.Key{}
	}
	return record.Key(hash.Sum(nil))
}

func (g *Gateway) servePruneLogFile(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	files, err := readFromDisk(g.pruneLogCalls, g.listPruneLogFiles)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(files, func(file api.PruneLogFile) bool { return file.Name == name }) {
		return newError(schema.CodeNotFound, "prune log has no file %q", name)
	}
	var file *os.File
	if err := g.pruneLogCalls.RunCall(func() (err error) {
		file, err = os.OpenInRoot(g.pruneLogDirectory, name)
		return err
	}, func() { _ = file.Close() }); err != nil {
		return fmt.Errorf("open prune log file: %w", err)
	}
	defer file.Close()
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = binaryType, noStore
	return serveContent(w, r, limitedFile{file, g.pruneLogCalls})
}
