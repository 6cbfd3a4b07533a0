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

	chunker "github.com/ipfs/boxo/chunker"
	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/boxo/ipld/unixfs/importer/balanced"
	"github.com/ipfs/boxo/ipld/unixfs/importer/helpers"
	unixfsio "github.com/ipfs/boxo/ipld/unixfs/io"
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

// readAheadCount is the number of a directory's entries that are read concurrently.
const readAheadCount = 8

// Importer converts files and directories to records.
type Importer struct {
	// Store receives every block, children before their parent, and may receive a block twice. It may keep the bytes.
	Store func(cid.Cid, record.Record) error
	// BeforeRoot, unless nil, is called before Store receives the root block, and after it has received all others.
	BeforeRoot func() error
	// SkipEntry, unless nil, reports whether to leave out the directory entry at path.
	SkipEntry func(path string, entryType fs.FileMode) bool
}

// Import stores the file or directory at path and returns its CID. It follows a symbolic link only at path itself.
// It holds one chunk, and the entries of the directories on the current path, in memory.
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
// A sharded directory stores its root block twice.
func (i Importer) importRootLast(run func(delayed Importer) (ipld.Node, error)) (cid.Cid, error) {
	var heldID cid.Cid
	var held record.Record
	delayed := i
	delayed.Store = func(id cid.Cid, block record.Record) (err error) {
		if heldID.Defined() && (heldID != id || id.Type() == cid.Raw) {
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

// readSmallFile returns the one block of a regular file of at most SmallBlockBytes, or nil. importEntry reports any error.
func readSmallFile(path string, entryType fs.FileMode) ipld.Node {
	if !entryType.IsRegular() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() > SmallBlockBytes {
		return nil
	}
	data := make([]byte, info.Size()+1) // The size is only a hint, because a file may grow.
	count, err := io.ReadFull(file, data)
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return merkledag.NewRawNode(data[:count])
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
	directory, err := unixfsio.NewDirectory(service, unixfsio.WithCidBuilder(merkledag.V1CidPrefix()),
		unixfsio.WithMaxHAMTFanout(shardLinkCount), unixfsio.WithSizeEstimationMode(unixfsio.SizeEstimationLinks))
	if err != nil {
		return nil, err
	}
	if len(entries) > 0 && depth == maxDepth {
		return nil, fmt.Errorf("the entries of %q are nested deeper than the limit of %d directories", path, maxDepth)
	}
	directory.SetHAMTShardingSize(shardThresholdSize)
	// filepath.Join would resolve a ".." in path lexically, which is wrong after a symbolic link.
	prefix := strings.TrimSuffix(path, "/") + "/"
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		return i.SkipEntry != nil && i.SkipEntry(prefix+entry.Name(), entry.Type())
	})
	readEntry := func(entry fs.DirEntry) ipld.Node { return readSmallFile(prefix+entry.Name(), entry.Type()) }
	if err := visitInOrder(entries, readAheadCount, readEntry, func(entry fs.DirEntry, child ipld.Node) (err error) {
		if child != nil {
			err = service.Add(ctx, child)
		} else {
			child, err = i.importEntry(ctx, prefix+entry.Name(), entry.Type(), depth+1)
		}
		if err != nil {
			return err
		}
		return directory.AddChild(ctx, entry.Name(), child)
	}); err != nil {
		return nil, err
	}
	node, err := directory.GetNode()
	if err != nil {
		return nil, err
	}
	return node, service.Add(ctx, node)
}
