package monitor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// A file of totals has a version and a struct of counters, in big-endian order and followed by their CRC-32.
// It is overwritten in place, which one sector allows.

const totalsVersion uint32 = 1

func encodeTotals(counters any) []byte {
	content, _ := binary.Append(binary.BigEndian.AppendUint32(nil, totalsVersion), binary.BigEndian, counters) // Fails only for a type without a fixed size.
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// readTotals returns the zero value if the file name is missing or invalid.
func readTotals[Counters any](directory vfs.FS, name string) (counters Counters) {
	content, _ := vfs.ReadFile(directory, name)
	var decoded Counters
	_, err := binary.Decode(content[min(binary.Size(totalsVersion), len(content)):], binary.BigEndian, &decoded)
	if err != nil || !bytes.Equal(content, encodeTotals(decoded)) {
		return counters
	}
	return decoded
}

// writeTotals may use the reserve of account, so that a full node goes on counting.
// Without shouldSync, a power loss may leave earlier values or no file.
func writeTotals(directory vfs.FS, account *quota.Account, name string, counters any, shouldSync bool) error {
	file, err := directory.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		if err = account.Reserve(quota.PriorityReserve, vfs.BlockSize); err != nil {
			return err
		}
		err = account.RetryWithReserve(func() (err error) {
			file, err = directory.Create(name)
			return err
		})
		if err != nil {
			account.Release(vfs.BlockSize)
		}
	}
	if err != nil {
		return err
	}
	err = account.RetryWithReserve(func() error {
		_, err := file.WriteAt(encodeTotals(counters), 0)
		return err
	})
	if err == nil && shouldSync {
		err = errors.Join(file.Sync(), directory.SyncDirectory("."))
	}
	return errors.Join(err, file.Close())
}
