package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/cli/operator"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/partition"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
)

// Kill sends SIGKILL to the named nodes, and returns when they have exited.
func (c *Cluster) Kill(names ...string) error {
	return c.signalNames(names, ProcessStopped, syscall.SIGKILL)
}

// Pause sends SIGSTOP to the named nodes, and returns when they have stopped executing.
func (c *Cluster) Pause(names ...string) error {
	return c.signalNames(names, ProcessPaused, syscall.SIGSTOP)
}

// Resume sends SIGCONT to the named nodes.
func (c *Cluster) Resume(names ...string) error {
	return c.signalNames(names, ProcessRunning, syscall.SIGCONT)
}

func (c *Cluster) signalNames(names []string, expected ProcessState, signal syscall.Signal) error {
	nodes, err := c.FindNodes(names...)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if node.Process == ProcessStopped && expected != ProcessStopped {
			return fmt.Errorf("%s has no process; restart it first", node.Name)
		}
	}
	return c.signalNodes(nodes, expected, signalTimeout, signal)
}

// RestartOptions are changes to make while a node is stopped. NewAddress and CapacityBytes regenerate its configuration file.
type RestartOptions struct {
	// Empty deletes everything in the data directory except the identity and the configuration.
	Empty bool
	// Rejoin lets a node that has left join again.
	Rejoin bool
	// NewAddress moves the node to another peer port. Its gateway keeps its URL.
	NewAddress bool
	// CapacityBytes, unless zero, is the node's new capacity.
	CapacityBytes int64
}

// Restart starts the named nodes again, after stopping those that still have a process, and returns when their gateways answer.
func (c *Cluster) Restart(ctx context.Context, options RestartOptions, names ...string) error {
	var nodes []Node
	if err := c.runLocked(func(state *manifest) error {
		entries, err := state.findLocalEntries(names)
		if err != nil {
			return err
		}
		nodes = c.describeNodes(state, entries)
		if err := c.stopNodes(nodes); err != nil {
			return err
		}
		hasSpare := slices.ContainsFunc(entries, func(node *entry) bool { return node.IsSpare })
		for _, node := range entries {
			if err := c.prepareRestart(state, node, options); err != nil {
				return err
			}
		}
		if hasSpare || options.changesConfig() {
			if err := c.writeManifest(state); err != nil {
				return err
			}
		}
		if options.Rejoin {
			return c.spawnNodes(ctx, state, entries, 0, "--rejoin")
		}
		return c.spawnNodes(ctx, state, entries, 0)
	}); err != nil {
		return err
	}
	return c.waitUntilServing(ctx, nodes)
}

// Spawn starts the named node, which may be a spare, unless it has a process. It does not wait for its gateway.
func (c *Cluster) Spawn(name string) (node Node, err error) {
	err = c.runLocked(func(state *manifest) error {
		entries, err := state.findLocalEntries([]string{name})
		if err == nil && entries[0].IsSpare {
			entries[0].IsSpare = false
			err = c.writeManifest(state)
		}
		if err != nil {
			return err
		}
		err = c.spawnNodes(context.Background(), state, entries, 0)
		node = c.describeNodes(state, entries)[0]
		return err
	})
	return node, err
}

func (o RestartOptions) changesConfig() bool { return o.NewAddress || o.CapacityBytes != 0 }

func (c *Cluster) prepareRestart(state *manifest, node *entry, options RestartOptions) (err error) {
	node.IsSpare = false
	if options.Empty {
		if err := c.eraseData(node.Name); err != nil {
			return err
		}
	}
	if options.Rejoin {
		if err := os.RemoveAll(c.getPath(node.Name, datadir.LeftFile)); err != nil {
			return err
		}
	}
	if !options.changesConfig() {
		return nil
	}
	if options.NewAddress {
		if node.PeerPort, err = state.allocatePort(&state.Ports); err != nil {
			return err
		}
	}
	node.CapacityBytes = cmp.Or(options.CapacityBytes, node.CapacityBytes)
	content, err := state.buildConfig(node).Format(node.Tuning)
	if err != nil {
		return err
	}
	return textfile.Write(c.getPath(node.Name, datadir.ConfigFile), content, 0o600)
}

