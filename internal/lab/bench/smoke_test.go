//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

var fenwickExecutable, checkerExecutable string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "fenwick-bench-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	fenwickExecutable, checkerExecutable = filepath.Join(directory, "fenwick"), filepath.Join(directory, "fenwick-check")
	if output, err := exec.Command("go", "build", "-o", directory, "../../../cmd/fenwick", "../../../cmd/fenwick-check").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build fenwick: %v: %s", err, output))
	}
	m.Run()
}

// runBenchmark returns the report and its violations, except those that depend on the machine's speed.
func runBenchmark(t *testing.T, benchmark Benchmark) (*Report, error) {
	t.Helper()
	report, err := Run(t.Context(), t.Name(), benchmark, Options{
		Executable: fenwickExecutable, Directory: t.TempDir(), Seed: 1, Timeout: 2 * time.Minute, ProbeBytes: 1 << 20, Progress: t.Output(), Input: strings.NewReader(""),
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range report.Violations {
		if !errors.Is(violation, ErrLatencyBound) {
			err = errors.Join(err, violation)
		}
	}
	return report, err
}

func TestBenchmarksCompleteAtTinySizes(t *testing.T) {
	wave := WaveSizes{NodeCount: 8, NewcomerCount: 4, RecordCount: 500, Rates: Rates{Reads: 100, Uploads: 25}, Hour: time.Hour, BaselineDuration: 200 * time.Millisecond}
	throughput := ThroughputSizes{
		NodeCount: 8, ClientCount: 1, RecordSizes: []datadir.Size{4 << 10}, Interfaces: Interfaces, Duration: 200 * time.Millisecond, MaxBytes: 1 << 20, RecordCount: 50,
	}
	for _, testCase := range []struct {
		name            string
		benchmark       Benchmark
		positiveFigures []string
	}{
		{"reclaim", Reclaim{wave, 1}, []string{"time_to_reclaim_seconds", "deletion_count", "moved_mb", "read_per_second", "roofline_ratio"}},
		{"starvation", Starvation{wave, 50}, []string{"unprovable_copy_count", "deletion_count", "unblocked_reclaim_seconds"}},
		{"prune", Prune{NodeCount: 7, NewcomerCount: 1, RecordCount: 500, RecordSize: 4 << 10, IsCacheCold: true}, []string{"deletions_per_second"}},
		{"upload", Upload{ThroughputSizes: throughput, ReadRate: 50}, []string{"upload_4kib_client_per_second", "upload_4kib_cli_per_second", "kill_upload_per_second"}},
		{"read", Read{throughput, wave.Rates}, []string{"read_4kib_cli_per_second", "pause_read_per_second", "hot_read_per_second", "large_read_per_second"}},
		{"deposit", Deposit{NodeCount: 8, FileCount: 300, FilesPerDirectory: 100, FileSize: 1000, LargeFileSize: 1 << 20, ChangedFraction: 0.01, Steps: DepositSteps},
			[]string{"import_seconds", "export_seconds", "restore_seconds", "check_seconds", "parent_import_ratio", "rerun_import_ratio"}},
		{"paused-deposit", PausedDeposit{NodeCount: 8, PausedCount: 3, FileCount: 50, MinPause: 300 * time.Millisecond, MaxPause: 600 * time.Millisecond, Workloads: []string{"put"}},
			[]string{"put_put_unpaused_seconds", "put_restore_paused_seconds", "put_check_paused_seconds", "put_receipt_paused_seconds"}},
		{"deep", Deep{RecordCount: 1000, SurplusCount: 200, RecordSize: 1 << 10, ScaleFactor: 2}, []string{"deletion_count", "peak_resident_mib_growth"}},
		{"members", Members{MemberCount: 500, DepartureCount: 500, DayCount: 365, ReturnFraction: 0.5, ChurnFraction: 100, Duration: time.Second, MassFraction: 0.1, ProcessorCount: 1, Hour: 2 * time.Minute},
			[]string{"first_table_seconds", "start_seconds", "download_mb", "churn_socket_count", "mass_summarize_calls", "private_mib", "disk_mb"}},
		{"events", Events{NodeCount: 8, RecordCount: 100, RoundCount: 1, Hour: 12 * time.Second, IdleDuration: 200 * time.Millisecond},
			[]string{"start_handshakes", "start_cpu_seconds", "join_gossip_calls", "eviction_evict_calls", "final_pss_mib"}},
		{"costs", Costs{NodeCount: 16, Rate: 50, Duration: 400 * time.Millisecond, IsCold: true},
			[]string{"max_connections", "upload_calls", "large_upload_calls", "missing_read_calls"}},
		{"churn", Churn{
			NodeCount: 12, RecordCount: 500, Rates: wave.Rates, Hour: 10 * time.Second, Duration: 3 * time.Second,
			ChurnFraction: 0.4, PausedFraction: 0.1, ReturningFraction: 0.5, FullFraction: 0.1, IdleDuration: 100 * time.Millisecond,
		}, []string{"idle_pss_mib", "departure_count", "pause_count", "final_reclaim_scaled_minutes"}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			report, err := runBenchmark(t, testCase.benchmark)
			requireError(t, err, "")
			for _, name := range testCase.positiveFigures {
				if value := report.GetFigure(name); !(value > 0) {
					t.Errorf("%s is %v, expected a positive value", name, value)
				}
			}
		})
	}
}

func TestChurnWithHistoryChecker(t *testing.T) {
	churn := Churn{NodeCount: 12, RecordCount: 300, Hour: time.Minute, Duration: 2 * time.Second, PausedFraction: 0.1}
	churn.CheckCommand = checkerExecutable + " follow --writes 20 --reads 20 --dir " + t.TempDir()
	_, err := runBenchmark(t, churn)
	requireError(t, err, "")
	churn.CheckCommand = "false"
	_, err = runBenchmark(t, churn)
	requireError(t, err, "history checker: exit status 1")
}

func TestLoadChecksDeploymentThroughGateways(t *testing.T) {
	cluster, err := devnet.Up(t.Context(), devnet.Options{Directory: t.TempDir(), NodeCount: 8, NodeOptions: devnet.NodeOptions{Binary: fenwickExecutable}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { requireError(t, cluster.Discard(), "") }()
	nodes, err := cluster.ListNodes()
	if err != nil {
		t.Fatal(err)
	}
	deployment := Deployment{Gateways: []string{nodes[0].Gateway, nodes[4].Gateway + "/"}, NetworkPath: cluster.GetNetworkPath()}
	logPath := filepath.Join(t.TempDir(), "uploads.csv")
	report, err := runBenchmark(t, Load{
		Deployment: deployment, RecordCount: 100, Rates: Rates{Reads: 100, Uploads: 25}, Duration: 200 * time.Millisecond, UploadLogPath: logPath,
	})
	requireError(t, err, "")
	if rows, err := os.ReadFile(logPath); err != nil || !regexp.MustCompile(`^(\d{10}\.\d{3},\d+\.\d{4},\n){5,}$`).Match(rows) {
		t.Errorf("the upload log is %q with error %v, expected at least 5 rows without an error", rows, err)
	}
	if checked, members := report.GetFigure("checked_node_count"), report.GetFigure("active_member_count"); checked != 2 || members != 8 {
		t.Errorf("checked %v of %v members, expected 2 of 8", checked, members)
	}
}

// tamperedPrune is Prune, after which tamper alters the data directory of a node that has pruned.
type tamperedPrune struct {
	Prune
	tamper func(dataDirectory string) error
	// isAfterStop delays tamper until the final verification has stopped the nodes, so that no scrub repairs the damage.
	isAfterStop bool
}

// killHook is a processControl that calls afterKill once Kill has ended the processes.
type killHook struct {
	processControl
	afterKill func() error
}

func (h killHook) Kill(names ...string) error {
	if err := h.processControl.Kill(names...); err != nil {
		return err
	}
	return h.afterKill()
}

func (p tamperedPrune) run(ctx context.Context, s *session) error {
	return s.runOnCluster(ctx, clusterOptions{nodeCount: p.NodeCount, hour: time.Hour, holdFile: holdFileName}, func(c *cluster) error {
		oldNodes := c.listRunning()
		if err := p.createSurplus(ctx, c); err != nil {
			return err
		}
		if err := p.measurePruning(ctx, c, oldNodes); err != nil {
			return err
		}
		tamperDisk := func() error { return p.tamper(oldNodes[0].dataDirectory) }
		if !p.isAfterStop {
			return tamperDisk()
		}
		c.devnet = killHook{c.devnet, tamperDisk}
		return nil
	})
}

// flipMiddleBytes alters one byte in the middle of each file in directory.
func flipMiddleBytes(directory string) error {
	return walkFiles(directory, func(path string, information os.FileInfo) error {
		if information.Size() == 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		value := make([]byte, 1)
		if _, err = file.ReadAt(value, information.Size()/2); err == nil {
			_, err = file.WriteAt([]byte{^value[0]}, information.Size()/2)
		}
		return err
	})
}

func TestTamperedDiskMakesRunVoid(t *testing.T) {
	for _, testCase := range []struct {
		name        string
		tamper      func(dataDirectory string) error
		isAfterStop bool
		expected    string
	}{
		{"removed log", func(directory string) error { return os.RemoveAll(filepath.Join(directory, prunelog.Directory)) }, false, "vanished without a log entry"},
		{"altered log", func(directory string) error { return flipMiddleBytes(filepath.Join(directory, prunelog.Directory)) }, false, "invalid prune log"},
		{"altered record", func(directory string) error { return flipMiddleBytes(filepath.Join(directory, storeDirectory)) }, true, "missing replicas"},
		{"leaked space", func(directory string) error {
			return os.WriteFile(filepath.Join(directory, storeDirectory, "leaked"), make([]byte, 16<<20), 0o600)
		}, false, "space not reclaimed"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			_, err := runBenchmark(t, tamperedPrune{Prune{NodeCount: 7, NewcomerCount: 1, RecordCount: 200, RecordSize: 4 << 10}, testCase.tamper, testCase.isAfterStop})
			requireError(t, err, testCase.expected)
		})
	}
}
