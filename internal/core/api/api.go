// Package api defines what a node offers to its gateway, and the JSON documents that the gateway serves.
package api

import (
	"errors"
	"iter"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// RequestTimeout bounds a read or an upload, with its receipt, and a batch of either.
const RequestTimeout = 25 * time.Second

// Errors of a Node. Every returned error wraps one of them and names the cause.
var (
	// ErrNotFound is the authoritative answer that a record is not stored.
	ErrNotFound = errors.New("record not found")
	// ErrUnavailable reports that too few members answered to decide. The caller may retry.
	ErrUnavailable = errors.New("close group unavailable")
	// ErrBusy reports that the node's link or the members' disks cannot handle the record in time. The caller may retry.
	ErrBusy = errors.New("the node is busy")
	// ErrGroupFull reports that too many members of the close group have no space.
	ErrGroupFull = errors.New("close group is full")
	// ErrRefused reports an administrative request that the node's state or the request's content rules out.
	ErrRefused = errors.New("request refused")
)

// MaxCheckCount is the most keys that one call of Node.CheckCopies accepts.
const MaxCheckCount = 1024

// AdmitFunc is called with a record's size before a read allocates it, possibly more than once. Its error ends the read.
// A record of up to 64 KiB may be read without a call.
type AdmitFunc func(size int) error

// AdmitAll is the AdmitFunc of a caller that bounds its concurrent reads.
func AdmitAll(int) error { return nil }

// Node is a running node. Its methods are safe for concurrent use, and each returns within 30 seconds.
type Node interface {
	Recovery
	Batches
	// CheckAdmission returns ErrBusy if an upload of size bytes would be refused now, whatever its key. It never blocks.
	CheckAdmission(size int) error
	// WriteRecord returns once WriteQuorum members have durably stored item, whose key the caller has verified.
	// The caller never modifies item.Data afterwards.
	WriteRecord(item record.Record) (WriteResult, error)
	// ReadRecord returns hash-verified bytes, which the caller must not modify.
	ReadRecord(key record.Key, admit AdmitFunc) ([]byte, error)
	// CheckCopies challenges the close group of each key and returns one result per key, in order.
	CheckCopies(keys []record.Key) []CopyCheck
	// CollectReceipts asks the holders of up to receipt.MaxKeyCount keys to sign, and returns one record per key, in order.
	CollectReceipts(keys []record.Key) receipt.Document
	GetStatus() Status
	// IterateMembers yields a snapshot of the member table in ascending order from the position start, departed members included.
	IterateMembers(start placement.Position) iter.Seq[Member]
	// ListNeighbors returns the node itself and the holders with which it can share a close group. Its cost does not depend on the table's size.
	ListNeighbors() []Member
	// FindMembers returns the present members among positions, in the same order.
	FindMembers(positions []placement.Position) []Member
	// SyncMembers exchanges the member table with other members, and returns ErrRefused if that has failed.
	SyncMembers() error
	// ListEntries returns the first limit locally stored records within bounds, in ascending order.
	ListEntries(bounds record.Range, limit int) []record.Entry
	// StartLeave starts a graceful leave, which ends in StateDeparted.
	StartLeave() error
	// ApplyRevocations verifies authority-signed revocations and spreads them.
	ApplyRevocations(revocations []identity.Member) error
	// ConfirmRevocations follows ApplyRevocations, and returns ErrRefused unless another member has saved revocations.
	ConfirmRevocations(revocations []identity.Member) error
}

// WriteResult acknowledges a write.
type WriteResult struct {
	Key      record.Key           `json:"key"`
	Size     int                  `json:"size"`
	Replicas []placement.Position `json:"replicas"`
}

// NotCheckedPrefix starts the Error of a CopyCheck that says nothing about its record, unlike that of a failed read.
const NotCheckedPrefix = "not checked: "

// CopyCheck lists the members that proved possession of a record against a fresh challenge.
type CopyCheck struct {
	Key     record.Key           `json:"key"`
	Provers []placement.Position `json:"provers"`
	// Saved means what the acknowledgement of a write means: a write quorum of the provers may give receipts.
	Saved bool `json:"saved"`
	// UnfinishedCount is the members without a proof that were busy, late, not voting, in another view, or stalled but not yet down. They may have the record.
	UnfinishedCount int `json:"unfinished_count,omitempty"`
	// AwaitedMembers, for a record that is not Saved, are the unfinished members and those that are down.
	AwaitedMembers []placement.Position `json:"awaited_members,omitempty"`
	// NotFound is the authoritative answer that the record is not stored.
	NotFound bool `json:"not_found,omitempty"`
	// Withheld reports that the record is on the gateway's denylist, and was not checked.
	Withheld bool `json:"withheld,omitempty"`
	// Error is set if the record could not be read, which the proofs are verified against.
	Error string `json:"error,omitempty"`
}

// Member is one row of the member table.
type Member struct {
	Position      placement.Position      `json:"position"`
	RingPositions placement.RingPositions `json:"ring_positions"`
	State         identity.State          `json:"state"`
	PublicKey     identity.PublicKey      `json:"public_key"`
	Addresses     []string                `json:"addresses"`
	Incarnation   uint64                  `json:"incarnation"`
	// Domain is empty for a member that is a domain of its own, and UploadAllowanceBytes zero for one without a limit.
	Domain               string `json:"domain"`
	UploadAllowanceBytes int64  `json:"upload_allowance_bytes"`
	// Reach is the keys for which a joining member already counts in close groups.
	Reach record.RangeSet `json:"reach,omitempty"`
	// EvictedSecondsAgo, for an evicted member, is the time since the node learned of the eviction.
	EvictedSecondsAgo *int64 `json:"evicted_seconds_ago,omitempty"`
	// Revocation is nil unless the member is revoked.
	Revocation *RevocationStatus `json:"revocation,omitempty"`
	// Certificate and, for a revoked member, RevocationSignature let the authority rebuild its ledger.
	Certificate         identity.Certificate `json:"certificate"`
	RevocationSignature identity.Signature   `json:"revocation_signature,omitzero"`
}

// RevocationStatus is what the authority and a revoked member have stated. Its disk counts as a copy unless IsLossAccepted or IsHandedOver.
type RevocationStatus struct {
	IsLossAccepted bool `json:"loss_accepted"`
	IsStolen       bool `json:"stolen"`
	IsHandedOver   bool `json:"handed_over"`
}

// ReasonNoLease begins the Status.NotVotingReason of an active or joining node without a lease.
const ReasonNoLease = "the node has no lease"

// ReasonNoSupport is the Status.NotVotingReason of a node that gives receipts and proofs, but no absent votes.
const ReasonNoSupport = "too few of the node's panel hold leases, so it cannot rule out that a key is stored"

// Status describes a node. Counters start at zero with the process, except PrunedCount, FreedBytes and Assessment.ReplacedCount.
type Status struct {
	Assessment

	Position      placement.Position      `json:"position"`
	RingPositions placement.RingPositions `json:"ring_positions"`
	State         identity.State          `json:"state"`
	// Voting is true if the node is active, holds a lease with support (see membership.LocalState.HasSupport), has caught up and has a working disk.
	Voting bool `json:"voting"`
	// IsCatchUpBlocked is true if Voting is false only for cells of which too many holders do not respond. The node votes in its other cells.
	IsCatchUpBlocked bool `json:"catch_up_blocked,omitempty"`
	// NotVotingReason is set whenever Voting is false.
	NotVotingReason string `json:"not_voting_reason,omitempty"`
	// LacksLease is true if the node holds no lease, even if NotVotingReason names another cause.
	LacksLease bool `json:"lacks_lease,omitempty"`
	// FeatureLevel is the network's, and MaxFeatureLevel the highest that the node's build supports.
	FeatureLevel    identity.FeatureLevel `json:"feature_level"`
	MaxFeatureLevel identity.FeatureLevel `json:"max_feature_level"`
	// VersionConflict is set while the node's version or network file keeps it from voting.
	VersionConflict string `json:"version_conflict,omitempty"`
	// Synchronized is true if the node has reconciled every key that it is responsible for, apart from those whose repair is not due yet.
	Synchronized bool `json:"synchronized"`
	// NotSynchronizedReason is set whenever Synchronized is false.
	NotSynchronizedReason string `json:"not_synchronized_reason,omitempty"`
	// AwaitedMembers has up to 64 members for which a join, its confirmation or the comparisons of incomplete cells wait.
	AwaitedMembers []BlockingMember `json:"awaited_members,omitempty"`

	Responsibility    record.RangeSet `json:"responsibility"`
	ActiveMemberCount int             `json:"active_member_count"`
	// Deferred is the part of Responsibility that the node has gained by an eviction, and whose older records it has not copied yet.
	Deferred record.RangeSet `json:"deferred,omitempty"`

	RecordCount  int64 `json:"record_count"`
	RecordBytes  int64 `json:"record_bytes"`
	SurplusCount int64 `json:"surplus_count"`
	SurplusBytes int64 `json:"surplus_bytes"`
	// SpareCount and SpareBytes are the records in SpareKeys, which the node keeps for the next departure. They are no surplus.
	SpareCount int64           `json:"spare_count"`
	SpareBytes int64           `json:"spare_bytes"`
	SpareKeys  record.RangeSet `json:"-"`
	// PrunedCount is the number of confirmed deletions in the node's prune log, across restarts.
	PrunedCount int64 `json:"pruned_count"`
	// UnreclaimedBytes is the space of deleted records that the filesystem does not have back yet.
	UnreclaimedBytes int64 `json:"unreclaimed_bytes"`
	UsedBytes        int64 `json:"used_bytes"`
	CapacityBytes    int64 `json:"capacity_bytes"`
	// DamagedCount and WantedCount are the records that are awaiting a good copy: stored but damaged, and not stored.
	DamagedCount int64 `json:"damaged_count"`
	WantedCount  int64 `json:"wanted_count"`
	// PendingRewriteBytes is the data that the store still has to sort or compact in the background.
	PendingRewriteBytes int64 `json:"pending_rewrite_bytes"`
	// PendingWriteBytes is the records that are being written, and do not count in RecordBytes yet.
	PendingWriteBytes int64 `json:"pending_write_bytes"`

	// Domain and UploadAllowanceBytes are as in Member. UploadedBytes counts the last 24 scaled hours.
	Domain               string `json:"domain"`
	UploadAllowanceBytes int64  `json:"upload_allowance_bytes"`
	UploadedBytes        int64  `json:"uploaded_bytes"`

	Counters     Counters      `json:"counters"`
	BlockedCells []BlockedCell `json:"blocked_cells"`
	// PeerCallCounts has the number of requests sent to peers, by method.
	PeerCallCounts map[string]int64 `json:"peer_call_counts,omitempty"`
	// HandshakeCount is the number of connections to and from peers that the process has authenticated.
	HandshakeCount int64 `json:"handshake_count,omitempty"`
	// Alarms are conditions that need an operator, such as a failed disk or possible data loss.
	Alarms []string `json:"alarms"`
}

// IsReady reports whether the node should get requests, and a rolling restart may go on to the next one.
func (s Status) IsReady() bool { return s.Voting || s.IsCatchUpBlocked }

// Counters are totals since the process started.
type Counters struct {
	// PrunedBytes is the record bytes deleted.
	PrunedBytes int64 `json:"pruned_bytes"`
	// FetchedBytes and PushedBytes are the record bytes received by hand-off or repair, and sent to provers that lacked them.
	FetchedBytes int64 `json:"fetched_bytes"`
	PushedBytes  int64 `json:"pushed_bytes"`
	// ReplacedCount is the process's part of Assessment.ReplacedCount.
	ReplacedCount int64 `json:"replaced_count"`
	// ReconciliationBytes is the size of the fingerprint and key list messages of the reconciliations that this node started.
	ReconciliationBytes int64 `json:"reconciliation_bytes"`
	// ProvedBytes is the record bytes read to answer challenges.
	ProvedBytes      int64 `json:"proved_bytes"`
	AuditCount       int64 `json:"audit_count"`
	FailedAuditCount int64 `json:"failed_audit_count"`
	// AuditWaitCount counts the surveys and the waits for a member that left a cell blocked. They are not in AuditCount.
	AuditWaitCount int64 `json:"audit_wait_count"`
	// SentBytes and ReceivedBytes are the sizes of all peer messages.
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	// DiskWrittenBytes is what the store has written, rewrites included.
	DiskWrittenBytes int64 `json:"disk_written_bytes"`
	// CompactedBytes is the part of DiskWrittenBytes that the store copied to free space.
	CompactedBytes int64 `json:"compacted_bytes"`
	// BatchReadBytes is the part of DiskReadBytes that is not for client reads.
	BatchReadBytes int64 `json:"batch_read_bytes"`
	// DiskReadBytes is what the store has read since its recovery, from the disk or the page cache.
	DiskReadBytes int64 `json:"disk_read_bytes"`
}

// BlockedCell is surplus that the last attempt could not prune.
type BlockedCell struct {
	Range       record.Range `json:"range"`
	RecordCount int64        `json:"record_count"`
	Reason      string       `json:"reason"`
	// Members are the members of the close group that gave no complete proof.
	Members []BlockingMember `json:"members"`
	// IsWaiting reports that the cause is part of normal operation, such as a newcomer that is still copying.
	IsWaiting bool `json:"waiting,omitempty"`
}

// ReasonIncomplete is the reason of a BlockingMember that has proved only a part of a batch.
const ReasonIncomplete = "lacks some of the records"

// BlockingMember is a member that gave no complete proof, receipt or vote.
type BlockingMember struct {
	_        struct{}           `cbor:",toarray"`
	Position placement.Position `json:"position"`
	Reason   string             `json:"reason"`
}
