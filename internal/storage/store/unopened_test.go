package store

import (
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// damageInode makes every operation on damagedName fail.
func (f *fixture) damageInode(damagedName string) {
	f.fs.SetInterceptor(func(_ memfs.Operation, name string) error {
		if name == damagedName {
			return syscall.EIO
		}
		return nil
	})
}

func TestSegmentThatDoesNotOpenIsUnreadable(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 20, 10_000)
			f.putEach(records)
			if f.remove(records[:5]); isSealed {
				f.check(f.Close())
			}
			f.damageInode(f.listSegments()[0])
			for range 2 {
				f.restart()
				f.checkLoss("damaged inode", true)
				f.AcknowledgeLosses()
				f.check(f.Put(quota.PriorityRepair, records[15:]))
				f.sleep(settleTime)
			}
			if stats := f.GetStats(); !f.HasUnreadableData() || stats.Failure != nil || stats.UnreclaimedBytes > 0 {
				t.Errorf("HasUnreadableData = %t and stats = %+v, expected true, no failure and nothing unreclaimed", f.HasUnreadableData(), stats)
			}
			f.fs.SetInterceptor(nil)
			f.sleep(time.Hour)
			f.checkContent(records[5:])
			f.restart()
			f.checkLoss("readable again", false)
			f.checkContent(records[5:])
			f.remove(records)
			if f.sleep(settleTime); len(f.listSegments()) > 0 {
				t.Errorf("the segments %q remain, expected none", f.listSegments())
			}
		})
	}
}

func TestStoreWorksWithoutAnAuxiliaryFile(t *testing.T) {
	for _, name := range []string{recovery.ProbeName, catalog.MirrorName, catalog.EndsName, recovery.FooterCacheName, "store/0000000000000001.sorted.tmp", "reserve.3", catalog.FormatMarkerName(catalog.FormatVersion)} {
		t.Run(path.Base(name), func(t *testing.T) {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, 10, 1000)
				f.putEach(records[:5])
				f.check(vfs.ReplaceFile(f.fs, name, nil))
				f.damageInode(name)
				f.restart()
				f.putEach(records)
				f.checkLoss(name, false)
				f.checkContent(records)
			})
		})
	}
}

func TestTombstoneLogThatDoesNotOpenIsReplaced(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 10, 1000)
		f.putEach(records[:5])
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationOpen && name == catalog.TombstoneLogName {
				return syscall.EIO
			}
			return nil
		})
		f.restart()
		f.checkLoss("log does not open", true)
		f.putEach(records)
		f.checkContent(records)
	})
}

func TestUnreadableFooterCostsOnlyAScan(t *testing.T) {
	for _, distanceFromEnd := range []int64{1, vfs.BlockSize + 1} {
		runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 2*segment.FooterItemsPerBlock, 1000)
			f.putEach(records)
			f.check(f.Close())
			name := f.listSegments()[0]
			f.modifyFile(name, func(vfs.File) error { return nil })
			info, err := f.fs.Stat(name)
			f.check(err)
			f.fs.SetBlockUnreadable(name, info.Size-distanceFromEnd, true)
			f.restart()
			f.checkLoss("unreadable footer", false)
			f.checkContent(records)
			f.remove(records)
			if f.sleep(settleTime); f.HasUnreadableData() || len(f.listSegments()) > 0 {
				t.Errorf("HasUnreadableData = %t and the segments are %q, expected false and none", f.HasUnreadableData(), f.listSegments())
			}
		})
	}
}

func TestDamagedByteInTombstoneLogIsNoLoss(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 8, 20_000)
		f.check(f.Put(quota.PriorityRepair, records[:4]))
		f.putEach(records[4:])
		f.remove(records[:6]) // One segment is unlinked, and the other gets a hole.
		f.sleep(settleTime)
		f.kill()
		f.removeFile(catalog.MirrorName)
		original, size := f.fs, f.catalog.GetLogSize()
		for offset := int64(0); offset < size; offset += 5 {
			f.fs = original.Clone()
			f.flipByte(catalog.TombstoneLogName, offset)
			f.check(f.open())
			if f.countReadable(records[6:]) != 2 || len(f.ListLosses()) > 0 {
				t.Errorf("offset %d: the losses are %s, expected none and 2 readable records", offset, strings.Join(f.ListLosses(), ", "))
			}
			f.kill()
		}
	})
}

func TestSegmentThatIsPutBackKeepsItsRecords(t *testing.T) {
	for _, age := range []time.Duration{time.Minute, 0} {
		checkSegmentThatIsPutBack(t, age)
	}
}

// checkSegmentThatIsPutBack truncates a segment whose records have age. The catalog has their end after CatalogInterval.
func checkSegmentThatIsPutBack(t *testing.T, age time.Duration) {
	for name, runStart := range map[string]func(f *fixture, name string, size int64){
		"readable": func(f *fixture, _ string, _ int64) { f.restart() },
		"last block unreadable": func(f *fixture, name string, size int64) {
			f.fs.SetBlockUnreadable(name, size-1, true)
			f.restart()
			f.fs.SetBlockUnreadable(name, size-1, false)
		},
		"does not open": func(f *fixture, name string, _ int64) {
			f.damageInode(name)
			f.restart()
			f.fs.SetInterceptor(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, 16, 6*vfs.BlockSize+vfs.BlockSize/16-segment.EntryHeaderSize) // The file ends with a block, as a sealed one does.
				f.check(f.Put(quota.PriorityRepair, records))
				f.sleep(age)
				f.kill()
				segmentName := f.listSegments()[0]
				content, err := vfs.ReadFile(f.fs, segmentName)
				f.check(err)
				f.truncateFile(segmentName, int64(len(content)/4))
				f.restart()
				f.AcknowledgeLosses()
				f.sleep(settleTime)
				f.kill()
				f.check(vfs.ReplaceFile(f.fs, segmentName, content))
				runStart(f, segmentName, int64(len(content)))
				f.sleep(time.Hour)
				f.checkContent(records)
				f.restart()
				f.checkContent(records)
			})
		})
	}
}
