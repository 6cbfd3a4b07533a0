package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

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
	resolvePath := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(dataDirectory, path)
	}
	config := gateway.Config{
		Token: settings.Token, Tokens: tokens.NewRegistry(tokens.GetDirectory(dataDirectory)), TrustsLocalUsers: settings.TrustLocalUsers, Logger: logger,
		AccessLogPath: resolvePath(cmp.Or(settings.AccessLog, defaultAccessLogName)), LogsAllUploads: settings.AccessLog != "",
	}
	if _, err := os.Stat(filepath.Dir(config.AccessLogPath)); err != nil {
		return config, fmt.Errorf("gateway.access_log: %w", err)
	}
	if settings.Denylist != "" {
		file, err := denylist.OpenFile(resolvePath(settings.Denylist))
		if err != nil {
			return config, fmt.Errorf("gateway.denylist: %w", err)
		}
		config.Denylist = file
		go file.WatchChanges(ctx, logger)
	}
	return config, nil
}
