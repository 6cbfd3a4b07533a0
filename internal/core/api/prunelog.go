package api

import (
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// PruneLogListing describes one prune log.
type PruneLogListing struct {
	_     struct{}       `cbor:",toarray"`
	Files []PruneLogFile `json:"files"`
	// Kept has the logs of departed members that the log's node keeps.
	Kept []KeptLog `json:"kept,omitempty"`
	// MissingCount is the number of deletions that the node remembers and that its log no longer counts.
	MissingCount int64 `json:"missing_count,omitempty"`
	// ExpectedFiles, for a kept log, has the files that its pruner had when it left. A partial copy has less than that.
	ExpectedFiles []PruneLogFile `json:"expected_files,omitempty"`
	// Incarnation, for a kept log, is that in which its pruner left. It is nil if the copy does not record it.
	Incarnation *uint64 `json:"incarnation,omitempty"`
	// UnknownMembers, for a member's own log, has the present and recently evicted members of its table that the gateway lacks even after an exchange of tables.
	UnknownMembers []MemberID `json:"unknown_members,omitempty"`
	// NetworkLogs, for the own log of a notary, has its network logs, oldest first. Those that the member keeps of notaries that have left follow.
	NetworkLogs []PruneLogFile `json:"network_logs,omitempty"`
	// IsNotaryStopped reports that the member has network logs of its own, but does not attest now.
	IsNotaryStopped bool `json:"notary_stopped,omitempty"`
}

// MemberID identifies one incarnation of a member.
type MemberID struct {
	_           struct{}           `cbor:",toarray"`
	Position    placement.Position `json:"position"`
	Incarnation uint64             `json:"incarnation"`
	// IsEvicted, in a reply of the gateway, also means that it can request the log of that member.
	IsEvicted bool `json:"evicted,omitempty"`
}

// PruneLogFile is one file of a prune log. Size is in bytes.
type PruneLogFile struct {
	_    struct{} `cbor:",toarray"`
	Name string   `json:"name"`
	Size int64    `json:"size"`
	// Digest is the SHA-256 of the first Size bytes of an expected file, or of the newest file of a node's own log. It is zero if that is unknown.
	Digest record.Key `json:"sha256,omitzero"`
}

// KeptLog identifies the copy of Pruner's log that a member received from Sender.
type KeptLog struct {
	_      struct{}           `cbor:",toarray"`
	Pruner placement.Position `json:"pruner"`
	Sender placement.Position `json:"sender"`
	// ID is the SHA-256 of the copy's manifest. It is zero for a copy that an earlier version received.
	ID record.Key `json:"id"`
}

// PruneLogAddress locates a log in the network.
type PruneLogAddress struct {
	Member placement.Position
	// Kept is nil for the member's own log.
	Kept *KeptLog
}
