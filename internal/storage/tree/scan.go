package tree

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/ipfs/boxo/ipld/merkledag"
	ipld "github.com/ipfs/go-ipld-format"

	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
)

// A scanner is up to scanAheadCount groups of scanGroupCount entries ahead of its caller, and reads them with scanWorkerCount goroutines.
const scanAheadCount, scanGroupCount, scanWorkerCount = 16, 32, 8

// scannedEntry is a directory entry whose Info may need no system call, or the end of a directory if DirEntry is nil.
type scannedEntry struct {
	fs.DirEntry
	path string
	// node is the one block of a small file, or nil.
	node ipld.Node
	// err, at the end of a directory, is why its entries are incomplete.
	err error
}

type scannedGroup struct {
	entries []scannedEntry
	// isRead is closed once the small files are read.
	isRead chan struct{}
}

// scanner lists a directory depth first, and reads and hashes its small files concurrently, also across directories.
type scanner struct {
	ctx      context.Context
	skipName func(path, name string) bool
	// Each group goes to both channels.
	ordered, unread chan scannedGroup
	// pending belongs to the listing goroutine, and received to the caller of takeEntry.
	pending, received []scannedEntry
}

// startScanner starts goroutines that end with ctx. The directory at path has depth in its tree. skipName and guard are those of Importer.
func startScanner(ctx context.Context, path string, depth int, skipName func(path, name string) bool, guard *secrets.Guard) *scanner {
	s := &scanner{ctx: ctx, skipName: skipName, ordered: make(chan scannedGroup, scanAheadCount), unread: make(chan scannedGroup, scanAheadCount)}
	go func() {
		defer close(s.unread)
		s.scanDirectory(path, depth+1)
		s.submitPending()
	}()
	for range scanWorkerCount {
		go func() {
			for group := range s.unread {
				for index := range group.entries {
					group.entries[index].readSmallFile(guard)
				}
				close(group.isRead)
			}
		}()
	}
	return s
}

// takeEntry returns the next entry. A directory is followed by its entries, in ascending order of name, and then by its end.
func (s *scanner) takeEntry() (entry scannedEntry) {
	for len(s.received) == 0 {
		select {
		case group := <-s.ordered:
			<-group.isRead
			s.received = group.entries
		case <-s.ctx.Done():
			return scannedEntry{err: context.Cause(s.ctx)}
		}
	}
	entry, s.received = s.received[0], s.received[1:]
	return entry
}

// scanDirectory adds the entries of the directory at path, which have depth, and its end.
func (s *scanner) scanDirectory(path string, depth int) {
	entries, err := os.ReadDir(path)
	// filepath.Join would resolve a ".." in path lexically, which is wrong after a symbolic link.
	prefix := strings.TrimSuffix(path, "/") + "/"
	for index := 0; index < len(entries) && err == nil; index++ {
		entry := scannedEntry{DirEntry: entries[index], path: prefix + entries[index].Name()}
		switch err = s.ctx.Err(); {
		case s.skipName != nil && s.skipName(entry.path, entry.Name()):
		case depth > maxDepth:
			err = fmt.Errorf("%q is nested deeper than the limit of %d directories", entry.path, maxDepth)
		default:
			if s.addEntry(entry); entry.IsDir() {
				s.scanDirectory(entry.path, depth+1)
			}
		}
	}
	s.addEntry(scannedEntry{err: err})
}

func (s *scanner) addEntry(entry scannedEntry) {
	if s.pending = append(s.pending, entry); len(s.pending) == scanGroupCount {
		s.submitPending()
	}
}

// submitPending drops the entries only once ctx has ended, and then all later ones too.
func (s *scanner) submitPending() {
	group := scannedGroup{s.pending, make(chan struct{})}
	if s.pending = make([]scannedEntry, 0, scanGroupCount); s.ctx.Err() != nil {
		return
	}
	select {
	case s.ordered <- group:
		s.unread <- group
	case <-s.ctx.Done():
	}
}

// readSmallFile sets node if the entry is a regular file of at most SmallBlockBytes that guard accepts. The importer reads any other, and reports any error.
func (e *scannedEntry) readSmallFile(guard *secrets.Guard) {
	if e.DirEntry == nil || !e.Type().IsRegular() {
		return
	}
	// The flag has no effect on a regular file, and saves the system calls with which os would set and clear it.
	file, err := os.OpenFile(e.path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() > SmallBlockBytes {
		return
	}
	// The extra byte makes the read reach the end, where a change is detected.
	data := make([]byte, info.Size()+1)
	if count, err := io.ReadFull(inputfile.NewReader(file), data); err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // ReadFull returns them unwrapped.
		if guard.CheckFile(e.path, data[:count]) == nil {
			e.DirEntry, e.node = fs.FileInfoToDirEntry(info), merkledag.NewRawNode(data[:count])
		}
	}
}
