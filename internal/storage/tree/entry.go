package tree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/ipfs/boxo/ipld/unixfs"
	unixfsio "github.com/ipfs/boxo/ipld/unixfs/io"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
)

// maxBufferedBytes bounds the blocks of one lookup, and those of a File, as in checkFileLimits.
const maxBufferedBytes = 32 << 20

// Kind is the type of an Entry.
type Kind int

// The kinds of entry.
const (
	KindFile Kind = iota
	KindDirectory
	KindSymlink
)

// Entry is a file, directory or symbolic link whose root block has been read.
type Entry struct {
	CID  cid.Cid
	Kind Kind
	// Size is the length in bytes that a file declares.
	Size int64
	// Target is the content of a symbolic link.
	Target string

	node   ipld.Node
	source Source
}

// Link is one name in a directory.
type Link struct {
	Name string
	CID  cid.Cid
	// Size is the declared total of the blocks at and below CID, in bytes.
	Size uint64
}

// isSmallFile reports whether l declares a file that Source.FetchSmall returns.
func (l Link) isSmallFile() bool { return l.CID.Type() == cid.Raw && l.Size <= SmallBlockBytes }

// Resolve is Source.Resolve without a budget.
func Resolve(ctx context.Context, fetch Fetch, root cid.Cid, names ...string) (Entry, error) {
	return Source{Fetch: fetch}.Resolve(ctx, root, names...)
}

// Resolve returns the entry that names lead to from root. It does not follow symbolic links.
func (s Source) Resolve(ctx context.Context, root cid.Cid, names ...string) (Entry, error) {
	node, err := s.resolveNode(ctx, root, names)
	if err != nil {
		return Entry{}, err
	}
	return newEntry(s, node)
}

// ResolveCID is Resolve for a last block that need not be UnixFS.
func (s Source) ResolveCID(ctx context.Context, root cid.Cid, names ...string) (cid.Cid, error) {
	node, err := s.resolveNode(ctx, root, names)
	if err != nil {
		return cid.Undef, err
	}
	return node.Cid(), nil
}

func (s Source) resolveNode(ctx context.Context, root cid.Cid, names []string) (ipld.Node, error) {
	if len(names) > maxDepth {
		return nil, fmt.Errorf("%w: path has %d names, the limit is %d", ErrInvalid, len(names), maxDepth)
	}
	service := newBlockReader(s, maxBufferedBytes)
	defer service.releaseDecoded(math.MaxInt)
	node, err := service.Get(ctx, root)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		parent := node.Cid()
		if _, err := newEntry(s, node); err != nil { // Another format may have the name, so it is not absent.
			return nil, err
		}
		service.allowance.Store(maxBufferedBytes)
		directory, err := unixfsio.NewDirectoryFromNode(service, node)
		if err == nil {
			node, err = directory.Find(ctx, name)
		}
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, unixfsio.ErrNotADir) {
			return nil, fmt.Errorf("%w: %q in %s", ErrNoEntry, name, parent)
		} else if err != nil {
			return nil, err
		}
	}
	return node, nil
}

func newEntry(source Source, node ipld.Node) (Entry, error) {
	entry := Entry{CID: node.Cid(), node: node, source: source}
	if entry.CID.Type() == cid.Raw {
		entry.Size = int64(len(node.RawData()))
		return entry, nil
	}
	metadata, err := decodeUnixFS(entry.CID, node.RawData())
	if err != nil {
		return Entry{}, err
	}
	switch metadata.GetType() {
	case unixfs.TFile, unixfs.TRaw:
		if entry.Size, err = getFileSize(entry.CID, metadata); err != nil {
			return Entry{}, err
		}
	case unixfs.TDirectory, unixfs.THAMTShard:
		entry.Kind = KindDirectory
	case unixfs.TSymlink:
		entry.Kind, entry.Target = KindSymlink, string(metadata.Data)
	default:
		return Entry{}, fmt.Errorf("%w: block %s has the unsupported UnixFS type %v", ErrInvalid, entry.CID, metadata.GetType())
	}
	return entry, nil
}

// newBlockReader returns a reader of the blocks below e, which holds the budget of e's own block.
func (e Entry) newBlockReader(maxBytes int64) (*blockService, error) {
	service := newBlockReader(e.source, maxBytes)
	service.isListing = true
	return service, service.reserveDecoded(e.CID, e.node.RawData())
}

// ListLinks returns a directory's links in ascending order of name. It fails if the directory's blocks exceed
// maxBytes, or if a name is repeated or is not a single path component.
func (e Entry) ListLinks(ctx context.Context, maxBytes int64) ([]Link, error) {
	service, err := e.newBlockReader(maxBytes)
	if err != nil {
		return nil, err
	}
	directory, err := unixfsio.NewDirectoryFromNode(service, e.node)
	if err != nil {
		return nil, fmt.Errorf("%w: directory %s: %w", ErrInvalid, e.CID, err)
	}
	stored, err := directory.Links(ctx)
	// After a cancellation, boxo returns part of a sharded directory and no error.
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("list directory %s: %w", e.CID, err)
	}
	links := make([]Link, len(stored))
	for index, link := range stored {
		links[index] = Link{Name: link.Name, CID: link.Cid, Size: link.Size}
	}
	slices.SortFunc(links, func(a, b Link) int { return strings.Compare(a.Name, b.Name) })
	for index, link := range links {
		if !isValidName(link.Name) || index > 0 && link.Name == links[index-1].Name {
			return nil, fmt.Errorf("%w: directory %s has the invalid or repeated name %.300q", ErrInvalid, e.CID, link.Name)
		}
	}
	return links, nil
}

// isValidName reports whether name is a single path component.
func isValidName(name string) bool {
	return name != "" && name != "." && name != ".." && !strings.ContainsAny(name, "/\x00")
}

func newDepthError(id cid.Cid) error {
	return fmt.Errorf("%w: %s is nested deeper than the limit of %d levels", ErrInvalid, id, maxDepth)
}
