// Package logaudit copies the logs of a network's nodes to an auditor's directory, through one gateway.
package logaudit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// Ways in which a node's log can contradict an earlier copy.
var (
	ErrRewritten = errors.New("the log was shortened or rewritten")
	ErrDiscarded = errors.New("the log was discarded in whole or in part")
)

// maxDownloadFailureCount consecutive failures end the fetch of a log, because each can cost a timeout if its node has stopped.
const maxDownloadFailureCount = 8

// Remote serves one node's log.
type Remote interface {
	ListPruneLogFiles(ctx context.Context) ([]client.PruneLogFile, error)
	DownloadPruneLogFile(ctx context.Context, name string, destination io.Writer) error
}

// FetchResult counts the files that a Mirror has fetched.
type FetchResult struct {
	DownloadedCount, UnchangedCount int
	DownloadedBytes                 int64
	// AcceptedLossCount is the deletions that nodes have reported as missing, and that Mirror.AcceptedLosses covers.
	AcceptedLossCount int64
}

// Mirror is a directory with copies of the logs of any number of nodes. Different nodes may be fetched concurrently.
type Mirror struct {
	// AcceptedLosses may be set before the first fetch.
	AcceptedLosses prunelog.AcceptedLosses

	directory string
	// earlierPaths has the files that existed when the mirror was opened.
	earlierPaths map[placement.Position]map[prunelog.FileID]string
	// markers has the markers that existed then.
	markers map[placement.Position][]marker
	// earlierNetworkLogSizes has the size that each network log had then, by name.
	earlierNetworkLogSizes map[string]int64

	downloadSlots *semaphore.Weighted
	// chainLocks protects the files of each chain, by its ID modulo their number. Several nodes may use one ID.
	chainLocks [256]sync.Mutex

	mutex  sync.Mutex // protects result
	result FetchResult
}

// OpenMirror creates directory if necessary, and reads the headers of its files.
func OpenMirror(directory string) (*Mirror, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	m := &Mirror{
		directory: directory, earlierPaths: map[placement.Position]map[prunelog.FileID]string{},
		markers: map[placement.Position][]marker{}, downloadSlots: semaphore.NewWeighted(downloadConcurrency),
		earlierNetworkLogSizes: map[string]int64{},
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if parsed, ok := parseMarker(entry.Name()); ok {
			m.markers[parsed.position] = append(m.markers[parsed.position], parsed)
		}
		path := filepath.Join(directory, entry.Name())
		if filepath.Ext(path) == networklog.Extension {
			if info, err := os.Stat(path); err == nil {
				m.earlierNetworkLogSizes[entry.Name()] = info.Size()
			}
		}
		if filepath.Ext(path) != ".log" || strings.Contains(entry.Name(), conflictInfix) {
			continue
		}
		if pruner, id, err := prunelog.IdentifyFile(path); err == nil { // Verify reports the other files.
			if m.earlierPaths[pruner] == nil {
				m.earlierPaths[pruner] = map[prunelog.FileID]string{}
			}
			m.earlierPaths[pruner][id] = path
		}
	}
	return m, err
}

// GetResult returns the totals of the calls of Fetch.
func (m *Mirror) GetResult() FetchResult {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.result
}

func (m *Mirror) addResult(added FetchResult) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.result.DownloadedCount += added.DownloadedCount
	m.result.UnchangedCount += added.UnchangedCount
	m.result.DownloadedBytes += added.DownloadedBytes
	m.result.AcceptedLossCount += added.AcceptedLossCount
}

// Fetch copies the log of the node at position, except the files that have not changed. It never discards an entry that it
// has fetched before: it saves a contradicting file beside the copy, and after the other files returns ErrRewritten or ErrDiscarded.
func (m *Mirror) Fetch(ctx context.Context, position placement.Position, remote Remote) error {
	var markerErr error
	if len(m.markers[position]) == 0 { // FetchAll then expects the log of this node, even if it has no file yet.
		markerErr = m.saveMarker(m.getMarker(position))
	}
	if err := errors.Join(markerErr, m.fetchFiles(ctx, position, remote)); err != nil {
		return fmt.Errorf("node %s: %w", position, err)
	}
	return nil
}

