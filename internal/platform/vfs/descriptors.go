package vfs

import (
	"errors"
	"os"
	"sync"
	"syscall"
)

// spareDescriptorCount covers the files that a node appends to, and those that concurrent audits and a compaction open.
const spareDescriptorCount = 32

// descriptorReserve holds descriptors that only file operations may use, so that sockets cannot take them all.
type descriptorReserve struct {
	mutex  sync.Mutex // protects the fields below
	spares []*os.File
	// missingCount is the number of spares that were closed and are not yet open again.
	missingCount int
}

// spareDescriptors is shared by every OS, because the limit on descriptors applies to the process.
var spareDescriptors descriptorReserve

// IsShortOfDescriptors reports whether open files use the spare descriptors of the process. Idle files should then be closed.
func IsShortOfDescriptors() bool { return !spareDescriptors.refill() }

func (r *descriptorReserve) enable() {
	r.mutex.Lock()
	r.missingCount = spareDescriptorCount - len(r.spares)
	r.mutex.Unlock()
	r.refill()
}

// refill opens the missing spares, and reports whether none is missing afterwards.
func (r *descriptorReserve) refill() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; r.missingCount > 0; r.missingCount-- {
		spare, err := os.Open(os.DevNull)
		if err != nil {
			return false
		}
		r.spares = append(r.spares, spare)
	}
	return true
}

// releaseSpare closes a spare, and returns false if there is none.
func (r *descriptorReserve) releaseSpare() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.spares) == 0 {
		return false
	}
	_ = r.spares[0].Close() // Nothing was written to it.
	r.spares, r.missingCount = r.spares[1:], r.missingCount+1
	return true
}

// runWithDescriptors runs operation, and again with one more spare descriptor each time that it fails for lack of one.
func runWithDescriptors(operation func() error) error {
	defer spareDescriptors.refill()
	err := operation()
	for (errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)) && spareDescriptors.releaseSpare() {
		err = operation()
	}
	return err
}
