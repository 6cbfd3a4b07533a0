package prunelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/fenwick-commons/fenwick/client"
)

// errSuperseded reports a file that a leaver handed over unsealed, and continued after it had joined again.
// The node has since removed it, so it and its predecessors do not connect to the later files.
var errSuperseded = errors.New("the copy is from an earlier leave")

// unknownSize equals the size of no local file, and so forces a download.
const unknownSize = -1

// networkLog is one pruner's log, put together from its own files and from the copies that other members keep.
type networkLog struct {
	gateway *client.Client
	// copies has the pruner's own log last, if the pruner is a present member.
	copies []client.PruneLogAddress
	// earlierPaths has the mirror's files of the pruner.
	earlierPaths map[fileID]string
	// mayBeOutdated is set unless the pruner is present or is known to have left: it may have joined again since it handed the copies over.
	mayBeOutdated bool

	// ListPruneLogFiles sets the fields below. candidates has the copies of each file, by name, in the order of preference.
	candidates    map[string][]candidate
	expectedSizes map[string]int64
	// isContinued has the files that were handed over together with a later one, and so were sealed by then.
	isContinued map[string]bool
	// missingErr is set if the copies of a leaver's log together lack a part of it.
	missingErr error
}

// candidate is one copy of a file.
type candidate struct {
	address client.PruneLogAddress
	size    int64
}

// checkComplete returns an error that wraps ErrIncomplete unless served, by name, has every byte of expected.
func checkComplete(served map[string]client.PruneLogFile, expected []client.PruneLogFile) error {
	for _, file := range expected {
		if size := served[file.Name].Size; size < file.Size {
			return fmt.Errorf("%w: the members keep %d of the %d bytes of %q; the rest is only on the disk of the node", ErrIncomplete, size, file.Size, file.Name)
		}
	}
	return nil
}

// ListPruneLogFiles returns the pruner's own version of each file, or else the longest.
func (l *networkLog) ListPruneLogFiles(ctx context.Context) ([]client.PruneLogFile, error) {
	l.candidates, l.expectedSizes, l.isContinued = map[string][]candidate{}, map[string]int64{}, map[string]bool{}
	var expected []client.PruneLogFile
	var missingCount int64
	var keeperErr error
	for _, address := range l.copies {
		listing, err := l.gateway.ListMemberPruneLog(ctx, address)
		switch {
		case address.Kept == nil && err != nil:
			return nil, err
		case address.Kept == nil: // The pruner is a member again, and the files of its leave may have expired.
			expected, missingCount, keeperErr = nil, 0, nil
			clear(l.expectedSizes)
		default:
			expected, missingCount, keeperErr = append(expected, listing.ExpectedFiles...), max(missingCount, listing.MissingCount), cmp.Or(keeperErr, err)
		}
		for _, file := range listing.ExpectedFiles {
			l.expectedSizes[file.Name] = max(l.expectedSizes[file.Name], file.Size)
		}
		handedOver := listing.ExpectedFiles
		if len(handedOver) == 0 && address.Kept != nil {
			handedOver = listing.Files
		}
		for _, file := range handedOver[:max(0, len(handedOver)-1)] { // A listing is in ascending order of index.
			l.isContinued[file.Name] = true
		}
		for _, file := range listing.Files {
			if address.Kept == nil {
				l.candidates[file.Name] = nil
			}
			l.candidates[file.Name] = append(l.candidates[file.Name], candidate{address, file.Size})
		}
	}
	files := map[string]client.PruneLogFile{}
	for name, candidates := range l.candidates {
		slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.size, a.size) })
		files[name] = client.PruneLogFile{Name: name, Size: candidates[0].size}
	}
	if l.missingErr = checkComplete(files, expected); l.missingErr != nil || len(expected) == 0 {
		l.missingErr = errors.Join(l.missingErr, keeperErr) // Otherwise a manifest shows that the other copies suffice.
	}
	l.missingErr = errors.Join(l.missingErr, checkMissingCount(missingCount))
	l.considerEarlierFiles(files)
	return slices.SortedFunc(maps.Values(files), func(a, b client.PruneLogFile) int { return cmp.Compare(a.Name, b.Name) }), nil
}

// considerEarlierFiles changes files so that the mirror keeps what is newer than an outdated copy, and replaces a damaged copy.
func (l *networkLog) considerEarlierFiles(files map[string]client.PruneLogFile) {
	for id, path := range l.earlierPaths {
		name := id.formatName()
		candidates := l.candidates[name]
		switch info, err := os.Stat(path); {
		case err != nil:
		case l.mayBeOutdated && info.Size() > files[name].Size:
			files[name] = client.PruneLogFile{Name: name, Size: info.Size()}
		case len(candidates) > 0 && candidates[0].address.Kept != nil:
			if file, err := newOSSource(path).readFile(); err != nil || len(file.damage) > 0 {
				files[name] = client.PruneLogFile{Name: name, Size: unknownSize}
			}
		}
	}
}

// DownloadPruneLogFile writes the first intact one of the longest copies. If all are damaged, it writes the first, for Verify to report.
func (l *networkLog) DownloadPruneLogFile(ctx context.Context, name string, destination io.Writer) error {
	candidates := l.candidates[name]
	if candidates[0].address.Kept == nil {
		return l.gateway.DownloadMemberPruneLogFile(ctx, candidates[0].address, name, destination)
	}
	var content []byte
	var failure error
	for _, next := range candidates {
		if next.size < candidates[0].size {
			break
		}
		var download limitedBuffer
		if err := l.gateway.DownloadMemberPruneLogFile(ctx, next.address, name, &download); err != nil {
			failure = cmp.Or(failure, err)
		} else if file := parseIntactFile(download.content); file != nil {
			if !file.isSealed() && !l.isContinued[name] && next.size >= l.expectedSizes[name] && l.hasSuccessor(file.header.id) {
				return errSuperseded
			}
			content, failure = download.content, nil
			break
		} else if content == nil {
			content = download.content
		}
	}
	if failure == nil {
		_, failure = destination.Write(content)
	}
	return failure
}

func (l *networkLog) hasSuccessor(id fileID) bool {
	for name := range l.candidates {
		if other, ok := parseFileName(name); ok && other.chain == id.chain && other.index > id.index {
			return true
		}
	}
	return false
}

// parseIntactFile returns nil unless every entry of content has its checksum and the signature of the pruner that the header names.
func parseIntactFile(content []byte) *parsedFile {
	file, err := parseFile("", content)
	if err != nil || len(file.damage) > 0 {
		return nil
	}
	for index := range file.entries {
		if item := &file.entries[index]; !file.header.pruner.PublicKey.Verify(buildEntryMessage(item.computeHash()), item.signature) {
			return nil
		}
	}
	return file
}
