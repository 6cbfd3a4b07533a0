package wire

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The methods that serve operators and auditors, with their request and reply headers. No vote depends on them.
const (
	MethodGetReport Method = iota + 64 // none, Report
	MethodSurvey                       // Survey, SurveyReply
	MethodListLog                      // ListLog, api.PruneLogListing
	MethodReadLog                      // LogChunk, a body
	MethodKeepLog                      // KeepLog with a body, the new size of the file as an int64
	MethodProbe                        // none, a Report that may be a few seconds old
	MethodOfferLog                     // OfferLog, none
)

// Report is a member's description of itself.
type Report struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	// Health leaves out the problems about other members, except from 216cdb68. It is empty in the report that stands for a member that did not reply.
	Health   api.Health
	Problems []api.ProblemCode
	Version  string
	// Held is the packed health.Spans whose records the member has, and HeldBytes is their size.
	Held                                []byte
	HeldBytes, UsedBytes, CapacityBytes int64
	SurplusCount, SurplusBytes          int64
	SurplusAgeSeconds                   int64
	BlockedCellCount                    int
	BlockedBy                           []placement.Position
	// RecentRequests is nil in the reply to a probe, and for a member without clients.
	RecentRequests *api.RecentRequests
	// MaxFeatureLevel is that of the member's build.
	MaxFeatureLevel identity.FeatureLevel
	// Extension is empty or a ReportExtension, which older relays of a survey pass on.
	Extension []byte
	// UploadedBytes is api.Status.UploadedBytes.
	UploadedBytes int64
}

// ReportExtension has the fields that releases after aa26e3ce add to a Report.
type ReportExtension struct {
	_ struct{} `cbor:",toarray"`
	// FilesystemID is that of vfs.ReadFilesystemID, and FilesystemFreeBytes the free space there.
	FilesystemID        uint64
	FilesystemFreeBytes int64
	// UnattributedCellCount is the part of Report.BlockedCellCount that names no member, and UnattributedReason the most frequent cause there.
	UnattributedCellCount int
	UnattributedReason    string
	// HasStored reports that Stored is set, as it is in a survey's report of a member that is catching up or has no lease, except from 216cdb68.
	// Stored is Report.Held with the keys that the member had completed before its interruption.
	HasStored bool
	Stored    []byte
}

// DecodeExtension returns the zero value if Extension is empty or malformed.
func (r *Report) DecodeExtension() (extension ReportExtension) {
	if len(r.Extension) == 0 || codec.Decode(r.Extension, &extension) != nil {
		return ReportExtension{}
	}
	return extension
}

// Survey asks for the reports of the members with positions from First to Last, within Timeout.
type Survey struct {
	_           struct{} `cbor:",toarray"`
	First, Last placement.Position
	Timeout     time.Duration
}

// SurveyReply has a report for each member that was asked.
type SurveyReply struct {
	_       struct{} `cbor:",toarray"`
	Reports []Report
}

// ListLog names a kept log, or the receiver's own if Log is nil.
type ListLog struct {
	_   struct{} `cbor:",toarray"`
	Log *api.KeptLog
	// MemberDigests is empty, or has BucketCount digests of the sender's present and recently evicted members. The reply names the receiver's in each bucket that differs.
	MemberDigests []uint64
}

// LogChunk locates bytes in a file of a prune log, which it names as ListLog does.
type LogChunk struct {
	_      struct{} `cbor:",toarray"`
	Log    *api.KeptLog
	Name   string
	Offset int64
}

// KeepLog appends the body to the receiver's copy of a file of Pruner's log, if that copy has Offset bytes.
type KeepLog struct {
	_      struct{} `cbor:",toarray"`
	Pruner placement.Position
	// ID is the SHA-256 of the manifest of the preceding OfferLog.
	ID     record.Key
	Name   string
	Offset int64
}

// OfferLog precedes the first KeepLog of a log. The receiver saves Files as the log's manifest, unless it has no space for FileBytes.
type OfferLog struct {
	_      struct{} `cbor:",toarray"`
	Pruner placement.Position
	// Files is what Pruner had when it left, and FileBytes the space of what the sender is about to send.
	Files     []api.PruneLogFile
	FileBytes int64
	// MissingCount is the number of deletions that Pruner had counted, and that Files lacked.
	MissingCount int64
	// Incarnation is that in which Pruner left, or nil if that is unknown.
	Incarnation *uint64
	// Age is for how long the log has been kept since Pruner left.
	Age time.Duration
}
