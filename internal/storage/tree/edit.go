package tree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// ErrKindConflict reports an edit that would replace a directory by a file, or the reverse.
var ErrKindConflict = errors.New("a directory and a file cannot have the same name")

// maxNameBytes is the longest name that the usual filesystems accept.
const maxNameBytes = 255

// Target is the path in a stored tree at which an import is inserted. Missing directories on that path are created.
type Target struct {
	Source Source
	Root   cid.Cid
	Names  []string
	// IsDirectory makes a file go below Names under its own name. That also happens if Names is an existing directory.
	IsDirectory bool
	// Replaces drops an existing entry at Names. Otherwise directories are merged, and only files replace each other.
	Replaces bool
}

// ImportInto stores the file or directory at localPath, and returns the root of a tree that has it at target. It reads and rewrites only the
// directories that both have. If Import has built the target's tree, the result is that of an Import of the edited tree.
// To merge a directory, it holds the names and CIDs of its entries in memory.
func (i Importer) ImportInto(ctx context.Context, target Target, localPath string) (cid.Cid, error) {
	info, err := os.Stat(localPath)
	if err != nil {
		return cid.Undef, err
	}
	if !info.IsDir() {
		return i.insertFile(ctx, target, filepath.Base(localPath), func(service *blockService) (ipld.Node, error) { return i.importFile(service, localPath) })
	}
	target.Source = target.Source.cachePathBlocks(ctx)
	existing, err := target.findEntry(ctx)
	if err != nil {
		return cid.Undef, err
	}
	isMerged := existing != nil && !target.Replaces
	if isMerged && existing.Kind != KindDirectory {
		return cid.Undef, wrapEntryError(path.Join(".", path.Join(target.Names...)), ErrKindConflict)
	}
	return i.importRootLast(func(delayed Importer) (ipld.Node, error) {
		service := &blockService{store: delayed.Store}
		scanContext, stopScanner := context.WithCancel(ctx)
		defer stopScanner()
		entries := startScanner(scanContext, localPath, len(target.Names), i.SkipName, i.Secrets)
		if isMerged {
			change, err := i.collectEdits(ctx, service, entries)
			if err != nil {
				return nil, err
			}
			return target.applyEdit(ctx, service, change)
		}
		node, err := i.importDirectory(ctx, service, entries)
		if err != nil || len(target.Names) == 0 {
			return node, err
		}
		return target.insertNode(ctx, service, node)
	})
}

// ImportStreamInto is ImportInto for content, as one file. The target must have its name.
func (i Importer) ImportStreamInto(ctx context.Context, target Target, content io.Reader) (cid.Cid, error) {
	return i.insertFile(ctx, target, "", func(service *blockService) (ipld.Node, error) { return importContent(service, content) })
}

func (i Importer) insertFile(ctx context.Context, target Target, name string, storeFile func(*blockService) (ipld.Node, error)) (cid.Cid, error) {
	target.Source = target.Source.cachePathBlocks(ctx)
	existing, err := target.findEntry(ctx)
	isDirectory := func() bool { return existing != nil && existing.Kind == KindDirectory && !target.Replaces }
	if err == nil && (isDirectory() || target.IsDirectory || len(target.Names) == 0) {
		if name == "" {
			return cid.Undef, fmt.Errorf("%q is a directory, expected the path of a file, because the input has no name", path.Join(".", path.Join(target.Names...)))
		}
		target.Names = append(slices.Clip(target.Names), name)
		if existing, err = target.findEntry(ctx); isDirectory() {
			err = wrapEntryError(path.Join(target.Names...), ErrKindConflict)
		}
	}
	if err != nil {
		return cid.Undef, err
	}
	return i.importRootLast(func(delayed Importer) (ipld.Node, error) {
		service := &blockService{store: delayed.Store}
		node, err := storeFile(service)
		if err != nil {
			return nil, err
		}
		return target.insertNode(ctx, service, node)
	})
}

// Remove stores and returns the root of the tree without the entries at paths, each of which is a list of names. An emptied directory stays.
// It fails with ErrNoEntry, before it stores anything, if one of paths does not exist.
func (i Importer) Remove(ctx context.Context, source Source, root cid.Cid, paths [][]string) (cid.Cid, error) {
	source = source.cachePathBlocks(ctx)
	change := &edit{}
	var lookups errgroup.Group
	lookups.SetLimit(SmallFetchConcurrency)
	for _, names := range paths {
		if len(names) == 0 {
			return cid.Undef, errors.Join(fmt.Errorf("%s has no path, expected CID/PATH, because the root cannot be removed", root), lookups.Wait())
		}
		// The entry's own block is not read, so that a missing or withheld one can be removed.
		lookups.Go(func() error { return Target{Source: source, Root: root, Names: names}.checkLink(ctx) })
		change.getDescendant(names).isRemoval = true
	}
	if err := lookups.Wait(); err != nil {
		return cid.Undef, err
	}
	return i.importRootLast(func(delayed Importer) (ipld.Node, error) {
		return Target{Source: source, Root: root}.applyEdit(ctx, &blockService{store: delayed.Store}, change)
	})
}

