package quota_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// fixedBallastBytes is the size of the fixed reserve files at capacityBytes.
const fixedBallastBytes = 2 << 20

const overdraftBytes = 64 << 10

// openFullAccount saves a file "table" of sizeBytes, fills the filesystem, and opens the account again.
func openFullAccount(t *testing.T, sizeBytes int64, isPrepared bool) (*memfs.FS, *quota.Account) {
	t.Helper()
	fs := memfs.New(1)
	account := openAccount(t, fs, capacityBytes)
	if err := account.ReplaceFile(fs, "table", make([]byte, sizeBytes), new(int64)); err != nil {
		t.Fatal(err)
	}
	if isPrepared {
		account.PrepareReplacement(sizeBytes)
	}
	fs.SetLimit(fs.GetAllocatedBytes())
	return fs, openAccount(t, fs, capacityBytes)
}

func TestGrowingFileIsReplacedOnAFullFilesystem(t *testing.T) {
	for name, testCase := range map[string]struct {
		sizeBytes  int64
		isPrepared bool
	}{
		"over half of the fixed ballast, as after an upgrade": {fixedBallastBytes * 3 / 4, false},
		"over the whole fixed ballast":                        {fixedBallastBytes * 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			sizeBytes := testCase.sizeBytes
			fs, account := openFullAccount(t, sizeBytes, testCase.isPrepared)
			for range 10 {
				if err := account.ReplaceFile(fs, "table", make([]byte, sizeBytes+vfs.BlockSize), &sizeBytes); err != nil {
					t.Fatal(err)
				}
				account.PrepareReplacement(sizeBytes)
				if info, err := fs.Stat("reserve.3"); err != nil || info.AllocatedBytes != fixedBallastBytes/8 {
					t.Fatalf("the last part for reclamation has %d bytes and error %v, expected %d bytes", info.AllocatedBytes, err, fixedBallastBytes/8)
				}
			}
		})
	}
}

func TestGrowthOfAFileCannotTakeTheReserveForReclamation(t *testing.T) {
	sizeBytes := int64(fixedBallastBytes / 4)
	fs, account := openFullAccount(t, sizeBytes, false)
	usedBytes := account.GetUsedBytes()
	if err := account.ReplaceFile(fs, "table", make([]byte, sizeBytes+fixedBallastBytes/2+overdraftBytes+vfs.BlockSize), &sizeBytes); !errors.Is(err, quota.ErrFull) || account.GetUsedBytes() != usedBytes {
		t.Errorf("ReplaceFile = %v with %d bytes used, expected ErrFull and %d", err, account.GetUsedBytes(), usedBytes)
	}
}

func TestFileIsReplacedAtTheQuotaLimitOfState(t *testing.T) {
	sizeBytes := int64(vfs.BlockSize)
	fs, account := openFullAccount(t, sizeBytes, false)
	if err := account.Reserve(quota.PriorityReserve, account.GetAvailableBytes(quota.PriorityReserve)); err != nil {
		t.Fatal(err)
	}
	equalErr := account.ReplaceFile(fs, "table", make([]byte, sizeBytes), &sizeBytes)
	largerErr := account.ReplaceFile(fs, "table", make([]byte, sizeBytes+overdraftBytes+1), &sizeBytes)
	if equalErr != nil || !errors.Is(largerErr, quota.ErrFull) {
		t.Errorf("ReplaceFile = %v for an equal size and %v for a larger one, expected nil and ErrFull", equalErr, largerErr)
	}
}

func TestSmallFilesAreSavedAfterRemovalsHaveUsedThePartOfState(t *testing.T) {
	for name, consume := range map[string]func(*memfs.FS, *quota.Account) error{
		"filesystem": func(fs *memfs.FS, account *quota.Account) error {
			defer account.RestoreBallast()
			return account.RetryToReclaim(func() error { return vfs.ReplaceFile(fs, "log", make([]byte, fixedBallastBytes*3/4)) })
		},
		"quota": func(_ *memfs.FS, account *quota.Account) error {
			return account.Reserve(quota.PriorityReclaim, account.GetAvailableBytes(quota.PriorityReserve)+vfs.BlockSize)
		},
	} {
		fs, account := openFullAccount(t, vfs.BlockSize, false)
		if err := consume(fs, account); err != nil || !account.IsStateShort() {
			t.Fatalf("%s: error %v and IsStateShort = %t, expected nil and true", name, err, account.IsStateShort())
		}
		fileCount := 0
		for account.ReplaceFile(fs, fmt.Sprint("state-", fileCount), make([]byte, vfs.BlockSize), new(int64)) == nil {
			fileCount++
		}
		if fileCount != overdraftBytes/vfs.BlockSize {
			t.Errorf("%s: %d files were saved, expected %d", name, fileCount, overdraftBytes/vfs.BlockSize)
		}
	}
}

func TestPreparedReplacementIsChargedAndReturned(t *testing.T) {
	fs := memfs.New(1)
	account := openAccount(t, fs, capacityBytes)
	for _, step := range []struct{ fileBytes, expectedBytes int64 }{{4 << 20, 11 << 19}, {capacityBytes, 11 << 19}, {1 << 20, 5 << 19}, {0, fixedBallastBytes}} {
		if account.PrepareReplacement(step.fileBytes); account.GetUsedBytes() != step.expectedBytes || fs.GetAllocatedBytes() != step.expectedBytes {
			t.Errorf("PrepareReplacement(%d) left %d bytes used and %d allocated, expected %d", step.fileBytes, account.GetUsedBytes(), fs.GetAllocatedBytes(), step.expectedBytes)
		}
	}
}
