package store

import (
	"errors"
	"syscall"
	"testing"
)

type unreadableFile struct{}

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestUnreadableGapFailsTheEncoding(t *testing.T) {
	if err := encodeLostData(unreadableFile{}, extentSet{{0, 10_000}}, func([]byte) error { return nil }); !errors.Is(err, errUnreadableGap) {
		t.Errorf("the encoding returned %v, expected %v", err, errUnreadableGap)
	}
}
