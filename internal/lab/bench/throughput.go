package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const (
	// scenarioRecordSize is the record size of the scenarios, which run at scenarioLoadFraction of its peak rate through HTTP.
	scenarioRecordSize   = 4 << 10
	scenarioLoadFraction = 0.7
	// maxFaultReadMilliseconds bounds read p99 while a node is killed or paused.
	maxFaultReadMilliseconds = 100
)

// ThroughputSizes are the sizes that Upload and Read share. A case is one record size through one interface.
type ThroughputSizes struct {
	NodeCount, ClientCount int
	RecordSizes            []datadir.Size
	Interfaces             []string
	// Duration is the length of each case and scenario. MaxBytes ends an upload case earlier, and bounds the records of a read case.
	Duration time.Duration
	MaxBytes datadir.Size
	// RecordCount is the number of records of a read case, and of files for `fenwick put`.
	RecordCount int
	// SkipScenarios leaves out the open-loop scenarios that follow the case of 4 KiB through HTTP.
	SkipScenarios bool
}

// Validate implements Benchmark.
func (t ThroughputSizes) Validate() error {
	err := errors.Join(checkAtLeast("nodes", t.NodeCount, quorum.GroupSize), checkAtLeast("clients", t.ClientCount, 1),
		checkAtLeast("duration", t.Duration, time.Millisecond), checkAtLeast("records", t.RecordCount, 1))
	for _, size := range t.RecordSizes {
		err = errors.Join(err, checkRecordSize(size), checkAtLeast("max-bytes", t.MaxBytes, size))
	}
	for _, name := range t.Interfaces {
		if !slices.Contains(Interfaces, name) {
			err = errors.Join(err, fmt.Errorf("--interface has %q, expected one of %s", name, strings.Join(Interfaces, ", ")))
		}
	}
	return err
}

func (t ThroughputSizes) getClusterOptions() clusterOptions {
	return clusterOptions{nodeCount: t.NodeCount, hour: time.Hour}
}

func (t ThroughputSizes) getRecordCount(size datadir.Size) int {
	return min(t.RecordCount, int(t.MaxBytes/size))
}

func (t ThroughputSizes) hasScenarios(size datadir.Size, interfaceName string) bool {
	return !t.SkipScenarios && size == scenarioRecordSize && interfaceName == interfaceHTTP
}

// formatCaseName returns a figure prefix such as "read_4kib_http".
func formatCaseName(verb string, size datadir.Size, interfaceName string) string {
	return verb + "_" + strings.NewReplacer(".0 ", "", " ", "", ".", "_").Replace(strings.ToLower(size.String())) + "_" + interfaceName
}

// measurePeak runs a closed loop for Duration or requestLimit requests, and reports it under prefix.
func (t ThroughputSizes) measurePeak(ctx context.Context, c *cluster, prefix string, clientCount, requestLimit int, operation load.Operation) (measurement *load.Measurement, err error) {
	c.session.printProgress("%s: %d clients", prefix, clientCount)
	if _, err := c.measureUsage(ctx, prefix+"_", func() error {
		loopContext, cancel := context.WithTimeout(ctx, t.Duration)
		defer cancel()
		measurement = load.RunClosedLoop(loopContext, clientCount, requestLimit, operation)
		return context.Cause(ctx)
	}); err != nil {
		return nil, err
	}
	c.session.reportMeasurement(prefix, measurement)
	c.session.report.promote(prefix + "_per_second")
	if measurement.ErrorCount == measurement.GetRequestCount() {
		return nil, fmt.Errorf("%s: no request succeeded: %w", prefix, measurement.FirstError)
	}
	return measurement, nil
}

// measureFaults kills a node, and then pauses another, each one fifth into a period of open-loop traffic.
// The node stops being an entry node just before. No other request may fail.
func (t ThroughputSizes) measureFaults(ctx context.Context, c *cluster, foreground traffic) error {
	s, nodes := c.session, c.listRunning()
	for _, fault := range []struct {
		prefix      string
		victim      *node
		apply, undo func(nodes ...*node) error
	}{
		{"kill_", nodes[0], c.killNodes, func(nodes ...*node) error { return c.restartNodes(ctx, nodes...) }},
		{"pause_", nodes[len(nodes)/2], c.pauseNodes, c.resumeNodes},
	} {
		if err := c.waitUntilSteady(ctx); err != nil {
			return err
		}
		s.printProgress("%s%s at %.0f reads/s and %.0f uploads/s", fault.prefix, fault.victim.name, foreground.rates.Reads, foreground.rates.Uploads)
		reads, uploads, err := s.runTraffic(ctx, fault.prefix, foreground, func() error {
			return errors.Join(sleep(ctx, t.Duration/5), fault.apply(fault.victim), sleep(ctx, t.Duration*4/5))
		})
		if err := errors.Join(err, fault.undo(fault.victim)); err != nil {
			return err
		}
		if failure := errors.Join(reads.FirstError, uploads.FirstError); failure != nil {
			s.report.AddViolation(fmt.Errorf("%d requests failed in scenario %s, such as: %w", reads.ErrorCount+uploads.ErrorCount, strings.TrimSuffix(fault.prefix, "_"), failure))
		}
		s.report.promote(fault.prefix + "read_p99_ms")
		s.report.checkLatency(fault.prefix+"read_p99_ms", maxFaultReadMilliseconds)
		s.addEntries(fault.victim)
	}
	return nil
}
