package tree

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"
)

const (
	// diffAheadCount entries of a directory are read ahead of the visitor.
	diffAheadCount = 256
	// While a diff holds at most maxEagerPairCount entries, it reads all of them and those below at once.
	maxEagerPairCount = 1 << 14
)

// Change is a path whose CID differs between two trees.
type Change struct {
	// Path is "." for the roots.
	Path string
	// Old or New is nil if that tree lacks the path.
	Old, New *ChangedEntry
}

// ChangedEntry is one side of a Change.
type ChangedEntry struct {
	Link
	Kind Kind
	// ReadErr, unless nil, is why Kind is unknown. Only DiffOptions.AcceptsUnreadOld leads to one.
	ReadErr error
}

// IsDirectory accepts nil.
func (e *ChangedEntry) IsDirectory() bool { return e != nil && e.Kind == KindDirectory }

// DiffOptions configures Diff.
type DiffOptions struct {
	// SkipsAdded and SkipsDeleted leave out what is below a directory that only the new tree has, or only the old one.
	SkipsAdded, SkipsDeleted bool
	// HandleFailure may be nil. If it accepts the error of an entry that cannot be read, Diff continues without that entry.
	HandleFailure FailureHandler
	// AcceptsUnreadOld may be nil. If it accepts the error of an old entry's first block, Diff visits that entry with ReadErr, and nothing below it.
	AcceptsUnreadOld func(error) bool
}

// Diff visits the paths that differ between the trees oldRoot and newRoot, depth first and in ascending order of name. visit may return fs.SkipDir.
// It reads no raw block, and no directory or shard that both trees have at the same path.
func (s Source) Diff(ctx context.Context, oldRoot, newRoot cid.Cid, options DiffOptions, visit func(Change) error) error {
	if oldRoot == newRoot {
		return nil
	}
	s = s.BatchFetches(ctx)
	return (&differ{oldSource: s, newSource: s, DiffOptions: options}).walkRoots(ctx, oldRoot, newRoot, visit)
}

// CollectInheritedCIDs returns CIDs of the tree oldRoot, among which is each entry and shard that the tree newRoot has at the same path,
// or one above it. Below the roots, it reads only directories that differ. It omits what is below an entry that it cannot read, such as a withheld one.
func (s Source) CollectInheritedCIDs(ctx context.Context, oldRoot, newRoot cid.Cid) (map[cid.Cid]bool, error) {
	var mutex sync.Mutex
	isInherited := map[cid.Cid]bool{oldRoot: true}
	s = s.BatchFetches(ctx)
	d := &differ{oldSource: s, newSource: s, DiffOptions: DiffOptions{SkipsAdded: true, SkipsDeleted: true}}
	d.HandleFailure = func(error) error { return ctx.Err() }
	d.oldSource.observeBlock = func(id cid.Cid, data []byte) error {
		children, err := ListChildren(id, data)
		mutex.Lock()
		defer mutex.Unlock()
		for _, child := range children {
			isInherited[child] = true
		}
		return err
	}
	if err := d.walkRoots(ctx, oldRoot, newRoot, func(Change) error { return nil }); err != nil {
		return nil, err
	}
	return isInherited, nil
}

type differ struct {
	oldSource, newSource Source
	DiffOptions
	// heldCount is the number of pairs that have been listed and not visited.
	heldCount atomic.Int64
}

// linkPair has the links of one path, of which one may have no CID.
type linkPair struct {
	oldLink, newLink Link
	// read returns the same result to every caller.
	read func() comparedPair
}

type comparedPair struct {
	change   Change
	children []*linkPair
	err      error
}

func (d *differ) walkRoots(ctx context.Context, oldRoot, newRoot cid.Cid, visit func(Change) error) error {
	ctx, stopReads := context.WithCancel(ctx)
	defer stopReads()
	return d.walkPair(d.comparePair(ctx, ".", &linkPair{oldLink: Link{CID: oldRoot}, newLink: Link{CID: newRoot}}, 0), visit)
}

func (d *differ) walkPair(pair comparedPair, visit func(Change) error) error {
	if pair.err != nil {
		return d.HandleFailure.handleEntryError(pair.change.Path, pair.err)
	}
	defer d.heldCount.Add(-int64(len(pair.children)))
	if err := visit(pair.change); errors.Is(err, fs.SkipDir) {
		return nil
	} else if err != nil {
		return err
	}
	defer clear(pair.children) // The parent's result still refers to them.
	return visitInOrder((*linkPair).needsNoRead, pair.children, diffAheadCount,
		func(child *linkPair) comparedPair { return child.read() },
		func(_ *linkPair, child comparedPair) error { return d.walkPair(child, visit) })
}

func (p *linkPair) needsNoRead() bool { return isRawOrAbsent(p.oldLink) && isRawOrAbsent(p.newLink) }

