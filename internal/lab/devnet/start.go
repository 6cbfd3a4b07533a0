package devnet

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// startTimePerMember is the processor time that a node is given to load its table, for each member, before the next one starts on that core.
const startTimePerMember = 5 * time.Microsecond

// StartOptions say which nodes to start, and when.
type StartOptions struct {
	// Host selects the share of a distributed cluster. It is recorded, so later calls may leave it empty.
	Host string
	// Spread, unless nil, is the time over which the starts are spaced evenly, in place of SelectSpread.
	Spread *time.Duration
}

// Prepare makes this copy of a distributed cluster's directory control the nodes of host, and writes their files. It starts nothing.
func (c *Cluster) Prepare(host string) error {
	return c.runLocked(func(state *manifest) error { return c.selectHost(state, host) })
}

// Start calls Prepare, starts this host's stopped nodes, except spares and those that have left, and returns them all once their gateways answer.
func (c *Cluster) Start(ctx context.Context, options StartOptions) (nodes []Node, err error) {
	if err := c.runLocked(func(state *manifest) error {
		if err := c.selectHost(state, options.Host); err != nil {
			return err
		}
		entries := slices.DeleteFunc(state.listLocalEntries(false), func(node *entry) bool {
			_, err := os.Stat(c.getPath(node.Name, datadir.LeftFile))
			return err == nil
		})
		if options.Spread == nil {
			options.Spread = new(state.Roster.SelectSpread(len(entries)))
		}
		err := c.spawnNodes(ctx, state, entries, *options.Spread)
		nodes = c.describeNodes(state, entries)
		return err
	}); err != nil {
		return nil, err
	}
	return nodes, c.waitUntilServing(ctx, nodes)
}

// SelectSpread returns the time over which this machine should start nodeCount nodes, so that their tables are not all loaded at once.
// It is at most a quarter of the departure timeout, so that the first nodes cannot evict the last. r may be nil.
func (r *Roster) SelectSpread(nodeCount int) time.Duration {
	if r == nil || r.FounderCount <= MaxListedNodeCount {
		return 0
	}
	return min(startTimePerMember*time.Duration(r.FounderCount*nodeCount/runtime.NumCPU()), r.GetDepartureTimeout()/4)
}

func (c *Cluster) selectHost(state *manifest, host string) error {
	if state.LocalHost != "" && cmp.Or(host, state.LocalHost) == state.LocalHost {
		return nil
	} else if state.LocalHost != "" {
		return fmt.Errorf("%s controls the nodes of host %q, not %q; each host needs its own copy", c.directory, state.LocalHost, host)
	}
	if state.LocalHost = host; state.IsDerived && host != "" {
		if err := c.writeHostNodes(state, host); err != nil {
			return err
		}
	}
	entries := slices.Concat(state.listLocalEntries(false), state.listLocalEntries(true))
	if len(entries) == 0 {
		return fmt.Errorf("no node is assigned to host %q; pass one of the hosts given at creation, such as %q", host, state.getFirstHost())
	}
	if err := checkMachineLimits(len(entries)); err != nil {
		return err
	}
	if err := runParallel(entries, c.installNetworkFile); err != nil {
		return err
	}
	if err := vfs.SyncFilesystem(c.directory); err != nil { // The copy of the directory has to survive a power loss.
		return err
	}
	return c.writeManifest(state)
}

func (m *manifest) getFirstHost() string {
	if m.Roster != nil {
		return m.Roster.Hosts[0]
	}
	return m.Entries[0].Host
}
