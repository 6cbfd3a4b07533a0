package tree

import (
	"context"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	"golang.org/x/sync/semaphore"
)

// edit is the change of one entry: its removal, a new link, or else the changes in a directory, which is created if it is missing.
type edit struct {
	isRemoval bool
	link      Link
	// replacesDirectory lets link replace a directory too.
	replacesDirectory bool
	children          map[string]*edit
}

// getDescendant returns the edit at names below e, which it adds if it is missing.
func (e *edit) getDescendant(names []string) *edit {
	for _, name := range names {
		if e.children == nil {
			e.children = map[string]*edit{}
		}
		if e.children[name] == nil {
			e.children[name] = &edit{}
		}
		e = e.children[name]
	}
	return e
}

// editor applies edits to independent directories concurrently.
type editor struct {
	source  Source
	service *blockService
	slots   *semaphore.Weighted
}

// editDirectory returns the directory id, or a new one if that is cid.Undef, after edits.
func (e *editor) editDirectory(ctx context.Context, directoryPath string, id cid.Cid, edits map[string]*edit) (ipld.Node, error) {
	names := slices.Sorted(maps.Keys(edits))
	directory, err := e.openDirectory(ctx, id, names)
	if err != nil {
		return nil, wrapEntryError(directoryPath, err)
	}
	links := make([]Link, len(names))
	directory.links = slices.DeleteFunc(directory.links, func(link Link) bool {
		index, isEdited := slices.BinarySearch(names, link.Name)
		if isEdited {
			links[index] = link
		}
		return isEdited
	})
	if err := e.editLinks(ctx, directoryPath, names, links, edits); err != nil {
		return nil, err
	}
	links = slices.DeleteFunc(links, func(link Link) bool { return !link.CID.Defined() })
	if directory.links = append(directory.links, links...); len(links) < len(names) {
		if err := directory.readIfUnsharded(ctx); err != nil {
			return nil, wrapEntryError(directoryPath, err)
		}
	}
	return directory.storeBlocks(ctx, e.service, maxDirectoryBytes)
}

// openDirectory returns the directory id with the links of names.
func (e *editor) openDirectory(ctx context.Context, id cid.Cid, names []string) (*partialDirectory, error) {
	if !id.Defined() {
		return &partialDirectory{}, nil
	}
	entry, err := e.source.Resolve(ctx, id)
	if err != nil {
		return nil, err
	} else if entry.Kind != KindDirectory {
		return nil, ErrKindConflict
	}
	directory, err := entry.openDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return directory, directory.readNames(ctx, names)
}

// editLinks replaces each of links, which is parallel to names, by its result. An absent entry has no CID.
func (e *editor) editLinks(ctx context.Context, directoryPath string, names []string, links []Link, edits map[string]*edit) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var tasks sync.WaitGroup
	for index := 0; index < len(names) && ctx.Err() == nil; index++ {
		name, change := names[index], edits[names[index]]
		editLink := func() {
			link, err := e.editLink(ctx, path.Join(directoryPath, name), links[index].CID, change)
			if links[index] = (Link{name, link.CID, link.Size}); err != nil {
				fail(err)
			}
		}
		// Waiting for a free slot could deadlock, because every slot may hold an ancestor.
		if mayRead := links[index].CID.Defined(); !mayRead || !e.slots.TryAcquire(1) {
			editLink()
			continue
		}
		tasks.Go(func() {
			defer e.slots.Release(1)
			editLink()
		})
	}
	tasks.Wait()
	return context.Cause(ctx)
}

func (e *editor) editLink(ctx context.Context, entryPath string, existing cid.Cid, change *edit) (Link, error) {
	switch {
	case change.isRemoval:
		return Link{}, nil
	case !change.link.CID.Defined():
		node, err := e.editDirectory(ctx, entryPath, existing, change.children)
		if err != nil {
			return Link{}, err
		}
		return makeLink("", node)
	case !existing.Defined() || existing == change.link.CID || change.replacesDirectory:
		return change.link, nil
	}
	kind, err := e.source.getKind(ctx, existing)
	if err == nil && kind == KindDirectory {
		err = ErrKindConflict
	}
	return change.link, wrapEntryError(entryPath, err)
}
