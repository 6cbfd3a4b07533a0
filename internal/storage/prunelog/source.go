package prunelog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

var errFileTooLarge = fmt.Errorf("the file exceeds the limit of %d bytes", MaxFileSize)

// source is a log file on the operating system's filesystem or on a vfs.FS.
type source struct {
	name string
	// isOSFile is set if name is a path of the operating system.
	isOSFile bool
	// open returns the file and its current size.
	open func() (readerAtCloser, int64, error)
}

type readerAtCloser interface {
	io.ReaderAt
	io.Closer
}

func newOSSource(name string) source {
	return source{name: name, isOSFile: true, open: func() (readerAtCloser, int64, error) {
		info, err := os.Stat(name)
		if err != nil {
			return nil, 0, err
		}
		if !info.Mode().IsRegular() {
			return nil, 0, errors.New("not a regular file")
		}
		file, err := os.Open(name)
		return file, info.Size(), err
	}}
}

func newFSSource(filesystem vfs.FS, id FileID) source {
	return newFSSourceAt(filesystem, id.formatPath())
}

func newFSSourceAt(filesystem vfs.FS, name string) source {
	return source{name: name, open: func() (readerAtCloser, int64, error) {
		file, err := filesystem.Open(name)
		if err != nil {
			return nil, 0, err
		}
		info, err := file.Stat()
		if err != nil {
			return nil, 0, errors.Join(err, file.Close())
		}
		return file, info.Size, nil
	}}
}

func (s source) isNetworkLog() bool { return strings.HasSuffix(s.name, networklog.Extension) }

// readPrefix returns at most limit bytes from the start of the file.
func (s source) readPrefix(limit int) ([]byte, error) {
	file, size, err := s.open()
	if err != nil {
		return nil, err
	}
	content := make([]byte, min(size, int64(limit)))
	count, err := file.ReadAt(content, 0)
	if errors.Is(err, io.EOF) {
		err = nil // A running node has just removed a torn tail.
	}
	return content[:count], errors.Join(err, file.Close())
}

func (s source) measureSize() (int64, error) {
	file, size, err := s.open()
	if err != nil {
		return 0, err
	}
	return size, file.Close()
}

func (s source) readHeader() (entry, header, error) {
	content, err := s.readPrefix(maxHeaderEnd)
	if err != nil {
		return entry{}, header{}, err
	}
	return parseHeader(content)
}

func (s source) parseContent(content []byte) (*parsedFile, error) {
	if len(content) > MaxFileSize {
		return nil, errFileTooLarge
	}
	return parseFile(s.name, content)
}

func (s source) readFile() (*parsedFile, error) {
	content, err := s.readPrefix(MaxFileSize + 1)
	if err != nil {
		return nil, err
	}
	return s.parseContent(content)
}

// listFileIDs returns the files in Directory, which may not exist, in ascending order of index.
func listFileIDs(filesystem vfs.FS) ([]FileID, error) {
	names, err := filesystem.List(Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var ids []FileID
	for _, name := range names {
		if id, ok := ParseFileName(name); ok {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

func findFSSources(filesystem vfs.FS) ([]source, error) {
	ids, err := listFileIDs(filesystem)
	sources := make([]source, len(ids))
	for index, id := range ids {
		sources[index] = newFSSource(filesystem, id)
	}
	return sources, err
}

// findOSSources expands paths, each of which is a log file or a directory of *.log and *.netlog files.
func findOSSources(paths []string) ([]source, error) {
	var sources []source
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			sources = append(sources, newOSSource(path))
			continue
		}
		children, err := os.ReadDir(path)
		if err != nil {
			return nil, err
		}
		previousCount := len(sources)
		children = slices.DeleteFunc(children, func(child fs.DirEntry) bool {
			return strings.HasPrefix(child.Name(), ".") || strings.HasSuffix(child.Name(), "log.tmp")
		})
		for _, child := range children {
			if child.Name() == Directory {
				return nil, fmt.Errorf("%s is a data directory: its log is in %s", path, filepath.Join(path, Directory))
			}
			if strings.HasSuffix(child.Name(), ".log") || strings.HasSuffix(child.Name(), networklog.Extension) {
				sources = append(sources, newOSSource(filepath.Join(path, child.Name())))
			}
		}
		// Accepting such a directory would report an unrelated or mistyped path as a valid, empty log.
		if len(children) > 0 && len(sources) == previousCount {
			return nil, fmt.Errorf("directory %s has %d entries but no *.log file", path, len(children))
		}
	}
	return sources, nil
}

// groupCopies returns the copies of each file of the prune logs among sources, in the order of their chains.
// It reports each file without a valid header.
func groupCopies(sources []source, report func(Problem)) (files [][]source) {
	// A chain belongs to its pruner, so that a node cannot invalidate another's log by copying its chain ID.
	type ownedID struct {
		pruner string
		FileID
	}
	copies := map[ownedID][]source{}
	for _, current := range sources {
		if current.isNetworkLog() {
			continue
		}
		_, decoded, err := current.readHeader()
		if err != nil {
			report(Problem{File: current.name, Reason: err.Error()})
			continue
		}
		id := ownedID{string(appendCertificate(nil, decoded.pruner)), decoded.id}
		copies[id] = append(copies[id], current)
	}
	for _, id := range slices.SortedFunc(maps.Keys(copies), func(a, b ownedID) int {
		return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.pruner, b.pruner), cmp.Compare(a.Index, b.Index))
	}) {
		files = append(files, copies[id])
	}
	return files
}

// readCopies parses the copies of one file, and returns the longest, or nil, and the others.
// It reports each that is unreadable or that contradicts another.
func readCopies(copies []source, report func(Problem)) (longest *parsedFile, others []*parsedFile) {
	for _, current := range copies {
		file, err := current.readFile()
		if err != nil {
			report(Problem{File: current.name, Reason: err.Error()})
			continue
		}
		for _, problem := range file.damage {
			report(problem)
		}
		if longest == nil || len(file.entries) > len(longest.entries) {
			longest, file = file, longest
		}
		if file != nil {
			others = append(others, file)
			compareCopies(file, longest, report)
		}
	}
	return longest, others
}

// compareCopies reports the first entry of shorter that differs in longer.
func compareCopies(shorter, longer *parsedFile, report func(Problem)) {
	for index := range shorter.entries {
		item, other := &shorter.entries[index], &longer.entries[index]
		if item.signature != other.signature || !slices.Equal(item.content, other.content) {
			report(shorter.newProblem(item, "the entry differs in %s, another copy of this file", longer.name))
			return
		}
	}
}
