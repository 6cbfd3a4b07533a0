package checker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
)

// checkLoggedGroups records an incident if `fenwick prune-log verify` rejects the logs of the stopped nodes together
// with their network logs. Faults destroy disks, so a missing part of a prune log is left to the check of P5.
func (h *harness) checkLoggedGroups(ctx context.Context, nodes []process) error {
	arguments := []string{"prune-log", "verify", "--json", "--network", filepath.Join(h.devnet.directory, "network.json")}
	for _, node := range nodes {
		networkLogs, _ := filepath.Glob(filepath.Join(node.DataDirectory, "network-log")) // Only a notary has one.
		arguments = append(append(arguments, filepath.Join(node.DataDirectory, logDirectoryName)), networkLogs...)
	}
	var report struct {
		DeletionCount      int64 `json:"deletion_count"`
		VerifiedGroupCount int64 `json:"verified_group_count"`
		Problems           []struct{ File, Reason string }
	}
	output, commandErr := runCommand(ctx, h.devnet.binary, arguments...)
	if err := json.Unmarshal(output, &report); err != nil {
		h.recordIncident(ctx, cmp.Or(commandErr, err))
	}
	for _, problem := range report.Problems {
		if !strings.Contains(problem.Reason, "has removed, shortened or forked its log") {
			h.recordIncident(ctx, fmt.Errorf("%s: %s", problem.File, problem.Reason))
		}
	}
	h.logger.Printf("the network logs verify the groups of %d of %d deletions", report.VerifiedGroupCount, report.DeletionCount)
	return ctx.Err()
}
