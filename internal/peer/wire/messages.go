package wire

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/pairwise"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// BucketCount is the number of digests that summarize a member table.
const BucketCount = 128

// Version is a hash that identifies one version of a member record, or the XOR of several.
type Version uint64

// Heartbeat asks for a lease grant.
type Heartbeat struct {
	_          struct{} `cbor:",toarray"`
	Sender     identity.Member
	DiskFailed bool
	// PanelSize is that of the sender's panel in its own view.
	PanelSize uint8
	// ProcessID is drawn at each start of the node.
	ProcessID uint64
	// RevocationDigest covers the revocations in the sender's table.
	RevocationDigest Version
	// FullDigest covers all of its records and tombstones.
	FullDigest Version
	// MaxFeatureLevel is that of the sender's build.
	MaxFeatureLevel identity.FeatureLevel
	// NotaryDigest covers the notary checkpoints that the sender has.
	NotaryDigest uint32
	// PredecessorID and EarlierID are the sender's cleanstop.Claim.
	PredecessorID, EarlierID uint64
	// HangDuration qualifies DiskFailed, as in lease.DiskReport.
	HangDuration time.Duration
	// IntermediateIDs belongs to the cleanstop.Claim. A node that skips it refutes the claim if it has heard one of those processes.
	IntermediateIDs []uint64
}

// HeartbeatReply answers a Heartbeat.
type HeartbeatReply struct {
	_       struct{} `cbor:",toarray"`
	Granted bool
	// Position, Incarnation, Leased and DiskFailed describe the replier.
	Position    placement.Position
	Incarnation uint64
	Leased      bool
	DiskFailed  bool
	// EvictionSigned reports that the replier has voted to evict the sender's incarnation.
	EvictionSigned bool
	// Newer has the replier's record of the sender, if that supersedes the one sent.
	Newer       []identity.Member
	TableDigest Version
	// TombstoneDigest covers the departed members, which TableDigest leaves out.
	TombstoneDigest Version
	// IsTableEstablished reports that the replier's table can replace a lost one.
	IsTableEstablished bool
	// IsInterleaved reports that the previous heartbeat with the sender's key had another ProcessID.
	IsInterleaved bool
	// StatementDigest covers the replier's statements.
	StatementDigest identity.StatementID
	// NotaryCheckpoints has the replier's, if their digest differs from the sender's.
	NotaryCheckpoints []proof.NotaryCheckpoint
	// Testimony is a cleanstop.Testimony about Heartbeat.PredecessorID.
	Testimony uint8
	// HangDuration qualifies DiskFailed, as in lease.DiskReport.
	HangDuration time.Duration
	// MayLackTombstones is that of the replier's membership.LocalState, and also true without a lease or a current table.
	MayLackTombstones bool
	// ReachedCount of the PanelSize members of the replier's own panel have answered its latest heartbeats. Both are 0 before its first round.
	ReachedCount, PanelSize uint8
	// HasTableOfActivation reports that the replier's table has every member that had joined before the replier's latest activation.
	HasTableOfActivation bool
	// HasNoTableLoss reports that the replier knows of no loss or rollback of its table that it has not repaired.
	HasNoTableLoss bool
	// SavedCounter is that of lease.Reply.
	SavedCounter uint64
}

// Gossip pushes Members and asks for the records with the Requested versions.
// The reply has those, and the records that supersede any of Members. If an active member requires a save, it also has the replier's panel.
type Gossip struct {
	_         struct{} `cbor:",toarray"`
	Members   []identity.Member
	Requested []Version
	// Offered, in a request, names records that the sender has. The reply has those to push in Requested.
	Offered []Version
	// IsSaveRequired, in a request, asks the receiver to make its table durable before it replies.
	IsSaveRequired bool
	// Unconfirmed and IsActivationUnconfirmed, in the reply to such a request, are those of the replier's membership.LocalState.
	Unconfirmed             record.RangeSet
	IsActivationUnconfirmed bool
	// AcceptsChanges reports that the sender takes Changes for the records that it requests. A node of 216cdb68 never sets it.
	AcceptsChanges bool
	// Changes has further records. The reply to a push has in Requested those that the replier needs whole.
	Changes []MemberChange
	// IsRelay, in a push, allows the receiver to store the distant ones among Changes with its next batch.
	IsRelay bool
	// HasUnknownVersion, in a reply, reports that the replier has neither the record nor the successor of some requested version.
	HasUnknownVersion bool
}

