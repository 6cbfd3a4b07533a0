// Package logkeeper serves a node's prune log to other members, and keeps the logs of members that have left.
//
// A kept log is a directory "PRUNER-SENDER-ID" under Directory, where ID is the SHA-256 of its manifest. The manifest has the pruner's incarnation
// and the size and digest of each file, so copies of different leaves or contents never share a directory, and a partial copy does not pass as complete.
// A copy is only appended to, and only by its sender, so no member can alter what another has handed over.
// Nothing here verifies a log: its signatures show an auditor whether it is genuine.
package logkeeper

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// Directory holds the kept logs, directly under a node's data directory.
const Directory = "kept-logs"

const (
	// chunkBytes passes an upload limit of 6 kB per second within requestTimeout.
	chunkBytes     = 128 << 10
	requestTimeout = 25 * time.Second
)

// Config holds a Service's dependencies.
type Config struct {
	Runtime sched.Runtime
	FS      vfs.FS
	Account *quota.Account
	Client  *rpc.Client
	Logger  *slog.Logger
	GetView func() *membership.View
	// UnmonitoredFS is FS without the disk checks, for departureFile. The hourly write to a read-only copy must not fail the disk.
	UnmonitoredFS vfs.FS
	// FindMember returns the record, in any state, of the member at a position, or nil.
	FindMember func(placement.Position) *identity.Member
	Authority  identity.PublicKey
	// ComputeFullDigest, FetchRecords, GetRecordAge, HasIncarnation, ListSummaries and SyncTable are the methods of membership.Service.
	ComputeFullDigest func() wire.Version
	FetchRecords      func(*identity.Member, []placement.Position) []identity.Member
	GetRecordAge      func(placement.Position) time.Duration
	HasIncarnation    func(placement.Position, uint64) bool
	ListSummaries     func() []identity.Summary
	SyncTable         func(*identity.Member) sched.Signal
	// Retention is the running time after which a kept log expires.
	Retention     time.Duration
	CapacityBytes int64
	// CountMissingDeletions returns the number of deletions that the node's own log has lost.
	CountMissingDeletions func() (int64, error)
	// PrepareAudit, unless nil, runs during an auditor's listing of the node's own log, and returns its network logs and whether it attests now.
	PrepareAudit func() (_ []api.PruneLogFile, isCurrent bool, _ error)
	// EndNetworkLogs, unless nil, returns the node's network logs, oldest first, which no longer change during the leave.
	EndNetworkLogs func() ([]api.PruneLogFile, error)
	Network        *identity.Network
}

// Service is one node's part in serving and keeping prune logs.
type Service struct {
	Config
	HandOver  *HandOver
	writeLock sched.Mutex // protects the changes under Directory
	ages      ageCache
	evicted   evictedCache
	digests   digestCache
}

// Start returns a service, and starts the task that removes expired logs.
func Start(config Config) *Service {
	s := &Service{Config: config, writeLock: sched.NewMutex(config.Runtime)}
	s.ages.finishScan(nil, config.Runtime.Now())
	s.evicted.members = map[placement.Position]*identity.Member{}
	s.HandOver = &HandOver{service: s, keptErrors: map[string]error{}, finished: map[string][]api.PruneLogFile{}, digests: map[api.PruneLogFile]record.Key{}, isIntact: map[api.KeptLog]bool{}}
	config.Runtime.Go(func() {
		for {
			sched.Sleep(config.Runtime, time.Hour)
			_ = s.removeExpiredLogs() // The next pass tries again.
		}
	})
	return s
}

// isActive reports whether the node accepts logs. In another state it could depart without passing one on.
func (s *Service) isActive() bool { return s.GetView().Self.GetState() == identity.StateActive }

// getLogDirectory returns the directory of log, or that of the node's own log if log is nil.
func getLogDirectory(log *api.KeptLog) string {
	if log == nil {
		return prunelog.Directory
	}
	name := log.Pruner.String() + "-" + log.Sender.String()
	if log.ID != (record.Key{}) {
		name += "-" + log.ID.String()
	}
	return path.Join(Directory, name)
}

