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
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"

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
	// MaxListedFounderCount is that of authority.Settings.
	MaxListedFounderCount int
	// NodeOptions apply to the founders, and are the defaults of nodes added later.
	NodeOptions
}

// Distribution spreads a cluster over several machines.
type Distribution struct {
	// Hosts are DNS names or IPv4 addresses. Nodes are assigned to them round-robin.
	Hosts []string
	// SpareCount is the number of further nodes to admit, for Add to start.
	SpareCount int
	// BasePort is the first of the consecutive ports that the nodes of each host use.
	BasePort int
	// IsDerived leaves it to each host to write its own nodes' directories. More than MaxListedNodeCount nodes imply it.
	IsDerived bool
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
	nodes, err := cluster.Start(ctx, StartOptions{})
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
	if ports.Next >= firstLocalPort {
		ports.End = firstEphemeralPort
	}
	if len(distribution.Hosts) == 0 || slices.Contains(distribution.Hosts, "") || distribution.SpareCount < 0 || ports.Next < 1 {
		return nil, fmt.Errorf("got %d hosts, %d spares and base port %d, expected at least one host, no empty one and no negative value", len(distribution.Hosts), distribution.SpareCount, ports.Next)
	}
	isDerived := distribution.IsDerived || options.NodeCount+distribution.SpareCount > MaxListedNodeCount
	return createCluster(ctx, &manifest{IsDistributed: true, IsDerived: isDerived, Token: rand.Text(), Ports: ports}, options, distribution)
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
	roster := &Roster{
		Hosts: distribution.Hosts, FounderCount: options.NodeCount, SpareCount: distribution.SpareCount, DomainCount: options.DomainCount, Ports: state.Ports,
		KeySeed: rand.Text(), Hour: cmp.Or(options.Hour, DefaultHour),
	}
	drafts, err := state.draftNodes(roster, "")
	if err != nil {
		return nil, err
	}
	founders, spares := drafts[:options.NodeCount], drafts[options.NodeCount:]
	warnings, err := cluster.foundNetwork(founders, authority.Settings{
		Hour: roster.Hour, RingCount: options.RingCount, StandardCapacityBytes: state.Defaults.CapacityBytes,
		RepairDelayBytes: options.RepairDelayBytes, SpareBytes: options.SpareBytes, MaxListedFounderCount: options.MaxListedFounderCount,
	})
	if err == nil && len(spares) > 0 {
		err = cluster.admitNodes(ctx, spares, nil)
	}
	if err != nil {
		return nil, err
	}
	if cluster.warnings = append(cluster.warnings, warnings...); state.IsDistributed {
		state.Roster = roster
	}
	if state.IsDerived {
		certificates := make([]identity.Certificate, len(spares))
		for index, spare := range spares {
			certificates[index] = spare.certificate
		}
		state.Version, err = derivedFormatVersion, textfile.WriteJSON(cluster.getPath(sparesFile), certificates, 0o644)
	} else {
		for _, node := range drafts {
			state.Entries = append(state.Entries, node.entry)
		}
		err = cluster.writeNodes(state, drafts)
	}
	if err != nil {
		return nil, err
	}
	return cluster, cluster.writeManifest(state)
}

// foundNetwork writes the authority and the network file, gives drafts their certificates, and returns the warnings about their domains.
func (c *Cluster) foundNetwork(drafts []draft, settings authority.Settings) (warnings []string, err error) {
	founders := make([]transport.Peer, len(drafts))
	for index, node := range drafts {
		founders[index] = transport.Peer{PublicKey: node.PublicKey, Addresses: []string{formatMultiaddress(node.Host, node.PeerPort)}}
		settings.FounderDomains = append(settings.FounderDomains, node.Domain)
	}
	if _, err := authority.Create(c.GetAuthorityDirectory(), settings, founders); err != nil {
		return nil, err
	}
	network, err := c.delegateRegistrar(founders[0].PublicKey)
	if err != nil {
		return nil, err
	}
	if network.FoundersBase != nil {
		err = os.Link(filepath.Join(c.GetAuthorityDirectory(), founderfile.Name), c.getPath(founderfile.Name))
	}
	if err := errors.Join(err, textfile.WriteJSON(c.GetNetworkPath(), network, 0o644), partition.Write(c.getPath(partitionFile), nil),
		c.assignCertificates(drafts, network, nil)); err != nil {
		return nil, err
	}
	certificates := make([]*identity.Certificate, len(drafts))
	for index := range drafts {
		certificates[index] = &drafts[index].certificate
	}
	return identity.CountDomains(certificates).ListWarnings(), nil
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
