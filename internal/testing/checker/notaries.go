package checker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// notaryCount founders, the first of a devnet, are its notaries.
	notaryCount = 3
	// minVerifiedShare applies to the deletions during which a notary was reachable.
	minVerifiedShare = 0.99
	// holdDuration is the time in which a pruner syncs an outcome and gives its head to another member.
	holdDuration = time.Second
)

// GroupAudit is what `fenwick prune-log verify` has said about the groups of a run's deletions.
type GroupAudit struct {
	// End is when the nodes stopped. HasAllHeads reports that they had just been asked to report their heads.
	End         time.Time `json:"end"`
	HasAllHeads bool      `json:"has_all_heads"`
	// Nodes are those whose disks were given, and Notaries the notaries among them.
	Nodes         []Hash `json:"nodes"`
	Notaries      []Hash `json:"notaries"`
	VerifiedCount int    `json:"verified_count"`
	// Unverified has the nonces of the unverified audits, unless VerifiedCount is 0.
	Unverified []Hash `json:"unverified"`
}

// requestHeads fetches all logs as an auditor does, which makes the members report their heads. It ends by deadline,
// so that it does not extend the time that P6 allows.
func (h *harness) requestHeads(ctx context.Context, member process, deadline time.Time) (isFinished bool) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// The command also fails for each log that a fault has destroyed.
	_, _ = runCommand(ctx, h.devnet.binary, "prune-log", "fetch", "--all", "--gateway", member.Gateway, filepath.Join(h.directory, "fetched"))
	return ctx.Err() == nil
}

// checkLoggedGroups records audit, with the result of `fenwick prune-log verify` for the prune logs and the network logs
// of the stopped nodes. Each problem is an incident, apart from a log that a fault has destroyed.
func (h *harness) checkLoggedGroups(ctx context.Context, nodes []process, audit GroupAudit) error {
	arguments := []string{"prune-log", "verify", "--json", "--network", filepath.Join(h.devnet.directory, "network.json")}
	for _, node := range nodes {
		networkLogs, _ := filepath.Glob(filepath.Join(node.DataDirectory, "network-log")) // Only a notary has one.
		arguments = append(append(arguments, filepath.Join(node.DataDirectory, logDirectoryName)), networkLogs...)
		if audit.Nodes = append(audit.Nodes, node.Position); h.pool.notaries[node.Position] {
			audit.Notaries = append(audit.Notaries, node.Position)
		}
	}
	var report struct {
		DeletionCount      int                    `json:"deletion_count"`
		VerifiedGroupCount int                    `json:"verified_group_count"`
		UnverifiedBatches  []struct{ Nonce Hash } `json:"unverified_batches"`
		Problems           []struct{ File, Reason string }
	}
	output, commandErr := runCommand(ctx, h.devnet.binary, arguments...)
	if err := json.Unmarshal(output, &report); err != nil {
		h.recordIncident(ctx, cmp.Or(commandErr, err))
	}
	for _, problem := range report.Problems {
		if !h.isExcused(problem.Reason, audit.Nodes) {
			h.recordIncident(ctx, fmt.Errorf("%s: %s", problem.File, problem.Reason))
		}
	}
	audit.VerifiedCount = report.VerifiedGroupCount
	for _, batch := range report.UnverifiedBatches {
		audit.Unverified = append(audit.Unverified, batch.Nonce)
	}
	h.recorder.appendEvent(event{GroupAudit: &audit})
	h.logger.Printf("the network logs verify the groups of %d of %d deletions", report.VerifiedGroupCount, report.DeletionCount)
	return ctx.Err()
}

