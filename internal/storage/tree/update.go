package tree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

// UpdateOptions makes an export replace an earlier one.
type UpdateOptions struct {
	// OldRoot is the entry that the output has. Only local entries that still match it are replaced or removed.
	OldRoot cid.Cid
	// SkipsUnchanged neither reads nor restores the entries that both trees have.
	SkipsUnchanged bool
	// RemovedCount is increased for each removed file.
	RemovedCount *atomic.Int64
}

var errLocallyChanged = fmt.Errorf("%w with other content than in the old tree, and is kept", fs.ErrExist)

// updateEntry removes what only the old tree has, and then writes entry. A filesystem may take an old name and a new one for the same.
func (x *exporter) updateEntry(ctx context.Context, entry Entry, rootName string, options UpdateOptions) error {
	var removals sync.WaitGroup
	var obsoleteDirectories []Change
	var changedLinks []Link
	x.oldCIDByName = map[string]cid.Cid{}
	source := x.source
	source.prefetcher = nil // It follows the order of a full export.
	err := source.Diff(ctx, options.OldRoot, entry.CID, DiffOptions{SkipsAdded: true, HandleFailure: x.onFailure}, func(change Change) error {
		change.Path = path.Join(rootName, change.Path)
		isLocalDirectory := false
		if change.Old.IsDirectory() {
			info, err := x.output.Lstat(change.Path)
			isLocalDirectory = err == nil && info.IsDir()
			if change.New == nil && !isLocalDirectory && !errors.Is(err, fs.ErrNotExist) {
				x.reportError(x.onFailure.handleEntryError(change.Path, cmp.Or(err, errLocallyChanged)))
			}
		}
		if isMerged := isLocalDirectory && change.New.IsDirectory(); change.New != nil && !isMerged {
			changedLinks = append(changedLinks, Link{change.Path, change.New.CID, change.New.Size})
		}
		switch {
		case change.Old == nil:
		case isLocalDirectory:
			if !change.New.IsDirectory() {
				obsoleteDirectories = append(obsoleteDirectories, change)
			}
		case change.Old.IsDirectory():
			return fs.SkipDir // It may be a symbolic link, which os.Root would follow.
		case change.Old.Kind == KindFile && change.New != nil && change.New.Kind == KindFile:
			x.oldCIDByName[change.Path] = change.Old.CID
		case x.unbatchedSlots.Acquire(ctx, 1) == nil:
			removals.Go(func() {
				defer x.unbatchedSlots.Release(1)
				x.reportRemoval(change, x.removeFile(ctx, change, options.RemovedCount))
			})
		}
		return ctx.Err()
	})
	if removals.Wait(); cmp.Or(err, ctx.Err()) != nil {
		return cmp.Or(err, ctx.Err())
	}
	for _, change := range slices.Backward(obsoleteDirectories) {
		err := x.output.Remove(change.Path)
		if errors.Is(err, syscall.ENOTEMPTY) {
			err = errLocallyChanged
		}
		x.reportRemoval(change, err)
	}
	if !options.SkipsUnchanged {
		return x.writeEntry(ctx, entry, rootName, 0)
	}
	for _, link := range changedLinks {
		x.output.KeepName(link.Name)
	}
	for index := 0; index < len(changedLinks) && err == nil; index++ {
		link := changedLinks[index]
		err = cmp.Or(x.startChild(ctx, link, link.Name, false, strings.Count(link.Name, "/")+1), ctx.Err())
	}
	return err
}

// reportRemoval leaves a conflict at a path of the new tree to the export: an earlier run may have written that entry.
func (x *exporter) reportRemoval(change Change, err error) {
	if !errors.Is(err, fs.ErrNotExist) && (change.New == nil || !errors.Is(err, errLocallyChanged)) {
		x.reportError(x.onFailure.handleEntryError(change.Path, err))
	}
}

// removeFile removes the file or symbolic link at change.Path if it matches the old tree.
func (x *exporter) removeFile(ctx context.Context, change Change, removedCount *atomic.Int64) error {
	x.output.RemoveLeftovers(change.Path)
	if _, err := x.matchOldEntry(ctx, change.Path, change.Old.CID, change.Old.Kind); err != nil {
		return err
	}
	err := x.output.Remove(change.Path)
	if err == nil {
		removedCount.Add(1)
	}
	return err
}

// replaceFile gives name the content of write. It fails with fs.ErrExist unless an update's old tree has a file there, which name still matches.
func (x *exporter) replaceFile(ctx context.Context, name string, write func(*os.File) error) error {
	oldCID, isListed := x.oldCIDByName[name]
	if !isListed {
		return outputfile.ErrOtherContent
	}
	matched, err := x.matchOldEntry(ctx, name, oldCID, KindFile)
	if err != nil {
		return err
	}
	return x.output.ReplaceResumable(name, matched, write, isFetchFailure)
}

// matchOldEntry fails with errLocallyChanged unless name is the file or symbolic link id. It returns the state of name before the comparison.
func (x *exporter) matchOldEntry(ctx context.Context, name string, id cid.Cid, kind Kind) (fs.FileInfo, error) {
	info, err := x.output.Root.Lstat(name)
	if err != nil {
		return nil, err
	}
	isEqual := false
	if kind == KindSymlink && info.Mode().Type() == fs.ModeSymlink {
		target, readErr := x.output.Root.Readlink(name)
		old, resolveErr := x.source.Resolve(ctx, id)
		isEqual, err = target == old.Target, cmp.Or(readErr, resolveErr)
	} else if kind == KindFile {
		isEqual, err = x.compareFile(name, info, x.newLinkMatcher(ctx, id, info.Size()))
	}
	if err == nil && !isEqual {
		err = errLocallyChanged
	}
	return info, err
}
