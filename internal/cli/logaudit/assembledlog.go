package logaudit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// errSuperseded reports a file that only an earlier leave handed over, and that does not connect to the later files: the node continued
// or followed it after it had joined again, and has since removed it.
var errSuperseded = errors.New("the copy is from an earlier leave")

// errPredecessorsSkipped reports the failed download of a file that may be superseded. Its predecessors could leave a permanent gap in the mirror.
var errPredecessorsSkipped = errors.New("the preceding files of this earlier leave were skipped")

// unknownSize equals the size of no local file, and so forces a download.
const unknownSize = -1

// assembledLog is one pruner's log, put together from its own files and from the copies that other members keep.
type assembledLog struct {
	gateway *client.Client
	mirror  *Mirror
	node    auditedNode
	// maxIncarnation caps the incarnation of a manifest, so that no sender can outrank the pruner's last one.
	maxIncarnation uint64

	// ListPruneLogFiles sets the fields below. candidates has the copies of each file, by name: the own one, and then the longest first.
	candidates map[string][]candidate
	lastLeave  leaveRank
	// isListed is set once any copy has been listed.
	isListed bool
	// required has the result of selectRequiredFiles, and isCurrent its names and those of the own files.
	required  []client.PruneLogFile
	isCurrent map[string]bool
	// listErr has the missing deletions of lastLeave, and the failure to list a copy that has no duplicate.
	listErr error
	// hasUnlistedCopy reports such a failure.
	hasUnlistedCopy bool
	// isDownloaded has the names for which DownloadPruneLogFile has succeeded.
	isDownloaded map[string]bool
}

// candidate is one copy of a file, with its entry in the copy's manifest.
type candidate struct {
	address  client.PruneLogAddress
	size     int64
	expected client.PruneLogFile
}

// leaveRank orders the leaves of a pruner. Copies without an incarnation precede the others, and are ordered by their last file.
type leaveRank struct {
	hasIncarnation bool
	incarnation    uint64
	lastName       string
}

func (r leaveRank) isBefore(other leaveRank) bool {
	if r.hasIncarnation != other.hasIncarnation {
		return other.hasIncarnation
	}
	return cmp.Or(cmp.Compare(r.incarnation, other.incarnation), cmp.Compare(r.lastName, other.lastName)) < 0
}

func (l *assembledLog) rankListing(listing client.PruneLogListing) (rank leaveRank) {
	if listing.Incarnation != nil {
		return leaveRank{hasIncarnation: true, incarnation: min(*listing.Incarnation, l.maxIncarnation)}
	}
	for _, file := range listing.ExpectedFiles {
		rank.lastName = max(rank.lastName, file.Name)
	}
	return rank
}

// hasLastLeave reports whether a listed copy has a manifest of the pruner's last known incarnation. Nothing else shows where
// the log of a leaver ends, because every prefix of a log is valid.
func (l *assembledLog) hasLastLeave() bool {
	return l.lastLeave.hasIncarnation && l.lastLeave.incarnation >= l.node.marker.incarnation
}

// selectRequiredFiles returns the files of announced that a mirror must have. latest has, for each chain, the pruner's own files, or else those of its last leave.
// Only a file that precedes all of latest in the same chain may have expired or been archived.
func selectRequiredFiles(announced, latest []client.PruneLogFile) []client.PruneLogFile {
	firstIndexes := map[prunelog.ChainID]uint32{}
	for _, file := range latest {
		id, isValid := prunelog.ParseFileName(file.Name)
		if firstIndex, exists := firstIndexes[id.Chain]; isValid && (!exists || id.Index < firstIndex) {
			firstIndexes[id.Chain] = id.Index
		}
	}
	return slices.DeleteFunc(slices.Clone(announced), func(file client.PruneLogFile) bool {
		id, isValid := prunelog.ParseFileName(file.Name)
		return !isValid || id.Index < firstIndexes[id.Chain]
	})
}

// startsWithFile reports whether content starts with the bytes that expected describes. Without a digest it compares only the size.
func startsWithFile(content []byte, expected client.PruneLogFile) bool {
	if expected.Size < 0 || int64(len(content)) < expected.Size {
		return false
	}
	return expected.Digest == record.Key{} || record.ComputeKey(content[:expected.Size]) == expected.Digest
}

