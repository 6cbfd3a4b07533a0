// Package demo runs the main job on a temporary local cluster: store, hand off, prove, log, delete and free the space.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

const (
	founderCount  = 10
	newcomerCount = 4
	recordCount   = 3000
	recordSize    = 8 << 10
	pausedName    = "node-3"
	// hour is long enough that the paused node is not evicted during the run.
	hour    = time.Hour
	timeout = 4 * time.Minute
)

// run is the state that the steps share.
type run struct {
	progress        io.Writer
	directory       string
	cluster         *devnet.Cluster
	founders, nodes []devnet.Node
	keys            []record.Key
	// initialDiskBytes is the space of the founders' data directories before the newcomers joined.
	initialDiskBytes int64
}

// Run runs every step, and writes each step's result to results. It leaves no process and no file behind, even if ctx is cancelled.
func Run(ctx context.Context, results, progress io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r := &run{progress: progress}
	if r.directory, err = os.MkdirTemp("", "fenwick-demo-"); err != nil {
		return err
	}
	defer func() {
		if r.cluster != nil {
			err = errors.Join(err, r.cluster.Discard())
		}
		err = errors.Join(err, os.RemoveAll(r.directory))
	}()
	steps := []struct {
		title   string
		execute func(context.Context) (result string, err error)
	}{
		{fmt.Sprintf("Start %d node processes", founderCount), r.startCluster},
		{fmt.Sprintf("Store %d records of %s", recordCount, formatBytes(recordSize)), r.storeRecords},
		{fmt.Sprintf("Pause %s, add %d nodes, and prune the surplus copies with proofs", pausedName, newcomerCount), r.growCluster},
		{fmt.Sprintf("Resume %s, which prunes its own surplus", pausedName), r.resumeNode},
		{"Verify every prune log against the records' bytes", r.verifyLogs},
		{"Read every record back", r.readRecords},
	}
	startTime := time.Now()
	for index, step := range steps {
		fmt.Fprintf(progress, "[%d/%d] %s\n", index+1, len(steps), step.title)
		result, err := step.execute(ctx)
		if err != nil {
			return fmt.Errorf("demo step %d: %w", index+1, err)
		}
		fmt.Fprintf(results, "      ok: %s\n", result)
	}
	_, err = fmt.Fprintf(results, "The demo passed in %.1f s.\n", time.Since(startTime).Seconds())
	return err
}
