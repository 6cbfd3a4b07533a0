package prune

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestOutcomeIsLoggedOnceThereIsSpace(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(1)
	pruner, isFull := n.nodes[quorum.GroupSize], true
	pruner.FS.(*memfs.FS).SetInterceptor(func(operation memfs.Operation, name string) error {
		if isFull && operation == memfs.OperationWrite && strings.HasPrefix(name, prunelog.Directory) && n.countSurplus() == 0 {
			return syscall.ENOSPC
		}
		return nil
	})
	n.startPruning()
	n.waitForSurplus(0, time.Minute)
	if n.scheduler.RunFor(time.Minute); pruner.Log.GetDeletionCount() != 0 {
		t.Fatal("the outcome was logged on the full disk")
	}
	if err := pruner.disk.CheckReclamation(); !errors.Is(err, quota.ErrFull) {
		t.Errorf("CheckReclamation = %v while the outcome lacks space, expected ErrFull", err)
	}
	isFull = false
	if n.scheduler.RunFor(time.Minute); pruner.Log.GetDeletionCount() != 1 {
		t.Errorf("the log has %d confirmed deletions, expected 1", pruner.Log.GetDeletionCount())
	}
}

func TestAuditWithoutSpaceDeletesNothing(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(5)
	account := n.nodes[quorum.GroupSize].Account
	usedBytes := account.GetAvailableBytes(quota.PriorityReclaim) - 100_000 // The rest suffices for the log, but not for a compaction.
	account.Release(-usedBytes)
	n.startPruning()
	if n.scheduler.RunFor(time.Minute); n.countSurplus() != 5 {
		t.Errorf("%d surplus records remain, expected 5", n.countSurplus())
	}
	account.Release(usedBytes)
	n.waitForSurplus(0, 5*time.Minute)
}

// XFS refuses to create a file while it still has enough free blocks for ReserveRemoval.
// The store drops footers and raises its alarm only for the failures that CheckReclamation reports.
func TestUncreatableLogFileIsReportedAsAFailedRemoval(t *testing.T) {
	const surplusCount = 5
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(surplusCount)
	pruner, isFull, failedCreateCount := n.nodes[quorum.GroupSize], true, 0
	pruner.FS.(*memfs.FS).SetInterceptor(func(operation memfs.Operation, name string) error {
		if isFull && operation == memfs.OperationCreate && strings.HasPrefix(name, prunelog.Directory) {
			failedCreateCount++
			return syscall.ENOSPC
		}
		return nil
	})
	n.startPruning()
	isReported := n.scheduler.RunUntil(10*time.Minute, func() bool { return errors.Is(pruner.disk.CheckReclamation(), quota.ErrFull) })
	if failedCreateCount < 2 || n.countSurplus() != surplusCount {
		t.Fatalf("%d creates failed and %d surplus records remain, expected at least 2 and %d", failedCreateCount, n.countSurplus(), surplusCount)
	}
	isFull = false
	n.waitForSurplus(0, 10*time.Minute)
	n.scheduler.RunFor(time.Second)
	if err := pruner.disk.CheckReclamation(); !isReported || err != nil {
		t.Errorf("isReported is %t after %d failed creates, and CheckReclamation = %v after the removal, expected true and nil", isReported, failedCreateCount, err)
	}
}

func TestNoDeletionFollowsEndDeletions(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(500)
	pruner := n.nodes[quorum.GroupSize]
	pruner.FS.(*memfs.FS).SetInterceptor(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			sched.Sleep(pruner.process, 100*time.Millisecond)
		}
		return nil
	})
	n.startPruning()
	n.scheduler.RunUntil(time.Minute, func() bool { return n.countSurplus() < 500 })
	surplusCount, loggedCount := 0, 0
	pruner.process.Go(func() {
		pruner.EndDeletions()
		surplusCount, loggedCount = n.countSurplus(), int(pruner.Log.GetDeletionCount())
	})
	if n.scheduler.RunFor(10 * time.Minute); surplusCount == 0 || surplusCount+loggedCount != 500 || n.countSurplus() != surplusCount {
		t.Errorf("EndDeletions returned with %d of 500 records left and %d logged, and %d are left later", surplusCount, loggedCount, n.countSurplus())
	}
}