func isRawOrAbsent(link Link) bool { return !link.CID.Defined() || link.CID.Type() == cid.Raw }

func (p *linkPair) getName() string { return max(p.oldLink.Name, p.newLink.Name) }

func (d *differ) comparePair(ctx context.Context, pairPath string, pair *linkPair, depth int) (result comparedPair) {
	result.change.Path = pairPath
	var oldEntry, newEntry Entry
	readOld := func() (err error) {
		result.change.Old, oldEntry, err = readChangedEntry(ctx, d.oldSource, pair.oldLink, depth)
		if err != nil && d.AcceptsUnreadOld != nil && d.AcceptsUnreadOld(err) {
			result.change.Old, err = &ChangedEntry{Link: pair.oldLink, ReadErr: err}, nil
		}
		return err
	}
	readNew := func() (err error) {
		result.change.New, newEntry, err = readChangedEntry(ctx, d.newSource, pair.newLink, depth)
		return err
	}
	if result.err = runBoth(readOld, readNew, !isRawOrAbsent(pair.oldLink) && !isRawOrAbsent(pair.newLink)); result.err != nil {
		return result
	}
	wasDirectory, isDirectory := result.change.Old.IsDirectory(), result.change.New.IsDirectory()
	listsOld, listsNew := wasDirectory && (isDirectory || !d.SkipsDeleted), isDirectory && (wasDirectory || !d.SkipsAdded)
	if !listsOld && !listsNew {
		return result
	}
	oldDirectory, newDirectory := &partialDirectory{}, &partialDirectory{}
	if listsOld {
		oldDirectory, result.err = oldEntry.openDirectory(ctx)
	}
	if listsNew && result.err == nil {
		newDirectory, result.err = newEntry.openDirectory(ctx)
	}
	if result.err == nil {
		result.children, result.err = pairLinks(ctx, oldDirectory, newDirectory)
	}
	isEager := d.heldCount.Add(int64(len(result.children))) <= maxEagerPairCount
	for _, child := range result.children {
		child.read = sync.OnceValue(func() comparedPair { return d.comparePair(ctx, path.Join(pairPath, child.getName()), child, depth+1) })
		if isEager && !child.needsNoRead() {
			go child.read()
		}
	}
	return result
}

// runBoth returns an error of first or second, and runs them concurrently if isConcurrent.
func runBoth(first, second func() error, isConcurrent bool) error {
	if !isConcurrent {
		return errors.Join(first(), second())
	}
	var group errgroup.Group
	group.Go(first)
	group.Go(second)
	return group.Wait()
}

// readChangedEntry returns nil for a link without a CID, and a zero Entry for a raw block.
func readChangedEntry(ctx context.Context, source Source, link Link, depth int) (_ *ChangedEntry, entry Entry, err error) {
	switch {
	case !link.CID.Defined():
		return nil, Entry{}, nil
	case depth > maxDepth:
		return nil, Entry{}, newDepthError(link.CID)
	case link.CID.Type() != cid.Raw:
		entry, err = source.Resolve(ctx, link.CID)
	}
	return &ChangedEntry{Link: link, Kind: entry.Kind}, entry, err
}

// pairLinks returns the names whose CIDs differ, in ascending order. It reads only the shards that differ.
func pairLinks(ctx context.Context, oldDirectory, newDirectory *partialDirectory) ([]*linkPair, error) {
	for len(oldDirectory.unread)+len(newDirectory.unread) > 0 { // All unread shards are at one level.
		occurrenceCounts := map[shardLink]int{}
		for _, shard := range slices.Concat(oldDirectory.unread, newDirectory.unread) {
			occurrenceCounts[shard]++
		}
		readDifferent := func(directory *partialDirectory) func() error {
			return func() error {
				directory.unread = slices.DeleteFunc(directory.unread, func(shard shardLink) bool { return occurrenceCounts[shard] == 2 })
				_, err := directory.readShards(ctx, func(shardLink) bool { return true })
				return err
			}
		}
		if err := runBoth(readDifferent(oldDirectory), readDifferent(newDirectory), true); err != nil {
			return nil, err
		}
	}
	oldLinkByName := make(map[string]Link, len(oldDirectory.links))
	for _, link := range oldDirectory.links {
		oldLinkByName[link.Name] = link
	}
	var pairs []*linkPair
	for _, link := range newDirectory.links {
		if oldLink := oldLinkByName[link.Name]; oldLink.CID != link.CID {
			pairs = append(pairs, &linkPair{oldLink: oldLink, newLink: link})
		}
		delete(oldLinkByName, link.Name)
	}
	for _, link := range oldLinkByName {
		pairs = append(pairs, &linkPair{oldLink: link})
	}
	slices.SortFunc(pairs, func(a, b *linkPair) int { return strings.Compare(a.getName(), b.getName()) })
	return pairs, nil
}
