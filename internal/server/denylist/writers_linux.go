package denylist

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
)

// findWriters takes a read lease, which the kernel refuses while the file is open for writing, and releases it at once.
// Only the file's owner may take one. A writer that opens the file meanwhile causes a SIGIO, which the Go runtime ignores.
func findWriters(path string) writerState {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return writersUnknown
	}
	defer unix.Close(descriptor)
	var filesystem unix.Statfs_t
	if err := unix.Fstatfs(descriptor, &filesystem); err != nil || isRemote(uint32(filesystem.Type)) {
		return writersUnknown
	}
	if _, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_RDLCK); err == nil {
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK) // Closing releases it too, unless a child process has inherited it.
	}
	return interpretLease(err, inputfile.ClassifyFilesystem(descriptor))
}

// interpretLease trusts a granted lease only on a local filesystem: FUSE and others grant one without asking their server.
func interpretLease(leaseErr error, class inputfile.FilesystemClass) writerState {
	switch {
	case leaseErr == nil && class != inputfile.FilesystemShared:
		return writersAbsent
	case errors.Is(leaseErr, unix.EAGAIN):
		return writersPresent
	}
	return writersUnknown
}

// isRemote reports whether a filesystem refuses a lease with EAGAIN whenever its server has not delegated the file.
func isRemote(filesystemType uint32) bool {
	return filesystemType == unix.NFS_SUPER_MAGIC || filesystemType == unix.CIFS_SUPER_MAGIC || filesystemType == unix.SMB2_SUPER_MAGIC
}

// isLinkCountReliable is false on a shared filesystem, because some report no links for any file.
func isLinkCountReliable(path string) bool {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	return inputfile.ClassifyFilesystem(descriptor) != inputfile.FilesystemShared
}
