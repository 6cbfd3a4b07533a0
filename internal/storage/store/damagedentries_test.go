package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// runWithoutFooter calls body with a killed store, whose one segment has records, tombstones for the third of them, and a dropped footer.
func runWithoutFooter(t *testing.T, body func(f *fixture, name string, records []record.Record, entries []segment.Entry)) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records, entries := makeEqualRecords(1, 10, 10_000), []segment.Entry(nil)
		f.putEach(records)
		f.restart()
		f.remove(records[2:3])
		f.sleep(settleTime)
		records = slices.Delete(records, 2, 3)
		for _, stored := range records {
			entry, _ := f.catalog.FindCopy(stored.Key)
			entries = append(entries, entry)
		}
		f.check(f.compactor.DropFooter(f.catalog.GetSegments()[0]))
		if f.sleep(time.Second); f.countFooters() != 0 {
			t.Fatal("the footer was not dropped")
		}
		f.kill()
		body(f, f.catalog.GetSegments()[0].Name, records, entries)
	})
}

func TestDamageAfterAFooterDropIsNoLoss(t *testing.T) {
	for field, offset := range map[string]int64{"checksum": 0, "size": 9, "CRC": 12, "key": 20, "data": 5000} {
		for _, index := range []int{0, 2, 8} {
			t.Run(fmt.Sprint(field, index), func(t *testing.T) {
				runWithoutFooter(t, func(f *fixture, name string, records []record.Record, entries []segment.Entry) {
					f.flipByte(name, int64(entries[index].Offset)+offset)
					f.check(f.open())
					if damaged := f.ListDamaged(10); !slices.Equal(damaged, []record.Key{records[index].Key}) {
						t.Errorf("ListDamaged = %s, expected %s", damaged, records[index].Key)
					}
					f.checkLoss("first start", false)
					f.restart()
					f.checkLoss("second start", false)
					if _, err := f.Get(records[index].Key); !errors.Is(err, ErrDamaged) {
						t.Errorf("Get = %v, expected ErrDamaged", err)
					}
					f.check(f.Put(quota.PriorityRepair, records[index:index+1]))
					f.sleep(settleTime)
					f.restart()
					f.checkLoss("start after the repair", false)
					f.checkContent(records)
				})
			})
		}
	}
}

func TestUnidentifiedDamageAfterAFooterDropIsALoss(t *testing.T) {
	for kind, damage := range map[string]func(f *fixture, name string, offset int64){
		"header and data": func(f *fixture, name string, offset int64) { f.flipByte(name, offset+20); f.flipByte(name, offset+100) },
		"truncation":      func(f *fixture, name string, offset int64) { f.truncateFile(name, offset+5000) },
		"hole": func(f *fixture, name string, offset int64) {
			f.modifyFile(name, func(file vfs.File) error {
				return file.PunchHole(vfs.RoundUp(offset+segment.EntryHeaderSize), vfs.BlockSize)
			})
		},
	} {
		runWithoutFooter(t, func(f *fixture, name string, records []record.Record, entries []segment.Entry) {
			f.flipByte(name, int64(entries[7].Offset)+100)
			damage(f, name, int64(entries[8].Offset))
			f.check(f.open())
			if f.checkLoss(kind, true); f.Has(records[8].Key) {
				t.Errorf("%s: the record is indexed", kind)
			}
		})
	}
}
