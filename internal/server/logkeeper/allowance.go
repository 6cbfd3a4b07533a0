package logkeeper

import (
	"errors"
	"fmt"
	"path"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// capacityDivisor gives the share of the capacity for kept logs, which any member can send and nothing here verifies.
	capacityDivisor = 50
	// A sender leaves 1/freeShareDivisor of the space that the other senders have not taken.
	freeShareDivisor = 4
	// maxSenderLogCount bounds the entries that one sender adds to a listing. Copies of its own log and those that it passes on count separately.
	maxSenderLogCount = 1024
)

// usage is the space of the kept logs, as it concerns one log.
type usage struct {
	// fileBytes is the log's files, senderBytes all logs from its sender, and otherBytes the rest.
	fileBytes, senderBytes, otherBytes int64
	// siblingCount is the number of the sender's further logs of the same kind: its own, or passed on.
	siblingCount int
}

// getFreeBytes returns what the sender may add within allowanceBytes.
func (u usage) getFreeBytes(allowanceBytes int64) int64 {
	shareBytes := allowanceBytes - u.otherBytes
	return shareBytes - shareBytes/freeShareDivisor - u.senderBytes
}

// measureUsage counts two blocks for each log's directory and departure file.
func (s *Service) measureUsage(target *api.KeptLog) (measured usage, _ error) {
	logs, err := s.listKeptLogs()
	for _, log := range logs {
		files, listError := s.listFiles(&log)
		err = errors.Join(err, listError)
		logBytes := 2*vfs.BlockSize + s.measureBlocks(path.Join(getLogDirectory(&log), manifestFile)) + sumBlockBytes(files)
		switch {
		case log.Sender != target.Sender:
			measured.otherBytes += logBytes
		case log == *target:
			measured.senderBytes, measured.fileBytes = measured.senderBytes+logBytes, sumBlockBytes(files)
		default:
			measured.senderBytes += logBytes
			if (log.Pruner == log.Sender) == (target.Pruner == target.Sender) {
				measured.siblingCount++
			}
		}
	}
	return measured, err
}

// checkAllowance returns an error that wraps quota.ErrFull unless log may grow by addedBytes, and its files to finalFileBytes.
func (s *Service) checkAllowance(log *api.KeptLog, addedBytes, finalFileBytes int64) error {
	measured, err := s.measureUsage(log)
	if err != nil {
		return err
	}
	freeBytes := measured.getFreeBytes(s.CapacityBytes / capacityDivisor)
	if freeBytes-addedBytes < max(0, finalFileBytes-measured.fileBytes) || measured.siblingCount >= maxSenderLogCount {
		return fmt.Errorf("%w: sender %s has %d further logs, and %d bytes left", quota.ErrFull, log.Sender, measured.siblingCount, freeBytes)
	}
	return nil
}
