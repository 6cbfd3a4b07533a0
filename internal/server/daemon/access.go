package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
)

const defaultAccessLogName = "access.log"

// loadAccessConfig returns the part of a gateway's configuration that decides who may store and read what.
// The denylist follows its file until ctx is done.
func loadAccessConfig(
	ctx context.Context, dataDirectory string, settings datadir.GatewayConfig, logger *slog.Logger,
) (gateway.Config, error) {
	config := gateway.Config{
		Token: settings.Token, Tokens: tokens.NewRegistry(tokens.GetDirectory(dataDirectory)), TrustsLocalUsers: settings.TrustLocalUsers, Logger: logger,
		AccessLogPath: resolvePath(dataDirectory, cmp.Or(settings.AccessLog, defaultAccessLogName)), LogsAllUploads: settings.AccessLog != "",
	}
	if config.LogsAllUploads {
		if err := checkAccessLog(config.AccessLogPath, dataDirectory); err != nil {
			return config, fmt.Errorf("gateway.access_log: %w", err)
		}
	}
	if settings.Denylist != "" {
		file, err := denylist.OpenFile(resolvePath(dataDirectory, settings.Denylist))
		if err != nil {
			return config, fmt.Errorf("gateway.denylist: %w", err)
		}
		config.Denylist = file
		go file.WatchChanges(ctx, logger)
	}
	return config, nil
}

// resolvePath returns the location of a path in the configuration.
func resolvePath(dataDirectory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dataDirectory, path)
}

// checkAccessLog fails if the file at path does not open, unless its disk is full or has failed: such a node must still start.
func checkAccessLog(path, dataDirectory string) error {
	file, err := gateway.OpenAccessLog(path)
	if err == nil {
		return file.Close()
	}
	dataFile, dataErr := os.OpenFile(filepath.Join(dataDirectory, datadir.VersionFile), os.O_WRONLY, 0)
	if dataErr == nil {
		dataFile.Close()
	}
	if isDiskFault(err, dataErr) {
		return nil
	}
	return err
}

// isDiskFault reports whether logErr comes from a disk, and not from the configuration. dataErr is the result of opening a file of the data directory for writing:
// the kernel makes a failed filesystem read-only, but so does a service's sandbox with every other directory.
func isDiskFault(logErr, dataErr error) bool {
	return errors.Is(logErr, syscall.ENOSPC) || errors.Is(logErr, syscall.EDQUOT) || errors.Is(logErr, syscall.EIO) ||
		errors.Is(logErr, syscall.EROFS) && errors.Is(dataErr, syscall.EROFS)
}
