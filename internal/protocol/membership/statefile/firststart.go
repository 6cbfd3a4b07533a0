package statefile

import (
	"fmt"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// FirstStartFile is written with a new key, and removed once an established table is saved. It tells a new node from one with a replaced disk.
// It has a signature of that key, so it does not apply to a key that is restored into a new directory, and no operator writes it for an old node.
const FirstStartFile = "first-start"

const firstStartDomain = "fenwick first start v1\x00"

func formatFirstStart(key identity.PrivateKey) string {
	return fmt.Sprintf("%x", key.Sign([]byte(firstStartDomain)))
}

// CreateFirstStartFile marks the node with key, whose data directory is fileSystem, as new. memory is as membership.Config.MemoryFS.
func CreateFirstStartFile(fileSystem, memory vfs.FS, key identity.PrivateKey) error {
	if err := vfs.ReplaceFile(fileSystem, FirstStartFile, []byte(formatFirstStart(key)+"\n")); err != nil {
		return err
	}
	return createFirstStopMarker(fileSystem, NewBootMarker(memory, key.Public()))
}

// NewFirstStartFile returns the FirstStartFile of fileSystem. It performs no I/O.
func NewFirstStartFile(fileSystem vfs.FS, account *quota.Account) *File {
	return &File{fs: fileSystem, account: account, Name: FirstStartFile}
}

// IsFor reports whether f, the FirstStartFile, exists and is that of key.
func (f *File) IsFor(key identity.PrivateKey) (bool, error) {
	content, err := f.Read()
	return strings.TrimSpace(string(content)) == formatFirstStart(key), err
}