func (c *Cluster) eraseData(name string) error {
	retained := []string{datadir.VersionFile, datadir.KeyFile, datadir.CertificateFile, datadir.NetworkFile, founderfile.Name, datadir.ConfigFile}
	files, err := os.ReadDir(c.getPath(name))
	for _, file := range files {
		if !slices.Contains(retained, file.Name()) {
			err = errors.Join(err, os.RemoveAll(c.getPath(name, file.Name())))
		}
	}
	return err
}

// StartLeave starts a graceful leave of the named nodes. Each process exits when its leave has finished.
func (c *Cluster) StartLeave(ctx context.Context, names ...string) error {
	return c.requestLeave(ctx, names, false)
}

// Leave is StartLeave, but returns when the processes have exited. It fails if one exits before its leave has finished.
func (c *Cluster) Leave(ctx context.Context, names ...string) error {
	if err := c.requestLeave(ctx, names, true); err != nil {
		return err
	}
	return c.WaitUntilStopped(ctx, names...)
}

func (c *Cluster) requestLeave(ctx context.Context, names []string, shouldFollow bool) error {
	nodes, err := c.FindNodes(names...)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(nodes, func(node Node) bool { return node.Process != ProcessRunning }); index >= 0 {
		return fmt.Errorf("%s is %s, and only a running node can leave", nodes[index].Name, nodes[index].Process)
	}
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			connection, err := c.newAdminClient(node.Name)
			if err != nil {
				return err
			}
			defer connection.Close()
			if err = connection.Leave(ctx); err == nil && shouldFollow {
				err = operator.FollowLeave(ctx, connection, io.Discard)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Cut names the links to drop. The nodes may be on any host, but only this host's nodes enforce it.
type Cut struct {
	From []string
	// To is every node outside From, including those added later, if it is empty.
	To []string
	// OneWay drops only what From sends to To.
	OneWay bool
}

// Partition adds cut to those in force. It takes effect before the call returns, and lasts across restarts until Heal.
func (c *Cluster) Partition(cut Cut) error {
	return c.runLocked(func(state *manifest) error {
		entries, err := c.listAllEntries(state)
		if err != nil {
			return err
		}
		from, fromError := findPublicKeys(entries, cut.From)
		to, toError := findPublicKeys(entries, cut.To)
		cuts, readError := partition.Read(c.getPath(partitionFile))
		if err := errors.Join(fromError, toError, readError); err != nil {
			return err
		}
		if index := slices.IndexFunc(cut.To, func(name string) bool { return slices.Contains(cut.From, name) }); index >= 0 {
			return fmt.Errorf("%s is on both sides of the cut", cut.To[index])
		}
		return partition.Write(c.getPath(partitionFile), append(cuts, partition.Cut{From: from, To: to, OneWay: cut.OneWay}))
	})
}

func findPublicKeys(candidates []*entry, names []string) (keys []identity.PublicKey, err error) {
	entries, err := findEntries(candidates, names)
	for _, node := range entries {
		keys = append(keys, node.PublicKey)
	}
	return keys, err
}

// Heal removes every cut.
func (c *Cluster) Heal() error {
	return c.runLocked(func(*manifest) error { return partition.Write(c.getPath(partitionFile), nil) })
}

// Down stops every process of the cluster on this host, and keeps the directories.
func (c *Cluster) Down() error {
	return c.runLocked(func(state *manifest) error {
		return c.stopNodes(c.describeNodes(state, state.listLocalEntries(false)))
	})
}

// Discard is Down for a cluster that will not start again. It also removes what the nodes have left outside their directories.
func (c *Cluster) Discard() error {
	downErr := c.Down()
	state, err := c.readManifest()
	if err != nil {
		return errors.Join(downErr, err)
	}
	for _, node := range state.Entries {
		statefile.RemoveBootMarker(vfs.OpenMemory(), node.PublicKey)
	}
	return downErr
}
