package vfs

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestHugeBufferIsReusedAndThenUnmapped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, release := AcquireHugeBuffer()
		first[0] = 1
		release()
		time.Sleep(hugeBufferLifetime / 2)
		second, release := AcquireHugeBuffer()
		time.Sleep(2 * hugeBufferLifetime)
		if second[0] != 1 || getPadding(second, hugePageBytes) != 0 {
			t.Errorf("the second buffer is at %p, expected the aligned first one at %p", second, first)
		}
		release()
		time.Sleep(2 * hugeBufferLifetime)
		if err := unix.Madvise(second, unix.MADV_NORMAL); err == nil || takeIdleMapping() != nil {
			t.Error("the idle buffer is still mapped")
		}
	})
}
