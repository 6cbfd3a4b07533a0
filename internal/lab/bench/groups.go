package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// checkLoggedGroups reports the share of the deletions of the stopped nodes whose groups the network logs verify.
// It returns an error if they contradict one. checkLog reports the other problems of a prune log.
func (s *session) checkLoggedGroups(ctx context.Context, network *identity.Network, nodes []*node) error {
	var paths []string
	for _, current := range nodes {
		for _, name := range []string{prunelog.Directory, networklog.Directory} {
			if files, _ := os.ReadDir(filepath.Join(current.dataDirectory, name)); len(files) > 0 {
				paths = append(paths, filepath.Join(current.dataDirectory, name))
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
	return nil
}
