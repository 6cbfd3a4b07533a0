package tree

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/boxo/ipld/unixfs/importer/balanced"
	"github.com/ipfs/boxo/ipld/unixfs/importer/helpers"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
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

// Importer converts files and directories to records.
type Importer struct {
	// Store receives every block, children before their parent, and may receive a block twice. It may keep the bytes.
	Store func(cid.Cid, record.Record) error
	// BeforeRoot, unless nil, is called before Store receives the root block, and after it has received all others.
	BeforeRoot func() error
	// SkipName, unless nil, reports whether to leave out the directory entry at path, and all below it. Its calls overlap those of the other functions.
	SkipName func(path, name string) bool
	// SkipFile, unless nil, reports whether to leave out the entry at path, which is no directory.
	SkipFile func(path string, entry fs.DirEntry) bool
	// Secrets checks each file that is read from a path, before Store receives it. It must not be nil if Store sends the blocks.
	Secrets *secrets.Guard
}

// Import stores the file or directory at path and returns its CID. It follows a symbolic link only at path itself,
// and fails with inputfile.ErrChanged for a file that changes while it is read.
// It holds 8 chunks, about 600 small files, and the entries of the directories on the current path, in memory.
func (i Importer) Import(ctx context.Context, path string) (cid.Cid, error) {
	info, err := os.Stat(path)
	if err != nil {
		return cid.Undef, err
	}
	return i.importRootLast(func(delayed Importer) (ipld.Node, error) {
		service := &blockService{store: delayed.Store}
		if !info.IsDir() { // A pipe that the caller names is read like a regular file.
			return i.importFile(service, path)
		}
		ctx, stopScanner := context.WithCancel(ctx)
		defer stopScanner()
		return i.importDirectory(ctx, service, startScanner(ctx, path, 0, i.SkipName, i.Secrets))
	})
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

func (i Importer) importEntry(ctx context.Context, service *blockService, entries *scanner, entry scannedEntry) (Link, error) {
	node, err := i.importNode(ctx, service, entries, entry)
	if err != nil {
		return Link{}, err
	}
	return makeLink(entry.Name(), node)
}

func (i Importer) importNode(ctx context.Context, service *blockService, entries *scanner, entry scannedEntry) (ipld.Node, error) {
	if entry.node != nil {
		return entry.node, service.Add(ctx, entry.node)
	}
	switch entry.Type() {
	case 0:
		return i.importFile(service, entry.path)
	case fs.ModeDir:
		return i.importDirectory(ctx, service, entries)
	case fs.ModeSymlink:
		return importSymlink(ctx, service, entry.path)
	}
	return nil, fmt.Errorf("%q has mode %v, expected a regular file, a directory or a symbolic link", entry.path, entry.Type())
}

func (i Importer) importFile(service *blockService, path string) (ipld.Node, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return importContent(service, i.Secrets.NewReader(path, inputfile.NewReader(file)))
}

func importContent(service *blockService, content io.Reader) (ipld.Node, error) {
	chunks := newChunkHasher(content)
	parameters := helpers.DagBuilderParams{Dagserv: service, Maxlinks: fileLinkCount, RawLeaves: true, CidBuilder: chunkCIDBuilder{merkledag.V1CidPrefix(), chunks}}
	builder, err := parameters.New(chunks)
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

// visitEntries takes entries up to the end of the current directory. visit must take those of a subdirectory.
func (i Importer) visitEntries(entries *scanner, visit func(scannedEntry) error) error {
	for {
		entry := entries.takeEntry()
		switch {
		case entry.err != nil || entry.DirEntry == nil:
			return entry.err
		case !entry.IsDir() && i.SkipFile != nil && i.SkipFile(entry.path, entry.DirEntry):
			continue
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
}

func (i Importer) importDirectory(ctx context.Context, service *blockService, entries *scanner) (ipld.Node, error) {
	var directory partialDirectory
	err := i.visitEntries(entries, func(entry scannedEntry) error {
		link, err := i.importEntry(ctx, service, entries, entry)
		directory.links = append(directory.links, link)
		return err
	})
	if err != nil {
		return nil, err
	}
	return directory.storeBlocks(ctx, service, maxDirectoryBytes)
}
