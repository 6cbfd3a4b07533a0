package recovery

import (
	"errors"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

type unreadableFile struct{}

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestUnreadableGapFailsTheEncoding(t *testing.T) {
	if err := encodeLostData(unreadableFile{}, segment.ExtentSet{{Start: 0, End: 10_000}}, func([]byte) error { return nil }); !errors.Is(err, ErrUnreadableGap) {
		t.Errorf("the encoding returned %v, expected %v", err, ErrUnreadableGap)
	}
}
