package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// storeDirectory is the store's directory, directly under a data directory.
const storeDirectory = "store"

// waitUntilPlaced waits until each of nodes is idle and lists the acknowledged records that belong on it, and no surplus,
// in the network whose active members are holders. No upload may be in flight.
func (s *session) waitUntilPlaced(ctx context.Context, nodes []*node, holders []placement.Holder) (*layout, error) {
	expected := newLayout(buildRing(holders), s.workload.Ledger.ListEntries())
	var verifiedCounts sync.Map // by *node: the record count at which its keys were last found to be right
	_, err := s.waitUntil(ctx, "each record is on exactly its group", nodes, requireAll(
		checkSynchronized, checkVoting, requireMemberCount(len(holders)), checkReclaimed, checkRewritten,
		func(current *node, status api.Status) error {
			if expectedCount := len(expected.indexes[current.position]); status.RecordCount < int64(expectedCount) {
				return fmt.Errorf("missing replicas: %d records, expected %d", status.RecordCount, expectedCount)
			}
			if count, _ := verifiedCounts.Load(current); count == status.RecordCount {
				return nil
			}
			heldKeys, err := current.client.ListLocalKeys(ctx)
			if err == nil {
				err = expected.checkPlacement(current.position, heldKeys)
			}
			if err == nil {
				verifiedCounts.Store(current, status.RecordCount)
			}
			return err
		}))
	return expected, err
}

// storeUsage has the allocated bytes of a store, and the part of them that its footer cache occupies.
type storeUsage struct{ allocatedBytes, footerCacheBytes int64 }

func measureStore(directory string) (storeUsage, error) {
	const footerCacheName = "footers-1"
	allocatedBytes, storeError := measureAllocatedBytes(directory)
	footerCacheBytes, cacheError := measureAllocatedBytes(filepath.Join(directory, footerCacheName))
	if errors.Is(cacheError, fs.ErrNotExist) {
		cacheError = nil
	}
	return storeUsage{allocatedBytes, footerCacheBytes}, errors.Join(storeError, cacheError)
}

// checkSpaceReturned checks the allocated blocks of running nodes at the moment that they claim to have freed everything.
// Uploads may be in progress: those have blocks before they count as records, and data that awaits a rewrite may be on disk twice.
func (s *session) checkSpaceReturned(ctx context.Context, nodes []*node) error {
	return visitNodes(nodes, maxParallelCalls, func(_ int, current *node) error {
		before, beforeError := current.getStatus(ctx)
		usage, err := measureStore(filepath.Join(current.dataDirectory, storeDirectory))
		after, afterError := current.getStatus(ctx)
		if err := errors.Join(beforeError, err, afterError); err != nil {
			return err
		}
		recordBytes := after.RecordBytes + after.PendingWriteBytes + max(sumRewriteBytes(before), sumRewriteBytes(after))
		return checkAllocatedBytes(usage, after.RecordCount, recordBytes, s.countLargeDeletions(after))
	})
}

// countLargeDeletions returns an upper bound of the records of at least largeRecordSize that the node with status has deleted.
func (s *session) countLargeDeletions(status api.Status) int64 {
	return min(status.PrunedCount, int64(len(s.workload.Ledger.ListCopies(status.Position, largeRecordSize))))
}

// sumRewriteBytes returns the data that a rewrite is going to copy or has just copied.
func sumRewriteBytes(status api.Status) int64 {
	return status.PendingRewriteBytes + status.UnreclaimedBytes
}

// checkFinalSpace checks the allocated blocks of idle nodes against the sizes in the ledger.
func (s *session) checkFinalSpace(ctx context.Context, nodes []*node, expected *layout) error {
	return visitNodes(nodes, maxParallelCalls, func(_ int, current *node) (spaceError error) {
		// A store may start its last rewrite just after it was seen idle.
		for range 3 {
			statuses, err := s.waitUntil(ctx, "the store is idle", []*node{current}, requireAll(checkRewritten, checkReclaimed))
			if err != nil {
				return err
			}
			usage, err := measureStore(filepath.Join(current.dataDirectory, storeDirectory))
			// The sizes of records whose upload failed are known only in total.
			unacknowledgedCount := statuses[0].RecordCount - int64(len(expected.indexes[current.position]))
			recordBytes := expected.sumBytes(current.position) + min(unacknowledgedCount*record.MaxSize, s.workload.GetFailedUploadBytes())
			spaceError = errors.Join(err, checkAllocatedBytes(usage, statuses[0].RecordCount, recordBytes, s.countLargeDeletions(statuses[0])))
			if spaceError == nil {
				break
			}
		}
		return spaceError
	})
}

