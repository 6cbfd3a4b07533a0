package mutation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/sim"
)

// maxProcessorCount limits GOMAXPROCS of each detector, because as many detectors run at once as there are processors.
const maxProcessorCount = 4

var (
	errBuildFailed = errors.New("the mutated source does not compile")
	errSurvived    = errors.New("the mutation survived")
)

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
	return detector{"testing/sim", "TestSeeds", flags, regexp.MustCompile(`seed \d+: check ` + string(check) + ` failed.*`)}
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

// detectFailure runs the test with the overlay file at overlayPath, and returns the output that reports the expected failure.
func (d detector) detectFailure(ctx context.Context, overlayPath string) (string, error) {
	runPattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(d.testName), "/", "$/^") + "$"
	arguments := []string{"test", "-overlay", overlayPath, "-vet=off", "-count=1", "-failfast", "-run", runPattern, "./" + path.Join("internal", d.packagePath)}
	command := exec.CommandContext(ctx, "go", append(arguments, d.flags...)...)
	command.Dir = moduleRoot
	command.Env = append(command.Environ(), fmt.Sprintf("GOMAXPROCS=%d", min(runtime.GOMAXPROCS(0), maxProcessorCount)), "GOGC=400")
	output, err := command.CombinedOutput()
	if failure := d.failurePattern.Find(output); failure != nil {
		return string(failure), nil
	}
	cause := errSurvived
	if bytes.Contains(output, []byte("[build failed]")) || bytes.Contains(output, []byte("[setup failed]")) {
		cause = errBuildFailed
	}
	return "", errors.Join(fmt.Errorf("%w: expected output that matches %q from %v, which printed:\n%s", cause, d.failurePattern, command, output), err)
}

func TestDetectorRequiresTestFailure(t *testing.T) {
	if !*shouldMutate {
		t.Skip("-mutate is not set")
	}
	for replacement, expected := range map[string]error{"const sectorSize = undefined": errBuildFailed, "const sectorSize = 1 << 9": errSurvived} {
		overlayPath := writeOverlay(t, []edit{{"testing/memfs/file.go", "const sectorSize = 512", replacement}})
		if _, err := detectByTest("testing/memfs", "TestCrashDropsOnlyUnsyncedChanges").detectFailure(t.Context(), overlayPath); !errors.Is(err, expected) {
			t.Errorf("detectFailure with %q = %v, expected %v", replacement, err, expected)
		}
	}
}
