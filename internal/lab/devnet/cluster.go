// Package devnet starts and controls test networks of detached `fenwick node` processes.
//
// All state is in the cluster's directory, so any number of goroutines and processes may control one cluster at once:
//
//	devnet.json      the manifest
//	network.json     the network file
//	spares.json      the certificates of the spare nodes, if the hosts derive their nodes
//	authority/       the authority directory
//	partition.json   the cut links
//	NAME/            a node's data directory
//	logs/NAME.log    its output
//	run/NAME.pid     its process id, locked for as long as the process lives
package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/gofrs/flock"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const (
	manifestFile       = "devnet.json"
	lockFile           = "devnet.lock"
	partitionFile      = "partition.json"
	sparesFile         = "spares.json"
	authorityDirectory = "authority"

	// A manifest with IsDerived has derivedFormatVersion, which earlier releases refuse.
	manifestFormatVersion = 1
	derivedFormatVersion  = 2
)

// Cluster is a handle on a cluster's directory. It is safe for concurrent use.
type Cluster struct {
	directory string
	warnings  []string
}

// ProcessState is the state of a node's process, as the operating system reports it.
type ProcessState string

// The states of a process.
const (
	ProcessRunning ProcessState = "running"
	ProcessPaused  ProcessState = "paused"
	ProcessStopped ProcessState = "stopped"
	// ProcessRemote is the state of a node on another host.
	ProcessRemote ProcessState = "remote"
)

// Node describes a node at the time of the call that returned it.
type Node struct {
	Name string `json:"name"`
	// PID is zero unless the process is running or paused.
	PID           int                     `json:"pid"`
	Position      placement.Position      `json:"position"`
	RingPositions placement.RingPositions `json:"ring_positions"`
	PublicKey     identity.PublicKey      `json:"public_key"`
	Domain        string                  `json:"domain"`
	// Gateway and Profiler are base URLs. Profiler serves /debug/pprof/ on loopback.
	Gateway  string `json:"gateway"`
	Profiler string `json:"profiler"`
	// Token authorizes writes and checks. It is empty if the gateway listens on loopback.
	Token         string       `json:"token,omitempty"`
	PeerAddress   string       `json:"peer_address"`
	DataDirectory string       `json:"data_dir"`
	LogFile       string       `json:"log_file"`
	Process       ProcessState `json:"process"`
}

// NodeOptions are the settings in which the nodes of one cluster may differ.
type NodeOptions struct {
	CapacityBytes int64 `json:"capacity_bytes,omitempty"`
	// Binary is the path of the fenwick executable. If empty, it is the executable of the process that starts the node.
	Binary string `json:"binary,omitempty"`
	// Tuning is the TOML content of the configuration's [tuning] table.
	Tuning string `json:"tuning,omitempty"`
	// MaxConnections, unless zero, is the configuration's peers.max_connections.
	MaxConnections int `json:"max_connections,omitempty"`
	// Environment has NAME=VALUE entries to add to the inherited environment.
	Environment []string `json:"environment,omitempty"`
}

// manifest is the content of manifestFile.
type manifest struct {
	Version int `json:"version"`
	// IsDistributed is true for a cluster made by Create, whose nodes listen on all interfaces.
	IsDistributed bool `json:"is_distributed,omitempty"`
	// Roster is nil unless IsDistributed, and in the directories of earlier releases.
	Roster *Roster `json:"roster,omitempty"`
	// IsDerived is true if Entries has only the nodes of LocalHost, which that host derives from Roster.
	IsDerived bool `json:"is_derived,omitempty"`
	// HostFounderCount is the mean number of founders on a host.
	HostFounderCount int `json:"host_founder_count,omitempty"`
	// LocalHost is the host whose nodes this copy of the directory controls.
	LocalHost string `json:"local_host"`
	Token     string `json:"token,omitempty"`
	// DomainCount is the number of failure domains that nodes get in turn.
	DomainCount int         `json:"domain_count,omitempty"`
	Ports       portRange   `json:"ports"`
	Defaults    NodeOptions `json:"defaults"`
	Entries     []*entry    `json:"nodes"`
}

// entry is a node in the manifest.
type entry struct {
	NodeOptions
	Name         string                 `json:"name"`
	Host         string                 `json:"host"`
	PublicKey    identity.PublicKey     `json:"public_key"`
	Position     placement.Position     `json:"position"`
	RingPrefixes placement.RingPrefixes `json:"ring_prefixes,omitzero"`
	Domain       string                 `json:"domain,omitempty"`
	PeerPort     int                    `json:"peer_port"`
	GatewayPort  int                    `json:"gateway_port"`
	ProfilerPort int                    `json:"profiler_port"`
	Bootstrap    []string               `json:"bootstrap,omitempty"`
	// AllowsCachedProofs is true if the node's filesystem may answer reads from a cache.
	AllowsCachedProofs bool `json:"allows_cached_proofs,omitempty"`
	// HasTrustSetting is true if the node's first configuration had gateway.trust_local_users, so that its absence is an edit.
	HasTrustSetting bool `json:"has_trust_setting,omitempty"`
	// IsSpare is true for an admitted node that Add has yet to start.
	IsSpare bool `json:"is_spare,omitempty"`
}

