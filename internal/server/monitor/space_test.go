package monitor

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/server/health"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestCapacityBeyondTheFilesystemIsMeasured(t *testing.T) {
	const capacityBytes = 64 << 20
	filesystem := memfs.New(1)
	account, err := quota.Open(filesystem, capacityBytes)
	if err != nil {
		t.Fatal(err)
	}
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		s := New(Config{Runtime: runtime, FS: filesystem, Account: account}, &fakeLog{}, false)
		runtime.Go(s.runSpaceMeasurements)
		for _, filesystemBytes := range []int64{2 * capacityBytes, capacityBytes / 2, capacityBytes} {
			filesystem.SetLimit(filesystemBytes)
			sched.Sleep(runtime, 2*spaceInterval)
			if actual, expected := s.filesystemDeficitBytes.Load(), max(capacityBytes-filesystemBytes, 0); actual != expected {
				t.Errorf("a filesystem of %d bytes lacks %d bytes of the capacity, expected %d", filesystemBytes, actual, expected)
			}
		}
	})
}

func TestNodesOnOneFilesystemCountItsFreeSpaceOnce(t *testing.T) {
	const capacityBytes, reserveBytes = 64 << 20, 2 << 20 // The reports omit the reserve files from their used bytes.
	for _, testCase := range []struct {
		filesystemIDs                  []uint64
		filesystemBytes, expectedBytes int64
		hasNotice                      bool
	}{
		{[]uint64{1, 1}, capacityBytes, capacityBytes, true},
		{[]uint64{1, 1, 2}, capacityBytes / 2, capacityBytes, true},
		{[]uint64{1, 1}, 3 * capacityBytes, 2 * capacityBytes, false},
		{[]uint64{1, 2}, capacityBytes, 2 * capacityBytes, false},
		{[]uint64{0, 0}, capacityBytes, 2 * capacityBytes, false},
	} {
		filesystem, scheduler := memfs.New(1), simsched.New(1)
		filesystem.SetLimit(testCase.filesystemBytes)
		var reports []wire.Report
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			for _, id := range testCase.filesystemIDs {
				account, err := quota.Open(filesystem, capacityBytes)
				if err != nil {
					t.Error(err)
					return
				}
				s := New(Config{Runtime: runtime, FS: filesystem, Account: account, FilesystemID: id}, &fakeLog{}, false)
				runtime.Go(s.runSpaceMeasurements)
				sched.Sleep(runtime, spaceInterval)
				var snapshot Snapshot
				snapshot.Status.UsableCapacityBytes = capacityBytes - s.filesystemDeficitBytes.Load()
				reports = append(reports, *s.buildReport(&snapshot))
			}
		})
		scheduler.Close()
		notice, usableBytes := health.DivideSharedSpace(reports), int64(0)
		for _, report := range reports {
			usableBytes += report.CapacityBytes
		}
		if usableBytes > testCase.expectedBytes || usableBytes < testCase.expectedBytes-reserveBytes || (notice != "") != testCase.hasNotice {
			t.Errorf("%+v: the nodes report %d usable bytes, with the notice %q", testCase, usableBytes, notice)
		}
	}
}
