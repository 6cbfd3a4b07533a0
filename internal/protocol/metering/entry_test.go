package metering

import (
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

var largestData = make([]byte, record.MaxSize)

// uploadRecord passes the record with key through the Entry of n. Its write returns writeErr.
func (f *fleet) uploadRecord(runtime sched.Runtime, n *testNode, key record.Key, writeErr error) (err error) {
	runInProcess(runtime, n, func() {
		_, err = n.Entry.WriteRecord(record.Record{Key: key, Data: largestData}, func(record.Record) (api.WriteResult, error) {
			if writeErr == nil {
				f.findGroup(key)[0].sizes[key] = record.MaxSize
			}
			return api.WriteResult{}, writeErr
		})
	})
	return err
}

// useAllowance uploads new records until one is refused, or maxCount are accepted.
func (f *fleet) useAllowance(runtime sched.Runtime, n *testNode, maxCount int) (acceptedCount int, refusal *api.AllowanceError) {
	for ; acceptedCount < maxCount; acceptedCount++ {
		if errors.As(f.uploadRecord(runtime, n, f.drawKey(), nil), &refusal) {
			break
		}
	}
	return acceptedCount, refusal
}

func TestEntryChargesOnlyNewRecordsAcrossRestarts(t *testing.T) {
	t.Parallel()
	runFleet(t, 10, func(f *fleet, runtime sched.Runtime) {
		n, firstKey, allowedCount := f.nodes[0], f.drawKey(), int(f.allowanceBytes/record.MaxSize)
		for _, writeErr := range []error{api.ErrBusy, nil, nil} {
			if err := f.uploadRecord(runtime, n, firstKey, writeErr); !errors.Is(err, writeErr) {
				t.Errorf("upload returned %v, expected %v", err, writeErr)
			}
		}
		_, _ = f.useAllowance(runtime, n, 9) // The next count covers these.
		sched.Sleep(runtime, 10*time.Hour)
		n.fs.Kill()
		f.startNode(n)
		acceptedCount, refusal := f.useAllowance(runtime, n, 2*allowedCount)
		if acceptedCount != allowedCount-10 || (refusal.RetryDelay-14*time.Hour).Abs() > 5*time.Minute {
			t.Errorf("accepted %d records before %v, expected %d and a delay of 14 hours", acceptedCount, refusal, allowedCount-10)
			return
		}
		if err := f.uploadRecord(runtime, n, firstKey, nil); err != nil {
			t.Errorf("a stored record got %v", err)
		}
		sched.Sleep(runtime, refusal.RetryDelay)
		if acceptedCount, _ = f.useAllowance(runtime, n, allowedCount); acceptedCount != 10 {
			t.Errorf("accepted %d records after the delay, expected 10", acceptedCount)
		}
		n.fs.Crash()
		f.startNode(n)
		if acceptedCount, _ = f.useAllowance(runtime, n, allowedCount); acceptedCount > allowedCount/unsyncedDivisor {
			t.Errorf("accepted %d records after a power loss, expected at most %d", acceptedCount, allowedCount/unsyncedDivisor)
		}
	})
}

func TestUnlimitedEntrySendsAndWritesNothing(t *testing.T) {
	t.Parallel()
	runFleet(t, 10, func(f *fleet, runtime sched.Runtime) {
		n := f.nodes[9]
		before, _ := n.fs.List(".")
		acceptedCount, _ := f.useAllowance(runtime, n, 500)
		after, _ := n.fs.List(".")
		if acceptedCount != 500 || n.Entry.GetUploadedBytes() != 500*record.MaxSize || f.requestCount > 0 || !slices.Equal(before, after) {
			t.Errorf("accepted %d of 500 records and counted %d bytes, with %d requests and the files %v",
				acceptedCount, n.Entry.GetUploadedBytes(), f.requestCount, after)
		}
	})
}

func TestFullestWindowFitsIntoItsFile(t *testing.T) {
	expected := slices.Repeat([]allowance.Slot{{ChargedAt: math.MaxInt64, Bytes: math.MaxInt64}}, 26)
	if actual, err := decodeSlots(encodeSlots(expected)); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("decodeSlots returned %v and error %v", actual, err)
	}
}

