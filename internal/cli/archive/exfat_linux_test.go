package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// foldingDirectory holds only directories. Like exfat-fuse, it ignores the case of their names, and refuses a symbolic link with ENOSYS.
type foldingDirectory struct {
	fs.Inode
	// names maps a name in lower case to the one that created it.
	names sync.Map
}

func (d *foldingDirectory) Lookup(_ context.Context, name string, _ *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if original, exists := d.names.Load(strings.ToLower(name)); exists {
		return d.GetChild(fmt.Sprint(original)), 0
	}
	return nil, syscall.ENOENT
}

func (d *foldingDirectory) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	var entries []fuse.DirEntry
	for _, name := range d.names.Range {
		entries = append(entries, fuse.DirEntry{Name: fmt.Sprint(name), Mode: syscall.S_IFDIR})
	}
	return fs.NewListDirStream(entries), 0
}

func (d *foldingDirectory) Mkdir(ctx context.Context, name string, _ uint32, _ *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	d.names.Store(strings.ToLower(name), name)
	return d.NewPersistentInode(ctx, &foldingDirectory{}, fs.StableAttr{Mode: syscall.S_IFDIR}), 0
}

func (d *foldingDirectory) Symlink(context.Context, string, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.ENOSYS
}

func TestExportReportsWhatExFATCannotTake(t *testing.T) {
	f, output := newFixture(t), t.TempDir()
	server, err := fs.Mount(output, &foldingDirectory{}, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}})
	if err != nil {
		t.Skip(err)
	}
	defer func() { must(0, server.Unmount()) }()
	must(0, errors.Join(os.MkdirAll("input/Minutes/a", 0o700), os.MkdirAll("input/minutes/b", 0o700), os.MkdirAll("input/scans", 0o700), os.Symlink("scans", "input/latest")))
	root := f.importPath(t, "input", ImportOptions{})
	for range 2 {
		err := Export(t.Context(), f.gateway, f.resetConsole(), root, output)
		expectContains(t, fmt.Sprint(err), "2 entries were left out")
		expectContains(t, f.stderr.String(), `"latest"`, "does not distinguish")
		if entries := must(os.ReadDir(output + "/minutes")); len(entries) != 1 || !must(os.Stat(output+"/scans")).IsDir() {
			t.Errorf("the directory has %v, expected the entry of only one", entries)
		}
	}
}
