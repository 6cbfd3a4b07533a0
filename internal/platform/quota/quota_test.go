package quota_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

const capacityBytes = 64 << 20

func openAccount(t *testing.T, fs vfs.FS, capacityBytes int64) *quota.Account {
	t.Helper()
	account, err := quota.Open(fs, capacityBytes)
	if err != nil {
		t.Fatal(err)
	}
	return account
}

func TestPrioritiesStopInOrder(t *testing.T) {
	account := openAccount(t, memfs.New(1), capacityBytes)
	for _, priority := range []quota.Priority{quota.PriorityClient, quota.PriorityRepair, quota.PriorityReserve, quota.PriorityReclaim} {
		available := account.GetAvailableBytes(priority)
		if err := account.Reserve(priority, available); available == 0 || err != nil {
			t.Errorf("Reserve(%v, %d) = %v, expected success with a positive amount", priority, available, err)
		}
		if err := account.Reserve(priority, 1); !errors.Is(err, quota.ErrFull) {
			t.Errorf("Reserve(%v, 1) at the limit = %v, expected ErrFull", priority, err)
		}
	}
	if account.Release(100); account.GetUsedBytes() != capacityBytes-100 {
		t.Errorf("GetUsedBytes = %d, expected %d", account.GetUsedBytes(), capacityBytes-100)
	}
}

func TestDirectoryAboveCapacityKeepsAReserve(t *testing.T) {
	fs := memfs.New(1)
	if err := vfs.ReplaceFile(fs, "data", make([]byte, 2<<20)); err != nil {
		t.Fatal(err)
	}
	account := openAccount(t, fs, 1<<20)
	if repairErr, reserveErr := account.Reserve(quota.PriorityRepair, 1), account.Reserve(quota.PriorityReserve, 4096); repairErr == nil || reserveErr != nil {
		t.Errorf("Reserve = %v for repair and %v for the reserve, expected only repair to fail", repairErr, reserveErr)
	}
}

func TestOpenCountsNestedFilesAndSkipsForeignEntries(t *testing.T) {
	root := t.TempDir()
	fs, err := vfs.NewOS(root)
	if err != nil {
		t.Fatal(err)
	}
	emptyBytes := openAccount(t, fs, capacityBytes).GetUsedBytes()
	t.Chdir(root) // A socket's path is limited to about 100 bytes.
	listener, err := net.Listen("unix", "socket")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := errors.Join(fs.MakeDirectory("a"), vfs.ReplaceFile(fs, "a/b", make([]byte, 8192)), os.Symlink(t.TempDir(), filepath.Join(root, "link"))); err != nil {
		t.Fatal(err)
	}
	if usedBytes := openAccount(t, fs, capacityBytes).GetUsedBytes(); usedBytes != emptyBytes+8192 {
		t.Errorf("GetUsedBytes = %d, expected %d", usedBytes, emptyBytes+8192)
	}
}

func TestBallastServesReserveWritesOnAFullFilesystem(t *testing.T) {
	fs := memfs.New(1)
	account := openAccount(t, fs, capacityBytes)
	ballastBytes := fs.GetAllocatedBytes()
	fs.SetLimit(ballastBytes)
	writeLog := func(size int64) error {
		return account.RetryWithReserve(func() error { return vfs.ReplaceFile(fs, "log", make([]byte, size)) })
	}
	if err := writeLog(ballastBytes / 2); err != nil {
		t.Fatalf("write within the ballast: %v", err)
	}
	if err := writeLog(ballastBytes); !errors.Is(err, quota.ErrFull) || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("write beyond the ballast = %v, expected ErrFull and ENOSPC", err)
	}
	account = openAccount(t, fs, capacityBytes)
	if err := account.Reserve(quota.PriorityClient, 1); !errors.Is(err, quota.ErrFull) {
		t.Errorf("Reserve without ballast = %v, expected ErrFull", err)
	}
	if err := errors.Join(fs.Remove("log"), account.Reserve(quota.PriorityClient, 1)); err != nil || fs.GetAllocatedBytes() != ballastBytes {
		t.Errorf("after space was freed: error %v and %d bytes allocated, expected the ballast's %d", err, fs.GetAllocatedBytes(), ballastBytes)
	}
}

func TestBallastThatIsUsedDuringItsRestorationIsRestoredAgain(t *testing.T) {
	fs := memfs.New(1)
	account := openAccount(t, fs, capacityBytes)
	useOnePart := func() {
		var result error = syscall.ENOSPC
		if err := account.RetryWithReserve(func() (err error) { err, result = result, nil; return err }); err != nil {
			t.Fatal(err)
		}
	}
	useOnePart()
	useOnePart()
	isInterrupted := false
	fs.SetInterceptor(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationCreate && name == "reserve.7" && !isInterrupted {
			isInterrupted = true
			useOnePart()
		}
		return nil
	})
	if err := errors.Join(account.Reserve(quota.PriorityClient, 0), account.Reserve(quota.PriorityClient, 0)); err != nil || !isInterrupted {
		t.Fatalf("Reserve = %v and isInterrupted = %t, expected nil and true", err, isInterrupted)
	}
	if fs.GetAllocatedBytes() != account.GetUsedBytes() {
		t.Errorf("%d bytes are allocated, expected the account's %d", fs.GetAllocatedBytes(), account.GetUsedBytes())
	}
}
