package membertable

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

// SharedTable answers the membership requests of a node on behalf of any number of members, which all have this table and a lease.
// It verifies nothing, and exists for "fenwick bench members".
type SharedTable struct {
	mutex      sync.RWMutex // protects the fields below
	table      *Table
	statements *identity.StatementSet
}

// NewSharedTable returns an empty table of generation 0.
func NewSharedTable() *SharedTable {
	return &SharedTable{table: New(0, 1), statements: identity.NewStatementSet(nil)}
}

// StoreMembers stores those of members that supersede known records. It is fastest if they ascend by position.
func (s *SharedTable) StoreMembers(members ...*identity.Member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range members {
		s.table.StoreMember(member, 0, time.Time{})
	}
}

// AdmitSender stores the record in a heartbeat, and returns false if it is retired.
func (s *SharedTable) AdmitSender(sender *identity.Member) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.table.IsForgotten(GetTenure(sender)) {
		return false
	}
	s.table.StoreMember(sender, 0, time.Time{})
	return true
}

// ExportTable returns the input of the next snapshot.
func (s *SharedTable) ExportTable() *retirement.Table {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.Export()
}

// ApplySnapshot serves statement, and removes the tombstones that it retires.
func (s *SharedTable) ApplySnapshot(statement identity.Statement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.statements = s.statements.Merge([]identity.Statement{statement})
	s.table.Retirement = s.table.Retirement.ApplyStatements(s.statements, s.table.Generation)
	s.table.RemoveRetiredTombstones(placement.Position{})
}

// FindMember returns the record at position, or nil.
func (s *SharedTable) FindMember(position placement.Position) *identity.Member {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.FindMember(position)
}

// ComputeFullDigest returns the wire.Heartbeat.FullDigest of a node with the same records and tombstones.
func (s *SharedTable) ComputeFullDigest() wire.Version {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.ComputeFullDigest()
}

// HandleRequest returns the reply of replier.
func (s *SharedTable) HandleRequest(replier *identity.Member, request transport.Message) transport.Message {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch wire.Method(request.Kind) {
	case wire.MethodPing:
		return wire.StatusOK.NewReply()
	case wire.MethodHeartbeat:
		return wire.Encode(wire.StatusOK, &wire.HeartbeatReply{
			Granted: true, Position: replier.Position(), Incarnation: replier.Incarnation, Leased: true,
			TableDigest: s.table.ComputeDigest(), TombstoneDigest: s.table.tombstones.digest, IsTableEstablished: true,
			StatementDigest: s.statements.GetDigest(),
		})
	case wire.MethodFetchStatements:
		return wire.Handle(request, func(header *wire.FetchStatements) transport.Message {
			isKnown := func(statement identity.Statement) bool { return slices.Contains(header.Known, statement.GetID()) }
			unknown := slices.DeleteFunc(slices.Clone(s.statements.ListAll()), isKnown)
			return wire.Encode(wire.StatusOK, &wire.FetchStatementsReply{Statements: unknown})
		})
	case wire.MethodConfirmRetirement:
		return wire.Handle(request, func(header *wire.ConfirmRetirement) transport.Message { return s.table.ConfirmRetirement(header, true) })
	case wire.MethodCompareMembers:
		return wire.Handle(request, s.table.HandleCompareMembers)
	case wire.MethodCompareTombstones:
		return wire.Handle(request, func(request *wire.CompareTombstones) transport.Message {
			return s.table.HandleCompareTombstones(request, false)
		})
	case wire.MethodGossip:
		return wire.Handle(request, func(header *wire.Gossip) transport.Message { return s.handleGossip(replier, header) })
	}
	return wire.StatusRefused.NewReply()
}

// handleGossip requests a sixth of the offered records, because each member gets about 6 offers of a record.
func (s *SharedTable) handleGossip(replier *identity.Member, request *wire.Gossip) transport.Message {
	reply := wire.Gossip{AcceptsChanges: true}
	for _, id := range request.Offered {
		if (uint64(id)^replier.Certificate.GetSerial())%6 == 0 {
			reply.Requested = append(reply.Requested, id)
		}
	}
	for index := range request.Members {
		pushed := &request.Members[index]
		if known := s.table.FindMember(pushed.Position()); known != nil && identity.CompareMembers(pushed, known) < 0 {
			reply.Members = append(reply.Members, *known)
		}
	}
	for _, version := range request.Requested {
		if known := s.table.FindVersion(version); known != nil {
			reply.AddRecord(known, request.AcceptsChanges)
		}
	}
	return wire.Encode(wire.StatusOK, &reply)
}
