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

	"github.com/fenwick-commons/fenwick/internal/core/record"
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
	// IsWithheld may be nil. An old entry for whose error it is true is removed if an import of the local one gives its CID.
	// It must be false for a missing block, of which the output may have the last copy.
	IsWithheld func(error) bool
}

var errLocallyChanged = fmt.Errorf("%w with other content than in the old tree, and is kept", fs.ErrExist)

// updateEntry removes what only the old tree has, and then writes entry. A filesystem may take an old name and a new one for the same.
func (x *exporter) updateEntry(ctx context.Context, entry Entry, rootName string, options UpdateOptions) error {
	var removals sync.WaitGroup
	var obsoleteDirectories []Change
	var changedLinks []Link
	aliases := aliasSet{}
	x.oldCIDByName = map[string]cid.Cid{}
	source := x.source
	source.prefetcher = nil // It follows the order of a full export.
	diffOptions := DiffOptions{SkipsAdded: true, HandleFailure: x.onFailure, AcceptsUnreadOld: options.IsWithheld}
	err := source.Diff(ctx, options.OldRoot, entry.CID, diffOptions, func(change Change) error {
		change.Path = path.Join(rootName, change.Path)
		if options.SkipsUnchanged && entry.Kind == KindDirectory && change.Old != nil && !change.New.IsDirectory() {
			aliases.addPath(x.output, change.Path)
		}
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
		case change.Old.ReadErr != nil:
			x.reportError(x.onFailure.handleEntryError(change.Path, x.removeWithheld(ctx, change, options.RemovedCount)))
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
	if changedLinks, err = aliases.appendLinks(ctx, source, entry.CID, changedLinks); err != nil {
		return err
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

// aliasSet has, by the path of their directory, the lower-case names of changed entries, or nil if the output distinguishes case there.
// An unchanged entry with such a name has shared the removed or replaced file.
type aliasSet map[string]map[string]bool

func (s aliasSet) addPath(output *outputfile.Directory, entryPath string) {
	directory, name := path.Split(entryPath)
	isAlias, isTested := s[directory]
	if !isTested && output.IgnoresCase(entryPath) {
		isAlias = map[string]bool{}
	}
	if s[directory] = isAlias; isAlias != nil {
		isAlias[strings.ToLower(name)] = true
	}
}

// appendLinks adds the entries of the tree root that have a name of s, and that links lacks. It names each by its path.
func (s aliasSet) appendLinks(ctx context.Context, source Source, root cid.Cid, links []Link) ([]Link, error) {
	isListed := map[string]bool{}
	for _, link := range links {
		isListed[link.Name] = true
	}
	for directory, isAlias := range s {
		if isAlias == nil {
			continue
		}
		entry, err := source.Resolve(ctx, root, strings.FieldsFunc(directory, func(character rune) bool { return character == '/' })...)
		if errors.Is(err, ErrNoEntry) || err == nil && entry.Kind != KindDirectory {
			continue
		}
		var siblings []Link
		if err == nil {
			siblings, err = entry.ListLinks(ctx, maxDirectoryBytes)
		}
		if err != nil {
			return nil, wrapEntryError(directory, err)
		}
		for _, link := range siblings {
			if isAlias[strings.ToLower(link.Name)] && !isListed[directory+link.Name] {
				links = append(links, Link{directory + link.Name, link.CID, link.Size})
			}
		}
	}
	return links, nil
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

// removeWithheld removes the local entry at change.Path if it has the CID of the old one, which cannot be read.
// It fails unless that entry is then absent, or is the new one.
func (x *exporter) removeWithheld(ctx context.Context, change Change, removedCount *atomic.Int64) error {
	info, err := x.output.Lstat(change.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return cmp.Or(err, change.Old.ReadErr)
	}
	fileCount := int64(0)
	if !info.IsDir() {
		fileCount = 1
	}
	localCID, err := Importer{
		Store:    func(cid.Cid, record.Record) error { return ctx.Err() },
		SkipFile: func(string, fs.DirEntry) bool { fileCount++; return false },
	}.Import(ctx, x.output.Root.Name()+"/"+change.Path)
	switch {
	case err == nil && change.New != nil && localCID == change.New.CID:
		return nil
	case err != nil || localCID != change.Old.CID:
		return fmt.Errorf("it is kept, because it has another CID than the old entry: %w", errors.Join(change.Old.ReadErr, err))
	}
	if err = x.output.RemoveAll(change.Path); err == nil {
		removedCount.Add(fileCount)
	}
	return err
}

// replaceFile gives name the content of write. It fails with fs.ErrExist unless name, which is in oldCIDByName, still matches the old tree.
func (x *exporter) replaceFile(ctx context.Context, name string, write func(*os.File) error) error {
	matched, err := x.matchOldEntry(ctx, name, x.oldCIDByName[name], KindFile)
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
