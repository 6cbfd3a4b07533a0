package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// useBallastPart gives up one part of the ballast for a write that then takes duration.
func (f *fixture) useBallastPart(duration time.Duration) {
	var result error = syscall.ENOSPC
	f.check(f.account.RetryWithReserve(func() (err error) {
		if err, result = result, nil; err == nil {
			f.sleep(duration)
		}
		return err
	}))
}

// delayRestorations makes each allocation of a part of the ballast take duration, and returns their count.
func (f *fixture) delayRestorations(duration time.Duration) (count *int) {
	count = new(int)
	f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationAllocate && strings.HasPrefix(name, "reserve") {
			*count++
			f.sleep(duration)
		}
		return nil
	})
	return count
}

func TestUploadWaitsForOtherUsersOfTheBallast(t *testing.T) {
	for name, useBallast := range map[string]func(*fixture){
		"retry": func(f *fixture) { f.useBallastPart(time.Second) },
		"restoration": func(f *fixture) {
			f.useBallastPart(0)
			f.delayRestorations(time.Second)
			f.account.RestoreBallast()
		},
	} {
		runWithStore(t, Options{}, fullCapacityBytes, func(f *fixture) {
			f.process.Go(func() { useBallast(f) })
			f.sleep(time.Second / 2)
			if err := f.Put(quota.PriorityClient, makeRecords(1, 1000)); err != nil {
				t.Errorf("Put during a %s = %v, expected nil", name, err)
			}
		})
	}
}

func TestRefusedUploadsShareARestorationOfTheBallast(t *testing.T) {
	runWithStore(t, Options{}, fullCapacityBytes, func(f *fixture) {
		f.sleep(settleTime)
		f.useBallastPart(0)
		f.fillFilesystem()
		allocationCount, tasks := f.delayRestorations(100*time.Millisecond), sched.NewTaskGroup(f.process, 50)
		for single := range slices.Chunk(makeEqualRecords(1, 50, 1000), 1) {
			tasks.Go(func() {
				if err := f.Put(quota.PriorityClient, single); !errors.Is(err, quota.ErrFull) {
					t.Errorf("Put = %v on a full filesystem, expected ErrFull", err)
				}
			})
		}
		if tasks.Wait(); *allocationCount > 2 {
			t.Errorf("50 concurrent Puts made %d allocations, expected at most 2", *allocationCount)
		}
	})
}
