// Package faults_test runs the history checker's scenarios on real node processes.
package faults_test

import (
	"cmp"
	"errors"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/testing/checker"
)

var (
	runAll         = flag.Bool("all", false, "run every scenario, each of which takes 1 to 3 minutes, and not only the short one")
	jobCount       = flag.Int("jobs", 1, "number of scenarios to run at a time; each needs about 4 cores")
	ringCount      = flag.Int("rings", 0, "ring count of every scenario; 0 selects that of its file, or else the default")
	isFullSize     = flag.Bool("full-size", false, "write a ninth as many records, with a mean of 195 kB instead of 4 kB")
	previousBinary = flag.String("previous", "", "absolute path of the first release's binary, without which the upgrade scenarios are skipped")
)

func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenario files: %v", len(paths), err)
	}
	binary, err := checker.BuildProduct(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var jobs errgroup.Group
	jobs.SetLimit(max(*jobCount, 1))
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".toml")
		jobs.Go(func() error {
			t.Run(name, func(t *testing.T) { checkScenarioFile(t, path, name == "short", binary) })
			return nil
		})
	}
	_ = jobs.Wait() // The jobs return no error.
}

func checkScenarioFile(t *testing.T, path string, isShort bool, binary string) {
	scenario, err := checker.ReadScenario(path)
	if err == nil && *isFullSize {
		err = scenario.ScaleToFullSize()
	}
	if err != nil {
		t.Fatal(err)
	}
	if !isShort && !*runAll {
		t.Skip("needs -all")
	}
	scenario.RingCount, scenario.PreviousBinary = cmp.Or(*ringCount, scenario.RingCount), *previousBinary
	for _, verdict := range runScenario(t, scenario, binary).Verdicts {
		if verdict.CheckCount == 0 && isShort {
			t.Errorf("the scenario did not exercise %s", verdict.Promise)
		}
	}
}

// runScenario fails the test on a violation, and then keeps the run's directory.
func runScenario(t *testing.T, scenario checker.Scenario, binary string) *checker.Report {
	directory, err := os.MkdirTemp("", "fenwick-check-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the evidence is in %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	report, err := checker.Run(t.Context(), scenario, binary, directory, log.New(t.Output(), "", log.Ltime|log.Lmicroseconds|log.LUTC))
	if errors.Is(err, checker.ErrVolumesUnavailable) || errors.Is(err, checker.ErrUpgradeUnavailable) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	if t.Log("\n", report); !report.IsPassed() {
		t.Error("the report has a violation or an incident")
	}
	runPythonVerifier(t, directory)
	return report
}

// runPythonVerifier checks that the second verifier accepts the logs that the nodes wrote, as the product's did during the run.
func runPythonVerifier(t *testing.T, directory string) {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Log("skipping the Python verifier:", err)
		return
	}
	cluster := filepath.Join(directory, checker.DevnetDirectoryName)
	logs, _ := filepath.Glob(filepath.Join(cluster, "*", "prune-log")) // the verifier refuses an empty list
	arguments := append([]string{"../../tools/verify_prune_log.py", "--network", filepath.Join(cluster, "network.json")}, logs...)
	output, err := exec.Command(python, arguments...).CombinedOutput()
	if t.Logf("Python verifier: %s", output); err != nil {
		t.Error(err)
	}
}
