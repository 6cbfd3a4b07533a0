package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// startProfiles profiles the CPU of the nodes that Options.ProfileNodes names, from when they run until stop is called.
// A profile's length is fixed when it starts, so each node gets consecutive files of one second, which `go tool pprof` merges.
func (c *cluster) startProfiles(ctx context.Context, prefix string) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	options := c.session.options
	var profilers errgroup.Group
	for _, name := range options.ProfileNodes {
		profilers.Go(func() error {
			var connections load.ConnectionPool
			defer connections.CloseIdle()
			fileCount := 0
			for sleep(ctx, time.Millisecond) == nil {
				running := c.listRunning()
				index := slices.IndexFunc(running, func(current *node) bool { return current.name == name })
				if index < 0 {
					continue
				}
				profile, err := connections.Send(load.Request{Method: http.MethodGet, BaseURL: running[index].profiler, Path: "/debug/pprof/profile?seconds=1"}, nil)
				if err != nil {
					c.session.printProgress("profile %s: %v", name, err)
					return nil
				}
				path := filepath.Join(options.ProfileDirectory, fmt.Sprintf("%s%s-%03d.pprof", prefix, name, fileCount))
				if err := errors.Join(os.MkdirAll(options.ProfileDirectory, 0o755), os.WriteFile(path, profile, 0o644)); err != nil {
					return err
				}
				fileCount++
			}
			c.session.printProgress("wrote %d profiles of %s to %s", fileCount, name, options.ProfileDirectory)
			return nil
		})
	}
	return func() error {
		cancel()
		return profilers.Wait()
	}
}
