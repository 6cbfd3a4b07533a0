package client

import (
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// MaxRecordSize is the largest record in bytes.
	MaxRecordSize = record.MaxSize
	// GroupSize is the number of members that keep a record.
	GroupSize = quorum.GroupSize
	// WriteQuorum is the number of durable copies at which a record is saved.
	WriteQuorum = quorum.Write
)

type (
	// Key is the SHA-256 of a record's bytes, a [32]byte that prints as hexadecimal.
	Key = record.Key
	// Range is the keys from First to Last, both included.
	Range = record.Range
	// Position is a member's point on the ring, a [32]byte that prints as hexadecimal.
	Position = placement.Position
	// State is a member's stage in its life cycle.
	State = identity.State
	// Revocation is an authority-signed member record that excludes a certificate.
	Revocation = identity.Member
	// RevocationStatus is what the authority and a revoked member have stated about its disk and key.
	RevocationStatus = api.RevocationStatus
	// WriteResult has a saved record's Key, its Size in bytes and the positions of its Replicas.
	WriteResult = api.WriteResult
	// CopyCheck has the Provers of one Key and whether it is Saved, or NotFound, or an Error if the record could not be read.
	CopyCheck = api.CopyCheck
	// Member is one row of the member table.
	Member = api.Member
	// Status describes a node.
	Status = api.Status
	// PruneLogFile has the Name and the Size in bytes of one file of a prune log.
	PruneLogFile = api.PruneLogFile
	// PruneLogListing has the Files of a prune log, and the logs of departed members that are Kept beside it.
	PruneLogListing = api.PruneLogListing
	// MemberID is the Position and Incarnation of a member.
	MemberID = api.MemberID
	// KeptLog identifies a member's copy of the log of a departed Pruner, which it received from Sender.
	KeptLog = api.KeptLog
	// PruneLogAddress selects the own log of a Member, or one that it has Kept.
	PruneLogAddress = api.PruneLogAddress
	// NetworkStatus describes the whole archive.
	NetworkStatus = api.NetworkStatus
)

// The states of a member.
const (
	StateJoining  = identity.StateJoining
	StateActive   = identity.StateActive
	StateLeaving  = identity.StateLeaving
	StateDeparted = identity.StateDeparted
	StateRevoked  = identity.StateRevoked
)

// ComputeKey returns the key of the record that holds data.
func ComputeKey(data []byte) Key { return record.ComputeKey(data) }

// ParseKey parses 64 hexadecimal digits in either case.
func ParseKey(text string) (Key, error) { return record.ParseKey(text) }
