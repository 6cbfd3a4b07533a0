// Package layers checks the import graph against the layers of docs/architecture.md.
package layers

import (
	"errors"
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	moduleRoot   = "../.."
	modulePrefix = "github.com/fenwick-commons/fenwick/"
)

// allowedImports lists, for each layer, the other layers that its non-test code may import.
var allowedImports = map[string][]string{
	"core":     {},
	"platform": {"core"},
	"rules":    {"core", "platform"},
	"storage":  {"core", "platform"},
	"peer":     {"core", "platform"},
	"protocol": {"core", "platform", "rules", "storage", "peer"},
	"server":   {"core", "platform", "rules", "storage", "peer", "protocol"},
	"client":   {"core"},
	"cli":      {"core", "platform", "rules", "storage", "peer", "protocol", "server", "client"},
	"lab":      {"core", "platform", "rules", "storage", "peer", "protocol", "server", "client", "cli"},
	"testing":  {"core", "platform", "rules", "storage", "peer", "protocol", "server", "client", "cli"},
}

// getLayer returns the layer of packagePath, which is relative to the module root.
func getLayer(packagePath string) string {
	layer, _, _ := strings.Cut(strings.TrimPrefix(packagePath, "internal/"), "/")
	return layer
}

// listImports returns the imports of each package under client/ and internal/, by its path relative to the module root.
func listImports(t *testing.T) map[string][]string {
	t.Helper()
	imports := map[string][]string{}
	for _, root := range []string{"client", "internal"} {
		err := fs.WalkDir(os.DirFS(moduleRoot), root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			parsed, err := build.ImportDir(filepath.Join(moduleRoot, path), 0)
			if _, hasNoSource := errors.AsType[*build.NoGoError](err); hasNoSource {
				return nil
			}
			imports[path] = parsed.Imports
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return imports
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	for packagePath, imports := range listImports(t) {
		layer := getLayer(packagePath)
		allowed, isLayer := allowedImports[layer]
		if !isLayer {
			t.Errorf("%s is in no layer", packagePath)
			continue
		}
		for _, importPath := range imports {
			imported, isInModule := strings.CutPrefix(importPath, modulePrefix)
			if isInModule && getLayer(imported) != layer && !slices.Contains(allowed, getLayer(imported)) {
				t.Errorf("%s imports %s, expected only the layers %v", packagePath, imported, allowed)
			}
		}
	}
}

func TestRulesImportNoIO(t *testing.T) {
	for packagePath, imports := range listImports(t) {
		if getLayer(packagePath) != "rules" {
			continue
		}
		for _, importPath := range imports {
			// sched has the type of an instant.
			isPlatform := strings.HasPrefix(importPath, modulePrefix+"internal/platform/") && !strings.HasSuffix(importPath, "/sched")
			if root, _, _ := strings.Cut(importPath, "/"); isPlatform || slices.Contains([]string{"net", "os", "syscall"}, root) {
				t.Errorf("%s imports %s, expected no package with I/O", packagePath, importPath)
			}
		}
	}
}

func TestCheckerSharesNoCodeWithTheProduct(t *testing.T) {
	imports, exists := listImports(t)["internal/testing/checker"]
	if !exists {
		t.Fatal("package internal/testing/checker does not exist")
	}
	for _, importPath := range imports {
		if strings.HasPrefix(importPath, modulePrefix) {
			t.Errorf("the history checker imports %s, expected no package of this module", importPath)
		}
	}
}
