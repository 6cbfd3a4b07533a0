package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
	"github.com/fenwick-commons/fenwick/test/knownbug"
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

func TestKnownBugNodesOnOneFilesystemEachCountItsFreeSpace(t *testing.T) {
	const capacityBytes, nodeCount = 64 << 20, 2
	filesystem, usableBytes := memfs.New(1), int64(0)
	filesystem.SetLimit(capacityBytes)
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		for range nodeCount {
			account, err := quota.Open(filesystem, capacityBytes)
			if err != nil {
				t.Error(err)
				return
			}
			s := New(Config{Runtime: runtime, FS: filesystem, Account: account}, &fakeLog{}, false)
			runtime.Go(s.runSpaceMeasurements)
			sched.Sleep(runtime, spaceInterval)
			usableBytes += capacityBytes - s.filesystemDeficitBytes.Load()
		}
	})
	var symptom error
	if usableBytes > capacityBytes {
		symptom = fmt.Errorf("the nodes report %d usable bytes on a filesystem of %d", usableBytes, capacityBytes)
	}
	knownbug.Expect(t, "K119", symptom)
}
