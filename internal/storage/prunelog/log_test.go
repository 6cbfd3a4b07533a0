package prunelog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const day = 24 * time.Hour

// machine is a simulated disk with the process that currently runs the log on it.
type machine struct {
	t         *testing.T
	scheduler *simsched.Scheduler
	fs        *memfs.FS
	process   *simsched.Process
	log       *Log
	nextSeed  int
}

func newMachine(t *testing.T, seed uint64) *machine {
	m := &machine{t: t, scheduler: simsched.New(seed), fs: memfs.New(seed)}
	t.Cleanup(m.scheduler.Close)
	m.start()
	return m
}

func (m *machine) start() {
	m.process = m.scheduler.NewProcess("node")
	m.log = openLog(m.t, m.process, m.fs)
}

func (m *machine) stop(losesPower bool) {
	m.process.Crash()
	m.fs.SetInterceptor(nil)
	if losesPower {
		m.fs.Crash()
	} else {
		m.fs.Kill()
	}
}

func (m *machine) restart() {
	m.stop(false)
	m.start()
}

// logBatch logs the deletion of keyCount new keys.
func (m *machine) logBatch(keyCount int) error {
	m.nextSeed++
	return logBatch(m.log, newIntent(m.nextSeed, keyCount))
}

func (m *machine) requireValid(expectedDeletionCount int64) Report {
	m.t.Helper()
	report, err := verifyFS(m.fs)
	requireNoError(m.t, err)
	if report.DeletionCount != expectedDeletionCount || m.log.GetDeletionCount() != expectedDeletionCount {
		m.t.Fatalf("verified %d deletions and GetDeletionCount() = %d, expected %d", report.DeletionCount, m.log.GetDeletionCount(), expectedDeletionCount)
	}
	return report
}

// requireExactQuota compares the account with one that measures the disk again.
func (m *machine) requireExactQuota() {
	m.t.Helper()
	if actual, expected := m.log.account.GetUsedBytes(), must(quota.Open(m.fs.Clone(), 1<<30)).GetUsedBytes(); actual != expected {
		m.t.Errorf("the account has %d bytes, the disk %d", actual, expected)
	}
}

func (m *machine) listIndexes() (indexes []uint32) {
	for _, id := range must(listFileIDs(m.fs)) {
		indexes = append(indexes, id.Index)
	}
	return indexes
}

// flipByte durably alters the newest file. A negative offset counts from its end.
func (m *machine) flipByte(offset int) {
	ids := must(listFileIDs(m.fs))
	name := ids[len(ids)-1].formatPath()
	content := must(vfs.ReadFile(m.fs, name))
	content[(offset+len(content))%len(content)] ^= 0x80
	requireNoError(m.t, vfs.ReplaceFile(m.fs, name, content))
}

func (m *machine) failOperation(failing memfs.Operation, err error) {
	m.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
		if operation == failing {
			return err
		}
		return nil
	})
}

func TestEmptyLogIsValid(t *testing.T) {
	newMachine(t, 1).requireValid(0)
	_, directory := openOSLog(t)
	if report, err := verifyPaths(directory); err != nil || report.FileCount != 0 {
		t.Errorf("Verify() = %+v, %v, expected no files and no error", report, err)
	}
}

func TestBytesPerDeletion(t *testing.T) {
	for _, keyCount := range []int{50, proof.MaxBatchCount} {
		m := newMachine(t, 1)
		requireNoError(t, m.logBatch(1))
		intent := newIntent(0, keyCount)
		intent.Proofs = append(intent.Proofs, signProof(&intent, testPruner, testGroup[6], newFullBitmap(keyCount)))
		previousSize := m.log.tail.size
		requireNoError(t, logBatch(m.log, intent))
		if size := m.log.tail.size - previousSize; size > int64(100*keyCount) {
			t.Errorf("a batch of %d keys takes %d bytes, expected at most 100 per key", keyCount, size)
		}
		m.requireValid(int64(1 + keyCount))
	}
}

func TestConcurrentAppendsShareAnFsync(t *testing.T) {
	const taskCount = 16
	m := newMachine(t, 1)
	requireNoError(t, m.logBatch(1))
	syncCount := 0
	m.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			syncCount++
			sched.Sleep(m.process, 10*time.Millisecond)
		}
		return nil
	})
	for range taskCount {
		m.process.Go(func() { requireNoError(t, m.logBatch(1)) })
	}
	m.scheduler.RunFor(time.Second)
	if syncCount > 5 {
		t.Errorf("%d concurrent batches took %d fsyncs, expected at most 5", taskCount, syncCount)
	}
	m.requireValid(1 + taskCount)
}

