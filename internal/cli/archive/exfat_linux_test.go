package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

// caseInsensitiveDirectory finds and removes a file by its name in any case.
type caseInsensitiveDirectory struct{ *fs.LoopbackNode }

func (d *caseInsensitiveDirectory) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	inode, errno := d.LoopbackNode.Lookup(ctx, d.findName(name), out)
	if errno != 0 || name == d.findName(name) {
		return inode, errno
	}
	content := must(os.ReadFile(d.RootData.Path + "/" + d.findName(name))) // A LoopbackNode would open name itself.
	return d.NewInode(ctx, &fs.MemRegularFile{Data: content, Attr: out.Attr}, fs.StableAttr{}), 0
}

func (d *caseInsensitiveDirectory) Unlink(ctx context.Context, name string) syscall.Errno {
	return d.LoopbackNode.Unlink(ctx, d.findName(name))
}

func TestUpdateRestoresAFileThatSharedARemovedName(t *testing.T) {
	f, output := newFixture(t), t.TempDir()
	writeFile("storage/scan", "content")
	root := &caseInsensitiveDirectory{&fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: must(filepath.Abs("storage"))}}}
	root.RootData.RootNode = root
	server, err := fs.Mount(output, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}})
	if err != nil {
		t.Skip(err)
	}
	defer func() { must(0, server.Unmount()) }()
	writeFile("input/scan", "content")
	newRoot := f.importPath(t, "input", ImportOptions{})
	writeFile("input/Scan", "content")
	oldRoot := f.importPath(t, "input", ImportOptions{})
	err = UpdateExport(t.Context(), f.gateway, f.resetConsole(), newRoot, output, UpdateOptions{OldSource: oldRoot, SkipsUnchanged: true})
	if content, _ := os.ReadFile("storage/scan"); err != nil || string(content) != "content" {
		t.Errorf("UpdateExport returned %v and left %q, expected the file of the new tree", err, content)
	}
}

// findName returns the spelling in which the directory has name.
func (d *caseInsensitiveDirectory) findName(name string) string {
	for _, entry := range must(os.ReadDir(d.RootData.Path)) {
		if strings.EqualFold(entry.Name(), name) {
			return entry.Name()
		}
	}
	return name
}
