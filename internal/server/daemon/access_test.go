package daemon

import (
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestAccessLogThatDoesNotOpenStopsTheStart(t *testing.T) {
	directory := t.TempDir()
	if err := syscall.Mkfifo(filepath.Join(directory, "pipe"), 0o600); err != nil {
		t.Fatal(err)
	}
	for path, isValid := range map[string]bool{"": true, "uploads.log": true, ".": false, "pipe": false, "absent/uploads.log": false} {
		if _, err := loadAccessConfig(t.Context(), directory, datadir.GatewayConfig{AccessLog: path}, slog.Default()); (err == nil) != isValid {
			t.Errorf("access_log = %q has the error %v, expected it to be valid: %t", path, err, isValid)
		}
	}
}

func TestReadOnlyAccessLogIsADiskFaultOnlyWithTheDataDirectory(t *testing.T) {
	if isDiskFault(syscall.EROFS, nil) || !isDiskFault(syscall.EROFS, syscall.EROFS) || !isDiskFault(syscall.ENOSPC, nil) {
		t.Error("expected a full disk and a read-only data directory to be disk faults, and a read-only log alone to be none")
	}
}
