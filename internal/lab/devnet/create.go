package devnet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"

	"github.com/fenwick-commons/fenwick/internal/peer/partition"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// Defaults of Options.
const (
	DefaultHour          = time.Minute
	DefaultCapacityBytes = 1 << 30
)

// Options describe a new cluster. Zero values select the defaults.
type Options struct {
	Directory string
	// NodeCount is the number of founders. They are named node-0, node-1 and so on, in ascending order of position,
	// unless they have domains on a single ring.
	NodeCount int
	// Hour scales the network's policy timers.
	Hour time.Duration
	// RingCount, RepairDelayBytes and SpareBytes are those of the network file. Its standard capacity is that of the founders.
	RingCount                    int
	RepairDelayBytes, SpareBytes int64
	// DomainCount is the number of failure domains, which founders and added nodes get in turn.
	DomainCount int
	// NodeOptions apply to the founders, and are the defaults of nodes added later.
	NodeOptions
}

// Distribution spreads a cluster over several machines.
type Distribution struct {
	// Hosts are DNS names or IPv4 addresses. Nodes are assigned to them round-robin.
	Hosts []string
	// SpareCount is the number of further nodes to admit, for Add to start.
	SpareCount int
	// BasePort is the first of the consecutive ports that the nodes use.
	BasePort int
}

// Up creates a cluster on loopback, starts it, and returns when every node votes. On error it leaves no process running.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	if err := checkMachineLimits(max(0, options.NodeCount)); err != nil {
		return nil, err
	}
	state := &manifest{}
	state.LocalHost, state.Ports = chooseLocalAddresses(options.NodeCount)
	cluster, err := createCluster(ctx, state, options, Distribution{Hosts: []string{state.LocalHost}})
	if err != nil {
		return nil, err
	}
	nodes, err := cluster.Start(ctx, "")
	if err == nil {
		err = cluster.WaitUntilVoting(ctx, nodes)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Down())
	}
	return cluster, nil
}

// Create writes the directory of a cluster that spans several machines, and starts nothing.
// Each machine calls Start on its own copy of the directory.
func Create(ctx context.Context, options Options, distribution Distribution) (*Cluster, error) {
	ports := portRange{Next: cmp.Or(distribution.BasePort, DefaultBasePort), End: firstLocalPort}
	if len(distribution.Hosts) == 0 || distribution.SpareCount < 0 || ports.Next < 1 {
		return nil, fmt.Errorf("got %d hosts, %d spares and base port %d, expected at least one host and no negative value", len(distribution.Hosts), distribution.SpareCount, ports.Next)
	}
	return createCluster(ctx, &manifest{IsDistributed: true, Token: rand.Text(), Ports: ports}, options, distribution)
}

func createCluster(ctx context.Context, state *manifest, options Options, distribution Distribution) (*Cluster, error) {
	if options.NodeCount < quorum.GroupSize {
		return nil, fmt.Errorf("node count is %d, expected at least %d, the size of a close group", options.NodeCount, quorum.GroupSize)
	}
	if state.DomainCount = options.DomainCount; state.DomainCount < 0 {
		return nil, fmt.Errorf("domain count is %d, expected 0 or more", state.DomainCount)
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{directory: directory}
	if _, err := os.Stat(cluster.getPath(manifestFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a devnet; start it with \"fenwick devnet start\", or choose another directory", directory)
	}
	state.Version, state.HostFounderCount = manifestFormatVersion, options.NodeCount/len(distribution.Hosts)
	if state.Defaults, err = options.resolve(NodeOptions{CapacityBytes: DefaultCapacityBytes}); err != nil {
		return nil, err
	}
	var drafts []draft
	var founders []transport.Peer
	var domains []string
	for index := range options.NodeCount + distribution.SpareCount {
		node, err := state.appendEntry(distribution.Hosts[index%len(distribution.Hosts)], state.Defaults)
		if err != nil {
			return nil, err
		}
		if node.IsSpare = index >= options.NodeCount; !node.IsSpare {
			founders = append(founders, transport.Peer{PublicKey: node.PublicKey, Addresses: []string{formatMultiaddress(node.Host, node.PeerPort)}})
			domains = append(domains, node.Domain)
		}
		drafts = append(drafts, node)
	}
	_, err = authority.Create(cluster.GetAuthorityDirectory(), authority.Settings{
		Hour: cmp.Or(options.Hour, DefaultHour), RingCount: options.RingCount, StandardCapacityBytes: state.Defaults.CapacityBytes, RepairDelayBytes: options.RepairDelayBytes,
		FounderDomains: domains, SpareBytes: options.SpareBytes,
	}, founders)
	if err != nil {
		return nil, err
	}
	network, err := cluster.delegateRegistrar(founders[0].PublicKey)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(textfile.WriteJSON(cluster.GetNetworkPath(), network, 0o644), partition.Write(cluster.getPath(partitionFile), nil)); err != nil {
		return nil, err
	}
	if err := cluster.admitNodes(ctx, state, drafts, nil); err != nil {
		return nil, err
	}
	var certificates []*identity.Certificate
	for index := range network.Founders {
		certificates = append(certificates, &network.Founders[index].Certificate)
	}
	cluster.warnings = append(cluster.warnings, identity.CountDomains(certificates).ListWarnings()...)
	return cluster, cluster.writeManifest(state)
}

// resolve returns o with defaults for its unset fields, after checking it.
func (o NodeOptions) resolve(defaults NodeOptions) (resolved NodeOptions, err error) {
	resolved = NodeOptions{
		CapacityBytes: cmp.Or(o.CapacityBytes, defaults.CapacityBytes), Binary: defaults.Binary, Tuning: cmp.Or(o.Tuning, defaults.Tuning),
		Environment: slices.Concat(defaults.Environment, o.Environment), MaxConnections: cmp.Or(o.MaxConnections, defaults.MaxConnections),
	}
	if capacity := datadir.Size(resolved.CapacityBytes); capacity < datadir.MinCapacity {
		return resolved, fmt.Errorf("capacity is %v, expected at least %v", capacity, datadir.MinCapacity)
	}
	if o.Binary != "" {
		if resolved.Binary, err = exec.LookPath(o.Binary); err == nil {
			resolved.Binary, err = filepath.Abs(resolved.Binary)
		}
	}
	return resolved, err
}

// Start starts this host's stopped nodes, except spares, and returns them all once their gateways answer.
// host selects the share of a distributed cluster. It is recorded, so later calls may leave it empty.
func (c *Cluster) Start(ctx context.Context, host string) (nodes []Node, err error) {
	if err := c.runLocked(func(state *manifest) error {
		if host = cmp.Or(host, state.LocalHost); host != state.LocalHost || host == "" {
			if err := c.selectHost(state, host); err != nil {
				return err
			}
		}
		entries := state.listLocalEntries(false)
		err := c.spawnNodes(state, entries)
		nodes = c.describeNodes(state, entries)
		return err
	}); err != nil {
		return nil, err
	}
	return nodes, c.waitUntilServing(ctx, nodes)
}

// selectHost makes this copy of a distributed cluster's directory control the nodes of host.
func (c *Cluster) selectHost(state *manifest, host string) error {
	if state.LocalHost != "" {
		return fmt.Errorf("%s controls the nodes of host %q, not %q; each host needs its own copy", c.directory, state.LocalHost, host)
	}
	state.LocalHost = host
	entries := slices.Concat(state.listLocalEntries(false), state.listLocalEntries(true))
	if len(entries) == 0 {
		return fmt.Errorf("no node is assigned to host %q; pass one of the hosts given at creation, such as %q", host, state.Entries[0].Host)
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
