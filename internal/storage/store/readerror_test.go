package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// runWithReadErrors calls action while every read of a file that isFailing accepts returns EIO.
func (f *fixture) runWithReadErrors(isFailing func(name string) bool, action func()) {
	f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationRead && isFailing(name) {
			return syscall.EIO
		}
		return nil
	})
	action()
	f.fs.SetInterceptor(nil)
}

func isTombstoneLog(name string) bool {
	return name == catalog.TombstoneLogName || name == catalog.MirrorName
}

func TestUnreadableTombstonesDestroyNoLiveCopy(t *testing.T) {
	for name, isPutBeforeStart := range map[string]bool{"stored again before the start": true, "stored again after the start": false} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, 100, 1000)
				f.putEach(records)
				if f.remove(records[50:51]); isPutBeforeStart {
					f.check(f.Put(quota.PriorityRepair, records[50:51]))
				}
				f.runWithReadErrors(isTombstoneLog, f.restart)
				f.checkLoss("unreadable catalog", true)
				f.putEach(records[50:51])
				f.sleep(settleTime)
				f.restart()
				f.checkContent(records)
			})
		})
	}
}

func TestUnreadableSegmentIsALoss(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 100, 1000)
		f.putEach(records)
		f.runWithReadErrors(func(name string) bool { return !isTombstoneLog(name) }, f.restart)
		if f.checkLoss("unreadable segment", true); !f.HasUnreadableData() {
			t.Error("HasUnreadableData = false, expected true")
		}
		f.AcknowledgeLosses()
		f.sleep(settleTime)
		f.checkContent(records)
		f.restart()
		f.checkLoss("readable segment", false)
		f.checkContent(records)
	})
}

// One of two copies is damaged, and the other is unreadable just when recovery compares them.
func TestUnreadableDuplicateIsKept(t *testing.T) {
	for _, areBothUnreadable := range []bool{false, true} {
		for damagedIndex := range 2 {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, 1, 1000)
				f.putEach(records)
				f.Remove(getKeys(records)) // Without a commit, the copy stays on the disk.
				f.check(f.Put(quota.PriorityRepair, records))
				f.check(f.Close())
				names, readCounts := f.listSegments(), map[string]int{}
				f.flipByte(names[damagedIndex], segment.EntryHeaderSize)
				original := f.fs.Clone()
				unopened := newStore(f.process, f.fs, f.account, f.Store.options)
				countRead := func(name string) bool {
					readCounts[name]++
					return false
				}
				f.runWithReadErrors(countRead, func() {
					_, err := unopened.recovery.LoadReadOnly(names)
					f.check(err)
				})
				f.fs = original
				f.runWithReadErrors(func(name string) bool {
					readCounts[name]--
					return readCounts[name] < 0 && slices.Contains(names, name) && (areBothUnreadable || name != names[damagedIndex])
				}, func() { f.check(f.open()) })
				f.sleep(settleTime)
				f.restart()
				f.checkContent(records)
			})
		}
	}
}

func TestCopyIsReadAgainAfterTransientError(t *testing.T) {
	for name, read := range map[string]func(*fixture, []record.Record){
		"Get":         func(f *fixture, records []record.Record) { f.countReadable(records) },
		"ReadBatch":   func(f *fixture, records []record.Record) { f.ReadBatch(getKeys(records), func(int, []byte) {}) },
		"VerifyBatch": func(f *fixture, records []record.Record) { f.VerifyBatch(getKeys(records)) },
	} {
		runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
			records := makeRecords(1, 100, 2*segment.BufferSize)
			f.putEach(records)
			f.runWithReadErrors(func(string) bool { return true }, func() { read(f, records) })
			flaggedCount := f.GetStats().DamagedCount
			if read(f, records); flaggedCount != 2 || f.GetStats().DamagedCount != 0 {
				t.Errorf("%s: DamagedCount = %d during the errors and %d after them, expected 2 and 0", name, flaggedCount, f.GetStats().DamagedCount)
			}
			f.check(f.GetFailure())
		})
	}
}