// Open returns the cluster in directory.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{directory: directory}
	if _, err := cluster.readManifest(); err != nil {
		return nil, err
	}
	return cluster, nil
}

// GetNetworkPath returns the path of the network file.
func (c *Cluster) GetNetworkPath() string { return c.getPath(datadir.NetworkFile) }

// GetAuthorityDirectory returns the directory to give to `fenwick admit` and `fenwick revoke`.
func (c *Cluster) GetAuthorityDirectory() string { return c.getPath(authorityDirectory) }

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.directory}, elements...)...)
}

func (c *Cluster) readManifest() (*manifest, error) {
	var state manifest
	switch err := textfile.ReadJSON(c.getPath(manifestFile), &state); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s holds no devnet; create one with \"fenwick devnet up\": %w", c.directory, err)
	case err != nil:
		return nil, err
	case state.Version < manifestFormatVersion || state.Version > derivedFormatVersion:
		return nil, fmt.Errorf("%s has format version %d, this build supports up to %d", c.getPath(manifestFile), state.Version, derivedFormatVersion)
	}
	return &state, nil
}

func (c *Cluster) writeManifest(state *manifest) error {
	return textfile.WriteJSON(c.getPath(manifestFile), state, 0o600)
}

// runLocked calls action with the manifest while it holds the cluster's lock, which serializes changes to the
// directory and the starting of processes.
func (c *Cluster) runLocked(action func(state *manifest) error) error {
	lock := flock.New(c.getPath(lockFile))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	state, err := c.readManifest()
	if err != nil {
		return err
	}
	return action(state)
}

// findEntries returns the entry of each distinct name among candidates.
func findEntries(candidates []*entry, names []string) ([]*entry, error) {
	var entries []*entry
	for _, name := range names {
		index := slices.IndexFunc(candidates, func(candidate *entry) bool { return candidate.Name == name })
		if len(candidates) == 0 {
			return nil, errors.New(`this directory controls no node yet; run "fenwick devnet start --host HOST" first`)
		} else if index < 0 {
			return nil, fmt.Errorf("no node is named %q; the names are %s to %s", name, candidates[0].Name, candidates[len(candidates)-1].Name)
		}
		if !slices.Contains(entries, candidates[index]) {
			entries = append(entries, candidates[index])
		}
	}
	return entries, nil
}

// findLocalEntries is findEntries for nodes that must be on this host.
func (m *manifest) findLocalEntries(names []string) ([]*entry, error) {
	entries, err := findEntries(m.Entries, names)
	if err != nil && m.IsDerived && m.LocalHost != "" {
		err = fmt.Errorf("among the nodes of host %q, %w", m.LocalHost, err)
	}
	for _, node := range entries {
		if node.Host != m.LocalHost {
			return nil, fmt.Errorf("%s runs on host %q, but this directory controls host %q", node.Name, node.Host, m.LocalHost)
		}
	}
	return entries, err
}

// listLocalEntries returns this host's spare nodes, or its other nodes.
func (m *manifest) listLocalEntries(isSpare bool) []*entry {
	return slices.DeleteFunc(slices.Clone(m.Entries), func(node *entry) bool { return node.Host != m.LocalHost || node.IsSpare != isSpare })
}

// ListNodes returns this host's nodes in order of creation, except spares that have never been started.
func (c *Cluster) ListNodes() ([]Node, error) {
	state, err := c.readManifest()
	if err != nil {
		return nil, err
	}
	return c.describeNodes(state, state.listLocalEntries(false)), nil
}

// ListAllNodes returns the nodes of every host, spares included.
func (c *Cluster) ListAllNodes() ([]Node, error) {
	state, err := c.readManifest()
	if err != nil {
		return nil, err
	}
	entries, err := c.listAllEntries(state)
	return c.describeNodes(state, entries), err
}

// FindNodes returns the named nodes, which must be on this host.
func (c *Cluster) FindNodes(names ...string) ([]Node, error) {
	state, err := c.readManifest()
	if err != nil {
		return nil, err
	}
	entries, err := state.findLocalEntries(names)
	return c.describeNodes(state, entries), err
}

func (c *Cluster) describeNodes(state *manifest, entries []*entry) []Node {
	nodes := make([]Node, len(entries))
	for index, source := range entries {
		node := Node{
			Name: source.Name, Position: source.Position, PublicKey: source.PublicKey, Token: state.Token, Domain: source.Domain,
			RingPositions: placement.NewRingPositions(source.Position, source.RingPrefixes),
			Gateway:       "http://" + joinHostPort(source.Host, source.GatewayPort),
			Profiler:      "http://" + formatProfilerAddress(source),
			PeerAddress:   formatMultiaddress(source.Host, source.PeerPort),
			DataDirectory: c.getPath(source.Name), LogFile: c.getLogPath(source.Name), Process: ProcessRemote,
		}
		if source.Host == state.LocalHost {
			node.PID, node.Process = c.inspectProcess(source.Name)
		}
		nodes[index] = node
	}
	return nodes
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
