package statements

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// announcementFanout random members per node miss about 2% of a large network.
	announcementFanout = 4
	requestTimeout     = 15 * time.Second
	// maxPageCount bounds the requests that one peer can cause with one fetch.
	maxPageCount = 64
	// statementOverheadBytes exceeds the encoded size of a statement without its body.
	statementOverheadBytes = 256
)

// NoteDigest takes the digest of peer's set from a heartbeat reply. It starts a fetch if that differs from the node's own,
// and repeats a failed save. It never blocks.
func (s *Service) NoteDigest(peer *identity.Member, digest identity.StatementID) {
	if set := s.GetSet(); digest != set.GetDigest() || !s.file.has(set) {
		s.StartFetch(peer)
	}
}

// StartFetch runs Fetch in a task, unless the previous such task is still running.
func (s *Service) StartFetch(peer *identity.Member) {
	if s.isRepairing.Swap(true) {
		return
	}
	s.config.Runtime.Go(func() {
		defer s.isRepairing.Store(false)
		if err := s.Fetch(peer); err != nil {
			s.config.Logger.Debug("cannot update the statements", "error", err)
		}
	})
}

// HandleAnnounce answers wire.MethodAnnounceStatements.
func (s *Service) HandleAnnounce(sender *identity.Member, request *wire.AnnounceStatements) transport.Message {
	if err := s.syncFrom(sender, request.Digest); err != nil {
		return wire.StatusRefused.NewReply()
	}
	return wire.StatusOK.NewReply()
}

// HandleFetch answers wire.MethodFetchStatements.
func (s *Service) HandleFetch(request *wire.FetchStatements) transport.Message {
	slices.Sort(request.Known)
	reply, remainingBytes := wire.FetchStatementsReply{}, transport.MaxHeaderSize-statementOverheadBytes
	for _, statement := range s.GetSet().ListAll() {
		if _, isKnown := slices.BinarySearch(request.Known, statement.GetID()); isKnown {
			continue
		}
		remainingBytes -= statementOverheadBytes + len(statement.Body)
		if remainingBytes < 0 {
			reply.HasMore = true
			break
		}
		reply.Statements = append(reply.Statements, statement)
	}
	return wire.Encode(wire.StatusOK, &reply)
}

// syncFrom returns nil once the node has saved the statements of peer, whose set has digest.
func (s *Service) syncFrom(peer *identity.Member, digest identity.StatementID) error {
	if digest == s.GetSet().GetDigest() {
		return s.file.save(s.GetSet)
	}
	return s.Fetch(peer)
}

// Fetch adds the statements of peer, announces any news, and saves the set.
func (s *Service) Fetch(peer *identity.Member) error {
	isChanged, err := s.fetchPages(peer, transport.ClassRepair)
	if isChanged {
		s.announceSet()
	}
	return errors.Join(err, s.file.save(s.GetSet))
}

// FetchUrgently adds the statements of peer with the priority of its member table. NoteDigest saves them later.
func (s *Service) FetchUrgently(peer *identity.Member) error {
	_, err := s.fetchPages(peer, transport.ClassControl)
	return err
}

func (s *Service) fetchPages(peer *identity.Member, class transport.Class) (isChanged bool, _ error) {
	request := wire.FetchStatements{Known: appendIDs(nil, s.GetSet().ListAll())}
	for range maxPageCount {
		message := wire.Encode(wire.MethodFetchStatements, &request)
		page, status := rpc.Decode[wire.FetchStatementsReply](s.config.Client.Call(peer, class, message, requestTimeout))
		if page == nil {
			return isChanged, fmt.Errorf("fetch the statements of %s: %s", peer.Position(), status)
		}
		hasNews, err := s.merge(page.Statements)
		isChanged = isChanged || hasNews
		if err != nil || !page.HasMore {
			return isChanged, err
		}
		request.Known = appendIDs(request.Known, page.Statements) // The set lacks those that it supersedes.
	}
	return isChanged, fmt.Errorf("the statements of %s exceed %d messages", peer.Position(), maxPageCount)
}

func appendIDs(ids []identity.StatementID, statements []identity.Statement) []identity.StatementID {
	for index := range statements {
		ids = append(ids, statements[index].GetID())
	}
	return ids
}

// announceSet sends the digest to announcementFanout random members. The caller may ignore the replies.
func (s *Service) announceSet() *rpc.Fanout {
	request := wire.Encode(wire.MethodAnnounceStatements, &wire.AnnounceStatements{Digest: s.GetSet().GetDigest()})
	fanout, candidates := s.config.Client.NewFanout(transport.ClassRepair, requestTimeout), s.config.ListSummaries()
	for len(candidates) > 0 && fanout.CountPending() < announcementFanout {
		index := sched.DrawInt(s.config.Runtime, len(candidates))
		member := s.config.FindMember(candidates[index].Position)
		candidates[index], candidates = candidates[0], candidates[1:]
		if member != nil && member.IsPresent() && member.Certificate.PublicKey != s.config.PublicKey && !s.config.Client.IsDown(member) {
			fanout.Send(member, request)
		}
	}
	return fanout
}