// Evict asks for an eviction vote. Sent to the member at Position, it reports that some tables have that eviction.
type Evict struct {
	_           struct{} `cbor:",toarray"`
	Position    placement.Position
	Incarnation uint64
	// IsPoll asks only whether the receiver would vote. The reply has no signature.
	IsPoll bool
	// IsCanceled follows a poll that has failed, and ends the reservation that it made.
	IsCanceled bool
}

// EvictReply is an eviction vote.
type EvictReply struct {
	_         struct{} `cbor:",toarray"`
	Signature identity.Signature
	// IsWitness is false if the signer has replaced an evicted or revoked member on the subject's panel, and has had no heartbeat from the subject.
	IsWitness bool
	// KnownPanelSize is the PanelSize of the subject's last heartbeat, or zero.
	KnownPanelSize uint8
	// UnacknowledgedCount is the number of revocations that the subject may lack, up to a panel's size.
	// RevokedCount of those members would be on its panel in the signer's view.
	UnacknowledgedCount, RevokedCount uint8
	// IsNewcomer reports that the signer may have become active without the subject's knowledge.
	IsNewcomer bool
	// MissedOrdinal is one more than a bound on the evictions from its panel that the subject has missed, or zero if that is unknown or it has missed a revocation.
	MissedOrdinal uint16
}

// WriteMode selects what the receiver of a Write returns.
type WriteMode uint8

// The write modes.
const (
	// WriteDirect asks for a receipt, which the connection authenticates.
	WriteDirect WriteMode = iota
	// WriteTagged asks for a receipt with a tag for Write.Verifier.
	WriteTagged
	// WriteForward asks the receiver to collect the group's tagged receipts.
	WriteForward
	// WriteCopy sends a new record to a joining member, which gives no receipt.
	WriteCopy
)

// Write stores the body, or the parts that were sent before it.
type Write struct {
	_     struct{} `cbor:",toarray"`
	Key   record.Key
	Group placement.GroupID
	Mode  WriteMode
	// Nonce makes tagged receipts fresh.
	Nonce uint64
	// Scatter, unless zero, identifies the parts, and replaces the body.
	Scatter Scatter
	// Origin is nil unless the write is forwarded, and its uploader or a forwarder has an allowance.
	Origin *Origin
	// Verifier is the key of the entry node if the write is forwarded, and otherwise zero.
	Verifier identity.PublicKey
	// SilentForwarder is nil unless the write is a hedge. It is then the member that got the write first, and that should relay no part.
	SilentForwarder *placement.Position
}

// Scatter identifies one transfer of a record of Size bytes in parts of PartSize bytes.
type Scatter struct {
	_              struct{} `cbor:",toarray"`
	Nonce          uint64
	Size, PartSize uint32
}

// PartID identifies one part of a scattered record.
type PartID struct {
	_       struct{} `cbor:",toarray"`
	Key     record.Key
	Scatter Scatter
	Index   uint32
}

// GatherPart requests a part that no relay has delivered.
type GatherPart struct {
	_  struct{} `cbor:",toarray"`
	ID PartID
	// Elapsed is the time for which the sender has waited for the part.
	Elapsed time.Duration
}

// WritePart has the receiver keep the body in memory for a Write, and pass it on to the other Targets.
type WritePart struct {
	_       struct{} `cbor:",toarray"`
	ID      PartID
	Targets []placement.Position
	// AwaitedCount is the number of Targets that must have the part before the receiver replies, unless too many fail or stall.
	AwaitedCount uint8
}

// Receipt is a member's statement that it has durably stored a record.
type Receipt struct {
	_      struct{} `cbor:",toarray"`
	Member placement.Position
	Tag    pairwise.Tag
}

// ForwardReply has a write quorum of tagged receipts.
type ForwardReply struct {
	_        struct{} `cbor:",toarray"`
	Receipts []Receipt
}