func TestRotationWaitsForOutcomesAndOpenReadsOnlyTheNewestFile(t *testing.T) {
	m := newMachine(t, 1)
	slow := must(m.log.Reserve(1))
	requireNoError(t, slow.AppendIntent(newIntent(0, 1)))
	const batchCount = rotationSize/(64*proof.MaxBatchCount) + 1
	m.process.Go(func() {
		for range batchCount {
			requireNoError(t, m.logBatch(proof.MaxBatchCount))
		}
	})
	m.scheduler.RunFor(time.Minute)
	if indexes := m.listIndexes(); len(indexes) != 1 {
		t.Fatalf("files with an open intent = %v, expected one", indexes)
	}
	requireNoError(t, slow.AppendOutcome(proof.Bitmap{1}, testTime))
	m.scheduler.RunFor(time.Minute)
	m.requireExactQuota()

	m.stop(true)
	m.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationRead && !strings.Contains(name, "0000000001-") {
			t.Errorf("Open read %s, expected only file 1", name)
		}
		return nil
	})
	m.start()
	m.fs.SetInterceptor(nil)
	if report := m.requireValid(1 + batchCount*proof.MaxBatchCount); report.FileCount != 2 {
		t.Errorf("the log has %d files, expected 2", report.FileCount)
	}
}

// TestCrashesKeepEveryAcknowledgedEntry stops concurrent appends and rotations at a random disk operation, with
// failed fsyncs and writes in between.
func TestCrashesKeepEveryAcknowledgedEntry(t *testing.T) {
	intents := make([]Intent, 200)
	for index := range intents {
		intents[index] = newIntent(index, 1+index%20)
	}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m, random, unused := newMachine(t, seed), rand.New(rand.NewPCG(seed, 1)), intents
			isConfirmed := map[proof.Nonce]bool{} // has an element for each acknowledged intent
			runBatch := func(log *Log) error {
				intent := unused[0]
				unused = unused[1:]
				reservation, err := log.Reserve(len(intent.Keys))
				if err != nil {
					return err
				}
				defer reservation.Release()
				if err = reservation.AppendIntent(intent); err == nil {
					err = reservation.AppendOutcome(newFullBitmap(len(intent.Keys)), testTime)
					isConfirmed[intent.Nonce] = err == nil
				}
				if err == nil && random.IntN(4) == 0 {
					err = log.StartNextFile()
				}
				return err
			}
			for range 6 {
				log, process := m.log, m.process
				m.fs.SetInterceptor(func(memfs.Operation, string) error {
					if sched.Sleep(process, time.Millisecond); random.IntN(40) == 0 {
						return syscall.EIO
					}
					return nil
				})
				for range 3 {
					process.Go(func() {
						for count := 0; count < 10 && !errors.Is(runBatch(log), ErrFailed); count++ {
							sched.Sleep(process, time.Millisecond)
						}
					})
				}
				m.scheduler.RunFor(time.Duration(random.IntN(30_000)) * time.Microsecond)
				m.stop(random.IntN(3) > 0)
				if random.IntN(2) == 0 {
					must(verifyFS(m.fs))
				}
				m.start()
				requireNoError(t, m.log.GetFailure())
			}
			m.stop(true)
			m.start()
			requireNoError(t, runBatch(m.log))

			var confirmedCount int64
			for _, deletion := range listDeletions(t, m.fs) {
				if deletion.Confirmed {
					confirmedCount++
				}
				if deletion.Confirmed || !isConfirmed[deletion.Nonce] {
					delete(isConfirmed, deletion.Nonce)
				}
			}
			if len(isConfirmed) > 0 {
				t.Errorf("acknowledged entries are missing for nonces %v", isConfirmed)
			}
			if report := m.requireValid(confirmedCount); len(report.Notices) > 0 || report.ChainCount != 1 {
				t.Errorf("the recovered log has %d chains and notices %v, expected one chain and none", report.ChainCount, report.Notices)
			}
			m.requireExactQuota()
		})
	}
}

func TestRecoveryMakesTheNewestFileNameDurable(t *testing.T) {
	for seed := range uint64(10) {
		m := newMachine(t, seed)
		m.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationSyncDirectory && name == Directory {
				sched.Sleep(m.process, time.Hour)
			}
			return nil
		})
		m.process.Go(func() { t.Errorf("logBatch() = %v, expected it to block in SyncDirectory", m.logBatch(1)) })
		m.scheduler.RunFor(time.Second)
		m.restart()
		requireNoError(t, m.logBatch(1))
		m.stop(true)
		m.start()
		m.requireValid(1)
	}
}

