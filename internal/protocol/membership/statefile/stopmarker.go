package statefile

import (
	"errors"
	"fmt"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// StopMarkerName is the file without which a seal is void. Removing it at a start is cheaper than rewriting the table.
// It has the stamp of the table file, or of FirstStartFile, so a copy of the data directory has no valid seal.
// That of the BootMarker follows.
const StopMarkerName = "stopped"

// BootMarker is an empty file in memory, which a clean stop creates and every start removes. No snapshot of a disk
// restores it, so it shows that no process with the node's key has started on this machine since the stop.
type BootMarker struct {
	// fs is nil if the machine has no filesystem in memory.
	fs   vfs.FS
	name string
}

// NewBootMarker returns the marker of the node with key. It performs no I/O.
func NewBootMarker(memory vfs.FS, key identity.PublicKey) BootMarker {
	return BootMarker{fs: memory, name: "fenwick-" + key.String()}
}

// RemoveBootMarker removes what the node with key has left in memory, which is as membership.Config.MemoryFS.
func RemoveBootMarker(memory vfs.FS, key identity.PublicKey) { NewBootMarker(memory, key).Remove() }

// create returns the stamp of a new marker, or "" after an error. Other users can write to fs, so the file is created
// under a name with suffix, which they cannot know, and cannot have made a symbolic link.
func (m BootMarker) create(suffix string) string {
	if m.fs == nil {
		return ""
	}
	temporaryName := m.name + "-" + suffix
	file, err := m.fs.Create(temporaryName)
	if err != nil {
		return ""
	}
	if errors.Join(file.Close(), m.fs.Rename(temporaryName, m.name)) != nil {
		_ = m.fs.Remove(temporaryName) // It has no effect on a later start.
		return ""
	}
	stamp, _ := readStamp(m.fs, m.name)
	return stamp
}

// Remove returns the stamp of the marker that it has removed, or "".
func (m BootMarker) Remove() string {
	if m.fs == nil {
		return ""
	}
	stamp, _ := readStamp(m.fs, m.name)
	if m.fs.Remove(m.name) != nil {
		return ""
	}
	return stamp
}

// readStamp returns the stamp of a file in hexadecimal, or "" with an error.
func readStamp(fileSystem vfs.FS, name string) (string, error) {
	info, err := fileSystem.Stat(name)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%016x", info.ComputeStamp()), nil
}

// prepareStopMarker creates boot, and returns the content of a marker that is valid until the file sealedName is modified or replaced.
func prepareStopMarker(fileSystem vfs.FS, sealedName string, boot BootMarker) ([]byte, error) {
	sealedStamp, err := readStamp(fileSystem, sealedName)
	if err != nil {
		return nil, err
	}
	return fmt.Appendln(nil, sealedStamp, boot.create(sealedStamp)), nil
}

// ParseStopMarker returns the two stamps in content. A missing one is "".
func ParseStopMarker(content []byte) (sealedStamp, bootStamp string) {
	sealedStamp, bootStamp, _ = strings.Cut(strings.TrimSpace(string(content)), " ")
	return sealedStamp, bootStamp
}

// createFirstStopMarker validates the first seal of a node whose FirstStartFile has just been written.
func createFirstStopMarker(fileSystem vfs.FS, boot BootMarker) error {
	content, err := prepareStopMarker(fileSystem, FirstStartFile, boot)
	if err := errors.Join(err, fileSystem.MakeDirectory(Directory), fileSystem.SyncDirectory(".")); err != nil {
		return err
	}
	return vfs.ReplaceFile(fileSystem, Directory+"/"+StopMarkerName, content)
}

// ReadStamp returns the stamp that a stop marker has while it is valid for f.
func (f *File) ReadStamp() (string, error) { return readStamp(f.fs, f.Name) }

// WriteStopMarker creates boot, and makes f a marker that is valid until sealed is modified or replaced.
func (f *File) WriteStopMarker(sealed *File, boot BootMarker) error {
	content, err := prepareStopMarker(f.fs, sealed.Name, boot)
	if err != nil {
		return err
	}
	return f.ReplaceContent(content)
}

// RemoveStopMarker durably removes f, even from a full disk.
func (f *File) RemoveStopMarker() error {
	if err := f.account.RetryWithReserve(f.Remove); err != nil {
		return fmt.Errorf("remove %s: %w", f.Name, err)
	}
	return nil
}
