package gateway

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

type metrics struct {
	readDuration, writeDuration prometheus.Observer
	errors                      *prometheus.CounterVec
	handler                     http.Handler
}

func newMetrics(node api.Node) *metrics {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "fenwick_gateway_record_duration_seconds",
		Help:    "Duration of record reads and writes, failures included.",
		Buckets: []float64{0.00025, 0.001, 0.0025, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 5, 30},
	}, []string{"operation"})
	errorCounts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "fenwick_gateway_errors_total",
		Help: "Error responses by error code.",
	}, []string{"code"})
	registry := prometheus.NewRegistry()
	registry.MustRegister(durations, errorCounts, statusCollector{node}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return &metrics{
		readDuration:  durations.WithLabelValues("read"),
		writeDuration: durations.WithLabelValues("write"),
		errors:        errorCounts,
		// A gzip writer takes about 1 MiB, to compress a response of 15 KiB.
		handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}),
	}
}

func (m *metrics) serve(w http.ResponseWriter, r *http.Request) error {
	m.handler.ServeHTTP(w, r)
	return nil
}

func observeDuration(observer prometheus.Observer, startTime time.Time) {
	observer.Observe(time.Since(startTime).Seconds())
}

// statusCollector exports one api.Status per scrape.
type statusCollector struct{ node api.Node }

// Describe sends nothing, which makes the collector unchecked, so registering it does not call the node.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	status := c.node.GetStatus()
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	output <- prometheus.MustNewConstMetric(
		prometheus.NewDesc("fenwick_node_info", "Position and membership state of the node.", []string{"position", "state"}, nil),
		gauge, 1, status.Position.String(), string(status.State))
	sendLabeled := func(name, help, label, labelValue string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("fenwick_"+name, help, []string{label}, nil), gauge, value, labelValue)
	}
	for index, problem := range status.Problems {
		if slices.IndexFunc(status.Problems, func(other api.Problem) bool { return other.Code == problem.Code }) == index {
			sendLabeled("problem", "Severity of each present problem, as in fenwick_health.", "code", string(problem.Code), float64(problem.Health.GetSeverity()))
		}
	}
	for count, share := range status.LiveCopyShares {
		sendLabeled("live_copies_ratio", "Fraction of the node's keys by their number of live copies.", "copies", strconv.Itoa(count), share)
	}
	for _, progress := range status.Progress {
		sendLabeled("progress_done_bytes", "Finished part of an activity in progress.", "activity", string(progress.Activity), float64(progress.DoneBytes))
		sendLabeled("progress_remaining_bytes", "Remaining part of an activity in progress.", "activity", string(progress.Activity), float64(progress.TotalBytes-progress.DoneBytes))
	}
	calls := prometheus.NewDesc("fenwick_peer_calls_total", "Requests sent to peers.", []string{"method"}, nil)
	for method, count := range status.PeerCallCounts {
		output <- prometheus.MustNewConstMetric(calls, counter, float64(count), method)
	}
	for _, metric := range []struct {
		name      string
		valueType prometheus.ValueType
		value     int64
		help      string
	}{
		{"health", gauge, int64(status.Health.GetSeverity()), "0 for ok, 1 for warning, 2 for critical."},
		{"handshakes_total", counter, status.HandshakeCount, "Connections to and from peers."},
		{"unreachable_neighbors", gauge, int64(len(status.UnreachableNeighbors)), "Members that share keys with the node and do not answer."},
		{"freed_bytes_total", counter, status.FreedBytes, "Record bytes deleted and reclaimed, across restarts."},
		{"surplus_age_seconds", gauge, status.SurplusAgeSeconds, "Time for which the process has had its oldest surplus."},
		{"voting", gauge, convertBool(status.Voting), "1 if the node can vote."},
		{"synchronized", gauge, convertBool(status.Synchronized), "1 if the node has reconciled its whole range."},
		{"active_members", gauge, int64(status.ActiveMemberCount), "Active members in the member table."},
		{"alarms", gauge, int64(len(status.Alarms)), "Conditions that need an operator."},
		{"records", gauge, status.RecordCount, "Stored records."},
		{"record_bytes", gauge, status.RecordBytes, "Size of the stored records."},
		{"surplus_records", gauge, status.SurplusCount, "Stored records outside the node's range, apart from spare copies."},
		{"surplus_bytes", gauge, status.SurplusBytes, "Size of those records."},
		{"spare_bytes", gauge, status.SpareBytes, "Size of the spare copies, which the node keeps for the next departure."},
		{"blocked_cells", gauge, int64(len(status.BlockedCells)), "Cells whose surplus the last attempt could not prune."},
		{"damaged_records", gauge, status.DamagedCount, "Stored records that are damaged and await a good copy."},
		{"replaced_records_total", counter, status.ReplacedCount, "Damaged copies that good ones have replaced, across restarts."},
		{"wanted_records", gauge, status.WantedCount, "Records of the node's range that it could not fetch."},
		{"unreclaimed_bytes", gauge, status.UnreclaimedBytes, "Space of deleted records not yet returned to the filesystem."},
		{"pending_rewrite_bytes", gauge, status.PendingRewriteBytes, "Data that the store has yet to sort or compact."},
		{"used_bytes", gauge, status.UsedBytes, "Space that counts against the quota."},
		{"capacity_bytes", gauge, status.CapacityBytes, "Quota of the data directory."},
		{"pruned_records_total", counter, status.PrunedCount, "Confirmed deletions in the prune log, across restarts."},
		{"pruned_bytes_total", counter, status.Counters.PrunedBytes, "Record bytes deleted."},
		{"fetched_bytes_total", counter, status.Counters.FetchedBytes, "Record bytes received by hand-off or repair."},
		{"pushed_bytes_total", counter, status.Counters.PushedBytes, "Record bytes sent to provers that lacked them."},
		{"reconciliation_bytes_total", counter, status.Counters.ReconciliationBytes, "Size of reconciliation messages."},
		{"proved_bytes_total", counter, status.Counters.ProvedBytes, "Record bytes read to answer challenges."},
		{"audits_total", counter, status.Counters.AuditCount, "Audits of surplus batches."},
		{"failed_audits_total", counter, status.Counters.FailedAuditCount, "Audits that left records of their batch."},
		{"audit_waits_total", counter, status.Counters.AuditWaitCount, "Surveys and waits for a prover that left a cell blocked, and started no audit."},
		{"peer_sent_bytes_total", counter, status.Counters.SentBytes, "Size of messages sent to peers."},
		{"peer_received_bytes_total", counter, status.Counters.ReceivedBytes, "Size of messages received from peers."},
		{"compacted_bytes_total", counter, status.Counters.CompactedBytes, "Bytes that the store copied to free space."},
		{"disk_read_bytes_total", counter, status.Counters.DiskReadBytes, "Bytes read by the store, from the disk or the page cache."},
		{"disk_written_bytes_total", counter, status.Counters.DiskWrittenBytes, "Bytes written by the store, rewrites included."},
	} {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("fenwick_"+metric.name, metric.help, nil, nil), metric.valueType, float64(metric.value))
	}
}

func convertBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}