// listNames returns no names for a directory that does not exist.
func (s *Service) listNames(directory string) ([]string, error) {
	names, err := s.FS.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (s *Service) listKeptLogs() (logs []api.KeptLog, _ error) {
	names, err := s.listNames(Directory)
	for _, name := range names {
		var log api.KeptLog
		pruner, suffix, _ := strings.Cut(name, "-")
		sender, id, hasID := strings.Cut(suffix, "-")
		if log.Pruner.UnmarshalText([]byte(pruner)) == nil && log.Sender.UnmarshalText([]byte(sender)) == nil && (!hasID || log.ID.UnmarshalText([]byte(id)) == nil) {
			logs = append(logs, log)
		}
	}
	return logs, err
}

// sortByLeave sorts logs by pruner and sender, and then from the earliest leave to the latest.
func (s *Service) sortByLeave(logs []api.KeptLog) {
	ranks := map[api.KeptLog][]uint64{}
	getRank := func(log api.KeptLog) []uint64 {
		if ranks[log] == nil {
			expected, err := s.readManifest(&log)
			if err != nil { // The copy may be the latest, so a request without an ID must get its error.
				expected.Incarnation = new(uint64(math.MaxUint64))
			}
			ranks[log] = []uint64{*cmp.Or(expected.Incarnation, new(uint64)), uint64(math.MaxInt64 - s.getAge(&log)), 0}
			for _, file := range expected.Files { // Two copies from the hour before a restart have the same age, and a log only grows.
				ranks[log][2] += uint64(file.Size)
			}
		}
		return ranks[log]
	}
	slices.SortStableFunc(logs, func(a, b api.KeptLog) int {
		if order := cmp.Or(a.Pruner.Compare(b.Pruner), a.Sender.Compare(b.Sender)); order != 0 {
			return order
		}
		return slices.Compare(getRank(a), getRank(b))
	})
}

func (s *Service) listFiles(log *api.KeptLog) ([]api.PruneLogFile, error) {
	names, err := s.listNames(getLogDirectory(log))
	files := []api.PruneLogFile{}
	for _, name := range names {
		if !isFileOf(log, name) {
			continue
		}
		if info, err := s.FS.Stat(path.Join(getLogDirectory(log), name)); err == nil {
			files = append(files, api.PruneLogFile{Name: name, Size: info.Size})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if current, listErr := s.listNames(getLogDirectory(log)); listErr != nil || slices.Contains(current, name) {
			return nil, fmt.Errorf("%s is listed but its path does not exist: the data directory was moved or unmounted", name)
		}
	}
	return files, err
}

// openLogFile opens a file of a prune log or, if log is nil, also a network log that the node has.
func (s *Service) openLogFile(log *api.KeptLog, name string) (vfs.File, error) {
	if _, isNetworkLog := networklog.ParseFileName(name); isNetworkLog && log == nil {
		return s.openNetworkLog(name)
	}
	if !isFileOf(log, name) {
		return nil, fs.ErrNotExist
	}
	return s.FS.Open(path.Join(getLogDirectory(log), name))
}

// readChunk returns up to chunkBytes, and nothing at the end of the file. With an error it returns the bytes that precede it.
func (s *Service) readChunk(chunk *wire.LogChunk) ([]byte, error) {
	if chunk.Offset < 0 {
		return nil, fs.ErrNotExist
	}
	file, err := s.openLogFile(chunk.Log, chunk.Name)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, chunk.Offset, chunkBytes))
	return data, errors.Join(err, file.Close())
}

func classifyError(err error) wire.Status {
	switch {
	case err == nil:
		return wire.StatusOK
	case errors.Is(err, fs.ErrNotExist):
		return wire.StatusAbsent
	case errors.Is(quota.WrapNoSpace(err), quota.ErrFull):
		return wire.StatusFull
	}
	return wire.StatusDiskFailed
}