// isExcused reports whether reason is the lack of a log of a node that has lost its disk, or is not among given.
func (h *harness) isExcused(reason string, given []Hash) bool {
	words := strings.Fields(reason)
	isAboutLoss := strings.Contains(reason, "has removed, shortened or forked its log") || strings.Contains(reason, "has withheld a network log")
	var position Hash
	if !isAboutLoss || position.UnmarshalText([]byte(words[1])) != nil {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Contains(h.replacedDisks, position) || !slices.Contains(given, position)
}

// checkVerifiedShare requires that nearly all of audits are verified if a notary was reachable (P5).
func (j *judge) checkVerifiedShare(audits []*Audit) {
	result := j.history.GroupAudit
	if result == nil {
		return
	}
	isUnverified := makeSet(result.Unverified)
	var reachableCount, otherCount, unverifiedCount, interruptedCount int
	var example *Audit
	for _, audit := range audits {
		count := 0
		for index := range audit.Keys {
			if audit.Deleted != nil && audit.Deleted.hasBit(index) {
				count++
			}
		}
		if count == 0 || !j.hadReachableNotary(audit, result) {
			if otherCount += count; result.VerifiedCount == 0 || isUnverified[audit.Nonce] {
				interruptedCount += count
			}
			continue
		}
		reachableCount += count
		if result.VerifiedCount == 0 || isUnverified[audit.Nonce] {
			unverifiedCount, example = unverifiedCount+count, audit
		}
	}
	verifiedCount := reachableCount - unverifiedCount
	j.report.addNote("groups: %d of %d deletions with a reachable notary are verified; of %d at a fault of the pruner or the notaries, %d are unverified (a known issue)",
		verifiedCount, reachableCount, otherCount, interruptedCount)
	if reachableCount > 0 && j.report.countCheck(promiseLoggedDeletion, float64(verifiedCount) < minVerifiedShare*float64(reachableCount)) {
		j.report.addViolation(promiseLoggedDeletion, "%d of %d deletions with a reachable notary are unverified, such as those of %s at %s (%s)",
			unverifiedCount, reachableCount, j.getName(example.Pruner), example.getInterval(), example.Location)
	}
}

// hadReachableNotary reports whether, while a checkpoint spread to the provers and the head was reported, some notary was voting
// at each moment. Those notaries must have had no fault other than a clean stop, and they and the pruner of audit must have kept their logs.
// The pruner may crash or pause from holdDuration after its decision.
func (j *judge) hadReachableNotary(audit *Audit, result *GroupAudit) bool {
	timeout := j.header.getDepartureTimeout()
	window := audit.getInterval().widen(timeout, 2*timeout)
	isCutShort := window.End.After(result.End)
	if isCutShort {
		if !result.HasAllHeads {
			return false
		}
		window.End = result.End.Add(-maxSampleGap)
	}
	isIntact := func(node Hash, during Interval) bool {
		return slices.Contains(result.Nodes, node) && !j.hasFault(node, during, EffectPaused, EffectDegraded, EffectDiskFailed) &&
			!slices.ContainsFunc(j.faults[node], func(fault Fault) bool {
				isCrash := fault.Effect == EffectStopped && fault.Kind != kindCleanRestart && fault.overlaps(during)
				// The first release kept no network log.
				return isCrash || (replacesDisk(fault.Kind) || fault.Kind == kindUpgrade) && fault.End.After(during.Start)
			})
	}
	var spans []Interval
	for _, notary := range result.Notaries {
		if isIntact(notary, window) && !j.hasFault(notary, window, EffectFull, EffectDeparted) &&
			!j.isSeparated(notary, audit.Pruner, func(fault Fault) bool { return fault.overlaps(window) }) {
			spans = append(spans, j.voting[notary]...)
		}
	}
	isHeld := !isCutShort && isIntact(audit.Pruner, audit.getInterval().widen(0, holdDuration))
	return (isHeld || isIntact(audit.Pruner, Interval{audit.ChallengedAt, window.End})) && isCoveredBy(window, spans)
}

// isCoveredBy reports whether each moment of window is in one of spans, which it sorts.
func isCoveredBy(window Interval, spans []Interval) bool {
	slices.SortFunc(spans, func(a, b Interval) int { return a.Start.Compare(b.Start) })
	for _, span := range spans {
		if span.contains(window) {
			return true
		}
		if !span.Start.After(window.Start) && span.End.After(window.Start) {
			window.Start = span.End
		}
	}
	return false
}

// replacesDisk reports whether a fault of kind can give its nodes an empty or an old disk.
func replacesDisk(kind string) bool {
	return kind == "wipe" || kind == "rollback" || kind == "pause-pruner"
}
