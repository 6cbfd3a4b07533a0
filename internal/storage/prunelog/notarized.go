package prunelog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// notarization is the part of a verification that compares prune logs with network logs.
type notarization struct {
	// logs is in ascending order of the end time.
	logs     []namedNetworkLog
	logsByID map[proof.NetworkLogID]namedNetworkLog
	// pruners has what the visited files show of each pruner.
	pruners map[placement.Position]*prunerSummary
	// batches has the confirmed batches of the current chain. Their heads may be in its later files.
	batches []confirmedBatch
	// isForkReported has the logs for which a prover has cited another version.
	isForkReported map[proof.NetworkLogID]bool

	verifiedCount, contradictedCount atomic.Int64
}

type namedNetworkLog struct {
	*networklog.Log
	name string
}

type prunerSummary struct {
	// isHeadFound has each recorded head, and whether it is an entry of the given files.
	isHeadFound map[proof.LogHead]bool
	// firstCount and lastCount are the deletion counts at the start and at the end of the given files.
	firstCount, lastCount int64
}

type confirmedBatch struct {
	networklog.Batch
	pruner   placement.Position
	location Problem
	// deletionCount is that of the chain after the outcome.
	deletionCount int64
}

// loadNetworkLogs verifies sources, and keeps the longest copy of each log.
func (v *verification) loadNetworkLogs(sources []source) {
	v.logsByID, v.isForkReported = map[proof.NetworkLogID]namedNetworkLog{}, map[proof.NetworkLogID]bool{}
	v.pruners = map[placement.Position]*prunerSummary{}
	for _, current := range sources {
		if !current.isNetworkLog() || v.isStopped() {
			continue
		}
		if err := v.loadNetworkLog(current); err != nil {
			v.problems.add(Problem{File: current.name, Reason: err.Error()})
		}
	}
	v.logs = slices.SortedFunc(maps.Values(v.logsByID), func(a, b namedNetworkLog) int {
		return cmp.Or(a.GetEndTime().Compare(b.GetEndTime()), proof.CompareCheckpoints(a.GetLastCheckpoint(), b.GetLastCheckpoint()))
	})
	v.report.NetworkLogCount = len(v.logs)
}

func (v *verification) loadNetworkLog(current source) error {
	content, err := current.readPrefix(networklog.MaxFileSize + 1)
	if err != nil {
		return err
	}
	log, err := networklog.Parse(content, v.options.Network)
	if err != nil {
		return err
	}
	if networklog.IsRevoked(v.options.Network, log.ID.Notary) {
		v.addNotice(NoticeRevokedNotary, current.name, 0, 1)
		return nil
	}
	v.addNotice(NoticeTornTail, current.name, uint32(log.GetLastCheckpoint().EntryCount+1), log.UnsignedSize)
	longer := namedNetworkLog{log, current.name}
	shorter, hasCopy := v.logsByID[log.ID]
	if hasCopy && shorter.GetLastCheckpoint().IsAfter(longer.GetLastCheckpoint()) {
		longer, shorter = shorter, longer
	}
	v.logsByID[log.ID] = longer
	if hasCopy && longer.IsForkedBy(shorter.GetLastCheckpoint(), v.options.Network.Authority) {
		return fmt.Errorf("notary %s has forked its log: it has signed both %s and %s", log.ID.Notary, longer.name, shorter.name)
	}
	return nil
}

// summarizePruner returns the summary of the pruner of file, which the first of its files starts.
func (v *verification) summarizePruner(file *parsedFile) *prunerSummary {
	position := file.header.pruner.Position
	if v.pruners[position] == nil {
		summary := &prunerSummary{isHeadFound: map[proof.LogHead]bool{}, firstCount: file.header.deletionCount}
		for _, log := range v.logs {
			for _, head := range log.Heads[position] {
				summary.isHeadFound[head.LogHead] = false
			}
		}
		v.pruners[position] = summary
	}
	return v.pruners[position]
}

// compareWithNetworkLogs notes which recorded heads are entries of file, and queues its batches for checkGroups.
func (v *verification) compareWithNetworkLogs(file *parsedFile, hashes []entryHash, batches []*batch) {
	if len(v.logs) == 0 {
		return
	}
	byOutcome := map[*entry]*batch{}
	for _, current := range batches {
		byOutcome[current.outcomeEntry] = current
		v.checkCitations(current)
	}
	summary, deletionCount := v.summarizePruner(file), file.header.deletionCount
	for index := range file.entries {
		if current := byOutcome[&file.entries[index]]; current != nil {
			deletionCount += int64(current.outcome.deleted.Count())
			v.queueBatch(current, deletionCount)
		}
		head := newHead(deletionCount, hashes[index])
		if _, isRecorded := summary.isHeadFound[head]; isRecorded {
			summary.isHeadFound[head] = true
		}
	}
	summary.lastCount = deletionCount
}

// checkCitations reports a notary that has shown a prover of current another log than the given one.
func (v *verification) checkCitations(current *batch) {
	for _, checkpoint := range current.intent.listCheckpoints() {
		log, isGiven := v.logsByID[checkpoint.Log]
		if isGiven && !v.isForkReported[log.ID] && log.IsForkedBy(checkpoint, v.options.Network.Authority) {
			v.isForkReported[log.ID] = true
			v.problems.add(Problem{File: log.name, Entry: uint32(checkpoint.EntryCount), Reason: fmt.Sprintf(
				"notary %s has forked its log: entry %d of %s has its signature over another version",
				log.ID.Notary, current.entry.number, current.file.name)})
		}
	}
}

