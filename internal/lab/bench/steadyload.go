package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// Load applies open-loop load to a deployment for a fixed time. Faults and churn are up to its operator.
type Load struct {
	Deployment
	RecordCount int
	Rates       Rates
	Duration    time.Duration
	// MaxReadMilliseconds, unless zero, is the read p99 above which the run is void.
	MaxReadMilliseconds float64
}

// Validate implements Benchmark.
func (l Load) Validate() error {
	return errors.Join(checkGateways("gateway", l.Gateways), checkAtLeast("records", l.RecordCount, 1), checkAtLeast("duration", l.Duration, time.Millisecond))
}

func (l Load) run(ctx context.Context, s *session) error {
	return s.runOnDeployment(ctx, l.Deployment, func(nodes []*node) ([]*node, error) {
		if err := s.preloadMixed(ctx, l.RecordCount); err != nil {
			return nil, err
		}
		initialStatuses, statusError := getStatuses(ctx, nodes)
		initialSeconds, err := s.fetchCPUSeconds(nodes)
		if err := errors.Join(statusError, err); err != nil {
			return nil, err
		}
		s.printProgress("%.0f reads/s and %.0f uploads/s for %v", l.Rates.Reads, l.Rates.Uploads, l.Duration)
		startedAt, generatorSeconds := time.Now(), getOwnCPUSeconds()
		if _, _, err := s.runTraffic(ctx, "", s.newMixedTraffic(l.Rates), func() error { return sleep(ctx, l.Duration) }); err != nil {
			return nil, err
		}
		s.report.promote("read_p99_ms", "upload_per_second", "upload_p99_ms")
		if l.MaxReadMilliseconds > 0 {
			s.report.checkLatency("read_p99_ms", l.MaxReadMilliseconds)
		}
		seconds := time.Since(startedAt).Seconds()
		s.report.Add("generator_cores_used", (getOwnCPUSeconds()-generatorSeconds)/seconds)
		finalStatuses, statusError := getStatuses(ctx, nodes)
		finalSeconds, err := s.fetchCPUSeconds(nodes)
		if err := errors.Join(statusError, err); err != nil {
			return nil, err
		}
		s.report.Add("entry_node_count", float64(len(nodes)))
		s.report.Add("active_member_count", float64(finalStatuses[0].ActiveMemberCount))
		s.report.AddHeadline("entry_node_cores_used", (finalSeconds-initialSeconds)/seconds)
		s.report.AddHeadline("entry_node_deletion_count", sumActivity(initialStatuses, finalStatuses).prunedCount)
		return nodes, nil
	})
}

// fetchCPUSeconds sums the CPU time that nodes report in their metrics.
func (s *session) fetchCPUSeconds(nodes []*node) (total float64, err error) {
	const metricName = "process_cpu_seconds_total"
	seconds := make([]float64, len(nodes))
	err = visitNodes(nodes, maxParallelCalls, func(index int, current *node) error {
		body, err := s.driver.Send(load.Request{Method: http.MethodGet, BaseURL: current.gateway, Path: "/metrics"}, nil)
		if err != nil {
			return err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
		metrics := families[metricName].GetMetric()
		if len(metrics) != 1 {
			return errors.Join(err, fmt.Errorf("/metrics has %d values of %s, expected 1", len(metrics), metricName))
		}
		seconds[index] = metrics[0].GetCounter().GetValue()
		return nil
	})
	for _, nodeSeconds := range seconds {
		total += nodeSeconds
	}
	return total, err
}