func TestVerifyBatchFindsWrongHashBehindValidChecksum(t *testing.T) {
	for _, size := range []int{100, 2 * segment.BufferSize} {
		runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 2, size)
			f.putEach([]record.Record{{Key: records[0].Key, Data: records[1].Data}, records[1]})
			for range 2 {
				f.VerifyBatch(getKeys(records))
				if _, err := f.Get(records[0].Key); !errors.Is(err, ErrDamaged) || f.GetStats().DamagedCount != 1 {
					t.Errorf("size %d: Get returned %v and DamagedCount = %d, expected ErrDamaged and 1", size, err, f.GetStats().DamagedCount)
				}
			}
			f.putEach(records)
			f.checkContent(records)
		})
	}
}

func TestStoreOpensWhileAnotherProgramChangesAFile(t *testing.T) {
	t.Parallel()
	for changeName, change := range map[string]func(*memfs.FS, string){
		"unlink":   func(fs *memfs.FS, name string) { fs.LoseFile(name) },
		"truncate": func(fs *memfs.FS, name string) { fs.LoseTail(name, 0) },
		"replace":  func(fs *memfs.FS, name string) { fs.ReplaceWithCopy(name) },
	} {
		for _, isLog := range []bool{true, false} {
			for changeIndex, operationCount := 0, 1; changeIndex < operationCount && !t.Failed(); changeIndex++ {
				runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
					records := makeEqualRecords(1, 10, 1000)
					f.putEach(records)
					f.sleep(2 * catalog.CatalogInterval)
					name := f.listSegments()[0]
					if isLog {
						name = catalog.TombstoneLogName
					}
					f.kill()
					operationCount = 0
					f.fs.SetInterceptor(func(memfs.Operation, string) error {
						if operationCount++; operationCount == changeIndex+1 {
							change(f.fs, name)
						}
						return nil
					})
					for _, start := range []string{"first", "second"} {
						if err := f.open(); err != nil {
							t.Errorf("%s %s at operation %d: the %s Open returned %v", changeName, name, changeIndex, start, err)
							return
						}
						if f.countReadable(records) < len(records) && (isLog || f.GetFailure() == nil && f.GetStats().DamagedCount == 0) {
							t.Errorf("%s %s at operation %d: the %s Open lacks records, expected them, a failure or reported damage", changeName, name, changeIndex, start)
						}
						f.fs.SetInterceptor(nil)
						f.kill()
					}
				})
			}
		}
	}
}

func TestPermanentlyUnreadableDataLeavesNothingToWaitFor(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 4, 100_000)
		f.putEach(records)
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationPunchHole {
				return syscall.EOPNOTSUPP
			} else if operation == memfs.OperationRead && !isTombstoneLog(name) {
				return syscall.EIO
			}
			return nil
		})
		f.remove(records[:2])
		f.restart()
		if f.sleep(recovery.TransientErrorTimeout - time.Minute); !f.IsRecoveringData() {
			t.Errorf("IsRecoveringData = false within %v, expected true", recovery.TransientErrorTimeout)
		}
		if f.sleep(recovery.TransientErrorTimeout); f.IsRecoveringData() || !f.HasUnreadableData() || f.GetStats().UnreclaimedBytes > 0 {
			t.Errorf("IsRecoveringData = %t, HasUnreadableData = %t and stats = %+v, expected false, true and nothing unreclaimed", f.IsRecoveringData(), f.HasUnreadableData(), f.GetStats())
		}
		f.fs.SetInterceptor(nil)
		f.sleep(recovery.MaxReloadDelay)
		f.checkContent(records[2:])
	})
}

func TestDamagedCopyPostponesRewritesWithoutHoles(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 20, 100_000)
		f.reopenWithoutHoles()
		f.putEach(records)
		f.flipByte(f.listSegments()[0], segment.EntryHeaderSize)
		f.countReadable(records[:1])
		f.remove(records[19:])
		usedBytes := f.account.GetUsedBytes()
		if f.sleep(settleTime); f.account.GetUsedBytes() > usedBytes {
			t.Errorf("the used bytes rose from %d to %d, expected no copy of a segment that cannot be unlinked", usedBytes, f.account.GetUsedBytes())
		}
		f.check(f.Put(quota.PriorityRepair, records[:1]))
		f.sleep(settleTime)
		f.checkContent(records[:19])
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
	})
}
