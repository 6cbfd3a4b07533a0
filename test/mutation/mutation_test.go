// Package mutation shows that the tests can fail. Each mutation breaks one safety or liveness rule in a copy of the source,
// which is compiled with go test -overlay, so the product has no switch for any of them.
// Each area registers its mutations in a file of its own, and each mutation names the detector that must catch it.
// The detector must also pass without the mutation.
//
//	go test ./test/mutation                                     # checks that each mutation applies and that its test exists
//	go test ./test/mutation -v -mutate                          # runs every detector
//	go test ./test/mutation -v -mutate -run TestMutations/prune # runs the detectors of one area
package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const moduleRoot = "../.."

var shouldMutate = flag.Bool("mutate", false, "run the detector of each mutation, instead of only checking that it applies")

// edit replaces the only occurrence of original in file, which is relative to internal/.
type edit struct{ file, original, replacement string }

type mutation struct {
	name     string
	detector detector
	edits    []edit
}

var mutations []mutation

// registerMutations adds the mutations of area. Each file calls it from its init function.
func registerMutations(area string, added []mutation) {
	for _, next := range added {
		next.name = area + "/" + next.name
		mutations = append(mutations, next)
	}
}

func TestMutations(t *testing.T) {
	var caches *buildCachePool
	if *shouldMutate {
		caches = newBuildCachePool(t)
	}
	for _, next := range mutations {
		t.Run(next.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, next.edits)
			if err := next.detector.checkTestExists(); err != nil {
				t.Fatal(err)
			}
			if !*shouldMutate {
				return
			}
			failure, err := next.detector.detectFailure(t, overlayPath, caches.acquireCache(t))
			if err != nil {
				t.Fatal(err)
			}
			t.Log(failure)
		})
	}
}

// writeOverlay writes the edited files to a temporary directory, and returns the path of their overlay file.
func writeOverlay(t *testing.T, edits []edit) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	for _, next := range edits {
		originalPath, err := filepath.Abs(filepath.Join(moduleRoot, "internal", next.file))
		requireSuccess(t, err)
		inputPath := originalPath
		if editedPath, isEdited := replacements[originalPath]; isEdited {
			inputPath = editedPath
		}
		content, err := os.ReadFile(inputPath)
		requireSuccess(t, err)
		if count := strings.Count(string(content), next.original); count != 1 {
			t.Fatalf("the mutation no longer applies: %s has %d occurrences of %q, expected 1", next.file, count, next.original)
		}
		replacements[originalPath] = filepath.Join(directory, strings.ReplaceAll(next.file, "/", "_"))
		requireSuccess(t, os.WriteFile(replacements[originalPath], []byte(strings.Replace(string(content), next.original, next.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	requireSuccess(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	requireSuccess(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