// HandleList answers wire.MethodListLog.
func (s *Service) HandleList(request *wire.ListLog) transport.Message {
	if count := len(request.MemberDigests); count != 0 && count != wire.BucketCount {
		return wire.StatusMalformed.NewReply()
	}
	files, listErr := s.listFiles(request.Log)
	expected, err := s.describeLog(request.Log)
	listing := api.PruneLogListing{Files: files, ExpectedFiles: expected.Files, MissingCount: expected.MissingCount, Incarnation: expected.Incarnation}
	if err = errors.Join(listErr, err); err == nil && request.Log == nil {
		listing.Kept, err = s.listKeptLogs()
		s.sortByLeave(listing.Kept)
		if len(files) > 0 {
			newest := &files[len(files)-1]
			newest.Digest, _ = s.computeDigest(nil, *newest) // An unreadable file must not hide the others.
		}
	}
	if err == nil && len(request.MemberDigests) > 0 && s.PrepareAudit != nil {
		var isCurrent bool
		listing.NetworkLogs, isCurrent, err = s.PrepareAudit()
		listing.IsNotaryStopped = !isCurrent && len(listing.NetworkLogs) > 0
	}
	if err != nil {
		return classifyError(err).NewReply()
	}
	listing.NetworkLogs = append(listing.NetworkLogs, s.listKeptNetworkLogs(listing.Kept)...)
	listing.Kept = slices.DeleteFunc(listing.Kept, isNetworkLogCopy)
	if len(request.MemberDigests) > 0 {
		listing.UnknownMembers = listDifferingMembers(s.selectAuditedMembers(s.ListSummaries()), request.MemberDigests)
	}
	return wire.Encode(wire.StatusOK, &listing)
}

// HandleRead answers wire.MethodReadLog.
func (s *Service) HandleRead(chunk *wire.LogChunk) transport.Message {
	data, err := s.readChunk(chunk)
	reply := classifyError(err).NewReply()
	if err == nil {
		reply.Body = data
	}
	return reply
}

// ListPruneLog asks a member to list one of its logs. After a listing of its own log, each present or recently evicted member of its table is in this node's table or in UnknownMembers.
func (s *Service) ListPruneLog(address api.PruneLogAddress) (api.PruneLogListing, error) {
	request := &wire.ListLog{Log: address.Kept}
	if address.Kept == nil {
		request.MemberDigests = s.getMemberDigests()
	}
	reply, err := s.callMember(address, wire.Encode(wire.MethodListLog, request), func() transport.Message { return s.HandleList(request) })
	if err != nil {
		return api.PruneLogListing{}, err
	}
	listing, err := wire.Decode[api.PruneLogListing](reply)
	if err != nil {
		return api.PruneLogListing{}, fmt.Errorf("%w: member %s: %w", api.ErrMemberUnavailable, address.Member, err)
	}
	listing.UnknownMembers = s.syncUnknownMembers(address.Member, listing.UnknownMembers)
	return *listing, nil
}

// ReadPruneLog asks a member for the next bytes from offset in the file name. It returns none at the end of the file.
func (s *Service) ReadPruneLog(address api.PruneLogAddress, name string, offset int64) ([]byte, error) {
	chunk := &wire.LogChunk{Log: address.Kept, Name: name, Offset: offset}
	reply, err := s.callMember(address, wire.Encode(wire.MethodReadLog, chunk), func() transport.Message { return s.HandleRead(chunk) })
	return reply.Body, err
}

// callMember calls handleLocally for this node if it has left or is revoked, because its dispatcher then refuses its requests.
func (s *Service) callMember(address api.PruneLogAddress, request transport.Message, handleLocally func() transport.Message) (transport.Message, error) {
	var reply rpc.Reply
	if member := s.findAuditedMember(address.Member); member != nil && (member.IsPresent() || len(member.Evictions) > 0) {
		reply = s.Client.Call(member, transport.ClassAudit, request, requestTimeout)
	} else if address.Member == s.GetView().Self.Position() {
		reply.Message = handleLocally()
	} else {
		return transport.Message{}, fmt.Errorf("%w: %s is neither a present nor an evicted member", api.ErrMemberUnavailable, address.Member)
	}
	switch reply.GetStatus() {
	case wire.StatusOK:
		return reply.Message, nil
	case wire.StatusAbsent:
		return transport.Message{}, fmt.Errorf("member %s: %w", address.Member, api.ErrNoLogFile)
	case wire.StatusDiskFailed:
		return transport.Message{}, fmt.Errorf("member %.12s cannot read the log: %s", address.Member, reply.GetStatus())
	default:
		return transport.Message{}, fmt.Errorf("%w: %.12s: %s", api.ErrMemberUnavailable, address.Member, reply.GetStatus())
	}
}
