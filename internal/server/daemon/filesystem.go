package daemon

import (
	"log/slog"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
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