// Read asks for a record or a vote that it is absent.
type Read struct {
	_     struct{} `cbor:",toarray"`
	Key   record.Key
	Group placement.GroupID
	// LastResort asks for the bytes even if the receiver is catching up.
	LastResort bool
	// SizeLimit is the size above which the receiver returns StatusTooLarge. Zero selects the receiver's own limit, which always applies.
	SizeLimit uint32
	// ShouldPrefetch has a receiver that returns StatusTooLarge read the start of the record from its disk meanwhile.
	ShouldPrefetch bool
}

// RecordSize is the header of StatusTooLarge.
type RecordSize uint32

// ReadFirstPart asks for the first part of one of a group's stripes, before the sender knows the record's size. A record below MinSize gets StatusRefused.
type ReadFirstPart struct {
	_           struct{} `cbor:",toarray"`
	Key         record.Key
	MinSize     uint32
	PartSize    uint32
	StripeIndex uint8
}

// DigestParts asks for the digests of the parts of PartSize bytes of a record of Size bytes.
type DigestParts struct {
	_              struct{} `cbor:",toarray"`
	Key            record.Key
	Size, PartSize uint32
}

// ReadPart asks for Length bytes from Offset of a record of Size bytes. A holder whose copy has another size returns StatusRefused.
type ReadPart struct {
	_                    struct{} `cbor:",toarray"`
	Key                  record.Key
	Size, Offset, Length uint32
	// LastResort is as in Read.
	LastResort bool
}

// Limits of the messages that compare cells.
const (
	// MaxQueryCount bounds the queries in a Summarize.
	MaxQueryCount = 128
	// MaxRangeCount bounds the ranges in a request for keys, and in a hint.
	MaxRangeCount = 256
	// MaxTenureCount bounds the former holders, and the evictions, in a report.
	MaxTenureCount = cellreport.MaxFormerHolderCount
)

// Summarize asks for the answers to Queries.
type Summarize struct {
	_       struct{} `cbor:",toarray"`
	Queries []SummaryQuery
}

// SummaryQuery asks for summaries of PartCount consecutive ranges that make up Range.
// A PartCount of zero asks for one summary without a fingerprint.
type SummaryQuery struct {
	_     struct{} `cbor:",toarray"`
	Range record.Range
	// Group, unless zero, asks for a report as well.
	Group     placement.GroupID
	PartCount int
	// HasFoundDifference reports that two members of Group differ in Range. A replier that is complete there compares with the group.
	HasFoundDifference bool
	// RemainingDelay, if positive, is for how long the asker still defers Range.
	RemainingDelay time.Duration
	// NeedsEveryEviction raises the limit of the report's nearby evictions. No other query may share the request.
	NeedsEveryEviction bool
}

// GetEvictionLimit returns the most nearby evictions that the answer to q may list.
func (q *SummaryQuery) GetEvictionLimit() int {
	if q.NeedsEveryEviction {
		return MaxQueryCount * MaxTenureCount
	}
	return MaxTenureCount
}

// IsReportRequested reports whether the answer has more than IsDeferred and Parts.
func (q *SummaryQuery) IsReportRequested() bool { return q.Group != placement.GroupID{} }

// Fingerprint is the SHA-256 of ascending keys.
type Fingerprint [32]byte

// Summary describes the records in a range that ends at Last.
type Summary struct {
	_           struct{} `cbor:",toarray"`
	Last        record.Key
	Count       int64
	Bytes       int64
	Fingerprint Fingerprint
}

// SummarizeReply has one answer for each query.
type SummarizeReply struct {
	_       struct{} `cbor:",toarray"`
	Answers []SummaryAnswer
}

// DiskEpoch changes whenever a node may have lost records: at each start, and at each loss that it detects. It is read after the index.
type DiskEpoch uint64

// ListReply has the first MaxListCount entries of the requested keys.
type ListReply struct {
	_         struct{} `cbor:",toarray"`
	Entries   EntryList
	DiskEpoch DiskEpoch
}

