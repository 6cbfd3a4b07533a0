package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// bootstrapPeerCount is the number of running members whose addresses a new node is given, as its operator would be.
const bootstrapPeerCount = 3

// AddOptions describe nodes to add. Unset NodeOptions are those of the cluster.
type AddOptions struct {
	// Count is the number of nodes. Zero means one for each of Positions, or one if there are none.
	Count int
	// Positions, unless empty, has one position per node, and overrides the balanced choice.
	Positions []placement.Position
	// Prefixes, unless empty, has the rings of each node, and overrides the balanced choice.
	Prefixes []placement.RingPrefixes
	// Grant has no limit by default, and the next of the cluster's domains.
	Grant identity.Grant
	NodeOptions
}

// Add admits nodes, starts them all at once, and returns them when their gateways answer. They are then still joining.
// In a distributed cluster it starts this host's next spare nodes instead.
func (c *Cluster) Add(ctx context.Context, options AddOptions) (nodes []Node, err error) {
	count := cmp.Or(options.Count, len(options.Positions), 1)
	if count < 0 || len(options.Positions) > 0 && len(options.Positions) != count {
		return nil, fmt.Errorf("count is %d with %d positions, expected a positive count and either no position or one per node", count, len(options.Positions))
	}
	if err := checkMachineLimits(count); err != nil {
		return nil, err
	}
	if err := c.runLocked(func(state *manifest) (err error) {
		var entries []*entry
		if state.IsDistributed {
			entries, err = state.takeSpares(count, options)
		} else {
			entries, err = c.createNodes(ctx, state, count, options)
		}
		if err != nil {
			return err
		}
		if err := c.writeManifest(state); err != nil {
			return err
		}
		err = c.spawnNodes(ctx, state, entries, 0)
		nodes = c.describeNodes(state, entries)
		return err
	}); err != nil {
		return nil, err
	}
	return nodes, c.waitUntilServing(ctx, nodes)
}

func (m *manifest) takeSpares(count int, options AddOptions) ([]*entry, error) {
	if len(options.Positions) > 0 || options.Grant != (identity.Grant{}) || !reflect.ValueOf(options.NodeOptions).IsZero() {
		return nil, errors.New("the positions and options of a distributed cluster's spare nodes were fixed when it was created")
	}
	spares := m.listLocalEntries(true)
	if len(spares) < count {
		return nil, fmt.Errorf("host %q has %d spare nodes left, %d requested", m.LocalHost, len(spares), count)
	}
	for _, node := range spares[:count] {
		node.IsSpare = false
	}
	return spares[:count], nil
}

func (c *Cluster) createNodes(ctx context.Context, state *manifest, count int, options AddOptions) ([]*entry, error) {
	nodeOptions, err := options.resolve(state.Defaults)
	if err != nil {
		return nil, err
	}
	running := slices.DeleteFunc(c.describeNodes(state, state.Entries), func(node Node) bool { return node.Process != ProcessRunning })
	rand.Shuffle(len(running), func(a, b int) { running[a], running[b] = running[b], running[a] })
	contacts := running[:min(len(running), bootstrapPeerCount)]
	drafts := make([]draft, count)
	for index := range drafts {
		if drafts[index], err = state.newDraft(len(state.Entries), state.LocalHost, identity.GenerateKey(), nodeOptions, &state.Ports); err != nil {
			return nil, err
		}
		state.Entries = append(state.Entries, drafts[index].entry)
		drafts[index].uploadAllowanceBytes = options.Grant.UploadAllowanceBytes
		drafts[index].Domain = cmp.Or(options.Grant.Domain, drafts[index].Domain)
		if len(options.Positions) > 0 {
			drafts[index].requestedPosition = &options.Positions[index]
		}
		if index < len(options.Prefixes) {
			drafts[index].requestedPrefixes = options.Prefixes[index]
		}
		for _, contact := range contacts {
			drafts[index].Bootstrap = append(drafts[index].Bootstrap, p2p.FormatPeer(transport.Peer{PublicKey: contact.PublicKey, Addresses: []string{contact.PeerAddress}})...)
		}
	}
	if err := c.admitNodes(ctx, drafts, fetchMembers(ctx, contacts)); err != nil {
		return nil, err
	}
	return state.Entries[len(state.Entries)-count:], c.writeNodes(state, drafts)
}

// fetchMembers returns the member table of the first of nodes that answers in time, or nil. It only improves balance.
func fetchMembers(ctx context.Context, nodes []Node) []api.Member {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for _, node := range nodes {
		if connection, err := node.NewClient(client.WithHTTPClient(httpClient)); err == nil {
			if members, err := connection.ListMembers(ctx); err == nil {
				return members
			}
		}
	}
	return nil
}
