package mutation

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
)

// testBinary is the compiled test of a package, and the index of the mutation to select in it.
type testBinary struct {
	path        string
	switchIndex int
}

// binaryBuilder builds the test binaries of mutations. Those in switches share one binary for each detector's package.
type binaryBuilder struct {
	caches   *buildCachePool
	switches switchSet
	// sharedBuilds maps each detector's package to a function that builds its shared binary once.
	sharedBuilds map[string]func() (string, error)
}

// buildFunction returns the binary with a mutation, and the binary for the control run.
type buildFunction func(*testing.T) (mutated, control testBinary, err error)

func newBinaryBuilder(t *testing.T) *binaryBuilder {
	return &binaryBuilder{caches: newBuildCachePool(t), sharedBuilds: map[string]func() (string, error){}}
}

// addMutation must precede compileSwitches, and the function that it returns must follow it.
func (b *binaryBuilder) addMutation(t *testing.T, packagePath string, mutatedFiles map[string]string) buildFunction {
	t.Helper()
	switchIndex := b.switches.addMutation(t, mutatedFiles)
	b.sharedBuilds[packagePath] = nil
	return func(t *testing.T) (mutated, control testBinary, err error) {
		control.path, err = b.sharedBuilds[packagePath]()
		mutated = testBinary{control.path, switchIndex}
		if err == nil && switchIndex == 0 {
			mutated.path = filepath.Join(t.TempDir(), "mutated.test")
			err = buildBinary(t.Context(), b.caches.acquireCache(t), writeOverlay(t, mutatedFiles), packagePath, mutated.path)
		}
		return mutated, control, err
	}
}

// compileSwitches compiles the packages of all shared binaries in one command, so that none is compiled twice. Each is linked on demand.
func (b *binaryBuilder) compileSwitches(t *testing.T) {
	t.Helper()
	cacheDirectory, overlayPath := b.caches.acquireCache(t), writeOverlay(t, b.switches.renderFiles(t))
	arguments := []string{"list", "-export", "-test", "-overlay", overlayPath}
	for packagePath := range b.sharedBuilds {
		arguments = append(arguments, getPackagePattern(packagePath))
		binaryPath := filepath.Join(t.TempDir(), "shared.test")
		b.sharedBuilds[packagePath] = sync.OnceValues(func() (string, error) {
			return binaryPath, buildBinary(t.Context(), cacheDirectory, overlayPath, packagePath, binaryPath)
		})
	}
	if err := runGoCommand(t.Context(), cacheDirectory, arguments...); err != nil {
		t.Error(err)
	}
}

func getPackagePattern(packagePath string) string { return "./" + path.Join("internal", packagePath) }

func buildBinary(ctx context.Context, cacheDirectory, overlayPath, packagePath, binaryPath string) error {
	return runGoCommand(ctx, cacheDirectory, "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlayPath, "-o", binaryPath, getPackagePattern(packagePath))
}

func runGoCommand(ctx context.Context, cacheDirectory string, arguments ...string) error {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir = moduleRoot
	command.Env = append(command.Environ(), "GOGC=400", "GOCACHE="+cacheDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %v: %w, and printed:\n%s", errBuildFailed, command, err, output)
	}
	return nil
}

// writeOverlay writes files, which maps paths to contents, to a temporary directory, and returns the path of their overlay file.
func writeOverlay(t *testing.T, files map[string]string) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	for originalPath, content := range files {
		replacements[originalPath] = filepath.Join(directory, strconv.Itoa(len(replacements))+"_"+filepath.Base(originalPath))
		requireSuccess(t, os.WriteFile(replacements[originalPath], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	requireSuccess(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	requireSuccess(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
