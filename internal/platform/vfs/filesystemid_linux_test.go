package vfs

import "testing"

func TestFilesystemIDIsEqualOnlyWithinAFilesystem(t *testing.T) {
	first, second, other := ReadFilesystemID(t.TempDir()), ReadFilesystemID(t.TempDir()), ReadFilesystemID("/proc")
	if missing := ReadFilesystemID("/proc/missing"); first == 0 || second != first || other == first || missing != 0 {
		t.Errorf("the IDs are %x and %x on one filesystem, %x on another and %x without a directory", first, second, other, missing)
	}
}
