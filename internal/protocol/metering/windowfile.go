package metering

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

const (
	// windowFileName ends with the format version. The file is one sector, so that no write is torn: the CRC-32 of its
	// remainder, the 16-bit length of the encoded slots, those and padding.
	windowFileName = "uploads-1"
	windowFileSize = 512
	slotsOffset    = crc32.Size + 2
	// unsyncedDivisor gives the part of the allowance that a power loss can take from the count.
	unsyncedDivisor = 16
	// saveTimeout leaves an upload the time for its write.
	saveTimeout = 5 * time.Second
)

var errSaveOverdue = errors.New("the disk does not respond")

// windowFile is the saved copy of an allowance.Window.
type windowFile struct {
	config *Config
	// requestedBytes is the sum of changedBytes over all calls of save.
	requestedBytes atomic.Int64

	// calls runs one write at a time, which protects the file and the fields below.
	calls                         *sched.CallLimiter
	file                          vfs.File // nil until the first save, and after a failed one
	accountedBytes, unsyncedBytes int64
	// savedBytes is the value of requestedBytes at the start of the last successful write.
	savedBytes int64
}

// openWindowFile returns the saved slots. Those of a damaged file are lost, which holders still limit.
func openWindowFile(config *Config) (*windowFile, []allowance.Slot) {
	content, err := vfs.ReadFile(config.FS, windowFileName)
	var slots []allowance.Slot
	if err == nil {
		slots, err = decodeSlots(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("skipped a damaged file", "file", windowFileName, "error", err)
	}
	calls := sched.NewCallLimiter(config.Runtime, 1, saveTimeout, errSaveOverdue)
	return &windowFile{config: config, calls: calls, accountedBytes: int64(len(content))}, slots
}

func encodeSlots(slots []allowance.Slot) []byte {
	content := make([]byte, windowFileSize)
	binary.BigEndian.PutUint16(content[crc32.Size:], uint16(copy(content[slotsOffset:], codec.Encode(&slots))))
	binary.BigEndian.PutUint32(content, crc32.ChecksumIEEE(content[crc32.Size:]))
	return content
}

func decodeSlots(content []byte) (slots []allowance.Slot, _ error) {
	if len(content) != windowFileSize || binary.BigEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]) {
		return nil, fmt.Errorf("content of %d bytes has a wrong size or checksum", len(content))
	}
	end := min(slotsOffset+int(binary.BigEndian.Uint16(content[crc32.Size:])), windowFileSize)
	if err := codec.Decode(content[slotsOffset:end], &slots); err != nil {
		return nil, err
	}
	return slots, nil
}

// save writes the result of getSlots, which has changed by changedBytes. It calls that within its write, so older slots
// never replace newer ones. One write serves all calls that were waiting at its start. It returns errSaveOverdue while the disk hangs.
func (f *windowFile) save(changedBytes int64, getSlots func() []allowance.Slot) error {
	requiredBytes := f.requestedBytes.Add(changedBytes)
	return f.calls.RunCall(func() error {
		if f.savedBytes >= requiredBytes {
			return nil
		}
		includedBytes := f.requestedBytes.Load() // It precedes getSlots, whose result thus has these changes.
		err := f.writeSlots(includedBytes-f.savedBytes, getSlots())
		if err == nil {
			f.savedBytes = includedBytes
		}
		return err
	}, nil)
}

func (f *windowFile) writeSlots(changedBytes int64, slots []allowance.Slot) error {
	content := encodeSlots(slots)
	if f.file == nil {
		if err := f.config.Account.ReplaceFile(f.config.FS, windowFileName, content, &f.accountedBytes); err != nil {
			return err
		}
		file, err := f.config.FS.Open(windowFileName)
		if err == nil {
			f.file, f.unsyncedBytes = file, 0
		}
		return err
	}
	_, err := f.file.WriteAt(content, 0)
	if f.unsyncedBytes += changedBytes; err == nil && f.unsyncedBytes > f.config.Certificate.GetUploadAllowance()/unsyncedDivisor {
		f.unsyncedBytes, err = 0, f.file.Sync()
	}
	if err != nil {
		err, f.file = errors.Join(err, f.file.Close()), nil
	}
	return err
}
