package mutation

import (
	"flag"
	"os/exec"
	"path/filepath"
	"testing"
)

var controlDirectory = flag.String("control-dir", "", "absolute path of the directory into which TestControls builds fenwick-NAME for each control")

// controls each bring back a known failure, to show that a benchmark can see it. See journal/decisions/controls.md.
var controls = map[string][]edit{
	// One audit runs at a time, and waits up to 30 s for every member.
	"serial-audits": {
		{"protocol/prune/scheduler.go", "s.countSurveyed() < maxAuditCount", "s.runningCount < 1"},
		{"protocol/prune/survey.go", "s.Client.GetHealth(member).IsStalled", "false"},
		{"protocol/prune/service.go", "s.Network.ProofLifetime() * 7 / 8", "30 * time.Second"},
		{"protocol/prune/audit.go", "r.collectProofs()", "r.challengedCount = quorum.GroupSize\nr.collectProofs()"},
		{"protocol/prune/round.go", "len(proofs) >= quorum.Proof", "len(proofs) >= quorum.GroupSize"},
		{"protocol/prune/round.go", "stateReplied }) >= quorum.Proof", "stateReplied }) >= quorum.GroupSize"},
		{"protocol/prune/round.go", "possibleCount < quorum.Proof", "possibleCount < 0"},
	},
	// Every attempt starts at the lowest key.
	"fixed-order": {
		{"protocol/prune/scheduler.go", "candidates, timeout := s.cells,", "candidates, timeout := s.cells[:min(len(s.cells), 1)],"},
		{"protocol/prune/scheduler.go", "state.remainder[0].First =", "_ ="},
		{"protocol/prune/scheduler.go", "s.service.failedAuditCount.Add(1)", "s.service.failedAuditCount.Add(1)\nstate.remainder = nil"},
	},
}

// TestControls checks that each control applies and, with -mutate, that it compiles.
func TestControls(t *testing.T) {
	for name, edits := range controls {
		t.Run(name, func(t *testing.T) {
			arguments := []string{"build", "-overlay", writeOverlay(t, applyEdits(t, edits))}
			switch {
			case *controlDirectory != "":
				arguments = append(arguments, "-o", filepath.Join(*controlDirectory, "fenwick-"+name), "./cmd/fenwick")
			case *shouldMutate:
				arguments = append(arguments, "./internal/protocol/prune")
			default:
				return
			}
			command := exec.CommandContext(t.Context(), "go", arguments...)
			command.Dir = moduleRoot
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
		})
	}
}
