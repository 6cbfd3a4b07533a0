package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// baselineReadFigure is what the disks read under the load by itself, for clients and the scrub.
const baselineReadFigure = "baseline_disk_read_mb_per_second"

// emulatedDevnet is a processControl for a devnet with one node on each emulated machine.
type emulatedDevnet struct {
	*emulatedMachines
	// shares has each host's copy of the devnet. The first startedCount hosts have started their nodes at least once.
	shares       []*devnet.Cluster
	startedCount atomic.Int64
}

// runOnEmulatedCluster is runOnCluster for the preloaded machines of setup, with their limits imposed. The cluster can add spareCount nodes.
func (s *session) runOnEmulatedCluster(ctx context.Context, setup FullSize, spareCount int, measure func(c *cluster) error) error {
	return s.runOnEmulatedMachines(setup, spareCount, func(hosts machines, _ *identity.Network, founders, _ []*node) error {
		control := &emulatedDevnet{emulatedMachines: hosts.(*emulatedMachines)}
		control.startedCount.Store(int64(setup.NodeCount))
		for _, host := range control.hosts {
			share, err := devnet.Open(host.devnetDirectory)
			if err != nil {
				return err
			}
			control.shares = append(control.shares, share)
		}
		return s.runOnProcesses(ctx, control, func(c *cluster) error {
			c.machines, c.capacityBytes = hosts, setup.computeCapacityBytes()
			t := &testbed{session: s, machines: hosts, setup: setup, running: founders}
			if err := t.preloadRecords(ctx); err != nil {
				return err
			}
			if err := t.imposeLimits(ctx); err != nil {
				return err
			}
			initialBytes, startedAt := c.sumEmulatedReadBytes(), time.Now()
			err := t.measureRequests(ctx, "baseline_", func() (time.Time, error) { return time.Time{}, sleep(ctx, setup.BaselineDuration) })
			s.report.Add(baselineReadFigure, (c.sumEmulatedReadBytes()-initialBytes)/1e6/time.Since(startedAt).Seconds())
			if err := errors.Join(err, c.updateProcessIDs(c.listRunning())); err != nil {
				return err
			}
			if err := measure(c); err != nil {
				return err
			}
			return t.changeMachines(ctx, actionLiftLimits)
		})
	})
}

// visitHosts calls visit for the host of each of names.
func (e *emulatedDevnet) visitHosts(names []string, visit func(index int, name string) error) (err error) {
	for _, name := range names {
		err = errors.Join(err, visit(slices.IndexFunc(e.nodes, func(current *node) bool { return current.name == name }), name))
	}
	return err
}

func (e *emulatedDevnet) Kill(names ...string) error {
	return e.visitHosts(names, func(index int, name string) error { return e.shares[index].Kill(name) })
}

func (e *emulatedDevnet) Pause(names ...string) error {
	return e.visitHosts(names, func(index int, name string) error { return e.shares[index].Pause(name) })
}

func (e *emulatedDevnet) Resume(names ...string) error {
	return e.visitHosts(names, func(index int, name string) error { return e.shares[index].Resume(name) })
}

// Restart supports only options.CapacityBytes.
func (e *emulatedDevnet) Restart(_ context.Context, options devnet.RestartOptions, names ...string) error {
	return e.visitHosts(names, func(index int, name string) error {
		return e.runDevnetCommand(index, "restart", name, fmt.Sprintf("--capacity=%dB", options.CapacityBytes))
	})
}

// Add starts the next spare node, and supports no options.
func (e *emulatedDevnet) Add(ctx context.Context, _ devnet.AddOptions) ([]devnet.Node, error) {
	index := int(e.startedCount.Add(1)) - 1
	if index >= len(e.nodes) {
		return nil, fmt.Errorf("all %d emulated machines are in use", len(e.nodes))
	}
	if err := e.Restart(ctx, devnet.RestartOptions{}, e.nodes[index].name); err != nil {
		return nil, err
	}
	return e.shares[index].ListNodes()
}

func (e *emulatedDevnet) FindNodes(names ...string) (nodes []devnet.Node, err error) {
	err = e.visitHosts(names, func(index int, name string) error {
		found, err := e.shares[index].FindNodes(name)
		nodes = append(nodes, found...)
		return err
	})
	return nodes, err
}

func (e *emulatedDevnet) ListNodes() ([]devnet.Node, error) {
	return e.FindNodes(listNames(e.nodes[:e.startedCount.Load()])...)
}

func (e *emulatedDevnet) GetNetworkPath() string { return e.shares[0].GetNetworkPath() }

// sumEmulatedReadBytes returns what the emulated disks have read so far, or zero if there are none.
func (c *cluster) sumEmulatedReadBytes() (total float64) {
	if c.machines != nil {
		for _, counters := range c.machines.getDiskCounters() {
			total += float64(counters.ReadBytes)
		}
	}
	return total
}
