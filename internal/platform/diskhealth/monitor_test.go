package diskhealth

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const syncLatency = 10 * time.Millisecond

// fixture is a monitor with one open file, in virtual time.
type fixture struct {
	*Monitor
	file       vfs.File
	probeCount int
	// errs has the result of each failing operation.
	errs map[memfs.Operation]error
}

// requireNoError panics, because a simulated task cannot call FailNow.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func writeAndSync(file vfs.File, offset int64) error {
	if _, err := file.WriteAt(make([]byte, 100), offset); err != nil {
		return err
	}
	return file.Sync()
}

func runWithMonitor(body func(*fixture)) {
	scheduler, filesystem := simsched.New(1), memfs.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		f := &fixture{Monitor: Wrap(runtime, filesystem), errs: map[memfs.Operation]error{}}
		account, err := quota.Open(f.Monitor, 1<<30)
		requireNoError(errors.Join(err, f.EnableProbe("probe", account)))
		f.file, err = f.Create("file")
		requireNoError(err)
		sched.Sleep(runtime, time.Second)
		filesystem.SetInterceptor(func(operation memfs.Operation, name string) error {
			err := f.errs[operation]
			if operation == memfs.OperationSync {
				if sched.Sleep(runtime, syncLatency); name == "probe" {
					f.probeCount++
				}
			}
			return err
		})
		body(f)
	})
}

func TestConcurrentConfirmsShareProbes(t *testing.T) {
	runWithMonitor(func(f *fixture) {
		tasks := sched.NewTaskGroup(f.runtime, 100)
		for range 100 {
			tasks.Go(func() { requireNoError(f.Confirm(f.TakeTicket())) })
			sched.Sleep(f.runtime, syncLatency/200)
		}
		if tasks.Wait(); f.probeCount != 2 {
			t.Errorf("probeCount = %d, expected 2", f.probeCount)
		}
	})
}

func TestProbeFromBeforeTicketIsNoEvidence(t *testing.T) {
	runWithMonitor(func(f *fixture) {
		f.StartProbe(f.TakeTicket())
		sched.Sleep(f.runtime, syncLatency/2)
		if f.errs[memfs.OperationSync] = syscall.EIO; !errors.Is(f.Confirm(f.TakeTicket()), syscall.EIO) {
			t.Error("Confirm accepted an fsync that began before the device failed")
		}
	})
}

func TestOtherWritesReplaceProbe(t *testing.T) {
	for name, testCase := range map[string]struct {
		afterTicket        func(*fixture) error
		expectedProbeCount int
	}{
		"write and fsync":           {func(f *fixture) error { return writeAndSync(f.file, 0) }, 0},
		"fsync of an earlier write": {func(f *fixture) error { return f.file.Sync() }, 1},
		"read error after the fsync": {func(f *fixture) error {
			err := writeAndSync(f.file, 0)
			f.errs[memfs.OperationRead] = syscall.EIO
			_, _ = f.file.ReadAt(make([]byte, 1), 0)
			return err
		}, 1},
	} {
		runWithMonitor(func(f *fixture) {
			_, err := f.file.WriteAt([]byte{1}, 0)
			ticket := f.TakeTicket()
			if err = errors.Join(err, testCase.afterTicket(f), f.Confirm(ticket)); err != nil || f.probeCount != testCase.expectedProbeCount {
				t.Errorf("%s: error %v and probeCount = %d, expected nil and %d", name, err, f.probeCount, testCase.expectedProbeCount)
			}
		})
	}
}

func TestOnlyIOErrorsInModificationsAreSticky(t *testing.T) {
	for operation, modify := range map[memfs.Operation]func(*fixture) error{
		memfs.OperationCreate:        func(f *fixture) error { return vfs.ReplaceFile(f, "other", nil) },
		memfs.OperationRename:        func(f *fixture) error { return f.Rename("file", "other") },
		memfs.OperationRemove:        func(f *fixture) error { return f.Remove("file") },
		memfs.OperationMakeDirectory: func(f *fixture) error { return f.MakeDirectory("other") },
		memfs.OperationSyncDirectory: func(f *fixture) error { return f.SyncDirectory(".") },
		memfs.OperationWrite:         func(f *fixture) error { return writeAndSync(f.file, 0) },
		memfs.OperationSync:          func(f *fixture) error { return f.file.Sync() },
		memfs.OperationTruncate:      func(f *fixture) error { return f.file.Truncate(0) },
		memfs.OperationPunchHole:     func(f *fixture) error { return f.file.PunchHole(0, vfs.BlockSize) },
		memfs.OperationAllocate:      func(f *fixture) error { return f.file.Allocate(1) },
	} {
		for injected, expected := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EROFS: true, syscall.ENOSPC: false, syscall.EMFILE: false} {
			runWithMonitor(func(f *fixture) {
				f.errs[operation] = injected
				err := modify(f)
				clear(f.errs)
				if isSticky := f.Confirm(f.TakeTicket()) != nil; !errors.Is(err, injected) || isSticky != expected {
					t.Errorf("%s with %v returned %v and isSticky = %t, expected %t", operation, injected, err, isSticky, expected)
				}
			})
		}
	}
}

