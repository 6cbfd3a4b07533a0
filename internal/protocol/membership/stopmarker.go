package membership

import (
	"errors"
	"fmt"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// stopMarkerName is the file without which a seal is void. Removing it at a start is cheaper than rewriting the table.
// It has the stamp of the table file, or of FirstStartFile, so a copy of the data directory has no valid seal.
// That of the bootMarker follows.
const stopMarkerName = "stopped"

// bootMarker is an empty file in memory, which a clean stop creates and every start removes. No snapshot of a disk
// restores it, so it shows that no process with the node's key has started on this machine since the stop.
type bootMarker struct {
	// fs is nil if the machine has no filesystem in memory.
	fs   vfs.FS
	name string
}

func newBootMarker(memory vfs.FS, key identity.PublicKey) bootMarker {
	return bootMarker{fs: memory, name: "fenwick-" + key.String()}
}

// RemoveBootMarker removes what the node with key has left in memory, which is as Config.MemoryFS.
func RemoveBootMarker(memory vfs.FS, key identity.PublicKey) { newBootMarker(memory, key).remove() }

// create returns the stamp of a new marker, or "" after an error. Other users can write to fs, so the file is created
// under a name with suffix, which they cannot know, and cannot have made a symbolic link.
func (m bootMarker) create(suffix string) string {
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

// remove returns the stamp of the marker that it has removed, or "".
func (m bootMarker) remove() string {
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
func prepareStopMarker(fileSystem vfs.FS, sealedName string, boot bootMarker) ([]byte, error) {
	sealedStamp, err := readStamp(fileSystem, sealedName)
	if err != nil {
		return nil, err
	}
	return fmt.Appendln(nil, sealedStamp, boot.create(sealedStamp)), nil
}

func parseStopMarker(content []byte) (sealedStamp, bootStamp string) {
	sealedStamp, bootStamp, _ = strings.Cut(strings.TrimSpace(string(content)), " ")
	return sealedStamp, bootStamp
}

// createFirstStopMarker validates the first seal of a node whose FirstStartFile has just been written.
func createFirstStopMarker(fileSystem vfs.FS, boot bootMarker) error {
	content, err := prepareStopMarker(fileSystem, FirstStartFile, boot)
	if err := errors.Join(err, fileSystem.MakeDirectory(stateDirectory), fileSystem.SyncDirectory(".")); err != nil {
		return err
	}
	return vfs.ReplaceFile(fileSystem, stateDirectory+"/"+stopMarkerName, content)
}
