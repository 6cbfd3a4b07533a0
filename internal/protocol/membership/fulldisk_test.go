package membership

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// largeTableCount records exceed the state's part of the ballast of a node with 1 GiB.
const largeTableCount = 8000

func newLargeTableConfig(t *testing.T, disk *memfs.FS) Config {
	config := newIdleConfigOn(t, memfs.New(1))
	account, err := quota.Open(disk, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	config.FS, config.Account = disk, account
	for index := range largeTableCount {
		config.Network.Founders = append(config.Network.Founders, *fakemember.NewUnsigned(index, 1))
	}
	return config
}

// replaceRecordsOnAFullFilesystem returns the error of the first save that fails while the table keeps its size.
func replaceRecordsOnAFullFilesystem(t *testing.T, config Config, disk *memfs.FS) error {
	service := newIdleService(t, config)
	disk.SetLimit(math.MaxInt64)
	saveErr := service.SaveTable()
	freeBytes, err := disk.GetFreeBytes()
	if err := errors.Join(saveErr, err); err != nil {
		t.Fatal(err)
	}
	disk.SetLimit(math.MaxInt64 - freeBytes)
	for index := range largeTableCount {
		if service.storeMember(fakemember.NewUnsigned(index, 2)); index%200 != 0 {
			continue
		}
		if err := service.SaveTable(); err != nil {
			return fmt.Errorf("after %d of %d records have changed: %w", index, largeTableCount, err)
		}
		config.Account.RestoreBallast()
	}
	return nil
}

func TestTableOfConstantSizeIsSavedOnAFullFilesystem(t *testing.T) {
	disk := memfs.New(1)
	if err := replaceRecordsOnAFullFilesystem(t, newLargeTableConfig(t, disk), disk); err != nil {
		t.Error(err)
	}
}

func TestKnownBugFullFilesystemHasNoRoomForAFirstBase(t *testing.T) {
	disk := memfs.New(1)
	config := newLargeTableConfig(t, disk)
	content, err := memberbase.EncodeFounders(1, config.Network.Founders)
	base, openErr := memberbase.Open(content, memberbase.ComputeHash(content), nil)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	config.Founders = base
	knownbug.Expect(t, "no-room-for-a-first-base", replaceRecordsOnAFullFilesystem(t, config, disk))
}

func TestDamagedBaseIsWrittenAgainAtAFullQuota(t *testing.T) {
	disk := memfs.New(1)
	config := newIdleFounders(t, disk)
	service := newIdleService(t, config)
	if err := disk.Remove(saveEstablishedTable(t, service, disk, 200)); err != nil {
		t.Fatal(err)
	}
	config.Account.Release(-config.Account.GetAvailableBytes(quota.PriorityRepair))
	saveEstablishedTable(t, service, disk, 0)
}
