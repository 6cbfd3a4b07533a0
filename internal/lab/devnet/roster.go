package devnet

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const (
	// MaxListedNodeCount is the most nodes for which Create writes every data directory.
	MaxListedNodeCount = 2000
	// notaryCount founders, the first ones, are notaries. In a distributed cluster each has at least notaryBytesPerMember of capacity
	// for each member, a twentieth of which holds about 3 days of its network log.
	notaryCount          = 3
	notaryBytesPerMember = 256 << 10
)

// Roster determines the name, host, ports and key of each node that a cluster was created with.
// Node i is on Hosts[i % len(Hosts)], and the founders precede the spares.
type Roster struct {
	Hosts        []string `json:"hosts"`
	FounderCount int      `json:"founder_count"`
	SpareCount   int      `json:"spare_count"`
	DomainCount  int      `json:"domain_count"`
	// Ports is the range from which each host assigns its own.
	Ports   portRange     `json:"ports"`
	KeySeed string        `json:"key_seed"`
	Hour    time.Duration `json:"hour"`
}

// FormatNodeName returns the name of the node with index.
func FormatNodeName(index int) string { return fmt.Sprintf("node-%d", index) }

// FormatDomainName returns the name of the failure domain with index.
func FormatDomainName(index int) string { return fmt.Sprintf("domain-%d", index) }

// GetDepartureTimeout returns that of the cluster's network.
func (r *Roster) GetDepartureTimeout() time.Duration {
	return (&identity.Network{Hour: identity.Duration(r.Hour)}).DepartureTimeout()
}

// GetHost returns the host of the node with index.
func (r *Roster) GetHost(index int) string { return r.Hosts[index%len(r.Hosts)] }

// ListNodeIndexes returns the nodes of host, in ascending order.
func (r *Roster) ListNodeIndexes(host string) (indexes []int) {
	for index := range r.FounderCount + r.SpareCount {
		if r.GetHost(index) == host {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// HasRole reports whether the node with index is a notary or the registrar.
func HasRole(index int) bool { return index < notaryCount }

// draftNodes returns the nodes of host, or of all hosts if it is empty. It advances m.Ports beyond their ports.
func (m *manifest) draftNodes(roster *Roster, host string) (drafts []draft, err error) {
	portsByHost := map[string]*portRange{}
	for index := range roster.FounderCount + roster.SpareCount {
		nodeHost := roster.GetHost(index)
		if host != "" && nodeHost != host {
			continue
		} else if portsByHost[nodeHost] == nil {
			portsByHost[nodeHost] = new(roster.Ports)
		}
		key := identity.DeriveKey(sha256.Sum256(fmt.Appendln(nil, roster.KeySeed, index)))
		node, err := m.newDraft(index, nodeHost, key, m.Defaults, portsByHost[nodeHost])
		if err != nil {
			return nil, err
		}
		if node.IsSpare = index >= roster.FounderCount; m.IsDistributed && HasRole(index) {
			node.CapacityBytes = max(node.CapacityBytes, int64(roster.FounderCount)*notaryBytesPerMember)
		}
		drafts, m.Ports.Next = append(drafts, node), max(m.Ports.Next, portsByHost[nodeHost].Next)
	}
	return drafts, nil
}

// deriveNodes is draftNodes with the certificates, for a manifest with IsDerived.
func (c *Cluster) deriveNodes(state *manifest, host string) ([]draft, error) {
	drafts, err := state.draftNodes(state.Roster, host)
	if err != nil || len(drafts) == 0 {
		return nil, err
	}
	network, err := datadir.ReadNetwork(c.GetNetworkPath())
	if err != nil {
		return nil, err
	}
	var spares []identity.Certificate
	if err := textfile.ReadJSON(c.getPath(sparesFile), &spares); err != nil {
		return nil, err
	}
	return drafts, c.assignCertificates(drafts, network, spares)
}

// writeHostNodes writes the data directories of the nodes of host, and adds them to state, which has IsDerived.
// It repeats an attempt that did not reach the manifest, so no node of which has started.
func (c *Cluster) writeHostNodes(state *manifest, host string) error {
	drafts, err := c.deriveNodes(state, host)
	if err != nil {
		return err
	}
	if err := checkMachineLimits(len(drafts)); err != nil {
		return err
	}
	for _, node := range drafts {
		if _, err := os.Stat(c.getLogPath(node.Name)); err == nil {
			return fmt.Errorf("%s has run in %s, but %s does not list it; restore that file, or remove the directory", node.Name, c.directory, manifestFile)
		}
	}
	for _, node := range drafts {
		err, state.Entries = errors.Join(err, os.RemoveAll(c.getPath(node.Name))), append(state.Entries, node.entry)
	}
	return errors.Join(err, c.writeNodes(state, drafts))
}

// listAllEntries returns the nodes of every host. With IsDerived that reads the network file.
func (c *Cluster) listAllEntries(state *manifest) ([]*entry, error) {
	if !state.IsDerived {
		return state.Entries, nil
	}
	drafts, err := c.deriveNodes(new(*state), "")
	entries, local := make([]*entry, len(drafts)), state.Entries
	for index, node := range drafts {
		if entries[index] = node.entry; len(local) > 0 && local[0].Name == node.Name {
			entries[index], local = local[0], local[1:]
		}
	}
	return entries, err
}

// GetRoster returns the roster of a cluster that Create has made, without its key seed, and the host that this directory controls, if any.
func (c *Cluster) GetRoster() (roster Roster, localHost string, err error) {
	state, err := c.readManifest()
	if err != nil {
		return roster, "", err
	} else if state.Roster == nil {
		return roster, "", fmt.Errorf("%s was not written by this release's \"fenwick devnet create\"", c.directory)
	}
	roster = *state.Roster
	roster.KeySeed = ""
	return roster, state.LocalHost, nil
}
