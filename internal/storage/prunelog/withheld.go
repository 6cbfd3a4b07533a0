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
	chains   [][]*fileSummary
	// latestMissing has the latest missing head that each notary has recorded. Their clocks may differ.
	// latestEarlier has the latest of those up to the start of the files, and latestLater is the latest other one of any notary.
	latestMissing, latestEarlier map[identity.PublicKey]missingHead
	latestLater                  missingHead
	// highestEarlier is the missing head with the greatest count up to the start of the files.
	highestEarlier missingHead
	// lowestLater and highestLater are the other missing heads with the least and the greatest count.
	lowestLater, highestLater missingHead
}

// missingHead is a head that the network log logName has recorded at date. The zero value stands for none.
type missingHead struct {
	count   int64
	date    time.Time
	logName string
}

// getCounts returns the greatest deletion counts at the start and at the end of a chain.
func (p *prunerSummary) getCounts() (first, last int64) {
	for _, chain := range p.chains {
		first, last = max(first, chain[0].header.deletionCount), max(last, chain[len(chain)-1].lastCount)
	}
	return first, last
}

// precedesFiles reports whether head can be in the missing first files of a chain. It cannot if a later chain had started by its date.
func (p *prunerSummary) precedesFiles(head missingHead) bool {
	return slices.ContainsFunc(p.chains, func(chain []*fileSummary) bool {
		isSuccessor := func(other []*fileSummary) bool {
			return other[0].createdAt.After(chain[0].createdAt) && !other[0].createdAt.After(head.date)
		}
		return head.count <= chain[0].header.deletionCount && !slices.ContainsFunc(p.chains, isSuccessor)
	})
}

func (p *prunerSummary) addMissingHead(notary identity.PublicKey, head missingHead) {
	if p.latestMissing == nil {
		p.latestMissing, p.latestEarlier = map[identity.PublicKey]missingHead{}, map[identity.PublicKey]missingHead{}
	}
	if head.date.After(p.latestMissing[notary].date) {
		p.latestMissing[notary] = head
	}
	if p.precedesFiles(head) {
		if head.count > p.highestEarlier.count {
			p.highestEarlier = head
		}
		if head.date.After(p.latestEarlier[notary].date) {
			p.latestEarlier[notary] = head
		}
		return
	}
	if head.date.After(p.latestLater.date) {
		p.latestLater = head
	}
	if p.lowestLater.count == 0 || head.count < p.lowestLater.count {
		p.lowestLater = head
	}
	if head.count > p.highestLater.count {
		p.highestLater = head
	}
}

// findWithheld returns a problem if the member is present and its files lack something recent that accepted does not cover.
// fetchedAt is the auditor's time, or zero. Unlike the dates of state, it does not advance with a notary's wrong clock.
func (p *prunerSummary) findWithheld(state networkState, fetchedAt time.Time, accepted AcceptedLosses) (_ Problem, isWithheld bool) {
	if !state.isPresent[p.position] {
		return Problem{}, false
	}
	first, last := p.getCounts()
	describe := func(file, format string, arguments ...any) (Problem, bool) {
		prefix := fmt.Sprintf("node %s has removed, shortened or forked its log: ", p.position)
		return Problem{File: file, Reason: prefix + fmt.Sprintf(format, arguments...)}, true
	}
	describeHead := func(head missingHead) (Problem, bool) {
		lastMissing := slices.MaxFunc(slices.Collect(maps.Values(p.latestMissing)), func(a, b missingHead) int { return a.date.Compare(b.date) })
		return describe(head.logName, "it reported a head with %d deletions on %s, which is not in its given files with the counts %d to %d%s",
			head.count, head.date.UTC().Format(time.DateOnly), first, last, describeAcceptance(p.position, lastMissing.date))
	}
	for _, notary := range slices.SortedFunc(maps.Keys(p.latestMissing), func(a, b identity.PublicKey) int { return slices.Compare(a[:], b[:]) }) {
		if head := p.latestMissing[notary]; !accepted.coversEntry(p.position, head.date) && state.isRecent(notary, head.date) {
			return describeHead(head)
		}
	}
	if !accepted.coversEntry(p.position, p.latestLater.date) && !fetchedAt.IsZero() && !p.latestLater.date.Before(fetchedAt.Add(-recentAge)) {
		return describeHead(p.latestLater)
	}
	if start := p.findRecentStart(state); start != nil {
		return describe(start.name, "its given files start on %s, after %d deletions, too recently for those to have expired",
			start.createdAt.Format(time.DateOnly), start.header.deletionCount)
	}
	return Problem{}, false
}

// findRecentStart returns the first file of a chain that follows deletions, and is too recent for its predecessor to have expired, or nil.
func (p *prunerSummary) findRecentStart(state networkState) *fileSummary {
	for _, chain := range p.chains {
		if chain[0].header.deletionCount > 0 && !chain[0].createdAt.Before(state.date.Add(-recentAge)) {
			return chain[0]
		}
	}
	return nil
}

