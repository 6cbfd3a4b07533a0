// Package scale drives one machine's share of a devnet that spans many. The machines never talk to each other: each derives
// its own load and faults from a common plan and start time, and writes its sums to a file of package results.
//
// Its state is in the directory "scale" of the devnet:
//
//	pid             the process ID of the running command
//	preload.json    the preloaded records
//	START.json      the schedule of the run with that start time, from which a restarted process continues
//	processes.json  the nodes that the last run has left running
//	saved/          the keys of the uploads that this host has had acknowledged
//	held/NAME/      the keys that node NAME has listed before each run
package scale

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

const preloadFile, pidFile = "preload.json", "pid"

// Options apply to every command on a host.
type Options struct {
	// Directory is this host's copy of the devnet, and OutputDirectory receives the results.
	Directory, OutputDirectory string
	// Host may be empty once the directory controls a host.
	Host     string
	Progress io.Writer
}

// Host is a machine's share of a devnet. One process at a time has it open.
type Host struct {
	options Options
	cluster *devnet.Cluster
	roster  devnet.Roster
	lock    *flock.Flock
	// index is that of name in roster.Hosts.
	name  string
	index int
	// nodeIndexes has the number of each node of the host, spares included.
	nodeIndexes []int
	token       string
	preload     results.Preload
}

// Open prepares the host's nodes, and resumes any that a killed process has left paused. The caller must call Close.
func Open(options Options) (*Host, error) {
	cluster, err := devnet.Open(options.Directory)
	if err != nil {
		return nil, err
	}
	if err := cluster.Prepare(options.Host); err != nil {
		return nil, err
	}
	h := &Host{options: options, cluster: cluster}
	if h.roster, h.name, err = cluster.GetRoster(); err != nil {
		return nil, err
	}
	if len(slices.Compact(slices.Sorted(slices.Values(h.roster.Hosts)))) < len(h.roster.Hosts) || h.roster.FounderCount < len(h.roster.Hosts) {
		return nil, errors.New("the devnet lists a host twice, or has a host without a founder")
	}
	h.index, h.nodeIndexes, h.lock = slices.Index(h.roster.Hosts, h.name), h.roster.ListNodeIndexes(h.name), flock.New(h.getPath("lock"))
	if err := os.MkdirAll(h.getPath(), 0o755); err != nil {
		return nil, err
	}
	if isLocked, err := h.lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, fmt.Errorf(`another "fenwick scale" command is running on %s`, options.Directory))
	}
	nodes, err := cluster.ListNodes()
	if err == nil {
		h.token, err = nodes[0].Token, errors.Join(os.WriteFile(h.getPath(pidFile), fmt.Appendln(nil, os.Getpid()), 0o644), h.readPreload(), h.resumePaused())
	}
	if err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

// Close releases the host. Its nodes keep running.
func (h *Host) Close() error { return errors.Join(os.RemoveAll(h.getPath(pidFile)), h.lock.Close()) }

func (h *Host) getPath(elements ...string) string {
	return filepath.Join(append([]string{h.options.Directory, "scale"}, elements...)...)
}

func (h *Host) readPreload() error {
	if err := textfile.ReadJSON(h.getPath(preloadFile), &h.preload); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (h *Host) resumePaused() error {
	paused, err := h.listNodes(devnet.ProcessPaused)
	for _, node := range paused {
		err = errors.Join(err, h.cluster.Resume(node.Name))
	}
	return err
}

// listNodes returns the nodes whose process is in state.
func (h *Host) listNodes(state devnet.ProcessState) ([]devnet.Node, error) {
	nodes, err := h.cluster.ListNodes()
	return slices.DeleteFunc(nodes, func(node devnet.Node) bool { return node.Process != state }), err
}

// getRecordSeed returns the seed of the preloaded records, which is fresh for each devnet.
func (h *Host) getRecordSeed() uint64 {
	digest := sha256.Sum256([]byte("records " + h.token))
	return binary.BigEndian.Uint64(digest[:])
}

func (h *Host) getSizes() load.SizeDistribution {
	if h.preload.Sizes == results.SizesFull {
		return load.DrawFullSize
	}
	return load.DrawMixedSize
}

// selectShare returns this host's part of total items: count of them, from first on.
func (h *Host) selectShare(total int) (first, count int) {
	first = total * h.index / len(h.roster.Hosts)
	return first, total*(h.index+1)/len(h.roster.Hosts) - first
}

func (h *Host) newHeader(command results.Command) results.Header {
	return results.Header{Command: command, Network: results.ComputeNetworkID(h.token), Host: h.name, CoreCount: runtime.NumCPU(), Preload: h.preload}
}

// runCommand writes the results of command, which consist of an outcome. An error of run is a violation.
func (h *Host) runCommand(command results.Command, run func(*results.Outcome) error) error {
	writer, err := results.Create(h.options.OutputDirectory, h.newHeader(command))
	if err != nil {
		return err
	}
	outcome, startedAt := results.Outcome{Counts: map[string]int64{}}, time.Now()
	if err = run(&outcome); err != nil {
		outcome.Violations, outcome.HasWrongAnswer = []string{abbreviateError(err)}, errors.Is(err, load.ErrWrongAnswer)
	}
	outcome.Counts[results.Milliseconds] = time.Since(startedAt).Milliseconds()
	h.printProgress("%s: %v", command, outcome.Counts)
	return errors.Join(err, writer.Finish(outcome))
}

func abbreviateError(err error) string { return fmt.Sprintf("%.600s", err.Error()) }

func (h *Host) printProgress(format string, arguments ...any) {
	fmt.Fprintf(h.options.Progress, format+"\n", arguments...)
}

// visitNodes calls visit for each of nodes, as many at once as the machine has cores, and returns the first error.
func visitNodes(nodes []devnet.Node, visit func(devnet.Node) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, node := range nodes {
		group.Go(func() error {
			if err := visit(node); err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// sleepUntil returns false if ctx ends before instant.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(instant)):
	}
	return ctx.Err() == nil
}
