package denylist

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
)

func TestStalledWriterLiftsNoRule(t *testing.T) {
	file, now := createFile(t, cidV0), time.Now()
	writer := must(os.Create(file.path))
	must(file.Reload(now))
	if must(file.Reload(now.Add(time.Hour))); !file.IsDenied(getKey(cidV0), "") {
		t.Error("a file that is open for writing has lifted a rule")
	}
	must(0, writer.Close())
	if must(file.Reload(now.Add(completionDelay))); file.IsDenied(getKey(cidV0), "") {
		t.Errorf("the rule applies %v after the last write, expected it to end", completionDelay)
	}
}

func TestLeaseOnASharedFilesystemProvesNothing(t *testing.T) {
	serverDirectory, mountPath := t.TempDir(), t.TempDir()
	must(0, os.WriteFile(serverDirectory+"/list.deny", []byte(cidV0), 0o600))
	server, err := fs.Mount(mountPath, must(fs.NewLoopbackRoot(serverDirectory)), &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}})
	if err != nil {
		t.Skip(err)
	}
	defer func() { must(0, server.Unmount()) }()
	file, now := must(OpenFile(mountPath+"/list.deny")), time.Now()
	defer must(os.Create(serverDirectory + "/list.deny")).Close()
	must(file.Reload(now))
	if must(file.Reload(now.Add(time.Minute))); !file.IsDenied(getKey(cidV0), "") {
		t.Error("a file that the server has open for writing has lifted a rule")
	}
}

func TestReplacementBehindAMountIsReported(t *testing.T) {
	source := createFile(t, cidV0)
	opened := must(os.Open(source.path))
	defer opened.Close()
	file := must(OpenFile(fmt.Sprintf("/proc/self/fd/%d", opened.Fd()))) // Like a bind mount, this path keeps its inode.
	must(0, os.Rename(createFile(t, legacyCID).path, source.path))
	if _, err := file.Reload(time.Now()); err == nil || !file.IsInvalid() || !file.IsDenied(getKey(cidV0), "") {
		t.Errorf("Reload() returned %v, expected an error and the earlier rule", err)
	}
}

func TestOnlyALocalLeaseExcludesWriters(t *testing.T) {
	for class, expected := range map[inputfile.FilesystemClass]writerState{inputfile.FilesystemShared: writersUnknown, inputfile.FilesystemLocal: writersAbsent} {
		if actual := interpretLease(nil, class); actual != expected {
			t.Errorf("interpretLease(nil, %d) = %d, expected %d", class, actual, expected)
		}
	}
}