func (m *Mirror) fetchFiles(ctx context.Context, position placement.Position, remote Remote) error {
	files, err := remote.ListPruneLogFiles(ctx)
	if err != nil {
		return err
	}
	var servedIDs []prunelog.FileID
	var conflicts error
	isSuperseded, failureCount := map[prunelog.ChainID]bool{}, 0
	// A file may be forked unless a later one agrees with the mirror. Only a node's own listing has a digest; checkVersions compares kept copies.
	hasDigest := slices.ContainsFunc(files, func(file client.PruneLogFile) bool { return file.Digest != record.Key{} })
	mayBeForked := map[prunelog.ChainID]bool{}
	for _, file := range slices.Backward(files) {
		// The node chooses the names, so only well-formed ones become paths.
		id, ok := prunelog.ParseFileName(file.Name)
		if !ok || isSuperseded[id.Chain] {
			continue
		}
		servedIDs = append(servedIDs, id)
		if !mayBeForked[id.Chain] && matchesListing(m.earlierPaths[position][id], file) {
			m.addResult(FetchResult{UnchangedCount: 1})
			continue
		}
		content, err := m.downloadFile(ctx, remote, file.Name)
		if errors.Is(err, errSuperseded) {
			isSuperseded[id.Chain], servedIDs = true, servedIDs[:len(servedIDs)-1]
			continue
		} else if err != nil {
			isSuperseded[id.Chain] = errors.Is(err, errPredecessorsSkipped)
			conflicts = errors.Join(conflicts, fmt.Errorf("download %s: %w", file.Name, err))
			if failureCount++; failureCount == maxDownloadFailureCount || ctx.Err() != nil {
				return conflicts
			}
			continue
		}
		failureCount = 0
		err = m.saveCopy(position, id, content)
		mayBeForked[id.Chain] = hasDigest && (errors.Is(err, ErrRewritten) || m.earlierPaths[position][id] == "")
		if conflicts = errors.Join(conflicts, err); err != nil && !errors.Is(err, ErrRewritten) {
			return conflicts
		}
	}
	isHandedOver := func(id prunelog.FileID) bool { return prunelog.IsHandedOver(m.findPath(position, id)) }
	return errors.Join(conflicts, checkContinuation(slices.Collect(maps.Keys(m.earlierPaths[position])), servedIDs, isHandedOver))
}

func (m *Mirror) downloadFile(ctx context.Context, remote Remote, name string) ([]byte, error) {
	if err := m.downloadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.downloadSlots.Release(1)
	download := limitedBuffer{maxSize: prunelog.MaxFileSize}
	err := remote.DownloadPruneLogFile(ctx, name, &download)
	return download.content, err
}

// matchesListing reports whether path has the size of listed, and its digest if it has one. A restored node that repeats its deletions
// often reaches the same size. The digest of its newest file covers the others through the hash chain.
func matchesListing(path string, listed client.PruneLogFile) bool {
	if info, err := os.Stat(path); err != nil || info.Size() != listed.Size {
		return false
	} else if listed.Digest == (record.Key{}) {
		return true
	}
	content, err := prunelog.ReadContent(path)
	return err == nil && startsWithFile(content, listed)
}

// listNewestFiles returns the file of ids with the greatest index in each chain, in ascending order of chain.
func listNewestFiles(ids []prunelog.FileID) []prunelog.FileID {
	sorted := slices.SortedFunc(slices.Values(ids), func(a, b prunelog.FileID) int {
		return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(b.Index, a.Index))
	})
	return slices.CompactFunc(sorted, func(a, b prunelog.FileID) bool { return a.Chain == b.Chain })
}