// SummaryAnswer has the summaries, and the replier's state in the range just before it computed them.
type SummaryAnswer struct {
	_ struct{} `cbor:",toarray"`
	// Agrees reports that the replier has the requested group for the whole range, has saved the evictions behind it, and has had a lease since its start.
	Agrees    bool
	Report    cellreport.Report
	DiskEpoch DiskEpoch
	// IsDeferred reports that the replier lacks the older records of the range.
	IsDeferred bool
	// LacksSpace reports that the replier may lack records of the range because it had no space for them. It is set only with a report.
	LacksSpace bool
	// RepairDelay is what remains of that deferral, or the delay of a new one. It is set only with a report and a PartCount of zero.
	RepairDelay time.Duration
	// InheritedDelay answers a RemainingDelay. It is positive, and ends at the first deadline that a member has recently announced for the range.
	InheritedDelay time.Duration
	// IsJoinBlocked reports that the replier is joining, and can take nothing over. It is set only with a report.
	IsJoinBlocked bool
	// MayVote reports that the replier votes in the whole range. It is set only with a report.
	MayVote bool
	// IsCaughtUp reports that the replier has a lease and has finished its catch-up, so it votes at once in keys that it gains. It is set only with a report.
	IsCaughtUp bool
	// IsCorrupt reports that the range is one key, and that the replier's copy has had wrong bytes for a departure timeout. It is set only without a report.
	IsCorrupt bool
	// Unfetchable has keys that a member has listed, but whose records the replier could not fetch.
	Unfetchable KeyList
	Parts       []Summary
	// IntactDuration is the time since the replier's start, or since it may last have lost a record. It is set only with a report.
	IntactDuration time.Duration
}

// IsWholeCopy reports whether the replier counts as a copy of the range. A complete member that is full does not.
func (a *SummaryAnswer) IsWholeCopy() bool {
	return a.Report.Disk == cellreport.DiskComplete && !a.LacksSpace
}

// HasValidReport reports whether Report is within the limits of query, and is about its keys.
func (a *SummaryAnswer) HasValidReport(query *SummaryQuery) bool {
	return a.Report.Disk <= cellreport.DiskComplete && a.Report.UnverifiedKeys.IsValid() && len(a.Report.UnverifiedKeys) <= 1 &&
		a.Report.PartialHistory.IsValid() && len(a.Report.PartialHistory) <= 1 &&
		len(a.Report.Nearby.Evicted)+len(a.Report.Nearby.Returned) <= query.GetEvictionLimit() &&
		len(a.Report.FormerHolders) <= MaxTenureCount && a.Report.FormerHolders.IsValid(query.Range)
}

// Fetch asks for those of Keys that come first on the receiver's disk, up to a total size of MaxBytes.
// If those are all that it has, and at most MaxInlineBytes, it returns them. Otherwise it stages them.
type Fetch struct {
	_                        struct{} `cbor:",toarray"`
	Keys                     KeyList
	MaxBytes, MaxInlineBytes uint32
}

// BatchID identifies a staged batch.
type BatchID uint64

// StagedBatch reports that the replier keeps the concatenated records of Entries in memory.
type StagedBatch struct {
	_       struct{} `cbor:",toarray"`
	ID      BatchID
	Entries EntryList
}

// FetchPart asks for Length bytes from Offset of a staged batch.
type FetchPart struct {
	_              struct{} `cbor:",toarray"`
	ID             BatchID
	Offset, Length uint32
	// IsDistant has the part yield the source's uplink to requests of clients.
	IsDistant bool
}

// Challenge asks for a possession proof of ascending keys that all have the close group Group.
type Challenge struct {
	_     struct{} `cbor:",toarray"`
	Group placement.GroupID
	Nonce proof.Nonce
	Keys  KeyList
	// VerifyHashes follows an invalid proof. The prover first compares the SHA-256 of its copies with their keys.
	VerifyHashes bool
	// MaxDelay, if not zero, has the prover answer StatusBusy at once unless it expects to start within that time.
	MaxDelay time.Duration
	// IsUnsurveyed reports that the pruner has not asked who can give proofs, and so may not need this one.
	IsUnsurveyed bool
	// Timeout, if positive, is the time after which the pruner has no use for the proof.
	Timeout time.Duration
	// Checkpoints are the pruner's. The proof cites those that are later than the prover's own.
	Checkpoints []proof.NotaryCheckpoint
}

// ChallengeReply is a possession proof.
type ChallengeReply struct {
	_           struct{} `cbor:",toarray"`
	Held        proof.Bitmap
	Signature   identity.Signature
	Checkpoints []proof.NotaryCheckpoint
}
