package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// votes are the calls behind each kind of vote about stored records.
var votes = map[string]func(f *fixture, stored []record.Record) error{
	"receipt":           func(f *fixture, _ []record.Record) error { return f.Put(quota.PriorityClient, makeRecords(2, 1000)) },
	"duplicate receipt": func(f *fixture, stored []record.Record) error { return f.Put(quota.PriorityClient, stored[:1]) },
	"proof": func(f *fixture, stored []record.Record) error {
		check := f.BeginDiskCheck()
		f.ReadBatch(getKeys(stored[:1]), func(int, []byte) {})
		return check.Finish()
	},
}

func TestVoteNeedsWorkingDiskAndLinkedFile(t *testing.T) {
	for faultName, inject := range map[string]func(f *fixture, segmentName string){
		"unlinked":  (*fixture).removeFile,
		"renamed":   func(f *fixture, name string) { f.check(f.fs.Rename(name, "moved")) },
		"truncated": func(f *fixture, name string) { f.truncateFile(name, 5000) },
		"replaced": func(f *fixture, name string) {
			content, err := vfs.ReadFile(f.fs, name)
			f.check(errors.Join(err, vfs.ReplaceFile(f.fs, name, make([]byte, len(content)))))
		},
		"dead device": func(f *fixture, _ string) {
			f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
				if operation == memfs.OperationSync {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		for voteName, vote := range votes {
			t.Run(faultName+"/"+voteName, func(t *testing.T) {
				runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
					records := makeEqualRecords(1, 10, 1000)
					f.putEach(records)
					f.check(votes["proof"](f, records))
					inject(f, f.listSegments()[0])
					if err := vote(f, records); !errors.Is(err, ErrFailed) || f.GetFailure() == nil {
						t.Errorf("the vote returned %v and GetFailure() = %v, expected ErrFailed", err, f.GetFailure())
					}
				})
			})
		}
	}
}

func TestFullDiskGivesProofsAndDuplicateReceipts(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 10, 1000)
		f.putEach(records)
		f.fs.SetLimit(0)
		f.restart()
		for _, name := range []string{"proof", "duplicate receipt"} {
			counts := f.countOperations()
			if err := votes[name](f, records); err != nil || counts[memfs.OperationSync] != 1 {
				t.Errorf("%s returned %v after operations %v, expected nil and 1 fsync", name, err, counts)
			}
		}
	})
}

func TestScrubFindsLossOfClosedSegment(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 10, 1000)
		f.putEach(records)
		f.restart()
		f.removeFile(f.listSegments()[0])
		if f.VerifyBatch(getKeys(records)); !errors.Is(f.GetFailure(), ErrFailed) {
			t.Errorf("GetFailure() = %v, expected ErrFailed", f.GetFailure())
		}
	})
}
