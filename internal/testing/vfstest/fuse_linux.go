package vfstest

import (
	"context"
	"syscall"
	"testing"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// cachingNode passes operations to another filesystem. It drops O_DIRECT as gocryptfs does, and reports the f_bsize of virtiofs.
type cachingNode struct{ *fusefs.LoopbackNode }

func (cachingNode) WrapChild(_ context.Context, child fusefs.InodeEmbedder) fusefs.InodeEmbedder {
	return &cachingNode{child.(*fusefs.LoopbackNode)}
}

func (n cachingNode) Open(ctx context.Context, flags uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	return n.LoopbackNode.Open(ctx, flags&^syscall.O_DIRECT)
}

func (n cachingNode) Statfs(ctx context.Context, status *fuse.StatfsOut) syscall.Errno {
	errno := n.LoopbackNode.Statfs(ctx, status)
	status.Bsize = 1 << 20
	return errno
}

// MountFUSE returns the path of a FUSE filesystem that serves backingDirectory through the page cache. It skips the test if the machine cannot.
func MountFUSE(t testing.TB, backingDirectory string) string {
	t.Helper()
	root, err := fusefs.NewLoopbackRoot(backingDirectory)
	if err != nil {
		t.Fatal(err)
	}
	mountPoint, options := t.TempDir(), &fusefs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true}}
	server, err := fusefs.Mount(mountPoint, &cachingNode{root.(*fusefs.LoopbackNode)}, options)
	if err != nil {
		t.Skipf("mount FUSE: %v", err)
	}
	t.Cleanup(func() {
		if err := server.Unmount(); err != nil {
			t.Error(err)
		}
	})
	return mountPoint
}
