package datadir

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// removeBootMarkerAtEnd returns key, and removes its marker when the test ends, even if the test has removed the key file.
func removeBootMarkerAtEnd(t *testing.T, key identity.PrivateKey) identity.PrivateKey {
	t.Cleanup(func() { statefile.RemoveBootMarker(vfs.OpenMemory(), key.Public()) })
	return key
}

func TestRemoveBootMarkersKeepsThoseOfOtherDirectories(t *testing.T) {
	memory, config, root := vfs.OpenMemory(), NewConfig(), t.TempDir()
	if memory == nil {
		t.Skip("the machine has no /dev/shm")
	}
	config.Capacity = MinCapacity
	inside, outside := removeBootMarkerAtEnd(t, identity.GenerateKey()), removeBootMarkerAtEnd(t, identity.GenerateKey())
	if err := errors.Join(Create(filepath.Join(root, "cluster", "node"), inside, config, ""), Create(t.TempDir(), outside, config, "")); err != nil {
		t.Fatal(err)
	}
	RemoveBootMarkers(root)
	_, insideErr := memory.Stat("fenwick-" + inside.Public().String())
	if _, outsideErr := memory.Stat("fenwick-" + outside.Public().String()); !errors.Is(insideErr, fs.ErrNotExist) || outsideErr != nil {
		t.Errorf("Stat returned %v for the marker below root and %v for the other, expected fs.ErrNotExist and nil", insideErr, outsideErr)
	}
}
