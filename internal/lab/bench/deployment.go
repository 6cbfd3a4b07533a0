package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// readBackClientCount is the concurrency of the final read of every acknowledged record.
const readBackClientCount = 256

// Deployment is a network that the benchmark did not start.
type Deployment struct {
	// Gateways are the entry nodes, which must run throughout.
	Gateways []string
	// NetworkPath, unless empty, names the network file and enables the checks of placement and prune logs.
	NetworkPath string
	// ReadBackBytes, unless zero, limits the final read of the records to a random sample.
	ReadBackBytes datadir.Size
}

func checkGateways(flag string, gateways []string) error {
	for _, gateway := range gateways {
		if parsed, err := url.Parse(gateway); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return fmt.Errorf("--%s has %q, expected a URL such as http://192.0.2.1:7480", flag, gateway)
		}
	}
	if len(gateways) == 0 {
		return fmt.Errorf("--%s is required", flag)
	}
	return nil
}

func (s *session) connectNodes(gateways []string) (nodes []*node, err error) {
	for _, gateway := range gateways {
		gatewayClient, err := client.New(gateway, client.WithToken(s.options.Token), client.WithRetries(0))
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, &node{name: gateway, gateway: strings.TrimRight(gateway, "/"), client: gatewayClient})
	}
	return nodes, nil
}

// runOnDeployment calls measure with the entry nodes, reads every acknowledged record back, and checks the nodes that measure returns.
func (s *session) runOnDeployment(ctx context.Context, deployment Deployment, measure func(entries []*node) ([]*node, error)) (err error) {
	var network *identity.Network
	if deployment.NetworkPath != "" {
		if network, err = readNetwork(deployment.NetworkPath); err != nil {
			return err
		}
	}
	nodes, err := s.connectNodes(deployment.Gateways)
	if err != nil {
		return err
	}
	return s.runOnNodes(ctx, network, nodes, deployment.ReadBackBytes, measure)
}

// runOnNodes is runOnDeployment for connected nodes. network may be nil.
func (s *session) runOnNodes(ctx context.Context, network *identity.Network, nodes []*node, readBackBytes datadir.Size, measure func(entries []*node) ([]*node, error)) (err error) {
	if _, err := getStatuses(ctx, nodes); err != nil {
		return err
	}
	s.workload = load.NewWorkload(s.options.Seed)
	defer func() { err = errors.Join(err, s.workload.CheckAnswers()) }()
	s.addEntries(nodes...)
	if nodes, err = measure(nodes); err != nil {
		return err
	}
	entries := s.workload.Ledger.ListEntries()
	sample := load.DrawSample(entries, cmp.Or(int64(readBackBytes), math.MaxInt64))
	s.printProgress("reading back %d of %d records", len(sample), len(entries))
	s.report.Add("read_back_fraction", float64(len(sample))/float64(len(entries)))
	if err := s.workload.ReadAll(ctx, s.driver, readBackClientCount, sample); err != nil {
		return fmt.Errorf("read back: %w", err)
	}
	if network == nil {
		s.report.Add("checked_node_count", 0)
		return nil
	}
	if _, err := s.waitUntilDeploymentPlaced(ctx, nodes); err != nil {
		return err
	}
	s.report.Add("checked_node_count", float64(len(nodes)))
	return visitNodes(nodes, runtime.NumCPU(), func(_ int, current *node) error { return s.checkRemoteLog(ctx, network, current) })
}

// waitUntilDeploymentPlaced is waitUntilPlaced for the members that are active once nodes have finished joining and pruning.
func (s *session) waitUntilDeploymentPlaced(ctx context.Context, nodes []*node) (*layout, error) {
	statuses, err := s.waitUntil(ctx, "the nodes are idle", nodes, requireAll(checkSynchronized, checkReclaimed))
	if err != nil {
		return nil, err
	}
	for index, status := range statuses {
		nodes[index].position = status.Position
	}
	members, err := nodes[0].client.ListMembers(ctx)
	if err != nil {
		return nil, err
	}
	var holders []placement.Holder
	for _, member := range members {
		if member.State == identity.StateActive {
			holders = append(holders, placement.Holder{Position: member.Position, Prefixes: member.RingPositions.GetPrefixes()})
		}
	}
	return s.waitUntilPlaced(ctx, nodes, holders)
}

func (s *session) checkRemoteLog(ctx context.Context, network *identity.Network, current *node) error {
	directory, err := os.MkdirTemp(s.directory, "prune-log-")
	if err != nil {
		return err
	}
	// The keys are listed first, so that the log covers every deletion that they reflect.
	heldKeys, err := current.client.ListLocalKeys(ctx)
	if err != nil {
		return err
	}
	logFiles, err := current.client.ListPruneLogFiles(ctx)
	if err != nil {
		return err
	}
	for _, logFile := range logFiles {
		file, err := os.Create(filepath.Join(directory, filepath.Base(logFile.Name)))
		if err != nil {
			return err
		}
		if err := errors.Join(current.client.DownloadPruneLogFile(ctx, logFile.Name, file), file.Close()); err != nil {
			return err
		}
	}
	return s.checkLog(ctx, network, directory, current.position, heldKeys)
}
