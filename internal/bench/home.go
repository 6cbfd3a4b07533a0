package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/bench/load"
)

const (
	// maxHomeReadMilliseconds bounds read p99 in every interval of homeLatencyWindow.
	maxHomeReadMilliseconds = 500
	homeLatencyWindow       = 10 * time.Second
	// The cost model of the foreground load. An upload is one write and one flush on each of 7 disks, and crosses 7 links inwards.
	readsPerUpload          = 4
	diskOperationsPerUpload = 14
	transfersPerUpload      = 7
)

// Home is the workload of Reclaim on a deployment with slow links and disks. Its operator imposes those limits,
// pauses nodes, empties the caches, and starts the newcomers when asked to.
type Home struct {
	Deployment
	// Newcomers are the gateways of admitted nodes that have not been started yet.
	Newcomers   []string
	RecordCount int
	// LinkMegabits and DiskOperations are each node's limits per second.
	LinkMegabits, DiskOperations float64
	// Rates that are zero are chosen to use half of the scarcer of each node's link and disk.
	Rates Rates
}

// Validate implements Benchmark.
func (h Home) Validate() error {
	err := errors.Join(checkGateways("gateway", h.Gateways), checkGateways("newcomer", h.Newcomers), checkAtLeast("records", h.RecordCount, 1),
		checkAtLeast("link-mbit", h.LinkMegabits, 1), checkAtLeast("disk-iops", h.DiskOperations, 1))
	if h.NetworkPath == "" {
		err = errors.Join(err, errors.New("--network is required"))
	}
	return err
}

func (h Home) getLinkBytes() float64 { return h.LinkMegabits * 1e6 / 8 }

func (h Home) chooseRates() Rates {
	diskLimit := h.DiskOperations / (readsPerUpload + diskOperationsPerUpload)
	linkLimit := h.getLinkBytes() / load.MeanMixedSize / (readsPerUpload + transfersPerUpload)
	uploadRate := float64(len(h.Gateways)) * min(diskLimit, linkLimit) / 2
	return Rates{Reads: cmp.Or(h.Rates.Reads, readsPerUpload*uploadRate), Uploads: cmp.Or(h.Rates.Uploads, uploadRate)}
}

func (h Home) run(ctx context.Context, s *session) error {
	return s.runOnDeployment(ctx, h.Deployment, func(oldNodes []*node) ([]*node, error) {
		newcomers, err := s.connectNodes(h.Newcomers)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(newcomers, func(newcomer *node) bool { return isAnswering(ctx, newcomer) }) {
			return nil, errors.New("a gateway in --newcomer already answers: start the newcomers only when the benchmark asks for them")
		}
		if err := s.preloadMixed(ctx, h.RecordCount); err != nil {
			return nil, err
		}
		placed, err := s.waitUntilDeploymentPlaced(ctx, oldNodes)
		if err != nil {
			return nil, err
		}
		placed.noteCopies(&s.workload.Ledger)
		measured := &wave{
			oldNodes: oldNodes, memberCount: placed.ring.Len() + len(newcomers), isReclaimed: checkReclaimed,
			startNewcomers: func() ([]*node, time.Time, error) {
				s.printProgress("start the newcomers now")
				startedAt, err := s.waitForFirstAnswer(ctx, newcomers)
				return newcomers, startedAt, err
			},
		}
		rates := h.chooseRates()
		reads, _, err := s.runTraffic(ctx, "", s.newMixedTraffic(rates), func() error { return s.runWave(ctx, measured) })
		if err != nil {
			return nil, err
		}
		s.report.AddHeadline("worst_read_p99_ms", reads.ComputeWorstLatency(0.99, homeLatencyWindow))
		s.report.checkLatency("worst_read_p99_ms", maxHomeReadMilliseconds)
		foregroundBytes := (rates.Reads + transfersPerUpload*rates.Uploads) * load.MeanMixedSize / float64(len(measured.nodes))
		fetchedBytes := sumActivity(nil, measured.finalStatuses[len(oldNodes):]).movedBytes / float64(len(newcomers))
		s.report.AddHeadline("handoff_link_fraction", fetchedBytes/measured.handoffSeconds/(h.getLinkBytes()-foregroundBytes))
		return measured.nodes, nil
	})
}

func isAnswering(ctx context.Context, current *node) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := current.getStatus(ctx)
	return err == nil
}

// waitForFirstAnswer returns the start of the first round of polls in which one of nodes answers.
func (s *session) waitForFirstAnswer(ctx context.Context, nodes []*node) (time.Time, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, s.options.Timeout, errors.New("no gateway in --newcomer answered before the timeout"))
	defer cancel()
	for {
		polledAt := time.Now()
		answers := make([]bool, len(nodes))
		_ = visitNodes(nodes, maxParallelCalls, func(index int, current *node) error {
			answers[index] = isAnswering(ctx, current)
			return nil
		})
		if slices.Contains(answers, true) {
			return polledAt, nil
		}
		if err := sleep(ctx, 10*pollInterval); err != nil {
			return polledAt, err
		}
	}
}
