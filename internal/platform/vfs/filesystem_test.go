package vfs_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestCheckFilesystemNamesTypeAndDefect(t *testing.T) {
	for _, testCase := range []struct {
		typeName        string
		failedOperation memfs.Operation
		errno           syscall.Errno
		expected        string
	}{
		{"zfs", "", 0, "reserves no space"},
		{"tmpfs", "", 0, "do not survive"},
		{"exfat", "", 0, "no journal"},
		{"smbfs", memfs.OperationSync, syscall.ENOTTY, "fsync fails"},
		{"cifs", memfs.OperationSyncDirectory, syscall.EINVAL, "fsync fails"},
		{"nfs", memfs.OperationAllocate, syscall.EOPNOTSUPP, "cannot preallocate"},
	} {
		filesystem := memfs.New(1)
		filesystem.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == testCase.failedOperation {
				return testCase.errno
			}
			return nil
		})
		err := vfs.CheckFilesystem(filesystem, testCase.typeName)
		if !errors.Is(err, vfs.ErrUnsuitable) || !strings.Contains(err.Error(), testCase.typeName+":") || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("CheckFilesystem(%q) = %v, expected ErrUnsuitable with the type and %q", testCase.typeName, err, testCase.expected)
		}
		if names, _ := filesystem.List("."); len(names) > 0 {
			t.Errorf("CheckFilesystem(%q) left the files %q", testCase.typeName, names)
		}
	}
}
