package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// A recovery with an incomplete log can index a removed copy again, and then rely on it. The tombstone of that copy must
// have no effect if the complete log is put back. Such a recovery therefore starts an epoch: a random number that is both
// in the log and in the name of an empty file.
//
// Invariant: the tombstones of a log that lacks the epoch of the directory explain absent data, and remove nothing.
const epochPrefix = disk.DirectoryName + "/epoch-"

type logEpochID uint64

func (e logEpochID) formatName() string { return fmt.Sprintf("%s%016x", epochPrefix, uint64(e)) }

// listEpochs returns the epochs whose files are among names. There are several if a backup was copied over the directory.
func listEpochs(names []string) (epochs []logEpochID) {
	for _, name := range names {
		value, _ := strconv.ParseUint(strings.TrimPrefix(name, epochPrefix), 16, 64) // The comparison rejects malformed digits.
		if logEpochID(value).formatName() == name {
			epochs = append(epochs, logEpochID(value))
		}
	}
	return epochs
}

// checkEpochs disables the tombstones of c unless it has each of epochs.
func (c *LogContent) checkEpochs(epochs []logEpochID) {
	if !slices.ContainsFunc(epochs, func(epoch logEpochID) bool { return !slices.Contains(c.epochs, epoch) }) {
		return
	}
	c.isSuperseded = len(c.tombstones) > 0
	for owner, extents := range c.tombstones {
		c.correctedTombstones[owner] = append(c.correctedTombstones[owner], extents...)
	}
	clear(c.tombstones)
}

func appendEpochs(buffer []byte, epochs ...logEpochID) []byte {
	for _, epoch := range epochs {
		buffer = appendLogRecord(buffer, logEpoch, segment.Salt(epoch), 0, 0)
	}
	return buffer
}

// startEpoch supersedes every other version of the log. Only Open calls it.
func (c *Catalog) startEpoch() error {
	var random [8]byte
	c.runtime.FillRandom(random[:])
	epoch := logEpochID(byteOrder.Uint64(random[:]))
	if err := c.writeLogRecords(appendEpochs(appendEpochs(nil, epoch), c.epochs...)); err != nil {
		return err
	}
	err := c.account.RetryToReclaim(func() error {
		if len(c.epochs) == 0 {
			return disk.CreateEmptyFile(c.disk.FS, epoch.formatName())
		}
		return c.disk.FS.Rename(c.epochs[0].formatName(), epoch.formatName())
	})
	if err != nil {
		return err
	}
	c.epochs = append(c.epochs, epoch)
	return c.disk.SyncDirectory()
}