// countUnexpiredDeletions returns the deletions before the files if the last of the missing files cannot have expired, and otherwise 0.
func (p *prunerSummary) countUnexpiredDeletions(state networkState) int64 {
	first, _ := p.getCounts()
	isRecent := p.findRecentStart(state) != nil
	for notary, head := range p.latestEarlier {
		isRecent = isRecent || state.isRecent(notary, head.date)
	}
	if !isRecent {
		return 0
	}
	return first
}

// countLostDeletions counts the reported deletions after the start of the files that they lack. After a restore from a backup,
// the files continue with other deletions under the same counts.
func (p *prunerSummary) countLostDeletions() int64 {
	_, last := p.getCounts()
	if p.lowestLater.count > 0 && p.lowestLater.count <= last {
		return p.highestLater.count - p.lowestLater.count + 1
	}
	return max(0, p.highestLater.count-last)
}

// checkWithholding reports the members and the notaries that withhold a log, and counts the deletions that are lost.
func (n *notarization) checkWithholding() {
	state, hasCurrentLog := deriveNetworkState(n.latest, n.options.running)
	if n.report.IsCompletenessChecked = hasCurrentLog; !hasCurrentLog && n.options.running.path != "" {
		n.problems.add(Problem{File: n.options.running.path, Reason: "the audit cannot show that no log is withheld: " +
			"the given files have no log of an unrevoked notary that was running during the last fetch"})
	}
	for _, position := range slices.SortedFunc(maps.Keys(n.pruners), placement.Position.Compare) {
		pruner := n.pruners[position]
		if problem, isWithheld := pruner.findWithheld(state, n.options.fetchedAt, n.options.AcceptedLosses); isWithheld {
			n.reportMissingLog(position, problem)
			continue
		}
		n.notices.add(NoticeExpiredHead, pruner.highestEarlier.logName, 0, int(pruner.highestEarlier.count))
		lostCount, file := pruner.countLostDeletions(), pruner.highestLater.logName
		if unexpiredCount := pruner.countUnexpiredDeletions(state); hasCurrentLog && unexpiredCount > 0 {
			lostCount, file = lostCount+unexpiredCount, pruner.chains[0][0].name
		}
		if lostCount > 0 {
			n.notices.add(NoticeLostLog, file, 0, int(lostCount))
			n.report.LostLogs = append(n.report.LostLogs, LostLog{Pruner: position, DeletionCount: lostCount})
			n.report.LostDeletionCount += lostCount
		}
	}
	n.checkWitnessed(state)
}

// checkWitnessed reports each notary that has forked or withheld a log of which another log has a checkpoint.
func (n *notarization) checkWitnessed(state networkState) {
	problems, lastMissingDates := map[placement.Position]Problem{}, map[placement.Position]time.Time{}
	for _, witness := range slices.SortedFunc(maps.Values(n.outlines), func(a, b namedOutline) int {
		return networklog.CompareEnds(a.Outline, b.Outline)
	}) {
		for _, witnessed := range witness.Witnessed {
			checkpoint := witnessed.Checkpoint
			log, isGiven := n.outlines[checkpoint.Log]
			if isGiven {
				n.checkFork(log, checkpoint, witness.name)
			}
			if isGiven && log.HasCheckpoint(checkpoint) {
				continue
			}
			notary, date := witnessed.Notary, witness.ToDate(witnessed.Time)
			if date.After(lastMissingDates[notary]) {
				lastMissingDates[notary] = date
			}
			isRequired := state.isPresent[notary] && witness.IsSettled(witnessed.Time) &&
				state.isRecent(witness.ID.Notary, date) && !identity.IsNotaryRevoked(n.options.Network, checkpoint.Log.Notary)
			switch _, isReported := problems[notary]; {
			case !isRequired:
			case n.options.AcceptedLosses.coversEntry(notary, date):
				n.notices.add(NoticeLostNetworkLog, witness.name, 0, 1)
			case !isReported:
				problems[notary] = Problem{File: witness.name, Reason: fmt.Sprintf(
					"notary %s has withheld a network log, or lost it: the given files lack entry %d of %s",
					notary, checkpoint.EntryCount, networklog.FormatFileName(checkpoint.Log))}
			}
		}
	}
	for _, notary := range slices.SortedFunc(maps.Keys(problems), placement.Position.Compare) {
		problem := problems[notary]
		problem.Reason += describeAcceptance(notary, lastMissingDates[notary])
		n.reportMissingLog(notary, problem)
	}
}

// reportMissingLog adds problem, which accuses the node at position, or else states that the last fetch did not reach that node. Both fail the audit.
func (n *notarization) reportMissingLog(position placement.Position, problem Problem) {
	if n.options.isUnfetched[position] {
		problem.Reason = fmt.Sprintf(`node %s was not fetched, so the given files lack a part of its logs; repeat "prune-log fetch --all" once it answers or is evicted`, position)
	}
	n.problems.add(problem)
}