func TestDamageDoesNotStopTheLogAndStaysDetectable(t *testing.T) {
	for _, testCase := range []struct {
		name                  string
		offset                int
		expectedDeletionCount int64
	}{
		{"magic", 0, 20},
		{"version", len(fileMagic) + 3, 20},
		{"header", headerEnd - 100, 20},
		{"length of the first intent", headerEnd + len(commitMarker) + 1, 40},
		{"last outcome", -30, 30},
		{"last commit marker", -1, 40},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			m := newMachine(t, 1)
			requireNoError(t, errors.Join(m.logBatch(10), m.log.StartNextFile(), m.logBatch(10), m.logBatch(10)))
			m.stop(false)
			m.flipByte(testCase.offset)
			m.start()
			m.restart()
			requireNoError(t, m.logBatch(10))
			m.restart()
			if actual := m.log.GetDeletionCount(); actual != testCase.expectedDeletionCount {
				t.Errorf("GetDeletionCount() = %d, expected %d", actual, testCase.expectedDeletionCount)
			}
			if report, _ := verifyFS(m.fs); !slices.ContainsFunc(report.Problems, func(problem Problem) bool { return strings.Contains(problem.File, "0000000001-") }) {
				t.Errorf("problems = %v, expected one in file 1", report.Problems)
			}
			var last Deletion
			err := ReadDeletionsFS(m.fs, func(deletion Deletion) error { last = deletion; return nil })
			if err == nil || !last.Confirmed || last.Nonce != newIntent(m.nextSeed, 1).Nonce {
				t.Errorf("ReadDeletionsFS() = %v with last deletion %+v, expected an error and the batch after the damage", err, last)
			}

			m.scheduler.RunFor(DefaultRetention + 3*day)
			must(verifyFS(m.fs))
		})
	}
}

func TestOpenRefusesANewerFormat(t *testing.T) {
	m := newMachine(t, 1)
	requireNoError(t, vfs.ReplaceFile(m.fs, FileID{}.formatPath(), encodePreamble(formatVersion+1)))
	if _, err := Open(m.process, m.fs, m.log.account, testNetwork.Authority, testPruner.key, testPruner.certificate); !errors.Is(err, ErrUnsupportedVersion) {
		t.Errorf("Open() = %v, expected ErrUnsupportedVersion", err)
	}
}

func TestANewIdentityStartsItsOwnChain(t *testing.T) {
	m := newMachine(t, 1)
	requireNoError(t, errors.Join(m.logBatch(5), m.log.StartNextFile()))
	for round := range 2 {
		m.stop(false)
		m.process = m.scheduler.NewProcess("readmitted")
		log := must(Open(m.process, m.fs, m.log.account, testNetwork.Authority, testOutsider.key, testOutsider.certificate))
		intent := newIntent(100+round, 3)
		setGroup(&intent, testOutsider, testGroup)
		requireNoError(t, logBatch(log, intent))
	}
	if report := must(verifyFS(m.fs)); report.ChainCount != 2 || report.DeletionCount != 11 {
		t.Errorf("report = %+v, expected 11 deletions in 2 chains", report)
	}
}

func TestRetentionIsConfigurable(t *testing.T) {
	m := newMachine(t, 1)
	m.log.SetRetention(5 * day)
	requireNoError(t, m.logBatch(5))
	for _, expected := range []int64{5, 0} {
		m.scheduler.RunFor(5 * day)
		if actual := must(verifyFS(m.fs)).DeletionCount; actual != expected {
			t.Errorf("the log has %d deletions after %v, expected %d", actual, m.scheduler.Now(), expected)
		}
	}
}

func TestRetentionFollowsRunningTimeOnly(t *testing.T) {
	m := newMachine(t, 1)
	m.process.StepWallClock(-1000 * day)
	requireNoError(t, errors.Join(m.logBatch(5), m.log.StartNextFile()))
	m.process.StepWallClock(2000 * day)
	m.scheduler.RunFor(45*day + time.Minute)
	m.stop(true)
	m.scheduler.RunFor(200 * day)
	m.start()
	m.scheduler.RunFor(45*day - 2*time.Hour)
	m.requireValid(5)

	m.scheduler.RunFor(4 * time.Hour)
	if indexes := m.listIndexes(); indexes[0] != 1 || m.log.GetDeletionCount() != 5 {
		t.Errorf("after 90 days the first file is %d and the count %d, expected 1 and 5", indexes[0], m.log.GetDeletionCount())
	}
	must(verifyFS(m.fs))
	m.requireExactQuota()
}