func FuzzDecodeSlots(f *testing.F) {
	f.Add(encodeSlots([]allowance.Slot{{ChargedAt: 1, Bytes: 2}}))
	f.Fuzz(func(t *testing.T, content []byte) {
		if slots, err := decodeSlots(content); err == nil {
			if again, err := decodeSlots(encodeSlots(slots)); err != nil || !slices.Equal(again, slots) {
				t.Errorf("slots %v changed to %v with error %v", slots, again, err)
			}
		}
	})
}

func TestHungDiskRefusesUploadsAndChargesNothing(t *testing.T) {
	t.Parallel()
	runFleet(t, 10, func(f *fleet, runtime sched.Runtime) {
		n, recoversAt := f.nodes[0], runtime.Now().Add(time.Hour)
		n.fs.SetInterceptor(func(memfs.Operation, string) error {
			sched.Sleep(n.process, recoversAt.Sub(runtime.Now()))
			return nil
		})
		for _, maxDuration := range []time.Duration{saveTimeout + time.Second, time.Second} {
			startedAt := runtime.Now()
			err := f.uploadRecord(runtime, n, f.drawKey(), nil)
			if duration := runtime.Now().Sub(startedAt); !errors.Is(err, api.ErrUnavailable) || duration > maxDuration {
				t.Errorf("upload returned %v after %v, expected ErrUnavailable within %v", err, duration, maxDuration)
			}
		}
		sched.Sleep(runtime, time.Hour)
		if err := f.uploadRecord(runtime, n, f.drawKey(), nil); err != nil {
			t.Errorf("upload after the recovery returned %v", err)
		}
		n.fs.Kill()
		f.startNode(n)
		if uploadedBytes := n.Entry.GetUploadedBytes(); uploadedBytes != allowance.ComputeCharge(record.MaxSize) {
			t.Errorf("the count is %d bytes, expected the charge of one record", uploadedBytes)
		}
	})
}

// Each save exceeds the unsynced part of the allowance, and saves arrive faster than the disk syncs.
func TestConcurrentSavesShareAnFsync(t *testing.T) {
	t.Parallel()
	runFleet(t, 10, func(f *fleet, runtime sched.Runtime) {
		const saveCount, syncDuration = 100, time.Second
		n, syncedBytes, chargedBytes := f.nodes[0], int64(0), int64(0)
		getSlots := func() []allowance.Slot { return []allowance.Slot{{Bytes: chargedBytes}} }
		n.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				writtenBytes := chargedBytes
				sched.Sleep(n.process, syncDuration)
				syncedBytes = writtenBytes
			}
			return nil
		})
		returnedCount := 0
		for range saveCount {
			n.process.Go(func() {
				chargedBytes += f.allowanceBytes
				expectedBytes := chargedBytes
				if err := n.Entry.file.save(f.allowanceBytes, getSlots); err != nil || syncedBytes < expectedBytes {
					t.Errorf("save returned %v with %d synced bytes, expected nil with at least %d", err, syncedBytes, expectedBytes)
				}
				returnedCount++
			})
			sched.Sleep(runtime, 107*time.Millisecond)
		}
		if sched.Sleep(runtime, 2*syncDuration); returnedCount != saveCount {
			t.Errorf("%d saves have returned after 2 further fsyncs, expected %d", returnedCount, saveCount)
		}
	})
}

func TestFailedWriteServesNoWaitingSave(t *testing.T) {
	t.Parallel()
	runFleet(t, 10, func(f *fleet, runtime sched.Runtime) {
		const saveCount = 4
		n, failedCount := f.nodes[0], 0
		n.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation != memfs.OperationWrite {
				return nil
			}
			sched.Sleep(n.process, 100*time.Millisecond)
			return syscall.EIO
		})
		for range saveCount {
			n.process.Go(func() {
				if errors.Is(n.Entry.saveWindow(1), syscall.EIO) {
					failedCount++
				}
			})
		}
		if sched.Sleep(runtime, saveTimeout); failedCount != saveCount {
			t.Errorf("%d saves returned EIO, expected %d", failedCount, saveCount)
		}
	})
}
