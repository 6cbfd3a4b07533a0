//go:build linux

package bench

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

func TestEmulatedBenchmarksCompleteAtTinySizes(t *testing.T) {
	if os.Geteuid() != 0 || testing.Short() {
		t.Skip("emulated hardware needs root, and an eviction takes 20 s")
	}
	t.Parallel()
	for name, figures := range map[string][]string{
		"return":   {"freed_mb_per_second", "read_seek_count", "roofline_ratio"},
		"home":     {"freed_mb_per_second", "handoff_link_fraction", "link_roofline_seconds"},
		"requests": {"small_read_p99_ms", "peer_bytes_per_byte_read", "entry_bytes_per_byte_uploaded"},
		"churn":    {"departure_count", "fewest_live_copy_count", "small_read_p99_ms", "final_reclaim_scaled_minutes"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := exec.Command(fenwickExecutable, "bench", name, "--json", "--dir", t.TempDir(), "--seed", "1", "--timeout", "3m",
				"--nodes", "9", "--records", "200", "--round-trip", "10ms")
			if name == "churn" {
				command.Args = append(command.Args, strings.Fields("--emulated --duration 3s --churn 0.4 --returning 0 --paused 0.1 --full 0.1 --repair-delay-bytes 1TB")...)
			} else {
				command.Args = append(command.Args, "--baseline", "1s")
			}
			command.Stderr = t.Output()
			output, runError := command.Output()
			var report struct {
				Figures    map[string]float64
				Violations []string
			}
			if err := json.Unmarshal(output, &report); err != nil {
				t.Fatalf("parse the report: %v; the benchmark returned %v", err, runError)
			}
			for _, violation := range report.Violations {
				if !strings.HasPrefix(violation, ErrLatencyBound.Error()) {
					t.Error(violation)
				}
			}
			for _, figure := range figures {
				if value := report.Figures[figure]; value <= 0 {
					t.Errorf("%s is %v, expected a positive value", figure, value)
				}
			}
		})
	}
}

func TestRequestsRunOnDeploymentThatWasPreloadedInParts(t *testing.T) {
	cluster, err := devnet.Up(t.Context(), devnet.Options{Directory: t.TempDir(), NodeCount: 9, NodeOptions: devnet.NodeOptions{Binary: fenwickExecutable}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { requireError(t, cluster.Discard(), "") }()
	nodes, err := cluster.ListNodes()
	requireError(t, err, "")
	setup := FullSize{RecordCount: 101, PreloadSeed: 2, SeeksPerSecond: 150, DiskMegabytes: 150, LinkMegabits: 100, BaselineDuration: 100 * time.Millisecond}
	setup.NetworkPath = cluster.GetNetworkPath()
	for _, member := range nodes {
		setup.Gateways = append(setup.Gateways, member.Gateway)
	}
	for partIndex := range 3 {
		part := Preload{Gateways: setup.Gateways, RecordCount: setup.RecordCount, PartIndex: partIndex, PartCount: 3}
		report, err := Run(t.Context(), "preload", part, Options{Directory: t.TempDir(), Seed: setup.PreloadSeed, Progress: t.Output()})
		requireError(t, err, "")
		requireError(t, errors.Join(report.Violations...), "")
	}
	report, err := runBenchmark(t, Requests{setup})
	requireError(t, err, "")
	if fraction := report.GetFigure("read_back_fraction"); fraction != 1 {
		t.Errorf("read back a fraction of %v of the records, expected all", fraction)
	}
}
