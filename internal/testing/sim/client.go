package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// maxDownCount is the number of a group's members that may be down while its records stay readable.
const maxDownCount = 2

// trackedRecord is a record that a client has tried to write.
type trackedRecord struct {
	record.Record
	// savedAt is the time of the first acknowledgement, or zero.
	savedAt time.Duration
}

func (r *trackedRecord) isSavedBefore(limit time.Duration) bool {
	return r.savedAt != 0 && r.savedAt < limit
}

// createRecord returns a record that is usually small, and sometimes empty or several blocks long.
func (s *simulation) createRecord() *trackedRecord {
	sizeLimit := 200
	if s.drawChance(0.05) {
		sizeLimit = drawOne(s, 1, 5000, 20000, 20000)
	}
	data := make([]byte, s.random.IntN(sizeLimit))
	s.operator.FillRandom(data)
	return s.trackRecord(record.New(data))
}

func (s *simulation) trackRecord(item record.Record) *trackedRecord {
	if s.recordsByKey[item.Key] == nil {
		s.recordsByKey[item.Key] = &trackedRecord{Record: item}
		s.records = append(s.records, s.recordsByKey[item.Key])
	}
	return s.recordsByKey[item.Key]
}

// startCall runs call in the process of a random serving member, so that it ends if that member crashes.
func (s *simulation) startCall(call func(entry *member)) {
	serving := s.selectMembers((*member).isServing)
	if len(serving) == 0 {
		return
	}
	entry, current := drawOne(s, serving...), s.round
	current.callCounts[entry.run.process]++
	process := entry.run.process
	process.Go(func() {
		call(entry)
		current.callCounts[process]--
	})
}

// waitForCalls returns once every client call has returned or ended with its process.
func (s *simulation) waitForCalls() {
	if !s.waitUntil(time.Minute, 20*time.Millisecond, func() bool {
		for process, count := range s.round.callCounts {
			if count > 0 && !process.HasCrashed() {
				return false
			}
		}
		return true
	}) {
		s.fail(CheckAvailability, "a client call has not returned after a minute")
	}
}

// runClients starts about 12 calls per lease duration until the round's faults have ended.
func (s *simulation) runClients(current *round) {
	for ; !current.isHealed; s.sleep(s.drawDuration(s.networkFile.LeaseDuration() / 6)) {
		recent := s.records[len(s.records)*s.random.IntN(4)/4:]
		switch tracked, choice := drawOne(s, recent...), s.random.IntN(10); {
		case s.options.UsesBatches:
			s.startBatchCall(recent, current.isReadOnly)
		case choice < 2 && !current.isReadOnly:
			s.startCall(func(entry *member) { s.writeRecord(entry, s.createRecord()) })
		case choice < 3 && !current.isReadOnly:
			s.startCall(func(entry *member) { s.writeRecord(entry, tracked) })
		case choice < 4:
			s.startCall(func(entry *member) { s.countCopies(entry, tracked) })
		default:
			s.startCall(func(entry *member) { s.readRecord(entry, tracked) })
		}
	}
}

// readRepeatedly reads random ones of records during duration, at random intervals of up to interval.
func (s *simulation) readRepeatedly(records []*trackedRecord, duration, interval time.Duration) {
	for current, end := s.round, s.scheduler.Now()+duration; s.scheduler.Now() < end && !current.isHealed; s.sleep(s.drawDuration(interval)) {
		tracked := drawOne(s, records...)
		s.startCall(func(entry *member) { s.readRecord(entry, tracked) })
	}
}

// writeRecord writes tracked through entry and checks P1.
func (s *simulation) writeRecord(entry *member, tracked *trackedRecord) {
	startedAt, current := s.scheduler.Now(), s.round
	result, err := entry.run.node.WriteRecord(tracked.Record)
	s.checkWrite(entry, tracked, current, startedAt, api.WriteOutcome{Result: result, Err: err})
}

// checkWrite checks P1 for a write that started at startedAt, in the round current.
func (s *simulation) checkWrite(entry *member, tracked *trackedRecord, current *round, startedAt time.Duration, outcome api.WriteOutcome) {
	result, err := outcome.Result, outcome.Err
	s.logCall("write", entry, tracked, err)
	if err != nil {
		s.counts["failed writes"]++
		if current.isQuiet {
			s.fail(CheckAvailability, "write of %.8s through %v failed without any fault: %v", tracked.Key, entry, err)
		}
		return
	}
	s.counts["acknowledged writes"]++
	if tracked.savedAt == 0 {
		tracked.savedAt = s.scheduler.Now()
	}
	s.inspectSyncedDisks()
	copies := s.selectMembers(func(m *member) bool { return m.hasHeldSince(tracked.Key, startedAt) })
	forgers := s.selectMembers(func(m *member) bool {
		return m.receiptForgedAt[tracked.Key] >= startedAt && slices.Contains(result.Replicas, m.certificate.Position) && !slices.Contains(copies, m)
	})
	if len(copies)+len(forgers) < writeQuorum || len(result.Replicas) < writeQuorum {
		s.fail(CheckWriteQuorum, "%v acknowledged %.8s with %d receipts and synced copies on %v", entry, tracked.Key, len(result.Replicas), copies)
	} else if len(copies) < writeQuorum {
		s.useExemption(exemptForgedReceipt)
	}
}

