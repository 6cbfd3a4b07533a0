// Package mutation shows that the simulator's checks can fail. Each mutation breaks one safety or liveness rule in a
// copy of the source, which is compiled with go test -overlay, so the product has no switch for any of them.
//
//	go test ./test/mutation -v -mutate
package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/sim"
)

const moduleRoot = "../.."

var shouldMutate = flag.Bool("mutate", false, "run the simulator on each mutation, instead of only checking that it applies")

// edit replaces the only occurrence of original in a file below internal/.
type edit struct{ file, original, replacement string }

var mutations = []struct {
	name     string
	expected sim.Check
	edits    []edit
}{
	{"no fsync before a receipt", sim.CheckDurableReceipt, []edit{
		{"store/writer.go", "err = w.disk.sync(w.file)", "err = nil"},
	}},
	{"write quorum 4", sim.CheckWriteQuorum, []edit{
		{"quorum/quorum.go", "Write = 5", "Write = 4"},
	}},
	{"proof quorum 5", sim.CheckProofQuorum, []edit{
		{"quorum/quorum.go", "Proof = 6", "Proof = 5"},
	}},
	// A digest of the bytes cannot be computed from the index, so the pruner is mutated to accept a digest of the key.
	{"proofs answered from the index", sim.CheckPossession, []edit{
		{"prune/prover.go", "held, digests = s.computeDigests(request.Nonce, request.Keys, yielder)", `
			held, digests = proof.NewBitmap(len(request.Keys)), make([]proof.Digest, len(request.Keys))
			for index, key := range request.Keys {
				if s.Store.Has(key) {
					held.Set(index)
					digests[index] = proof.NewDigester(request.Nonce).Compute(key[:])
				}
			}`},
		{"prune/prover.go", "digests[indexes[position]] = digest", "_, digests[indexes[position]] = digest, proof.NewDigester(nonce).Compute(keys[indexes[position]][:])"},
	}},
	{"no exclusion rule", sim.CheckExclusion, []edit{
		{"prune/guard.go", "entry.canceled.Set(index)", "_ = index"},
	}},
	{"no proof expiry", sim.CheckProofAge, []edit{
		{"prune/audit.go", "age >= s.Network.ProofLifetime()", "false"},
	}},
	{"no catch-up", sim.CheckCatchUp, []edit{
		{"membership/standing.go", "= true, nil, nil", "= false, standing.Responsibility, standing.Responsibility"},
	}},
	{"deletion before the log", sim.CheckLoggedFirst, []edit{
		{"prune/audit.go", "err := reservation.AppendIntent(intent); err != nil", "err := error(nil); err != nil"},
		{"prune/audit.go", "err := reservation.AppendOutcome(", `if removal != nil {
				_ = removal.Commit()
			}
			_ = reservation.AppendIntent(intent)
			err := reservation.AppendOutcome(`},
	}},
	{"pruning switched off", sim.CheckConvergence, []edit{
		{"node/node.go", "n.prune.Start()", ""},
	}},
}

var violationPattern = regexp.MustCompile(`seed \d+: check ([a-z-]+) failed.*`)

func TestMutations(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, mutation.edits)
			if !*shouldMutate {
				return
			}
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-count=1", "-run", "TestSeeds",
				"./internal/sim", "-sim.count", "1000", "-sim.failures", "1")
			command.Dir = moduleRoot
			output, err := command.CombinedOutput()
			for _, match := range violationPattern.FindAllStringSubmatch(string(output), -1) {
				if sim.Check(match[1]) == mutation.expected {
					t.Log(match[0])
					return
				}
			}
			t.Errorf("check %s did not catch the mutation; go test returned %v and printed:\n%s", mutation.expected, err, output)
		})
	}
}

// writeOverlay writes the edited files to a temporary directory, and returns the path of their overlay file.
func writeOverlay(t *testing.T, edits []edit) string {
	t.Helper()
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory, replacements := t.TempDir(), map[string]string{}
	for _, next := range edits {
		originalPath, err := filepath.Abs(filepath.Join(moduleRoot, "internal", next.file))
		requireSuccess(err)
		inputPath := originalPath
		if editedPath, isEdited := replacements[originalPath]; isEdited {
			inputPath = editedPath
		}
		content, err := os.ReadFile(inputPath)
		requireSuccess(err)
		if count := strings.Count(string(content), next.original); count != 1 {
			t.Fatalf("the mutation no longer applies: %s has %d occurrences of %q, expected 1", next.file, count, next.original)
		}
		replacements[originalPath] = filepath.Join(directory, strings.ReplaceAll(next.file, "/", "_"))
		requireSuccess(os.WriteFile(replacements[originalPath], []byte(strings.Replace(string(content), next.original, next.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	requireSuccess(err)
	overlayPath := filepath.Join(directory, "overlay.json")
	requireSuccess(os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
