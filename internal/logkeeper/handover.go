package logkeeper

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// keeperCount is the number of members that receive a leaver's own log.
	keeperCount = 2
	// maxCandidateCount bounds the members that are asked to keep one log.
	maxCandidateCount = 16
)

// HandOverLogs copies the node's own log, and each log that it keeps, to other members. It only warns if none accepts one,
// because the logs also stay on this node's disk.
func (s *Service) HandOverLogs() {
	self := s.GetView().Self.Position()
	s.handOverLog(nil, self, keeperCount)
	logs, _ := s.listKeptLogs() // A failing disk has its own alarm.
	for _, log := range logs {
		s.handOverLog(&log, log.Pruner, 1)
	}
}

func (s *Service) handOverLog(log *api.KeptLog, pruner placement.Position, copyCount int) {
	view, candidateCount := s.GetView(), 0
	self := view.Self.Position()
	files, err := s.listFiles(log)
	// Each keeper of a log passes it on to another part of the network, so that the copies stay apart.
	for position := range view.Ring.WalkNearestByIdentity(record.ComputeKey(slices.Concat(pruner[:], self[:]))) {
		if err != nil || copyCount == 0 || candidateCount == maxCandidateCount {
			break
		}
		if member := view.GetMember(position); member.State == identity.StateActive {
			if candidateCount++; s.sendFiles(member, log, pruner, files) {
				copyCount--
			}
		}
	}
	if copyCount > 0 {
		s.Logger.Warn("too few members accepted a prune log, so keep this directory for auditors", "directory", getLogDirectory(log), "error", err)
	}
}

// sendFiles reports whether keeper has all of files. It resumes after the bytes that keeper has already.
func (s *Service) sendFiles(keeper *identity.Member, log *api.KeptLog, pruner placement.Position, files []api.PruneLogFile) bool {
	age := s.getAge(log)
	for _, file := range files {
		for offset := int64(0); offset < file.Size; {
			request := wire.Encode(wire.MethodKeepLog, &wire.KeepLog{Pruner: pruner, Name: file.Name, Offset: offset, Age: age})
			var err error
			if request.Body, err = s.readChunk(&wire.LogChunk{Log: log, Name: file.Name, Offset: offset}); err != nil {
				return false
			}
			size, _ := rpc.Decode[int64](s.Client.Call(keeper, transport.ClassAudit, request, requestTimeout))
			if size == nil || *size <= offset {
				return false
			}
			offset = *size
		}
	}
	return true
}