func TestFullFilesystemUsesTheReserveAndRecovers(t *testing.T) {
	m := newMachine(t, 1)
	m.fs.SetLimit(m.fs.GetAllocatedBytes())
	var deletionCount int64
	var err error
	for err = m.logBatch(2000); err == nil; err = m.logBatch(2000) {
		deletionCount += 2000
	}
	if deletionCount == 0 || !errors.Is(err, quota.ErrFull) {
		t.Fatalf("logged %d deletions before %v, expected some and then ErrFull", deletionCount, err)
	}
	m.requireValid(deletionCount)
	m.restart()
	m.fs.SetLimit(1 << 30)
	requireNoError(t, m.logBatch(1))
	m.requireValid(deletionCount + 1)
}

func TestReserveRespectsTheQuota(t *testing.T) {
	m := newMachine(t, 1)
	account := m.log.account
	requireNoError(t, account.Reserve(quota.PriorityRepair, account.GetAvailableBytes(quota.PriorityRepair)))
	requireNoError(t, m.logBatch(proof.MaxBatchCount))
	requireNoError(t, account.Reserve(quota.PriorityReclaim, account.GetAvailableBytes(quota.PriorityReclaim)))
	if _, err := m.log.Reserve(1); !errors.Is(err, quota.ErrFull) {
		t.Errorf("Reserve() = %v, expected ErrFull", err)
	}
}

func TestFailedFsyncIsStickyAndFailedWriteIsNot(t *testing.T) {
	m := newMachine(t, 1)
	requireNoError(t, m.logBatch(1))
	m.failOperation(memfs.OperationWrite, syscall.EIO)
	if err := m.logBatch(1); !errors.Is(err, syscall.EIO) || m.log.GetFailure() != nil {
		t.Fatalf("a failed write gives %v and GetFailure() = %v, expected EIO and nil", err, m.log.GetFailure())
	}
	m.failOperation(memfs.OperationSync, syscall.EIO)
	firstErr := m.logBatch(1)
	m.fs.SetInterceptor(nil)
	if secondErr := m.logBatch(1); !errors.Is(firstErr, ErrFailed) || !errors.Is(secondErr, ErrFailed) {
		t.Fatalf("appends at and after a failed fsync give %v and %v, expected ErrFailed", firstErr, secondErr)
	}
	m.restart()
	requireNoError(t, m.logBatch(1))
	m.requireValid(2)
}

func TestReadErrorAtStartKeepsTheChainValid(t *testing.T) {
	m := newMachine(t, 1)
	requireNoError(t, m.logBatch(1))
	m.stop(false)
	m.failOperation(memfs.OperationRead, syscall.EIO)
	m.start()
	m.fs.SetInterceptor(nil)
	if err := m.logBatch(1); !errors.Is(err, ErrFailed) || !errors.Is(m.log.GetFailure(), syscall.EIO) {
		t.Fatalf("an append gives %v and GetFailure() = %v, expected ErrFailed and EIO", err, m.log.GetFailure())
	}
	m.scheduler.RunFor(2 * time.Second)
	requireNoError(t, m.logBatch(1))
	m.restart()
	requireNoError(t, m.logBatch(1))
	m.requireValid(3)
}

func TestReservationRefusesMisuse(t *testing.T) {
	m := newMachine(t, 1)
	intent := newIntent(1, 2)
	intent.Proofs[0] = signProof(&intent, testPruner, testGroup[0], proof.Bitmap{0b01})
	reservation := must(m.log.Reserve(2))
	defer reservation.Release()
	for _, step := range []struct {
		name     string
		err      error
		expected string
	}{
		{"outcome without an intent", reservation.AppendOutcome(proof.Bitmap{0}, testTime), "no intent"},
		{"more keys than reserved", reservation.AppendIntent(newIntent(2, 3)), "space for 2"},
		{"empty intent", reservation.AppendIntent(Intent{}), "group has 0 members"},
		{"intent", reservation.AppendIntent(intent), "<nil>"},
		{"second intent", reservation.AppendIntent(intent), "space for 0"},
		{"deletion with five proofs", reservation.AppendOutcome(proof.Bitmap{0b11}, testTime), "has 5 provers"},
		{"outcome", reservation.AppendOutcome(proof.Bitmap{0b01}, testTime), "<nil>"},
		{"second outcome", reservation.AppendOutcome(proof.Bitmap{0b01}, testTime), "no intent"},
	} {
		if !strings.Contains(fmt.Sprint(step.err), step.expected) {
			t.Errorf("%s: error = %v, expected %q", step.name, step.err, step.expected)
		}
	}
	m.requireValid(1)
}
