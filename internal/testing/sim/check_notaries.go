package sim

import (
	"context"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// verifyAllLogs audits the network logs and the prune logs on the durable disks, except disks with a damaged prune log.
func (s *simulation) verifyAllLogs() prunelog.Report {
	var disks []vfs.FS
	for _, m := range s.members {
		if !m.disk.hasDamagedLog {
			disks = append(disks, m.disk.fs.CloneDurable())
		}
	}
	report, err := prunelog.VerifyNetworkFS(context.Background(), disks, prunelog.VerifyOptions{Network: s.networkFile})
	if err != nil && len(report.Problems) == 0 {
		s.fail(CheckNoAccusation, "verify the logs of all members: %v", err)
	}
	return report
}

// checkAccusations checks that the notaries contradict no deletion, and name only members that have lost a part of a log.
func (s *simulation) checkAccusations() prunelog.Report {
	s.inspectSyncedDisks()
	if s.counts["deletions"] == 0 {
		return prunelog.Report{}
	}
	report := s.verifyAllLogs()
	for _, problem := range report.Problems {
		excused := s.selectMembers(func(m *member) bool {
			position := m.certificate.Position.String()
			return strings.HasPrefix(problem.Reason, "node "+position) && hasLostOutcomes(m) ||
				strings.HasPrefix(problem.Reason, "notary "+position+" has withheld") && (m.disk.isReplaced || m.disk.hasDamagedLog)
		})
		if len(excused) == 0 {
			s.fail(CheckNoAccusation, "%v", problem)
		}
	}
	return report
}

// scheduleAccusationChecks repeats checkAccusations while the faults of current last, and so also behind partitions.
func (s *simulation) scheduleAccusationChecks(current *round) {
	s.scheduler.After(s.networkFile.DepartureTimeout(), func() {
		if !current.isHealed {
			s.checkAccusations()
			s.scheduleAccusationChecks(current)
		}
	})
}

// hasLostOutcomes reports whether m's log is damaged, or lacks a confirmed batch that was once durable.
func hasLostOutcomes(m *member) bool {
	confirmed := map[proof.Nonce]bool{}
	err := prunelog.ReadDeletionsFS(m.disk.fs.CloneDurable(), func(deletion prunelog.Deletion) error {
		if deletion.Confirmed {
			confirmed[deletion.Nonce] = true
		}
		return nil
	})
	return err != nil || m.disk.hasDamagedLog || len(confirmed) < len(m.confirmedNonces)
}

// checkFinalAccusations ends a scenario. In some runs it first waits until the notaries have every head and could contradict
// every deletion, which takes longer than most scenarios.
func (s *simulation) checkFinalAccusations() {
	if !s.drawChance(0.25) {
		s.checkAccusations()
		return
	}
	s.sleep(s.networkFile.DepartureTimeout() * 5 / 2)
	report := s.checkAccusations()
	s.counts["verified groups"] += int(report.VerifiedGroupCount)
	s.counts["unverified groups"] += int(report.UnverifiedGroupCount)
}