// queueBatch copies what checkGroups needs, so that the file's content can be freed.
func (v *verification) queueBatch(current *batch, deletionCount int64) {
	queued := confirmedBatch{
		Batch:  networklog.Batch{Group: current.intent.listPositions(), Keys: make([]record.Key, 0, current.outcome.deleted.Count())},
		pruner: current.file.header.pruner.Position, location: current.file.newProblem(current.entry, ""), deletionCount: deletionCount,
	}
	for index, key := range current.intent.Keys {
		if current.outcome.deleted.Get(index) {
			queued.Keys = append(queued.Keys, key)
		}
	}
	for _, item := range current.intent.Proofs {
		queued.Proofs = append(queued.Proofs, proof.Proof{Checkpoints: item.Checkpoints})
	}
	v.batches = append(v.batches, queued)
}

// checkGroups starts the checks of the queued batches, whose chain has been visited whole.
func (v *verification) checkGroups() {
	for _, queued := range v.batches {
		if v.isStopped() {
			break
		}
		// The heads are selected here, because a second chain of the pruner would change its summary.
		var logs []namedNetworkLog
		var heads []networklog.RecordedHead
		for _, log := range v.listCitedLogs(queued.Proofs) {
			index := slices.IndexFunc(log.Heads[queued.pruner], func(head networklog.RecordedHead) bool {
				return head.DeletionCount >= queued.deletionCount && v.pruners[queued.pruner].isHeadFound[head.LogHead]
			})
			if index >= 0 {
				logs, heads = append(logs, log), append(heads, log.Heads[queued.pruner][index])
			}
		}
		v.signatureWorkers.Go(func() error {
			v.checkGroup(queued, logs, heads)
			return nil
		})
	}
	v.batches = nil
}

func (v *verification) listCitedLogs(proofs []proof.Proof) (logs []namedNetworkLog) {
	for _, item := range proofs {
		for _, checkpoint := range item.Checkpoints {
			if log, isGiven := v.logsByID[checkpoint.Log]; isGiven && !slices.Contains(logs, log) {
				logs = append(logs, log)
			}
		}
	}
	return logs
}

// checkGroup counts queued as verified or as contradicted if one of logs shows that, and none shows the opposite.
// heads is parallel to logs.
func (v *verification) checkGroup(queued confirmedBatch, logs []namedNetworkLog, heads []networklog.RecordedHead) {
	isConfirmed, problem := false, queued.location
	for index, log := range logs {
		queued.HeadTime = heads[index].Time
		finding := log.CheckGroup(queued.Batch)
		isConfirmed = isConfirmed || finding.IsConfirmed
		if len(finding.Omitted) > 0 {
			problem.Reason = fmt.Sprintf("the provers were not the close group of key %s: the group leaves out the nearer members %s, which were active according to %s",
				finding.Key, finding.Omitted, log.name)
		}
	}
	switch isContradicted := problem.Reason != ""; {
	case isConfirmed && !isContradicted:
		v.verifiedCount.Add(int64(len(queued.Keys)))
	case isContradicted && !isConfirmed:
		v.contradictedCount.Add(int64(len(queued.Keys)))
		v.problems.add(problem)
	}
}

// checkHeads reports each member with a recorded head that its log lacks, unless the files with that head have
// expired or have gone with a departed member. It counts the latter as lost.
func (v *verification) checkHeads() {
	isReported := map[placement.Position]bool{}
	expiredCounts, lostCounts := map[placement.Position]int64{}, map[placement.Position]int64{}
	for _, log := range slices.Backward(v.logs) {
		for _, position := range slices.SortedFunc(maps.Keys(log.Heads), placement.Position.Compare) {
			summary, isPresent := cmp.Or(v.pruners[position], &prunerSummary{}), v.logs[len(v.logs)-1].IsPresent(position)
			for _, head := range slices.Backward(log.Heads[position]) {
				switch {
				case summary.isHeadFound[head.LogHead] || isReported[position]:
				case head.DeletionCount <= summary.firstCount:
					addedCount := max(0, head.DeletionCount-expiredCounts[position])
					expiredCounts[position] += addedCount
					v.addNotice(NoticeExpiredHead, log.name, 0, int(addedCount))
				case head.DeletionCount >= summary.lastCount && !isPresent:
					addedCount := max(0, head.DeletionCount-summary.lastCount-lostCounts[position])
					lostCounts[position] += addedCount
					v.addNotice(NoticeLostLog, log.name, 0, int(addedCount))
				default:
					isReported[position] = true
					v.problems.add(Problem{File: log.name, Reason: fmt.Sprintf(
						"node %s has removed, shortened or forked its log: it reported a head with %d deletions, which is not in the given files with %d",
						position, head.DeletionCount, summary.lastCount)})
				}
			}
		}
	}
	for _, position := range slices.SortedFunc(maps.Keys(lostCounts), placement.Position.Compare) {
		if count := lostCounts[position]; count > 0 {
			v.report.LostLogs = append(v.report.LostLogs, LostLog{Pruner: position, DeletionCount: count})
			v.report.LostDeletionCount += count
		}
	}
}
