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
	"flag"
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
	var builder *binaryBuilder
	if *shouldMutate {
		builder = newBinaryBuilder(t)
		defer builder.compileSwitches(t) // Each selected subtest has then reached t.Parallel, and none has continued.
	}
	for _, next := range mutations {
		t.Run(next.name, func(t *testing.T) {
			mutatedFiles := applyEdits(t, next.edits)
			var build buildFunction
			if *shouldMutate {
				build = builder.addMutation(t, next.detector.packagePath, mutatedFiles)
			}
			t.Parallel()
			requireSuccess(t, next.detector.checkTestExists())
			if *shouldMutate {
				failure, err := next.detector.detectFailure(t, build)
				requireSuccess(t, err)
				t.Log(failure)
			}
		})
	}
}

// applyEdits maps the absolute path of each edited file to its new content.
func applyEdits(t *testing.T, edits []edit) map[string]string {
	t.Helper()
	files := map[string]string{}
	for _, next := range edits {
		path := getSourcePath(t, next.file)
		if _, isEdited := files[path]; !isEdited {
			files[path] = readSource(t, path)
		}
		if count := strings.Count(files[path], next.original); count != 1 {
			t.Fatalf("the mutation no longer applies: %s has %d occurrences of %q, expected 1", next.file, count, next.original)
		}
		files[path] = strings.Replace(files[path], next.original, next.replacement, 1)
	}
	return files
}

// getSourcePath returns the absolute path of file, which is relative to internal/.
func getSourcePath(t *testing.T, file string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join(moduleRoot, "internal", file))
	requireSuccess(t, err)
	return path
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
