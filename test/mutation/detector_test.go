package mutation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/sim"
)

// maxProcessorCount limits GOMAXPROCS of each detector, because as many detectors run at once as there are processors.
const maxProcessorCount = 4

var (
	errBuildFailed       = errors.New("the mutated source does not compile")
	errSurvived          = errors.New("the mutation survived")
	errControlFailed     = errors.New("the detector also fails without the mutation")
	errResourceExhausted = errors.New("the machine lacked a resource for the detector")
)

var resourceErrorPattern = regexp.MustCompile(`cannot allocate memory|too many open files|failed to create new OS thread|address already in use|signal: killed`)

// controlRuns maps the command of each unmutated detector to a func() error that runs it once.
var controlRuns sync.Map

// detector is a test that must fail, with output that matches failurePattern, once a mutation is applied.
type detector struct {
	// packagePath is relative to internal/.
	packagePath, testName string
	flags                 []string
	failurePattern        *regexp.Regexp
}

// detectByTest expects a failure of testName in packagePath, which is relative to internal/.
// testName may select a subtest, as in "TestAudit/expired proof".
func detectByTest(packagePath, testName string) detector {
	testName = strings.ReplaceAll(testName, " ", "_")
	return detector{packagePath, testName, nil, regexp.MustCompile(`--- FAIL: ` + regexp.QuoteMeta(testName) + `[ /].*(\n +.*){0,2}`)}
}

// detectByCheck expects check to fail in one of the simulator's first 1,000 seeds, with forcedFaults in every round.
// Each seed takes about 0.3 CPU seconds, so forcedFaults should make the failure likely.
func detectByCheck(check sim.Check, forcedFaults ...string) detector {
	flags := []string{"-sim.count", "1000", "-sim.failures", "1", "-sim.check", string(check)}
	for _, name := range forcedFaults {
		flags = append(flags, "-sim.fault", name)
	}
	return detector{"testing/sim", "TestSeeds", flags, regexp.MustCompile(`seed (?P<seed>\d+): check ` + string(check) + ` failed.*`)}
}

func (d detector) checkTestExists() error {
	functionName, _, _ := strings.Cut(d.testName, "/")
	paths, err := filepath.Glob(filepath.Join(moduleRoot, "internal", d.packagePath, "*_test.go"))
	if err != nil {
		return err
	}
	for _, testPath := range paths {
		if content, err := os.ReadFile(testPath); err != nil || bytes.Contains(content, []byte("func "+functionName+"(")) {
			return err
		}
	}
	return fmt.Errorf("package %s has no test %s", d.packagePath, functionName)
}

// detectFailure runs the test in the mutated binary of build, and returns the output that reports the expected failure.
// The failure counts only if the machine did not cause it, and the same test passes without the mutation.
func (d detector) detectFailure(t *testing.T, build buildFunction) (string, error) {
	mutated, control, err := build(t)
	if err != nil {
		return "", err
	}
	temporaryDirectory, err := os.MkdirTemp("", "") // The path of t.TempDir is too long for a Unix socket.
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temporaryDirectory)
	command := d.buildCommand(t.Context(), mutated, temporaryDirectory)
	output, err := command.CombinedOutput()
	failure, cause := d.classifyOutput(output, temporaryDirectory)
	if cause != nil {
		return "", errors.Join(fmt.Errorf("%w: expected output that matches %q from %v, which printed:\n%s", cause, d.failurePattern, command, output), err)
	}
	if seed := d.failurePattern.SubexpIndex("seed"); seed >= 0 {
		d.flags = append(slices.Clone(d.flags), "-sim.first", d.failurePattern.FindStringSubmatch(failure)[seed], "-sim.count", "1")
	}
	command = d.buildCommand(t.Context(), control, temporaryDirectory)
	runControl, _ := controlRuns.LoadOrStore(command.String(), sync.OnceValue(func() error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %v: %w, and printed:\n%s", errControlFailed, command, err, output)
		}
		return nil
	}))
	return failure, runControl.(func() error)()
}