// checkContinuation returns ErrDiscarded unless served is one chain, and has the newest file of each chain in earlier.
// A chain whose newest file isHandedOver is complete, so it may precede another, and its kept copies may expire.
func checkContinuation(earlier, served []prunelog.FileID, isHandedOver func(prunelog.FileID) bool) (err error) {
	if unfinished := listNewestFiles(served); len(unfinished) > 1 {
		if unfinished = slices.DeleteFunc(unfinished, isHandedOver); len(unfinished) > 1 {
			err = fmt.Errorf("%w: %s and %s are of different chains", ErrDiscarded, unfinished[0].FormatName(), unfinished[1].FormatName())
		}
	}
	for _, newest := range listNewestFiles(earlier) {
		isChainServed := slices.ContainsFunc(served, func(id prunelog.FileID) bool { return id.Chain == newest.Chain })
		if !slices.Contains(served, newest) && (isChainServed || !isHandedOver(newest)) {
			err = errors.Join(err, fmt.Errorf("%w: the node no longer has %s, its newest file at an earlier fetch", ErrDiscarded, newest.FormatName()))
		}
	}
	return err
}

const conflictInfix = ".conflict-"

// saveCopy writes content as the file id of the node at position, unless that would discard a committed entry.
func (m *Mirror) saveCopy(position placement.Position, id prunelog.FileID, content []byte) error {
	m.addResult(FetchResult{DownloadedCount: 1, DownloadedBytes: int64(len(content))})
	lock := &m.chainLocks[uint64(id.Chain)%uint64(len(m.chainLocks))]
	lock.Lock()
	defer lock.Unlock()
	path := m.findPath(position, id)
	local, err := prunelog.ReadContent(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if !prunelog.CanReplace(content, local) {
		return saveBranch(path, content)
	}
	return renameio.WriteFile(path, content, 0o644)
}

// findPath returns the path of the file id of the node at position, which may not exist yet.
func (m *Mirror) findPath(position placement.Position, id prunelog.FileID) string {
	if path, isEarlier := m.earlierPaths[position][id]; isEarlier {
		return path
	}
	path := filepath.Join(m.directory, id.FormatName())
	// A node that copies another's chain ID must not displace that node's files.
	if pruner, _, err := prunelog.IdentifyFile(path); err == nil && pruner != position {
		return filepath.Join(m.directory, fmt.Sprintf("%s-%s", position, id.FormatName()))
	}
	return path
}

// saveBranch saves content, which contradicts the file path, beside it. It always returns ErrRewritten.
func saveBranch(path string, content []byte) error {
	conflictPath := fmt.Sprintf("%s%s%d.log", path, conflictInfix, len(content))
	if other, err := os.ReadFile(conflictPath); err == nil && !bytes.Equal(other, content) {
		conflictPath = fmt.Sprintf("%s%s%d-%.16s.log", path, conflictInfix, len(content), record.ComputeKey(content))
	}
	return errors.Join(fmt.Errorf("%w: another version of %s was saved as %s", ErrRewritten, path, conflictPath), saveConflict(path, conflictPath, content))
}

// saveConflict writes content to conflictPath, and then removes the other conflicting copies of the file path that it extends.
func saveConflict(path, conflictPath string, content []byte) error {
	if err := renameio.WriteFile(conflictPath, content, 0o644); err != nil {
		return err
	}
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if other := filepath.Join(filepath.Dir(path), entry.Name()); other != conflictPath && strings.HasPrefix(other, path+conflictInfix) {
			if earlier, readErr := os.ReadFile(other); readErr == nil && bytes.HasPrefix(content, earlier) {
				err = errors.Join(err, os.Remove(other))
			}
		}
	}
	return err
}

// limitedBuffer is an io.Writer that refuses more than maxSize bytes.
type limitedBuffer struct {
	content []byte
	maxSize int
}

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if len(b.content)+len(data) > b.maxSize {
		return 0, fmt.Errorf("the file exceeds the limit of %d bytes", b.maxSize)
	}
	b.content = append(b.content, data...)
	return len(data), nil
}