// readRecord reads tracked through entry and checks P2 and P3.
func (s *simulation) readRecord(entry *member, tracked *trackedRecord) {
	isSaved, current := tracked.savedAt != 0, s.round
	data, err := entry.run.node.ReadRecord(tracked.Key, api.AdmitAll)
	s.checkRead(entry, tracked, current, isSaved, api.ReadOutcome{Data: data, Err: err})
}

// checkRead checks P2 and P3 for a read that started in the round current. isSaved tells whether tracked was saved by then.
func (s *simulation) checkRead(entry *member, tracked *trackedRecord, current *round, isSaved bool, outcome api.ReadOutcome) {
	data, err := outcome.Data, outcome.Err
	s.logCall("read", entry, tracked, err)
	switch {
	case err == nil && !bytes.Equal(data, tracked.Data):
		s.fail(CheckWrongBytes, "%v returned %d wrong bytes for %.8s", entry, len(data), tracked.Key)
	case err == nil:
		s.counts["successful reads"]++
	case isSaved && errors.Is(err, api.ErrNotFound):
		s.reportNotFound(entry, tracked)
	case isSaved && len(current.isImpaired) <= maxDownCount && !current.isImpaired[entry] && entry.index < current.initialMemberCount:
		s.fail(CheckAvailability, "%v cannot read %.8s, which is on %v, while only %v are impaired: %v",
			entry, tracked.Key, s.listHolders(tracked.Key), s.selectMembers(func(m *member) bool { return current.isImpaired[m] }), err)
	default:
		s.counts["failed reads"]++
	}
}

// isHiddenByForgery reports the one case that the threat model excludes: a member has lied about the record,
// it and the members that lack the record are more than 2 of the group, and every honest holder is impaired.
func (s *simulation) isHiddenByForgery(tracked *trackedRecord) bool {
	honestHolders := slices.DeleteFunc(s.listHolders(tracked.Key), func(m *member) bool { return m.forgedKeys.Contains(tracked.Key) })
	return s.hasForgedClaim(tracked.Key) && len(honestHolders) > 0 && len(honestHolders) < writeQuorum &&
		!slices.ContainsFunc(honestHolders, func(m *member) bool { return !s.round.isImpaired[m] })
}

func (s *simulation) reportNotFound(entry *member, tracked *trackedRecord) {
	if s.isHiddenByForgery(tracked) {
		s.useExemption(exemptNotFound)
		return
	}
	s.fail(CheckNotFound, "%v did not find %.8s, which was saved at %v and is on %v", entry, tracked.Key, tracked.savedAt, s.listHolders(tracked.Key))
}

// countCopies has entry challenge the group of tracked, and checks each prover that it reports.
func (s *simulation) countCopies(entry *member, tracked *trackedRecord) {
	isSaved, startedAt := tracked.savedAt != 0, s.scheduler.Now()
	result := entry.run.node.CheckCopies([]record.Key{tracked.Key})[0]
	if isSaved && result.NotFound {
		s.reportNotFound(entry, tracked)
	}
	s.inspectSyncedDisks()
	for _, position := range result.Provers {
		if prover := s.membersByPosition[position]; !prover.hasHeldSince(tracked.Key, startedAt) {
			s.fail(CheckPossession, "%v reported a proof of %.8s by %v, which has no intact copy", entry, tracked.Key, prover)
		}
	}
}

func (s *simulation) logCall(operation string, entry *member, tracked *trackedRecord, err error) {
	if s.options.LogMessages || err != nil {
		s.logEvent("%s of %.8s through %v returned error %v", operation, tracked.Key, entry, err)
	}
}

// callThrough runs call in the process of entry, and waits for it.
func (s *simulation) callThrough(entry *member, call func(entry *member, tracked *trackedRecord), tracked *trackedRecord) {
	isDone := false
	entry.run.process.Go(func() {
		call(entry, tracked)
		isDone = true
	})
	s.waitUntil(time.Minute, time.Millisecond, func() bool { return isDone })
}
