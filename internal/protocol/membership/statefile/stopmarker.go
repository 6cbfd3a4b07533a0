package statefile

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// StopMarkerName is the file without which a seal is void. Removing it at a start is cheaper than rewriting the table.
// It has the stamps of a StopMarker, separated by spaces, so a copy of the data directory has no valid seal.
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
// under a name with suffix, which they cannot know, and cannot have made a symbolic link. It keeps that name if another user's marker has the plain one.
func (m BootMarker) create(suffix string) string {
	if m.fs == nil {
		return ""
	}
	temporaryName := m.name + "-" + suffix
	file, err := m.fs.Create(temporaryName)
	if err != nil {
		return ""
	}
	_ = file.Close() // It has no content.
	name := m.name
	if m.fs.Rename(temporaryName, name) != nil {
		name = temporaryName
	}
	stamp, _ := readStamp(m.fs, name)
	return stamp
}

// Remove removes the markers of every user as far as permitted, and returns the stamps of those that it has removed.
func (m BootMarker) Remove() (stamps []string) {
	if m.fs == nil {
		return nil
	}
	names, err := m.fs.List(".")
	if err != nil {
		names = []string{m.name}
	}
	for _, name := range names {
		if strings.HasPrefix(name, m.name) {
			if stamp, err := readStamp(m.fs, name); m.fs.Remove(name) == nil && err == nil {
				stamps = append(stamps, stamp)
			}
		}
	}
	return stamps
}

// readStamp returns the stamp of a file in hexadecimal, or "" with an error.
func readStamp(fileSystem vfs.FS, name string) (string, error) {
	info, err := fileSystem.Stat(name)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%016x", info.ComputeStamp()), nil
}

// computeOriginStamp identifies the marker with its origin, and the unmodified file sealedName. It returns "" if the filesystem has no birth times.
// Each start removes the marker, so one that is restored from a copy has another origin, even if the sealed file is overwritten in place.
func computeOriginStamp(fileSystem vfs.FS, sealedName string, marker vfs.Origin) string {
	sealed, sealedErr := fileSystem.ReadOrigin(sealedName)
	directory, directoryErr := fileSystem.ReadOrigin(Directory) // A backup by hard links has the same files in another directory.
	if sealedErr != nil || directoryErr != nil {
		return ""
	}
	return fmt.Sprintf("%016x", xxhash.Sum64(fmt.Appendln(nil,
		directory.Inode, directory.BirthTime, marker.Inode, marker.BirthTime, sealed.Inode, sealed.BirthTime, sealed.ModificationTime, sealed.Size)))
}

// prepareOriginStamp creates the temporary file that vfs.ReplaceFile will fill and rename, because the marker's content depends on its origin.
// It returns "" after an error, and only the sealed stamp then validates the marker.
func prepareOriginStamp(fileSystem vfs.FS, sealedName string) string {
	const temporaryName = Directory + "/" + StopMarkerName + ".tmp"
	if _, err := fileSystem.ReadOrigin(sealedName); err != nil {
		return ""
	}
	if file, err := fileSystem.Create(temporaryName); err != nil || file.Close() != nil {
		return ""
	}
	origin, err := fileSystem.ReadOrigin(temporaryName)
	if err != nil {
		return ""
	}
	return computeOriginStamp(fileSystem, sealedName, origin)
}

// prepareStopMarker creates boot, and returns the content of a marker that is valid until the file sealedName is modified or replaced.
func prepareStopMarker(fileSystem vfs.FS, sealedName string, boot BootMarker) ([]byte, error) {
	sealedStamp, err := readStamp(fileSystem, sealedName)
	if err != nil {
		return nil, err
	}
	stamps := sealedStamp + " " + boot.create(sealedStamp)
	if originStamp := prepareOriginStamp(fileSystem, sealedName); originStamp != "" {
		stamps += " " + originStamp
	}
	return []byte(stamps + "\n"), nil
}

// StopMarker is what a start finds in StopMarkerName. A missing stamp is "".
type StopMarker struct {
	// sealedStamp is that of the table file or of FirstStartFile, which a chown changes.
	sealedStamp string
	// BootStamp is that of the BootMarker.
	BootStamp string
	// originStamp is the result of computeOriginStamp, which a chown keeps.
	originStamp string
	// origin is the present one of the marker's file.
	origin vfs.Origin
}

// ReadStopMarker returns nil if f is missing or empty.
func (f *File) ReadStopMarker() (*StopMarker, error) {
	content, err := f.Read()
	if err != nil || len(content) == 0 {
		return nil, err
	}
	stamps := append(strings.Split(strings.TrimSpace(string(content)), " "), "", "")
	origin, _ := f.fs.ReadOrigin(f.Name) // The zero value matches no stamp.
	return &StopMarker{sealedStamp: stamps[0], BootStamp: stamps[1], originStamp: stamps[2], origin: origin}, nil
}

// IsValidFor reports whether sealed is the file that m was written for, and has not been modified since.
func (m *StopMarker) IsValidFor(sealed *File) bool {
	stamp, err := readStamp(sealed.fs, sealed.Name)
	return err == nil && stamp == m.sealedStamp || m.originStamp != "" && m.originStamp == computeOriginStamp(sealed.fs, sealed.Name, m.origin)
}

// createFirstStopMarker validates the first seal of a node whose FirstStartFile has just been written.
func createFirstStopMarker(fileSystem vfs.FS, boot BootMarker) error {
	if err := errors.Join(fileSystem.MakeDirectory(Directory), fileSystem.SyncDirectory(".")); err != nil {
		return err
	}
	content, err := prepareStopMarker(fileSystem, FirstStartFile, boot)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(fileSystem, Directory+"/"+StopMarkerName, content)
}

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