// collectEdits is importDirectory, but stores no directory.
func (i Importer) collectEdits(ctx context.Context, service *blockService, entries *scanner) (*edit, error) {
	directory := &edit{children: map[string]*edit{}}
	return directory, i.visitEntries(entries, func(entry scannedEntry) (err error) {
		if entry.IsDir() {
			directory.children[entry.Name()], err = i.collectEdits(ctx, service, entries)
			return err
		}
		link, err := i.importEntry(ctx, service, entries, entry)
		directory.children[entry.Name()] = &edit{link: link}
		return err
	})
}

// cachePathBlocks returns a batched source that reads each block once, up to maxBufferedBytes of them.
func (s Source) cachePathBlocks(ctx context.Context) Source {
	var mutex sync.Mutex
	readByKey, cachedBytes := map[record.Key]func() ([]byte, error){}, 0
	s = s.BatchFetches(ctx)
	fetch := s.Fetch
	s.Fetch = func(ctx context.Context, key record.Key) ([]byte, error) {
		mutex.Lock()
		read := readByKey[key]
		if read == nil {
			read = sync.OnceValues(func() ([]byte, error) {
				data, err := fetch(ctx, key)
				mutex.Lock()
				defer mutex.Unlock()
				if cachedBytes += len(data); cachedBytes > maxBufferedBytes {
					delete(readByKey, key)
				}
				return data, err
			})
			readByKey[key] = read
		}
		mutex.Unlock()
		return read()
	}
	return s
}

// findLink returns the link at the target, which has no CID if it does not exist. It fails unless an entry could be created there.
func (t Target) findLink(ctx context.Context) (Link, error) {
	if len(t.Names) > maxDepth {
		return Link{}, fmt.Errorf("path has %d names, the limit is %d", len(t.Names), maxDepth)
	}
	link := Link{CID: t.Root}
	for index, name := range t.Names {
		if link.CID.Defined() {
			parent, err := t.Source.Resolve(ctx, link.CID)
			if err == nil && parent.Kind != KindDirectory {
				err = errNotDirectory
			}
			if err == nil {
				link, err = parent.findLink(ctx, name)
			}
			if err != nil {
				return Link{}, wrapEntryError(path.Join(t.Root.String(), path.Join(t.Names[:index]...)), err)
			}
		}
		if !link.CID.Defined() && (!isValidName(name) || len(name) > maxNameBytes) {
			return Link{}, fmt.Errorf(`path has the name %.300q, expected at most %d bytes, and neither "." nor ".."`, name, maxNameBytes)
		}
	}
	return link, nil
}

var errNotDirectory = errors.New("not a directory")

func (t Target) checkLink(ctx context.Context) error {
	link, err := t.findLink(ctx)
	if err == nil && !link.CID.Defined() {
		return fmt.Errorf("%w: %q in %s", ErrNoEntry, path.Join(t.Names...), t.Root)
	}
	return err
}

// findEntry returns the kind of the entry at the target, or nil if there is none or the target replaces it.
func (t Target) findEntry(ctx context.Context) (*ListedEntry, error) {
	link, err := t.findLink(ctx)
	if err != nil || !link.CID.Defined() || t.Replaces {
		return nil, err
	}
	kind, err := t.Source.getKind(ctx, link.CID)
	return &ListedEntry{CID: link.CID, Kind: kind}, wrapEntryError(path.Join(".", path.Join(t.Names...)), err)
}

// getKind does not read a raw block.
func (s Source) getKind(ctx context.Context, id cid.Cid) (Kind, error) {
	if id.Type() == cid.Raw {
		return KindFile, nil
	}
	entry, err := s.Resolve(ctx, id)
	return entry.Kind, err
}

// findLink returns the link name of a directory, which has no CID if it does not exist.
func (e Entry) findLink(ctx context.Context, name string) (Link, error) {
	directory, err := e.openDirectory(ctx)
	if err == nil {
		err = directory.readNames(ctx, []string{name})
	}
	if err != nil {
		return Link{}, err
	}
	if index := slices.IndexFunc(directory.links, func(link Link) bool { return link.Name == name }); index >= 0 {
		return directory.links[index], nil
	}
	return Link{}, nil
}

func (t Target) insertNode(ctx context.Context, service *blockService, node ipld.Node) (ipld.Node, error) {
	link, err := makeLink("", node)
	if err != nil {
		return nil, err
	}
	return t.applyEdit(ctx, service, &edit{link: link, replacesDirectory: t.Replaces})
}

// applyEdit stores the directories that change when change is applied at the target, the root's block last.
func (t Target) applyEdit(ctx context.Context, service *blockService, change *edit) (ipld.Node, error) {
	rootEdit := &edit{}
	*rootEdit.getDescendant(t.Names) = *change
	var mutex sync.Mutex
	serialized := &blockService{store: func(id cid.Cid, block record.Record) error {
		mutex.Lock()
		defer mutex.Unlock()
		return service.store(id, block)
	}}
	e := &editor{source: t.Source, service: serialized, slots: semaphore.NewWeighted(SmallFetchConcurrency)}
	return e.editDirectory(ctx, ".", t.Root, rootEdit.children)
}
