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

// readsPerMissingRead gives missingReadsPerSecond at the standard rate.
const readsPerMissingRead = 40

// Load applies open-loop load to a deployment for a fixed time. Faults and churn are up to its operator.
type Load struct {
	Deployment
	RecordCount int
	Rates       Rates
	Duration    time.Duration
	// StartTime, unless it has passed after the preload, is when the load starts, so that several generators and the faults share a schedule.
	StartTime time.Time
	// MaxReadMilliseconds, unless zero, is the read p99 above which the run is void.
	MaxReadMilliseconds float64
	// UploadLogPath, unless empty, names the file of an uploadLog.
	UploadLogPath string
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
		if err := sleep(ctx, time.Until(l.StartTime)); err != nil {
			return nil, err
		}
		initialStatuses, statusError := getStatuses(ctx, nodes)
		initialSeconds, err := s.fetchCPUSeconds(nodes)
		if err := errors.Join(statusError, err); err != nil {
			return nil, err
		}
		startedAt := time.Now()
		if err := l.measureRequests(ctx, s); err != nil {
			return nil, err
		}
		seconds := time.Since(startedAt).Seconds()
		finalStatuses, statusError := getStatuses(ctx, nodes)
		finalSeconds, err := s.fetchCPUSeconds(nodes)
		if err := errors.Join(statusError, err); err != nil {
			s.report.AddViolation(fmt.Errorf("an entry node has failed: %w", err))
			return nodes, nil // The other entry nodes can still read the records back.
		}
		work := sumActivity(initialStatuses, finalStatuses)
		s.report.Add("entry_node_count", float64(len(nodes)))
		s.report.Add("active_member_count", float64(finalStatuses[0].ActiveMemberCount))
		s.report.Add("entry_node_handshakes_per_second", work.handshakeCount/seconds)
		s.report.AddHeadline("entry_node_cores_used", (finalSeconds-initialSeconds)/seconds)
		s.report.AddHeadline("entry_node_deletion_count", work.prunedCount)
		return nodes, nil
	})
}

// measureRequests applies the load, and reports what the clients have seen.
func (l Load) measureRequests(ctx context.Context, s *session) (err error) {
	s.printProgress("%.0f reads/s and %.0f uploads/s for %v", l.Rates.Reads, l.Rates.Uploads, l.Duration)
	foreground, outcomes := s.newMixedTraffic(l.Rates), &overloadCounts{}
	foreground.observeUpload = outcomes.addResult
	if l.UploadLogPath != "" {
		log, createError := createUploadLog(l.UploadLogPath)
		if createError != nil {
			return createError
		}
		defer func() { err = errors.Join(err, log.close()) }()
		foreground.observeUpload = func(latency time.Duration, err error) {
			outcomes.addResult(latency, err)
			log.addResult(latency, err)
		}
	}
	startedAt, generatorSeconds := time.Now(), GetOwnCPUSeconds()
	reads, uploads, err := s.runTraffic(ctx, "", foreground, func() error {
		_, err := s.readMissingKeys(ctx, "", l.Rates.Reads/readsPerMissingRead, func() error { return sleep(ctx, l.Duration) })
		return err
	})
	if err != nil {
		return err
	}
	s.report.Add("start_unix_seconds", float64(startedAt.Unix()))
	s.report.Add("generator_cores_used", (GetOwnCPUSeconds()-generatorSeconds)/time.Since(startedAt).Seconds())
	s.report.addSlowestRequests("read", reads)
	s.report.addSlowestRequests("upload", uploads)
	s.report.Add("upload_refusal_count", float64(outcomes.refusalCount))
	s.report.Add("upload_late_refusal_count", float64(outcomes.lateRefusalCount))
	s.report.AddHeadline("upload_failure_count", float64(outcomes.failureCount))
	s.report.promote("read_p99_ms", "upload_per_second", "upload_p99_ms")
	if l.MaxReadMilliseconds > 0 {
		s.report.checkLatency("read_p99_ms", l.MaxReadMilliseconds)
	}
	return nil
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