// verifyFinalState resumes the paused nodes, waits for the network to settle, stops it, and checks what is on the disks.
func (c *cluster) verifyFinalState(ctx context.Context) error {
	s, startedAt := c.session, time.Now()
	if err := c.resumeNodes(c.listNodes(devnet.ProcessPaused)...); err != nil {
		return err
	}
	members, departed := c.listRunning(), c.listNodes(devnet.ProcessStopped)
	expected, err := s.waitUntilPlaced(ctx, members, listHolders(members))
	if err != nil {
		return err
	}
	s.printProgress("settled in %.1f s; verifying %d records on the disks, and the prune logs", time.Since(startedAt).Seconds(), len(expected.entries))
	s.report.AddViolation(s.checkFinalSpace(ctx, members, expected))
	network, err := readNetwork(c.devnet.GetNetworkPath())
	if err != nil {
		return err
	}
	requestHeads(ctx, network, members)
	killed := c.listKilled()
	if err := c.checker.applyAction("stop", c.killNodes, members...); err != nil {
		return err
	}
	s.report.AddViolation(s.checkLoggedGroups(ctx, network, slices.Concat(members, departed), killed))
	return visitNodes(slices.Concat(members, departed), runtime.NumCPU(), func(index int, current *node) error {
		heldKeys, err := listIntactKeys(current.dataDirectory)
		if err != nil {
			return err
		}
		logError := s.checkLog(ctx, network, filepath.Join(current.dataDirectory, prunelog.Directory), current.position, heldKeys)
		if index >= len(members) {
			return logError
		}
		return errors.Join(logError, expected.checkPlacement(current.position, heldKeys))
	})
}

// checkLog verifies the log in logDirectory, and requires an entry for each copy that holder once had and that is not in heldKeys.
func (s *session) checkLog(ctx context.Context, network *identity.Network, logDirectory string, holder placement.Position, heldKeys []record.Key) error {
	var paths []string
	// A node that has never pruned may have no log file.
	if files, _ := os.ReadDir(logDirectory); len(files) > 0 {
		paths = []string{logDirectory}
		if _, err := prunelog.Verify(ctx, paths, prunelog.VerifyOptions{Network: network}); err != nil {
			return fmt.Errorf("invalid prune log: %w", err)
		}
	}
	return CheckDeletionsLogged(paths, holder, s.workload.Ledger.ListCopies(holder, 0), heldKeys)
}

// CheckDeletionsLogged requires an entry of holder in the logs at paths for each of storedKeys that is not in heldKeys, which ascend.
// It modifies storedKeys, and verifies no signature.
func CheckDeletionsLogged(paths []string, holder placement.Position, storedKeys, heldKeys []record.Key) error {
	var loggedKeys []record.Key
	if len(paths) > 0 {
		if err := prunelog.ReadDeletions(paths, func(deletion prunelog.Deletion) error {
			if deletion.Pruner == holder {
				loggedKeys = append(loggedKeys, deletion.Key)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	slices.SortFunc(loggedKeys, record.Key.Compare)
	return checkDeletionsLogged(storedKeys, heldKeys, loggedKeys)
}

// listIntactKeys returns, in ascending order, the keys of the records in a stopped node's store whose bytes have the right hash.
func listIntactKeys(dataDirectory string) (keys []record.Key, err error) {
	filesystem, err := vfs.NewReadOnlyOS(dataDirectory)
	if err != nil {
		return nil, err
	}
	err = store.ListIntactKeys(filesystem, func(key record.Key) error {
		keys = append(keys, key)
		return nil
	})
	slices.SortFunc(keys, record.Key.Compare)
	return keys, err
}

func readNetwork(path string) (*identity.Network, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return identity.ParseNetwork(content)
}
