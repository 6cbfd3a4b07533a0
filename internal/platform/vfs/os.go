package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// statBlockSize is the unit of st_blocks.
const statBlockSize = 512

// OS is the FS of a real directory. It holds the directory open, so that it never writes below an empty mount point.
type OS struct {
	root     *os.Root
	rootInfo fs.FileInfo
	typeName string
	readOnly bool
	capabilities
}

// NewOS returns the FS at the existing directory root.
func NewOS(root string) (*OS, error) { return openOS(root, false) }

// NewReadOnlyOS returns an FS at the existing directory root that refuses every modification.
func NewReadOnlyOS(root string) (*OS, error) { return openOS(root, true) }

// OpenMemory returns a directory of all users that a reboot empties, such as the machine's shared tmpfs, or nil if it has none.
var OpenMemory = sync.OnceValue(openMemory)

func openOS(directory string, readOnly bool) (*OS, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	rootInfo, err := root.Stat(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	typeName, err := readTypeName(directory)
	if err != nil {
		return nil, errors.Join(&fs.PathError{Op: "statfs", Path: directory, Err: err}, root.Close())
	}
	if !readOnly {
		spareDescriptors.enable()
	}
	assumed := deriveCapabilities(typeName, measurement{})
	return &OS{root: root, rootInfo: rootInfo, typeName: typeName, readOnly: readOnly, capabilities: assumed}, nil
}

// GetTypeName returns the type of the filesystem, such as "btrfs".
func (o *OS) GetTypeName() string { return o.typeName }

// Close releases the root directory. Open files stay usable.
func (o *OS) Close() error { return o.root.Close() }

// Create implements FS.
func (o *OS) Create(name string) (File, error) {
	if o.readOnly {
		return nil, newReadOnlyError("create", name)
	}
	return toFile(o.openFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC))
}

// Open implements FS.
func (o *OS) Open(name string) (File, error) {
	if o.readOnly {
		return toFile(o.openFile(name, os.O_RDONLY))
	}
	return toFile(o.openFile(name, os.O_RDWR))
}

func (o *OS) openFile(name string, flags int) (osFile, error) {
	file, err := o.openEntry(name, flags|accessTimeFlag)
	if errors.Is(err, syscall.EPERM) { // Only the owner of a file may suppress its access time.
		file, err = o.openEntry(name, flags)
	}
	return file, err
}

func toFile(file osFile, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return file, nil
}

// openEntry opens the file or directory name.
func (o *OS) openEntry(name string, flags int) (osFile, error) {
	opened := osFile{fs: o, name: name, direct: new(atomic.Pointer[osFile])}
	err := runWithDescriptors(func() (err error) {
		opened.File, err = o.root.OpenFile(name, flags, 0o644)
		return err
	})
	return opened, err
}

// Stat implements FS.
func (o *OS) Stat(name string) (FileInfo, error) {
	resolvedRoot, err := os.Stat(o.root.Name())
	if err != nil {
		return FileInfo{}, err
	}
	if !os.SameFile(resolvedRoot, o.rootInfo) {
		return FileInfo{}, fmt.Errorf("directory %s was replaced or unmounted: %w", o.root.Name(), fs.ErrNotExist)
	}
	var info FileInfo
	err = runWithDescriptors(func() (err error) {
		info, err = o.convertInfo(o.root.Stat(name))
		return err
	})
	return info, err
}

// Remove implements FS.
func (o *OS) Remove(name string) error {
	if o.readOnly {
		return newReadOnlyError("remove", name)
	}
	return runWithDescriptors(func() error { return o.root.Remove(name) })
}

// Rename implements FS.
func (o *OS) Rename(oldName, newName string) error {
	if o.readOnly {
		return newReadOnlyError("rename", oldName)
	}
	return runWithDescriptors(func() error { return o.root.Rename(oldName, newName) })
}

// MakeDirectory implements FS.
func (o *OS) MakeDirectory(name string) error {
	if o.readOnly {
		return newReadOnlyError("mkdir", name)
	}
	if err := runWithDescriptors(func() error { return o.root.Mkdir(name, 0o755) }); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// List implements FS.
func (o *OS) List(directory string) ([]string, error) {
	file, err := o.openEntry(directory, os.O_RDONLY|syscall.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, file.Close())
}

// SyncDirectory implements FS.
func (o *OS) SyncDirectory(directory string) error {
	file, err := o.openEntry(directory, os.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func newReadOnlyError(operation, name string) error {
	return &fs.PathError{Op: operation, Path: name, Err: syscall.EROFS}
}

type osFile struct {
	*os.File
	fs *OS
	// name is relative to the root of fs.
	name string
	// direct is the descriptor of uncached reads, once there has been one.
	direct *atomic.Pointer[osFile]
}

func (f osFile) Close() error {
	defer spareDescriptors.refill()
	if direct := f.direct.Swap(nil); direct != nil {
		_ = direct.Close() // Nothing was written to it.
	}
	return f.File.Close()
}

func (f osFile) PunchHole(offset, length int64) error {
	return markUnsupported(f.punchHole(offset, length))
}

func (f osFile) Allocate(size int64) error { return markUnsupported(f.allocateSpace(size)) }

// markUnsupported adds errors.ErrUnsupported to the other errors with which filesystems reject an optional operation with valid arguments.
func markUnsupported(err error) error {
	if errors.Is(err, syscall.ENOTTY) || errors.Is(err, syscall.EINVAL) {
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return err
}

func (f osFile) Stat() (FileInfo, error) { return f.fs.convertInfo(f.File.Stat()) }

func (o *OS) convertInfo(info fs.FileInfo, err error) (FileInfo, error) {
	if err != nil {
		return FileInfo{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	id := FileID{Device: uint64(status.Dev), Inode: status.Ino} //nolint:unconvert // Dev has 32 bits on macOS.
	allocatedBytes := status.Blocks * statBlockSize
	if !o.CanPunchHoles() {
		allocatedBytes = max(allocatedBytes, RoundUp(info.Size()))
	}
	return FileInfo{ID: id, Size: info.Size(), AllocatedBytes: allocatedBytes, ChangeTime: getChangeTime(status)}, nil
}

// runSystemCall runs call on the file's descriptor, again after EINTR, and labels an error with operation.
func (f osFile) runSystemCall(operation string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error = syscall.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(callErr, syscall.EINTR) {
			callErr = call(int(descriptor))
		}
	})
	if err == nil && callErr != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: callErr}
	}
	return err
}
