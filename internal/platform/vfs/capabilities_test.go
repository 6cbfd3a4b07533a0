package vfs

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
)

func TestDeriveCapabilities(t *testing.T) {
	submitted, evicted := measurement{isDirectReadSubmitted: true, isEvictedReadSubmitted: true}, measurement{isEvictedReadSubmitted: true}
	for _, testCase := range []struct {
		typeName string
		measured measurement
		expected capabilities
	}{
		{typeExt4, submitted, capabilities{canPunchHoles: true, canReadDevice: true}},
		{typeExt4, evicted, capabilities{canPunchHoles: true, canReadDevice: true, needsEviction: true}},
		{typeExt4, measurement{keepsPunchedBlocks: true}, capabilities{canReadDevice: true, needsEviction: true}},
		{typeBtrfs, submitted, capabilities{canReadDevice: true, needsEviction: true}},
		{"hfs", measurement{}, capabilities{canReadDevice: true, needsEviction: true}},
		{"overlay", submitted, capabilities{canReadDevice: true, needsEviction: true}},
		{"overlay", measurement{}, capabilities{needsEviction: true}},
		{"fuse", measurement{}, capabilities{needsEviction: true}},
		{typeZFS, measurement{}, capabilities{needsEviction: true}},
	} {
		if actual := deriveCapabilities(testCase.typeName, testCase.measured); actual != testCase.expected {
			t.Errorf("deriveCapabilities(%q, %+v) = %+v, expected %+v", testCase.typeName, testCase.measured, actual, testCase.expected)
		}
	}
}

func TestRejectedOperationIsUnsupported(t *testing.T) {
	for errno, expected := range map[syscall.Errno]bool{syscall.ENOTTY: true, syscall.EINVAL: true, syscall.EOPNOTSUPP: true, syscall.EIO: false} {
		err := markUnsupported(&fs.PathError{Op: "punch hole", Err: errno})
		if errors.Is(err, errors.ErrUnsupported) != expected || !errors.Is(err, errno) {
			t.Errorf("markUnsupported(%v) = %v, expected ErrUnsupported: %t", errno, err, expected)
		}
	}
}
