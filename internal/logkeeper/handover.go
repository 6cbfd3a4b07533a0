package logkeeper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// keeperCount is the number of members that receive each log of a leaver.
	keeperCount = 2
	// maxCandidateCount bounds the members that are asked to keep one log.
	maxCandidateCount = 16
)

// HandOver copies a leaver's own log, and each log that it keeps, to other members. One task calls SendLogs and Reset.
type HandOver struct {
	service *Service
	// retryUntil is zero before the first failed pass.
	retryUntil sched.Instant
	// finished has the files of each log that needs no further attempt, by directory.
	finished map[string][]api.PruneLogFile
	// ownLogAlarm is set while no member has all of the node's own log, and retries have ended.
	ownLogAlarm atomic.Pointer[string]
}

// Reset discards the progress, after a leave has been canceled.
func (h *HandOver) Reset() {
	clear(h.finished)
	h.retryUntil = 0
	h.ownLogAlarm.Store(nil)
}

// ListAlarms never blocks, and any task may call it.
func (h *HandOver) ListAlarms() []string {
	if alarm := h.ownLogAlarm.Load(); alarm != nil {
		return []string{*alarm}
	}
	return nil
}

// SendLogs makes one attempt for each unfinished or changed log, and reports whether the node may depart.
// A transfer that fails other than for lack of space is retried until retryTimeout after the first such call.
func (h *HandOver) SendLogs(retryTimeout time.Duration) bool {
	s := h.service
	mayRetry := h.retryUntil == 0 || s.Runtime.Now() < h.retryUntil
	s.writeLock.Lock() // The node is leaving, so it accepts nothing after a write that is in progress.
	logs, err := s.listKeptLogs()
	s.writeLock.Unlock()
	isFinished := h.sendLog(nil, mayRetry) && (err == nil || !mayRetry)
	// A keeper merges this node's copies of one log, and never replaces a byte. The pruner's own copy therefore goes first.
	for _, isFromPruner := range []bool{true, false} {
		for _, log := range logs {
			if (log.Sender == log.Pruner) == isFromPruner {
				isFinished = h.sendLog(&log, mayRetry) && isFinished
			}
		}
	}
	if !isFinished && h.retryUntil == 0 {
		h.retryUntil = s.Runtime.Now().Add(retryTimeout)
	}
	return isFinished
}

// sendLog reports whether log needs no further attempt. If no member accepts its files, it sends the manifest alone, so that an auditor
// learns what is missing. The node's own log is not finished before a member has at least that.
func (h *HandOver) sendLog(log *api.KeptLog, mayRetry bool) bool {
	s, directory := h.service, getLogDirectory(log)
	files, listErr := s.listFiles(log)
	if sent, isSent := h.finished[directory]; isSent && slices.Equal(sent, files) {
		return true
	}
	expected, manifestErr := s.describeLog(log)
	offer := wire.OfferLog{Pruner: s.GetView().Self.Position(), Files: mergeFiles(expected.Files, files), MissingCount: expected.MissingCount, FileBytes: sumBlockBytes(files), Age: s.getAge(log)}
	if log != nil {
		offer.Pruner = log.Pruner
	}
	readErr := errors.Join(listErr, manifestErr)
	if readErr == nil && len(offer.Files) == 0 && offer.MissingCount == 0 {
		return true
	}
	result := attempt{failure: readErr}
	if readErr == nil {
		result = s.askCandidates(offer.Pruner, func(keeper *identity.Member) error { return s.sendFiles(keeper, log, offer, files) })
	}
	if result.shouldRetry(mayRetry) {
		return false
	}
	isFinished := result.copyCount > 0 || log != nil
	if result.copyCount == 0 && readErr == nil {
		offer.FileBytes = 0
		announced := s.askCandidates(offer.Pruner, func(keeper *identity.Member) error { return s.sendFiles(keeper, log, offer, nil) })
		isFinished = isFinished || announced.copyCount > 0
	}
	cause := cmp.Or(result.failure, errNoSpace)
	if log == nil && result.copyCount == 0 {
		h.ownLogAlarm.Store(new(fmt.Sprintf("no member has accepted the prune log, so keep the directory %s for auditors: %v", directory, cause)))
	} else if log == nil {
		h.ownLogAlarm.Store(nil)
	}
	if !isFinished {
		return false
	}
	if h.finished[directory] = files; result.copyCount < keeperCount {
		s.Logger.Warn("too few members accepted a prune log, so keep this directory for auditors", "directory", directory, "copy_count", result.copyCount, "error", cause)
	}
	return true
}

var errNoSpace = errors.New("the members have no space for it")

// attempt is the result of one pass over the candidates for a log.
type attempt struct {
	copyCount int
	// failure is the first error other than errNoSpace.
	failure error
}

func (a attempt) shouldRetry(mayRetry bool) bool {
	return a.copyCount < keeperCount && a.failure != nil && mayRetry
}

// askCandidates calls send for active members until keeperCount calls have succeeded. Every sender of the log of pruner asks
// the same members first, so the number of copies does not double with each keeper that leaves.
func (s *Service) askCandidates(pruner placement.Position, send func(keeper *identity.Member) error) (result attempt) {
	view, candidateCount := s.GetView(), 0
	for position := range view.Ring.WalkNearestByIdentity(record.ComputeKey(pruner[:])) {
		member := view.GetMember(position)
		if member.State != identity.StateActive {
			continue
		}
		if err := send(member); err == nil {
			result.copyCount++
		} else if !errors.Is(err, errNoSpace) {
			result.failure = cmp.Or(result.failure, err)
		}
		if candidateCount++; result.copyCount == keeperCount || candidateCount == maxCandidateCount {
			break
		}
	}
	return result
}

// sendFiles returns nil once keeper has the manifest of offer and all of files. It resumes after the bytes that keeper has already.
func (s *Service) sendFiles(keeper *identity.Member, log *api.KeptLog, offer wire.OfferLog, files []api.PruneLogFile) error {
	reply := s.Client.Call(keeper, transport.ClassAudit, wire.Encode(wire.MethodOfferLog, &offer), requestTimeout)
	if reply.GetStatus() != wire.StatusOK {
		return newKeeperError(keeper, reply.GetStatus())
	}
	for _, file := range files {
		for offset := int64(0); offset < file.Size; {
			request := wire.Encode(wire.MethodKeepLog, &wire.KeepLog{Pruner: offer.Pruner, Name: file.Name, Offset: offset})
			var err error
			if request.Body, err = s.readChunk(&wire.LogChunk{Log: log, Name: file.Name, Offset: offset}); err != nil {
				return err
			}
			size, status := rpc.Decode[int64](s.Client.Call(keeper, transport.ClassAudit, request, requestTimeout))
			if size == nil {
				return newKeeperError(keeper, status)
			} else if *size <= offset {
				return fmt.Errorf("member %.12s has %d bytes of %s, expected over %d", keeper.Position(), *size, file.Name, offset)
			}
			offset = *size
		}
	}
	return nil
}

func newKeeperError(keeper *identity.Member, status wire.Status) error {
	if status == wire.StatusFull {
		return errNoSpace
	}
	return fmt.Errorf("member %.12s: %s", keeper.Position(), status)
}