// ListPruneLogFiles returns the pruner's own version of each file, or else the longest.
func (l *assembledLog) ListPruneLogFiles(ctx context.Context) ([]client.PruneLogFile, error) {
	l.candidates, l.isCurrent, l.isDownloaded = map[string][]candidate{}, map[string]bool{}, map[string]bool{}
	var missingCount int64
	var announced, latest []client.PruneLogFile
	var handOvers []handOver
	listErrors, hasManifest := map[record.Key]error{}, map[record.Key]bool{}
	for _, address := range l.node.copies {
		listing, err := l.gateway.ListMemberPruneLog(ctx, address)
		switch {
		case address.Kept == nil && err != nil:
			return nil, err
		case address.Kept == nil: // The pruner is a member again, and the files of its leave may have expired.
			latest, missingCount, listErrors = listing.Files, 0, nil
		case err != nil:
			listErrors[address.Kept.ID] = err
			continue
		case len(listing.Files) == 0 && len(listing.ExpectedFiles) == 0 && listing.MissingCount == 0 && listing.Incarnation == nil:
			continue // The copy has expired, or its keeper stopped before it had saved the manifest.
		default:
			if len(listing.ExpectedFiles) > 0 {
				hasManifest[address.Kept.ID] = true
			} else if listing.Incarnation == nil {
				listing.ExpectedFiles = listing.Files
			}
			announced = append(announced, listing.ExpectedFiles...)
			rank := l.rankListing(listing)
			if next, isValid := newHandOver(rank, listing.ExpectedFiles); isValid {
				handOvers = append(handOvers, next)
			}
			if l.lastLeave.isBefore(rank) {
				l.lastLeave, latest, missingCount = rank, nil, 0
			}
			if rank == l.lastLeave {
				latest, missingCount = append(latest, listing.ExpectedFiles...), max(missingCount, listing.MissingCount)
			}
		}
		l.addCandidates(address, listing)
	}
	maps.DeleteFunc(listErrors, func(id record.Key, _ error) bool { return hasManifest[id] })
	l.hasUnlistedCopy = len(listErrors) > 0
	l.listErr = errors.Join(append(slices.Collect(maps.Values(listErrors)), l.mirror.checkMissingCount(l.node.marker.position, missingCount), l.mirror.saveHandOverMarkers(handOvers))...)
	latest = append(latest, listEarlierChainFiles(handOvers, latest)...)
	l.required = selectRequiredFiles(announced, latest)
	for _, file := range slices.Concat(l.required, latest) {
		l.isCurrent[file.Name] = true
	}
	files := map[string]client.PruneLogFile{}
	for name, candidates := range l.candidates {
		slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.getPriority(), a.getPriority()) })
		files[name] = client.PruneLogFile{Name: name, Size: candidates[0].size}
		if candidates[0].address.Kept == nil {
			files[name] = candidates[0].expected // It may have a digest. checkVersions compares those of the kept copies.
		}
	}
	l.considerEarlierFiles(files)
	return slices.SortedFunc(maps.Values(files), func(a, b client.PruneLogFile) int { return cmp.Compare(a.Name, b.Name) }), nil
}

func (c candidate) getPriority() int64 {
	if c.address.Kept == nil {
		return prunelog.MaxFileSize + 1
	}
	return min(c.size, prunelog.MaxFileSize)
}

func (l *assembledLog) addCandidates(address client.PruneLogAddress, listing client.PruneLogListing) {
	l.isListed = true
	expected := map[string]client.PruneLogFile{}
	for _, file := range slices.Concat(listing.Files, listing.ExpectedFiles) {
		expected[file.Name] = file
	}
	for _, file := range listing.Files {
		l.candidates[file.Name] = append(l.candidates[file.Name], candidate{address, file.Size, expected[file.Name]})
	}
}

// considerEarlierFiles changes files so that the mirror keeps what is newer than an outdated copy, and replaces a damaged copy.
func (l *assembledLog) considerEarlierFiles(files map[string]client.PruneLogFile) {
	mayBeOutdated := !l.node.hasOwnCopy() && (!l.node.hasLeft || !l.hasLastLeave() || l.hasUnlistedCopy)
	paths := l.mirror.earlierPaths[l.node.marker.position]
	for id, path := range paths {
		name := id.FormatName()
		candidates := l.candidates[name]
		switch info, err := os.Stat(path); {
		case err != nil:
		case mayBeOutdated && info.Size() > files[name].Size:
			files[name] = client.PruneLogFile{Name: name, Size: info.Size()}
		case len(candidates) > 0 && !l.isCurrent[name] && l.hasSuccessor(id) && paths[id.GetSuccessor()] == "":
			files[name] = client.PruneLogFile{Name: name, Size: unknownSize} // Only a download shows whether the copy is superseded.
		case len(candidates) > 0 && candidates[0].address.Kept != nil:
			if prunelog.HasInvalidBytes(path) {
				files[name] = client.PruneLogFile{Name: name, Size: unknownSize}
			}
		}
	}
}

