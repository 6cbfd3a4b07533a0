package quota

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/vfs"
)

const (
	ballastName = "reserve"
	// ballastStepCount is the number of parts in which the ballast is given up, because other programs may take each one.
	ballastStepCount = 8
)

// ballast is a preallocated file that is shortened when the filesystem is full.
type ballast struct {
	fs        vfs.FS
	sizeBytes int64
	depleted  atomic.Bool
	// userCount is the number of retries and restorations in progress. A restoration starts only at zero.
	userCount atomic.Int32
}

func (b *ballast) allocate() error {
	b.depleted.Store(true)
	file, err := b.fs.Open(ballastName)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = b.fs.Create(ballastName)
	}
	if err == nil {
		if err = file.Allocate(b.sizeBytes); err == nil {
			err = file.Truncate(b.sizeBytes)
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("allocate reserve of %d bytes: %w", b.sizeBytes, WrapNoSpace(err))
	}
	b.depleted.Store(false)
	return nil
}

// restore returns nil if the ballast is complete or can be completed.
func (b *ballast) restore() error {
	if !b.depleted.Load() {
		return nil
	}
	if !b.userCount.CompareAndSwap(0, 1) {
		return fmt.Errorf("%w: the filesystem has no space outside the reserve of %d bytes", ErrFull, b.sizeBytes)
	}
	defer b.userCount.Add(-1)
	return b.allocate()
}

// retry shortens the ballast and runs write until it stops failing with ENOSPC. err is the first failure.
func (b *ballast) retry(write func() error, err error) error {
	b.userCount.Add(1)
	defer b.userCount.Add(-1)
	defer b.depleted.Store(true) // A restoration that was already running may have cleared it.
	b.depleted.Store(true)
	// One more step than parts covers such a restoration taking a part back.
	for step := 0; step <= ballastStepCount && vfs.IsNoSpace(err); step++ {
		if shrinkErr := b.shrink(); shrinkErr != nil {
			return errors.Join(err, shrinkErr)
		}
		err = write()
	}
	return err
}

func (b *ballast) shrink() error {
	file, err := b.fs.Open(ballastName)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		err = file.Truncate(max(0, info.Size-vfs.RoundUp(b.sizeBytes/ballastStepCount)))
	}
	return errors.Join(err, file.Close())
}
