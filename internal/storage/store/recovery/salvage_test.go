package recovery

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// unreadableFile fails each read that includes the byte at badOffset.
type unreadableFile struct{ badOffset int64 }

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.badOffset && f.badOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return copy(buffer, bytes.Repeat([]byte{1}, len(buffer))), nil
}

func TestUnreadableGapFailsTheEncoding(t *testing.T) {
	if err := encodeLostData(unreadableFile{100_000}, segment.ExtentSet{{Start: 0, End: 4 << 20}}, func([]byte) error { return nil }); !errors.Is(err, ErrUnreadableGap) {
		t.Errorf("the encoding returned %v, expected %v", err, ErrUnreadableGap)
	}
}
