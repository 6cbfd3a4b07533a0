package prunelog

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// recentAge is the time before the end of the network logs for which a present member must give all its files.
const recentAge = 25 * 24 * time.Hour

// prunerSummary has the files of one member, and those of its recorded heads that they lack and that decide its verdict.
type prunerSummary struct {
	position placement.Position
	files    []*fileSummary
	// latestEarlier is the latest missing head up to the start of the files, and expiredCount the greatest such count.
	latestEarlier missingHead
	expiredCount  int64
	// lowestLater and highestLater are the other missing heads with the least and the greatest count.
	lowestLater, highestLater missingHead
}

// missingHead is a head that the network log logName has recorded at date. The zero value stands for none.
type missingHead struct {
	count   int64
	date    time.Time
	logName string
}

// getCounts returns the deletion counts at the start and at the end of the files.
func (p *prunerSummary) getCounts() (first, last int64) {
	if len(p.files) == 0 {
		return 0, 0
	}
	return p.files[0].header.deletionCount, p.files[len(p.files)-1].lastCount
}

func (p *prunerSummary) addMissingHead(head missingHead) {
	if first, _ := p.getCounts(); head.count <= first {
		p.expiredCount = max(p.expiredCount, head.count)
		if head.date.After(p.latestEarlier.date) {
			p.latestEarlier = head
		}
		return
	}
	if p.lowestLater.count == 0 || head.count < p.lowestLater.count {
		p.lowestLater = head
	}
	if head.count > p.highestLater.count {
		p.highestLater = head
	}
}

// findWithheld returns a problem if the files lack something that has neither expired before recentDate nor gone with
// a departed member.
func (p *prunerSummary) findWithheld(isPresent bool, recentDate time.Time) (_ Problem, isWithheld bool) {
	first, last := p.getCounts()
	describe := func(file, format string, arguments ...any) (Problem, bool) {
		prefix := fmt.Sprintf("node %s has removed, shortened or forked its log: ", p.position)
		return Problem{File: file, Reason: prefix + fmt.Sprintf(format, arguments...)}, true
	}
	switch {
	case p.lowestLater.count > 0 && (isPresent || p.lowestLater.count < last):
		return describe(p.lowestLater.logName, "it reported a head with %d deletions, which is not in the given files with %d",
			p.lowestLater.count, last)
	case isPresent && !p.latestEarlier.date.Before(recentDate):
		return describe(p.latestEarlier.logName, "it reported a head with %d deletions on %s, and its given files start after %d",
			p.latestEarlier.count, p.latestEarlier.date.UTC().Format(time.DateOnly), first)
	case isPresent && first > 0 && !p.files[0].createdAt.Before(recentDate):
		return describe(p.files[0].name, "its given files start on %s, after %d deletions, too recently for those to have expired",
			p.files[0].createdAt.Format(time.DateOnly), first)
	}
	return Problem{}, false
}

// checkWithholding reports the members and the notaries that withhold a log, and counts the deletions that are lost.
func (n *notarization) checkWithholding() {
	recentDate := n.last.GetEndDate().Add(-recentAge)
	for _, position := range slices.SortedFunc(maps.Keys(n.pruners), placement.Position.Compare) {
		pruner := n.pruners[position]
		if problem, isWithheld := pruner.findWithheld(n.isPresent[position], recentDate); isWithheld {
			n.problems.add(problem)
			continue
		}
		n.notices.add(NoticeExpiredHead, pruner.latestEarlier.logName, 0, int(pruner.expiredCount))
		if _, last := pruner.getCounts(); pruner.highestLater.count > last {
			lostCount := pruner.highestLater.count - last
			n.notices.add(NoticeLostLog, pruner.highestLater.logName, 0, int(lostCount))
			n.report.LostLogs = append(n.report.LostLogs, LostLog{Pruner: position, DeletionCount: lostCount})
			n.report.LostDeletionCount += lostCount
		}
	}
	n.checkWitnessed(recentDate)
}

// checkWitnessed reports each notary that has forked or withheld a log of which another log has a checkpoint.
func (n *notarization) checkWitnessed(recentDate time.Time) {
	isReported := map[placement.Position]bool{}
	for _, witness := range slices.SortedFunc(maps.Values(n.outlines), func(a, b namedOutline) int {
		return networklog.CompareEnds(a.Outline, b.Outline)
	}) {
		for _, witnessed := range witness.Witnessed {
			checkpoint := witnessed.Checkpoint
			log, isGiven := n.outlines[checkpoint.Log]
			if isGiven {
				n.checkFork(log, checkpoint, witness.name)
			}
			isRequired := n.isPresent[witnessed.Notary] && witness.IsSettled(witnessed.Time) &&
				!witness.ToDate(witnessed.Time).Before(recentDate) && !identity.IsNotaryRevoked(n.options.Network, checkpoint.Log.Notary)
			if isRequired && (!isGiven || !log.HasCheckpoint(checkpoint)) && !isReported[witnessed.Notary] {
				isReported[witnessed.Notary] = true
				n.problems.add(Problem{File: witness.name, Reason: fmt.Sprintf(
					"notary %s has withheld a network log, or lost it: the given files lack entry %d of %s",
					witnessed.Notary, checkpoint.EntryCount, networklog.FormatFileName(checkpoint.Log))})
			}
		}
	}
}
