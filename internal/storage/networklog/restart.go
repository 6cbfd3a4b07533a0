package networklog

import (
	"slices"
	"time"
)

// MayPrecede reports whether o ends late enough to count for a head in a log that starts at startedAt or later.
func (o *Outline) MayPrecede(startedAt int64) bool {
	return !o.GetEndDate().Add(staleFactor * o.tolerance).Before(time.Unix(0, startedAt))
}

// getOffset returns the start of other in the time of o.
func (o *Outline) getOffset(other *Outline) time.Duration {
	return time.Duration(other.ID.StartedAt - o.ID.StartedAt)
}

// isPredecessor reports whether other is an earlier log of the notary of o that ends at or after earliestTime, in the time of o.
// If the two overlap, the notary's clock was set back, and the time between them is unknown.
func (o *Outline) isPredecessor(other *Outline, earliestTime time.Duration) bool {
	endTime := o.getOffset(other) + other.GetLastCheckpoint().Time
	return other.ID.Notary == o.ID.Notary && other.ID.StartedAt < o.ID.StartedAt && earliestTime <= endTime && endTime <= o.tolerance
}

// ConfirmGroupAcrossRestart reports whether the notary of l confirms batch, whose head is in l although a proof cites
// a predecessor of l among others. The limits on the age of a proof and of the member table are those of CheckGroup.
func (l *Log) ConfirmGroupAcrossRestart(batch Batch, others []*Log) bool {
	earliestTime := batch.HeadTime - staleFactor*l.tolerance
	var citedLogs []*Log
	for _, other := range others {
		if l.isPredecessor(other.Outline, earliestTime) && len(other.findCitedIndexes(batch.Proofs)) > 0 {
			citedLogs = append(citedLogs, other)
		}
	}
	if len(citedLogs) == 0 {
		return false
	}
	logs, citationCount, startTime := append(citedLogs, l), 0, earliestTime
	for _, log := range logs {
		offset := l.getOffset(log.Outline)
		for _, index := range log.findCitedIndexes(batch.Proofs) { // A proof cites at most one checkpoint of a notary.
			if log.isStale(index, earliestTime-offset) {
				return false
			}
			citationCount, startTime = citationCount+1, max(startTime, offset+log.checkpoints[index].Time)
		}
	}
	return citationCount == len(batch.Proofs) && slices.ContainsFunc(logs, func(log *Log) bool {
		offset := l.getOffset(log.Outline)
		proved := period{max(startTime-offset-l.tolerance, 0), batch.HeadTime - offset + l.tolerance}
		return log.mayAllCount(batch.Group, proved) && len(log.findOmitted(batch, proved).Omitted) == 0
	})
}

// SelectStart returns the start of a log at wallTime. It follows previousEnd, the end of the notary's previous log, so that a notary's
// dates advance even after its clock was set back. Such a clock cannot measure an interruption: unless wasRecording,
// the start is then too late for the previous log to count as a predecessor.
func SelectStart(wallTime, previousEnd int64, wasRecording bool, tolerance time.Duration) int64 {
	if !wasRecording && wallTime < previousEnd-int64(tolerance) {
		return previousEnd + int64(staleFactor*tolerance) + 1
	}
	return max(wallTime, previousEnd) + 1
}
