package tree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	chunker "github.com/ipfs/boxo/chunker"
	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/boxo/ipld/unixfs/hamt"
	"github.com/ipfs/boxo/ipld/unixfs/importer/balanced"
	"github.com/ipfs/boxo/ipld/unixfs/importer/helpers"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The parameters of "ipfs add --cid-version=1". Changing one changes CIDs, so boxo's defaults are not relied on.
const (
	ChunkBytes         = 256 << 10
	fileLinkCount      = 174
	shardThresholdSize = 256 << 10
	shardLinkCount     = 256
)

// maxDepth bounds the nesting of directories, in Import so that Export accepts whatever it stores.
const maxDepth = 256

// A directory's entries are read ahead in readAheadCount concurrent groups of readGroupCount.
const readAheadCount, readGroupCount = 8, 16

// Importer converts files and directories to records.
type Importer struct {
	// Store receives every block, children before their parent, and may receive a block twice. It may keep the bytes.
	Store func(cid.Cid, record.Record) error
	// BeforeRoot, unless nil, is called before Store receives the root block, and after it has received all others.
	BeforeRoot func() error
	// SkipEntry, unless nil, reports whether to leave out the directory entry at path.
	SkipEntry func(path string, entry fs.DirEntry) bool
}

// Import stores the file or directory at path and returns its CID. It follows a symbolic link only at path itself.
// It holds one chunk, 128 small files, and the entries of the directories on the current path, in memory.
func (i Importer) Import(ctx context.Context, path string) (cid.Cid, error) {
	info, err := os.Stat(path)
	if err != nil {
		return cid.Undef, err
	}
	entryType := info.Mode().Type()
	if !info.IsDir() {
		entryType = 0 // A pipe that the caller names is read like a regular file.
	}
	return i.importRootLast(func(delayed Importer) (ipld.Node, error) { return delayed.importEntry(ctx, path, entryType, 0) })
}

// ImportStream stores content as one file and returns its CID.
func (i Importer) ImportStream(content io.Reader) (cid.Cid, error) {
	return i.importRootLast(func(delayed Importer) (ipld.Node, error) {
		return importContent(&blockService{store: delayed.Store}, content)
	})
}

// importRootLast calls run with an importer that holds each block back until the next, because only its end shows which is the root.
func (i Importer) importRootLast(run func(delayed Importer) (ipld.Node, error)) (cid.Cid, error) {
	var heldID cid.Cid
	var held record.Record
	delayed := i
	delayed.Store = func(id cid.Cid, block record.Record) (err error) {
		if heldID.Defined() {
			err = i.Store(heldID, held)
		}
		heldID, held = id, block
		return err
	}
	root, err := run(delayed)
	if err == nil {
		err = i.startRoot()
	}
	if err == nil {
		err = i.Store(heldID, held)
	}
	if err != nil {
		return cid.Undef, err
	}
	return root.Cid(), nil
}

func (i Importer) startRoot() error {
	if i.BeforeRoot == nil {
		return nil
	}
	return i.BeforeRoot()
}

func (i Importer) importEntry(ctx context.Context, path string, entryType fs.FileMode, depth int) (ipld.Node, error) {
	service := &blockService{store: i.Store}
	switch entryType {
	case 0:
		return importFile(service, path)
	case fs.ModeDir:
		return i.importDirectory(ctx, service, path, depth)
	case fs.ModeSymlink:
		return importSymlink(ctx, service, path)
	}
	return nil, fmt.Errorf("%q has mode %v, expected a regular file, a directory or a symbolic link", path, entryType)
}

func importFile(service *blockService, path string) (ipld.Node, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return importContent(service, file)
}

// preparedEntry is a directory entry whose Info may need no system call. node is the one block of a small file, or nil.
type preparedEntry struct {
	fs.DirEntry
	node ipld.Node
}

