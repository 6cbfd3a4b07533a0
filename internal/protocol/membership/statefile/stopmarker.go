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

const stopMarkerPath = Directory + "/" + StopMarkerName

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

// markerOrigin changes if the marker is copied or linked, or if an entry of its directory is created, renamed or removed. Each start removes one.
type markerOrigin struct{ file, directory vfs.Origin }

// readMarkerOrigin returns the zero value if the filesystem has no birth times.
func readMarkerOrigin(fileSystem vfs.FS) markerOrigin {
	file, fileErr := fileSystem.ReadOrigin(stopMarkerPath)
	directory, directoryErr := fileSystem.ReadOrigin(Directory)
	if fileErr != nil || directoryErr != nil {
		return markerOrigin{}
	}
	file.ModificationTime, file.Size = 0, 0 // appendOriginStamp changes them.
	return markerOrigin{file, directory}
}

// computeStamp identifies o and the unmodified file sealedName, or returns "".
func (o markerOrigin) computeStamp(fileSystem vfs.FS, sealedName string) string {
	sealed, err := fileSystem.ReadOrigin(sealedName)
	if err != nil || o == (markerOrigin{}) {
		return ""
	}
	return fmt.Sprintf("%016x", xxhash.Sum64(fmt.Appendln(nil, o.directory, o.file, sealed)))
}

// appendOriginStamp extends the line of lineBytes in a new marker, whose rename has changed its directory. After an error or a power loss,
// only the sealed stamp validates the marker.
func appendOriginStamp(fileSystem vfs.FS, sealedName string, lineBytes int) {
	if stamp := readMarkerOrigin(fileSystem).computeStamp(fileSystem, sealedName); stamp != "" {
		if file, err := fileSystem.Open(stopMarkerPath); err == nil {
			_, _ = file.WriteAt([]byte(" "+stamp+"\n"), int64(lineBytes-1))
			_ = file.Close()
		}
	}
}

// prepareStopMarker creates boot, and returns the content of a marker that is valid until the file sealedName is modified or replaced.
func prepareStopMarker(fileSystem vfs.FS, sealedName string, boot BootMarker) ([]byte, error) {
	sealedStamp, err := readStamp(fileSystem, sealedName)
	if err != nil {
		return nil, err
	}
	return fmt.Appendln(nil, sealedStamp, boot.create(sealedStamp)), nil
}

// StopMarker is what a start finds in StopMarkerName. A missing stamp is "".
type StopMarker struct {
	// sealedStamp is that of the table file or of FirstStartFile, which a chown changes.
	sealedStamp string
	// BootStamp is that of the BootMarker.
	BootStamp string
	// originStamp is the result of markerOrigin.computeStamp, which a chown keeps.
	originStamp string
	// origin is that at the time of the read.
	origin markerOrigin
}

// ReadStopMarker returns nil if f is missing or empty.
func (f *File) ReadStopMarker() (*StopMarker, error) {
	content, err := f.Read()
	if err != nil || len(content) == 0 {
		return nil, err
	}
	stamps := append(strings.Split(strings.TrimSpace(string(content)), " "), "", "")
	return &StopMarker{sealedStamp: stamps[0], BootStamp: stamps[1], originStamp: stamps[2], origin: readMarkerOrigin(f.fs)}, nil
}

// IsValidFor reports whether sealed is the file that m was written for, and has not been modified since.
func (m *StopMarker) IsValidFor(sealed *File) bool {
	stamp, err := readStamp(sealed.fs, sealed.Name)
	return err == nil && stamp == m.sealedStamp || m.originStamp != "" && m.originStamp == m.origin.computeStamp(sealed.fs, sealed.Name)
}

// createFirstStopMarker validates the first seal of a node whose FirstStartFile has just been written.
func createFirstStopMarker(fileSystem vfs.FS, boot BootMarker) error {
	if err := errors.Join(fileSystem.MakeDirectory(Directory), fileSystem.SyncDirectory(".")); err != nil {
		return err
	}
	content, err := prepareStopMarker(fileSystem, FirstStartFile, boot)
	if err == nil {
		err = vfs.ReplaceFile(fileSystem, stopMarkerPath, content)
	}
	if err == nil {
		appendOriginStamp(fileSystem, FirstStartFile, len(content))
	}
	return err
}

// WriteStopMarker creates boot, and makes f a marker that is valid until sealed is modified or replaced.
func (f *File) WriteStopMarker(sealed *File, boot BootMarker) error {
	content, err := prepareStopMarker(f.fs, sealed.Name, boot)
	if err == nil {
		err = f.ReplaceContent(content)
	}
	if err == nil {
		appendOriginStamp(f.fs, sealed.Name, len(content))
	}
	return err
}

// RemoveStopMarker durably removes f, even from a full disk. It empties a marker that has hard links, which could bring it back.
func (f *File) RemoveStopMarker() error {
	if origin, _ := f.fs.ReadOrigin(f.Name); origin.LinkCount > 1 {
		if err := f.account.RetryWithReserve(f.truncateContent); err != nil {
			return fmt.Errorf("truncate %s: %w", f.Name, err)
		}
	}
	if err := f.account.RetryWithReserve(f.Remove); err != nil {
		return fmt.Errorf("remove %s: %w", f.Name, err)
	}
	return nil
}

func (f *File) truncateContent() error {
	file, err := f.fs.Create(f.Name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
