package daemon

import (
	"errors"
	"log/slog"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// openFilesystem returns the measured filesystem of dataDirectory.
func openFilesystem(dataDirectory string, config datadir.DebugConfig, logger *slog.Logger) (*vfs.OS, error) {
	filesystem, err := vfs.NewOS(dataDirectory)
	if err != nil {
		return nil, err
	}
	filesystem.MeasureCapabilities()
	if defect := filesystem.CheckDeviceReads(); defect != nil && config.AllowCachedProofs {
		logger.Warn("debug.allow_cached_proofs is set, which is safe only in a test network", "cause", defect)
		filesystem.AllowCachedReads()
	}
	return filesystem, nil
}

// syncStartFiles makes the files that the node relies on durable. A node with a full or failed disk must still start.
func syncStartFiles(dataDirectory string, settings datadir.GatewayConfig, disk *diskhealth.Monitor, logger *slog.Logger) {
	err := datadir.SyncTree(dataDirectory, store.IsSegmentName)
	if errors.Is(err, syscall.EIO) { // The kernel reports a failed writeback once, so a later fsync of that file could succeed.
		disk.Fail(err)
	}
	if settings.Denylist != "" {
		err = errors.Join(err, datadir.SyncTree(resolvePath(dataDirectory, settings.Denylist), func(string) bool { return false }))
	}
	if err != nil {
		logger.Warn("cannot sync the node's files, so a power loss can undo a recent copy or edit of them", "error", err)
	}
}
