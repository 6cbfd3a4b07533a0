package archive

import (
	"io"
	"syscall"
	"testing"
)

func TestOnlyTheFailureOfOneEntryIsSkipped(t *testing.T) {
	absent := &absentEntries{progress: startProgress(Console{Stderr: io.Discard}, "export", false, func() int64 { return -1 })}
	for err, expected := range map[error]bool{syscall.ENOSYS: true, syscall.EOPNOTSUPP: true, syscall.EMLINK: true, syscall.ENOSPC: false, syscall.EIO: false} {
		if actual := absent.handleFailure(err) == nil; actual != expected {
			t.Errorf("handleFailure(%v) continues = %t, expected %t", err, actual, expected)
		}
	}
}