func TestChangesByTheNodeAreNoFailure(t *testing.T) {
	runWithMonitor(func(f *fixture) {
		requireNoError(errors.Join(writeAndSync(f.file, 0), f.file.Truncate(10), f.file.Sync(), f.Rename("file", "renamed"), writeAndSync(f.file, 10)))
		requireNoError(errors.Join(vfs.ReplaceFile(f, "renamed", nil), f.file.Sync(), f.Remove("renamed"), f.VerifyOpenFiles(), f.file.Close()))
		if len(f.links) != 0 {
			t.Errorf("%d links remain, expected 0", len(f.links))
		}
	})
}

func TestChangesByAnotherProgramFailTheNextAppend(t *testing.T) {
	for name, change := range map[string]func(root string) error{
		"none":              func(string) error { return nil },
		"file unlinked":     func(root string) error { return os.Remove(root + "/logs/file") },
		"file truncated":    func(root string) error { return os.Truncate(root+"/logs/file", 99) },
		"directory renamed": func(root string) error { return os.Rename(root+"/logs", root+"/moved") },
		"root renamed":      func(root string) error { return os.Rename(root, root+".moved") },
		"root replaced by a copy": func(root string) error {
			return errors.Join(os.Rename(root, root+".moved"), os.CopyFS(root, os.DirFS(root+".moved")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			root := filepath.Join(t.TempDir(), "data")
			requireNoError(os.MkdirAll(root+"/logs", 0o755))
			filesystem, err := vfs.NewOS(root)
			requireNoError(err)
			monitor := Wrap(sched.System{}, filesystem)
			file, err := monitor.Create("logs/new")
			requireNoError(err)
			defer file.Close()
			requireNoError(errors.Join(writeAndSync(file, 0), monitor.Rename("logs/new", "logs/file"), change(root)))
			if err := writeAndSync(file, 100); (err == nil) != (name == "none") || !errors.Is(monitor.GetFailure(), err) {
				t.Errorf("the append returned %v and GetFailure() = %v, expected the same error after a change", err, monitor.GetFailure())
			}
		})
	}
}

func TestAwaitEvidenceEndsWithAnotherWriteOrItsTimeout(t *testing.T) {
	for expectedProbeCount, writeDelay := range []time.Duration{time.Second / 2, time.Minute} {
		runWithMonitor(func(f *fixture) {
			ticket, startedAt := f.TakeTicket(), f.runtime.Now()
			f.runtime.Go(func() {
				sched.Sleep(f.runtime, writeDelay)
				requireNoError(writeAndSync(f.file, 0))
			})
			f.AwaitEvidence(ticket, time.Second)
			elapsed, expected := f.runtime.Now().Sub(startedAt), min(writeDelay+syncLatency, time.Second)
			if requireNoError(f.Confirm(ticket)); elapsed != expected || f.probeCount != expectedProbeCount {
				t.Errorf("waited %v and made %d probes, expected %v and %d", elapsed, f.probeCount, expected, expectedProbeCount)
			}
		})
	}
}

func TestSyncLatencyIgnoresOneSampleAndExpires(t *testing.T) {
	runWithMonitor(func(f *fixture) {
		for syncCount, expected := range []time.Duration{0, syncLatency} {
			if requireNoError(writeAndSync(f.file, 0)); f.GetSyncLatency() != expected {
				t.Errorf("latency = %v after %d slow syncs, expected %v", f.GetSyncLatency(), syncCount+1, expected)
			}
		}
		if sched.Sleep(f.runtime, 2*syncLatency); f.GetSyncLatency() != 0 {
			t.Errorf("latency = %v after an idle time, expected 0", f.GetSyncLatency())
		}
	})
}
