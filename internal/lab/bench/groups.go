package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

const (
	// notaryCount founders, the first of a devnet, are its notaries.
	notaryCount = 3
	// minVerifiedPercent applies to churn. The other benchmarks delete records before any checkpoint has spread.
	minVerifiedPercent = 99
)

// requestHeads lists the log of each of members as an auditor does, which makes it report its head, and then makes the
// notaries among them record those. A failure only leaves deletions unverified.
func requestHeads(ctx context.Context, network *identity.Network, members []*node) {
	notaries := slices.DeleteFunc(slices.Clone(members), func(current *node) bool {
		return !slices.ContainsFunc(network.Founders[:notaryCount], func(founder identity.Member) bool {
			return founder.Position() == current.position
		})
	})
	for _, nodes := range [][]*node{members, notaries} {
		_ = visitNodes(nodes, maxParallelCalls, func(_ int, current *node) error {
			_, err := current.client.ListMemberPruneLog(ctx, client.PruneLogAddress{Member: current.position})
			return err
		})
	}
}

// checkLoggedGroups reports the share of the deletions of the stopped nodes whose groups the network logs verify.
// It returns an error if they contradict one, or verify too few although a notary has kept one log throughout.
// Nodes that were killed earlier may have had no time to report. checkLog reports the other problems of a prune log.
func (s *session) checkLoggedGroups(ctx context.Context, network *identity.Network, nodes, killed []*node) error {
	var paths []string
	hasSteadyNotary := false
	for _, current := range nodes {
		for _, name := range []string{prunelog.Directory, networklog.Directory} {
			if files, _ := os.ReadDir(filepath.Join(current.dataDirectory, name)); len(files) > 0 {
				paths = append(paths, filepath.Join(current.dataDirectory, name))
				hasSteadyNotary = hasSteadyNotary || name == networklog.Directory && len(files) == 1 && !slices.Contains(killed, current)
			}
		}
	}
	report, err := prunelog.Verify(ctx, paths, prunelog.VerifyOptions{Network: network})
	if report.DeletionCount > 0 {
		s.report.Add("verified_group_percent", 100*float64(report.VerifiedGroupCount)/float64(report.DeletionCount))
	}
	if report.ContradictedGroupCount > 0 {
		return fmt.Errorf("the network logs contradict the groups of %d deletions: %w", report.ContradictedGroupCount, err)
	}
	if s.report.Benchmark != "churn" || !hasSteadyNotary {
		return nil
	}
	return checkVerifiedShare(report, killed)
}

// checkVerifiedShare returns an error if report verifies too few deletions, apart from those of killed.
func checkVerifiedShare(report prunelog.Report, killed []*node) error {
	dueCount := report.DeletionCount
	for _, batch := range report.UnverifiedBatches {
		if slices.ContainsFunc(killed, func(current *node) bool {
			return filepath.Dir(batch.File) == filepath.Join(current.dataDirectory, prunelog.Directory)
		}) {
			dueCount -= batch.DeletionCount
		}
	}
	if 100*report.VerifiedGroupCount < minVerifiedPercent*dueCount {
		return fmt.Errorf("the network logs verify %d of %d deletions, expected at least %d%%", report.VerifiedGroupCount, dueCount, minVerifiedPercent)
	}
	return nil
}