// readSmallFile reads the entry at path if it is a regular file of at most SmallBlockBytes. importEntry reports any error.
func readSmallFile(path string, entry fs.DirEntry) preparedEntry {
	prepared := preparedEntry{DirEntry: entry}
	if !entry.Type().IsRegular() {
		return prepared
	}
	// The flag has no effect on a regular file, and saves the system calls with which os would set and clear it.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return prepared
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() > SmallBlockBytes {
		return prepared
	}
	data := make([]byte, info.Size()+1) // The size is only a hint, because a file may grow.
	if count, err := io.ReadFull(file, data); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return preparedEntry{fs.FileInfoToDirEntry(info), merkledag.NewRawNode(data[:count])}
	}
	return prepared
}

func importContent(service *blockService, content io.Reader) (ipld.Node, error) {
	parameters := helpers.DagBuilderParams{Dagserv: service, Maxlinks: fileLinkCount, RawLeaves: true, CidBuilder: merkledag.V1CidPrefix()}
	builder, err := parameters.New(chunker.NewSizeSplitter(content, ChunkBytes))
	if err != nil {
		return nil, err
	}
	return balanced.Layout(builder)
}

func importSymlink(ctx context.Context, service *blockService, path string) (ipld.Node, error) {
	target, err := os.Readlink(path)
	if err != nil {
		return nil, err
	}
	data, err := unixfs.SymlinkData(target)
	if err != nil {
		return nil, err
	}
	node := merkledag.NodeWithData(data)
	if err := node.SetCidBuilder(merkledag.V1CidPrefix()); err != nil {
		return nil, err
	}
	return node, service.Add(ctx, node)
}

func (i Importer) importDirectory(ctx context.Context, service *blockService, path string, depth int) (ipld.Node, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	// filepath.Join would resolve a ".." in path lexically, which is wrong after a symbolic link.
	prefix := strings.TrimSuffix(path, "/") + "/"
	links := make([]*ipld.Link, 0, len(entries))
	err = visitInOrder(slices.Collect(slices.Chunk(entries, readGroupCount)), readAheadCount, func(group []fs.DirEntry) (prepared []preparedEntry) {
		for _, entry := range group {
			prepared = append(prepared, readSmallFile(prefix+entry.Name(), entry))
		}
		return prepared
	}, func(_ []fs.DirEntry, group []preparedEntry) error {
		for _, entry := range group {
			if i.SkipEntry != nil && i.SkipEntry(prefix+entry.Name(), entry) {
				continue
			}
			link, err := i.importChild(ctx, service, prefix+entry.Name(), entry, depth+1)
			if err != nil {
				return err
			}
			links = append(links, link)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return buildDirectory(ctx, service, links)
}

func (i Importer) importChild(ctx context.Context, service *blockService, path string, entry preparedEntry, depth int) (link *ipld.Link, err error) {
	node := entry.node
	switch {
	case depth > maxDepth:
		err = fmt.Errorf("%q is nested deeper than the limit of %d directories", path, maxDepth)
	case node != nil:
		err = service.Add(ctx, node)
	default:
		node, err = i.importEntry(ctx, path, entry.Type(), depth)
	}
	if err == nil {
		link, err = ipld.MakeLink(node)
	}
	if err != nil {
		return nil, err
	}
	link.Name = entry.Name()
	return link, nil
}

// buildDirectory stores the blocks of a directory with links. boxo's Directory gives the same ones, but searches all links at each addition.
func buildDirectory(ctx context.Context, service *blockService, links []*ipld.Link) (ipld.Node, error) {
	linkBytes := 0
	for _, link := range links {
		linkBytes += len(link.Name) + link.Cid.ByteLen()
	}
	if linkBytes <= shardThresholdSize {
		node := unixfs.EmptyDirNode()
		if err := errors.Join(node.SetCidBuilder(merkledag.V1CidPrefix()), node.SetLinks(links)); err != nil {
			return nil, err
		}
		return node, service.Add(ctx, node)
	}
	shard, err := hamt.NewShard(service, shardLinkCount)
	if err != nil {
		return nil, err
	}
	shard.SetCidBuilder(merkledag.V1CidPrefix())
	for _, link := range links {
		if err := shard.SetLink(ctx, link.Name, link); err != nil {
			return nil, err
		}
	}
	return shard.Node()
}