func (l *assembledLog) downloadCandidate(ctx context.Context, source candidate) ([]byte, error) {
	download := limitedBuffer{maxSize: prunelog.MaxFileSize}
	err := l.gateway.DownloadMemberPruneLogFile(ctx, source.address, source.expected.Name, &download)
	return download.content, err
}

// DownloadPruneLogFile writes the one of the longest copies that has the most intact bytes. If all are damaged, it writes the first, for Verify to report.
func (l *assembledLog) DownloadPruneLogFile(ctx context.Context, name string, destination io.Writer) (err error) {
	defer func() { l.isDownloaded[name] = err == nil }()
	candidates := l.candidates[name]
	if candidates[0].address.Kept == nil {
		return l.gateway.DownloadMemberPruneLogFile(ctx, candidates[0].address, name, destination)
	}
	var content []byte
	var best prunelog.Condition
	var failure error
	for _, next := range candidates {
		if next.size < candidates[0].size {
			break
		}
		download, err := l.downloadCandidate(ctx, next)
		if failure = cmp.Or(failure, err); err != nil {
			continue
		}
		if condition := prunelog.InspectContent(download); condition.ValidSize > best.ValidSize {
			content, best = download, condition
		} else if content == nil {
			content = download
		}
		if best.IsIntact && best.ValidSize == len(content) {
			failure = nil
			break
		}
	}
	id, _ := prunelog.ParseFileName(name)
	isFromEarlierLeave := !l.isCurrent[name] && l.hasSuccessor(id)
	switch {
	case failure != nil && isFromEarlierLeave:
		return fmt.Errorf("%w: %w", errPredecessorsSkipped, failure)
	case failure != nil:
		return failure
	case isFromEarlierLeave && (!best.IsSealed || l.candidates[id.GetSuccessor().FormatName()] == nil):
		return errSuperseded
	}
	_, err = destination.Write(content)
	return err
}

// checkVersions compares the mirror, after a fetch, with every manifest. It saves each kept version of a file that has entries
// which the mirror lacks, and returns ErrRewritten for it. It returns ErrIncomplete if it finds no copy of a required version.
func (l *assembledLog) checkVersions(ctx context.Context) (err error) {
	required := map[string][]client.PruneLogFile{}
	for _, file := range l.required {
		required[file.Name] = append(required[file.Name], file)
	}
	var missingErr error
	for _, name := range slices.Sorted(maps.Keys(l.isCurrent)) {
		kept := slices.DeleteFunc(slices.Clone(l.candidates[name]), func(next candidate) bool { return next.address.Kept == nil })
		id, ok := prunelog.ParseFileName(name)
		if !ok || len(kept)+len(required[name]) == 0 {
			continue
		}
		path := l.mirror.findPath(l.node.marker.position, id)
		local, _ := prunelog.ReadContent(path) // An unreadable file has none of the versions.
		isFound := map[client.PruneLogFile]bool{}
		for _, next := range kept {
			if isFound[next.expected] = isFound[next.expected] || startsWithFile(local, next.expected); isFound[next.expected] || local == nil {
				continue
			}
			content, downloadErr := l.downloadCandidate(ctx, next)
			if downloadErr != nil {
				err = errors.Join(err, fmt.Errorf("download %s: %w", name, downloadErr))
				continue
			}
			if l.isOutdated(name, local) && bytes.HasPrefix(content, local) {
				continue // The fetch has reported its failure, and the next one extends the file.
			} else if prunelog.HasFurtherEntries(content, local) {
				err = errors.Join(err, saveBranch(path, content))
			} else if !prunelog.InspectContent(local).IsIntact {
				continue
			}
			isFound[next.expected] = startsWithFile(content, next.expected)
		}
		for _, file := range required[name] {
			if missingErr == nil && !isFound[file] && !startsWithFile(local, file) {
				missingErr = fmt.Errorf("%w: the mirror has no intact copy of the %d bytes of %s that a manifest lists; they may be only on the disk of the node", ErrIncomplete, file.Size, name)
			}
		}
	}
	return errors.Join(err, missingErr)
}

// isOutdated reports whether local, the mirror's file name, is shorter than a version that the fetch has not obtained.
func (l *assembledLog) isOutdated(name string, local []byte) bool {
	return !l.isDownloaded[name] && int64(len(local)) < l.candidates[name][0].size
}

func (l *assembledLog) hasSuccessor(id prunelog.FileID) bool {
	for name := range l.candidates {
		if other, ok := prunelog.ParseFileName(name); ok && other.Chain == id.Chain && other.Index > id.Index {
			return true
		}
	}
	return false
}
