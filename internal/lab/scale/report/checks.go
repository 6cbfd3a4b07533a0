package report

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// reportChecks reports the preload, and the checks after the last run. files ascend by time.
func (r *reporter) reportChecks(files []*results.File) {
	// A check counts only if no record was uploaded after it on that host.
	loadedAt := map[string]time.Time{}
	for _, file := range files {
		if file.Command == results.CommandPreload || file.Command == results.CommandRun {
			loadedAt[file.Host] = file.CreatedAt
		}
	}
	if len(loadedAt) == 0 {
		return
	}
	r.printLine("\n## Records")
	r.printHeader("Step", "Hosts", "Slowest, s", "Result")
	if slices.ContainsFunc(files, func(file *results.File) bool { return file.Preload.RecordCount > 0 }) {
		outcomes, counts := r.collectOutcomes(files, results.CommandPreload, nil)
		r.printStep("Preload", outcomes, "%d records", counts[results.RecordCount])
	}
	outcomes, counts := r.collectOutcomes(files, results.CommandVerify, loadedAt)
	r.printStep("Read back", outcomes, "%d saved records, with %d retries", counts[results.RecordCount], counts[results.RetryCount])
	if expected := countSavedRecords(files); len(outcomes) == len(r.Roster.Hosts) && counts[results.RecordCount] < expected {
		r.addViolation("only %d records were read back, expected at least %d", counts[results.RecordCount], expected)
	}
	outcomes, counts = r.collectOutcomes(files, results.CommandAudit, loadedAt)
	r.printStep("Prune logs", outcomes, "%d deletions; %d earlier copies are held or logged, on %d running nodes",
		counts[results.DeletionCount], counts[results.TrackedCopyCount], counts[results.NodeCount])
	if len(outcomes) < len(r.Roster.Hosts) {
		return
	}
	hasLoadedRun := slices.ContainsFunc(files, func(file *results.File) bool {
		return file.Command == results.CommandRun && file.Preload.RecordCount > 0
	})
	if hasLoadedRun && counts[results.TrackedCopyCount] == 0 {
		r.addViolation("no run has listed its nodes' copies before its start, so the audit could not miss a log entry")
	}
	level, recordCount, scarceCount, excessCount := countReplicas(outcomes)
	r.printStep("Replicas", outcomes, "1 key in %d: of %d saved records, %d have under %d copies, and %d more", 1<<level, recordCount, scarceCount, quorum.GroupSize, excessCount)
	if scarceCount > 0 {
		r.addViolation("%d of %d sampled records lack a replica at the end", scarceCount, recordCount)
	}
	if excessCount > 0 {
		r.addViolation("%d of %d sampled records have a surplus copy at the end", excessCount, recordCount)
	}
}

// countSavedRecords returns the preloaded records, and the uploads of the processes that have finished. A power loss can drop the keys of the others.
func countSavedRecords(files []*results.File) (count int64) {
	for _, file := range files {
		for _, interval := range file.Intervals {
			for _, part := range interval.Requests {
				if part.Kind == results.KindUpload && file.Outcome != nil {
					count += part.Latencies.WithoutFailures().CountRequests()
				}
			}
		}
	}
	return count + int64(files[len(files)-1].Preload.RecordCount)
}

func (r *reporter) printStep(name string, outcomes []*results.Outcome, format string, arguments ...any) {
	var slowest int64
	for _, outcome := range outcomes {
		slowest = max(slowest, outcome.Counts[results.Milliseconds])
	}
	r.printLine("| %s | %d | %s | "+format+" |", append([]any{name, len(outcomes), formatNumbers(float64(slowest) / 1000)}, arguments...)...)
}

// collectOutcomes returns each host's last outcome of command after its time in notBefore, and the sums of their counts.
// Only the last is judged, because a command that has timed out may be repeated, but a wrong answer in any attempt is final.
func (r *reporter) collectOutcomes(files []*results.File, command results.Command, notBefore map[string]time.Time) (outcomes []*results.Outcome, counts map[string]int64) {
	latest, counts := map[string]*results.Outcome{}, map[string]int64{}
	for _, file := range files {
		if file.Command != command || file.Outcome == nil {
			continue
		} else if file.Outcome.HasWrongAnswer {
			r.addViolation("%s on %s got a wrong answer: %v", command, file.Host, file.Outcome.Violations)
		}
		if file.CreatedAt.After(notBefore[file.Host]) {
			latest[file.Host] = file.Outcome
		}
	}
	var missing []string
	for _, host := range r.Roster.Hosts {
		outcome := latest[host]
		if outcome == nil {
			missing = append(missing, host)
			continue
		}
		for name, count := range outcome.Counts {
			counts[name] += count
		}
		if outcomes = append(outcomes, outcome); len(outcome.Violations) > 0 && !outcome.HasWrongAnswer {
			r.addViolation("%s on %s: %v", command, host, outcome.Violations[0])
		}
	}
	if len(missing) > 0 {
		r.addViolation(`there is no current result of "scale %s" from %s`, command, describeHosts(missing))
	}
	return outcomes, counts
}

// countReplicas returns the common level of the audits' samples, the saved records in it, and those with too few and too many copies.
func countReplicas(audits []*results.Outcome) (level, recordCount, scarceCount, excessCount int) {
	var saved, held results.KeySample
	for _, audit := range audits {
		level = max(level, audit.Saved.Level, audit.Held.Level)
		saved.IDs, held.IDs = append(saved.IDs, audit.Saved.IDs...), append(held.IDs, audit.Held.IDs...)
	}
	saved.RaiseLevel(level)
	copyCounts := map[uint64]int{}
	for _, id := range held.IDs {
		copyCounts[id]++
	}
	for _, id := range saved.IDs {
		if copyCounts[id] < quorum.GroupSize {
			scarceCount++
		} else if copyCounts[id] > quorum.GroupSize {
			excessCount++
		}
	}
	return level, len(saved.IDs), scarceCount, excessCount
}
