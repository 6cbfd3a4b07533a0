package store

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// deviceChecks report whether the store still takes its copy of stored for intact.
var deviceChecks = map[string]func(s *Store, stored []record.Record) bool{
	"proof": func(s *Store, stored []record.Record) (isIntact bool) {
		s.ReadChunks(getKeys(stored), visitEach(func(int, []byte) { isIntact = true }))
		return isIntact
	},
	"duplicate receipt": func(s *Store, stored []record.Record) bool {
		writtenBytes := s.GetStats().WrittenBytes
		panicOnError(s.Put(quota.PriorityClient, stored))
		return s.GetStats().WrittenBytes < writtenBytes+int64(len(stored[0].Data))
	},
	"scrub": func(s *Store, stored []record.Record) bool {
		s.VerifyBatch(getKeys(stored))
		_, err := s.Get(stored[0].Key) // The cached pages must not clear the flag.
		return !errors.Is(err, ErrDamaged)
	},
}

func TestPageCacheHidesNoBadBlockFromAConfirmation(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeRecords(1, 20_000)
		f.putEach(records)
		f.fs.SetBlockUnreadable(f.listSegments()[0], 10_000, true)
		f.checkContent(records)
		f.ConfirmChunks(getKeys(records), visitEach(func(int, []byte) { t.Error("ConfirmChunks returned a record that the device cannot read") }))
	})
}

func TestPageCacheHidesNoBadBlock(t *testing.T) {
	for name, isIntact := range deviceChecks {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{20_000, record.MaxSize} {
				runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
					records := makeRecords(1, size)
					f.putEach(records)
					isIntactBefore := isIntact(f.Store, records)
					f.fs.SetBlockUnreadable(f.listSegments()[0], 10_000, true)
					f.checkContent(records)
					if isIntactAfter := isIntact(f.Store, records); !isIntactBefore || isIntactAfter {
						t.Errorf("size %d: the copy is intact before the damage: %t, and after it: %t; expected true and false", size, isIntactBefore, isIntactAfter)
					}
					f.check(f.GetFailure())
				})
			}
		})
	}
}

func TestCachedReadsAreNoEvidence(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		f.fs.DisableDeviceReads()
		records := makeRecords(1, 20_000)
		f.putEach(records)
		if err := f.BeginDiskCheck().Finish(); !errors.Is(err, vfs.ErrUnsuitable) {
			t.Errorf("DiskCheck.Finish = %v, expected ErrUnsuitable", err)
		}
		if deviceChecks["duplicate receipt"](f.Store, records) {
			t.Error("Put of a duplicate relied on the stored copy, expected a new one")
		}
		f.checkContent(records)
		f.remove(records)
		f.sleep(settleTime)
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
	})
}