func (d detector) buildCommand(ctx context.Context, binary testBinary, temporaryDirectory string) *exec.Cmd {
	runPattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(d.testName), "/", "$/^") + "$"
	testFlags := []string{"-test.paniconexit0", "-test.timeout=10m", "-test.failfast", "-test.run", runPattern}
	command := exec.CommandContext(ctx, binary.path, slices.Concat(testFlags, d.flags)...)
	command.Dir = filepath.Join(moduleRoot, "internal", d.packagePath)
	command.Env = append(command.Environ(), fmt.Sprintf("GOMAXPROCS=%d", min(runtime.GOMAXPROCS(0), maxProcessorCount)), "GOGC=400",
		"TMPDIR="+temporaryDirectory, fmt.Sprintf("%s=%d", switchVariable, binary.switchIndex))
	return command
}

// classifyOutput returns the part of output that reports the expected failure, or the reason why output shows no detection.
// Simulated disks report ENOSPC too, so that error is the machine's only for a path in temporaryDirectory.
func (d detector) classifyOutput(output []byte, temporaryDirectory string) (string, error) {
	fullDiskPattern := regexp.MustCompile(regexp.QuoteMeta(temporaryDirectory) + `.*(no space left on device|disk quota exceeded)`)
	failure := d.failurePattern.Find(output)
	switch {
	case resourceErrorPattern.Match(output) || fullDiskPattern.Match(output):
		return "", errResourceExhausted
	case failure != nil:
		return string(failure), nil
	}
	return "", errSurvived
}

func TestDetectorRequiresTestFailure(t *testing.T) {
	if !*shouldMutate {
		t.Skip("-mutate is not set")
	}
	builder := newBinaryBuilder(t)
	defer builder.compileSwitches(t)
	passingDetector := detectByTest("testing/memfs", "TestCrashDropsOnlyUnsyncedChanges")
	failingDetector := passingDetector
	failingDetector.flags, failingDetector.failurePattern = []string{"-undefined"}, regexp.MustCompile("flag provided but not defined")
	const constant, statement = "const sectorSize = 512", "if !keep() {" // Only the statement can be behind a switch.
	for _, testCase := range []struct {
		detector              detector
		original, replacement string
		expected              error
	}{
		{passingDetector, constant, "const sectorSize = undefined", errBuildFailed},
		{passingDetector, constant, "const sectorSize = 1 << 9", errSurvived},
		{failingDetector, constant, "const sectorSize = 1 << 9", errControlFailed},
		{passingDetector, statement, "if keep() == false {", errSurvived},
		{passingDetector, statement, "if true {", nil},
		{failingDetector, statement, "if true {", errControlFailed},
	} {
		t.Run(testCase.replacement, func(t *testing.T) {
			build := builder.addMutation(t, testCase.detector.packagePath, applyEdits(t, []edit{{"testing/memfs/file.go", testCase.original, testCase.replacement}}))
			t.Parallel()
			if _, err := testCase.detector.detectFailure(t, build); !errors.Is(err, testCase.expected) {
				t.Errorf("detectFailure = %v, expected %v", err, testCase.expected)
			}
		})
	}
}

func TestExhaustedResourceIsNoDetection(t *testing.T) {
	for message, expected := range map[string]error{
		"deleted with 5 proofs":                           nil,
		"write store/segment: no space left on device":    nil,
		"write /tmp/123/segment: no space left on device": errResourceExhausted,
		"open /tmp/123/segment: too many open files":      errResourceExhausted,
		"listen tcp: bind: address already in use":        errResourceExhausted,
	} {
		output := "--- FAIL: TestAudit (0.01s)\n    audit_test.go:1: " + message
		if _, err := detectByTest("protocol/prune", "TestAudit").classifyOutput([]byte(output), "/tmp/123"); !errors.Is(err, expected) {
			t.Errorf("classifyOutput(%q) = %v, expected %v", output, err, expected)
		}
	}
}
