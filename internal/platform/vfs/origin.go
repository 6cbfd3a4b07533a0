package vfs

import (
	"errors"
	"os"
)

// Origin describes a file by what a change of its owner or mode keeps. No copy has the same Inode and BirthTime.
type Origin struct {
	Inode, LinkCount uint64
	// The times are in Unix nanoseconds.
	BirthTime, ModificationTime, Size int64
}

// ReadOrigin implements FS.
func (o *OS) ReadOrigin(name string) (Origin, error) {
	file, err := o.openEntry(name, os.O_RDONLY)
	if err != nil {
		return Origin{}, err
	}
	origin, err := readOrigin(int(file.Fd()))
	return origin, errors.Join(err, file.Close())
}
