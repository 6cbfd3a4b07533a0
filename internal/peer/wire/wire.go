// Package wire defines the peer protocol's methods, statuses and CBOR-encoded headers.
//
// Nodes of different releases run together, so a released protocol only gains methods, statuses, and fields as package
// codec describes. A behaviour that an older node cannot ignore waits for a new identity.FeatureLevel.
package wire

import (
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// Method selects the handler of a request.
type Method uint8

// The methods, with their request and reply headers. Those up to MethodCompareMembers are open to unknown peers,
// because member records authenticate themselves.
const (
	MethodPing           Method = iota + 1 // none, none
	MethodHeartbeat                        // Heartbeat, HeartbeatReply
	MethodGossip                           // Gossip, Gossip
	MethodCompareMembers                   // CompareMembers, CompareMembersReply
	MethodEvict                            // Evict, EvictReply
	MethodWrite                            // Write with a body, WriteReply or ForwardReply for WriteForward
	MethodWritePart                        // WritePart with a body, none
	MethodGatherPart                       // GatherPart, a body
	MethodRead                             // Read, a body or RecordSize with StatusTooLarge; after a miss, the body names distant holders
	MethodReadPart                         // ReadPart, a body
	MethodReadFirstPart                    // ReadFirstPart, a body
	MethodDigestParts                      // DigestParts, a body with each part's SHA-256
	MethodSummarize                        // Summarize, SummarizeReply
	MethodList                             // record.RangeSet, ListReply
	MethodFetch                            // Fetch, a record batch or StagedBatch with StatusTooLarge
	MethodFetchPart                        // FetchPart, a body
	MethodReleaseBatch                     // BatchID, none
	MethodReadClock                        // none, the nanoseconds on a monotonic clock
	MethodPush                             // EntryList, none
	MethodChallenge                        // List of Challenge; a ChallengeReply for each
	MethodQueryProver                      // List of QueryProver; a ProverStatus for each
	MethodHintRepair                       // record.RangeSet, none
)

// Status is the outcome of a request.
type Status uint8

// The statuses. Only StatusOK, StatusTooLarge and StatusViewMismatch have a header.
const (
	StatusOK Status = iota + 1
	// StatusAbsent is a vote that the record is not stored.
	StatusAbsent
	// StatusNotHeld reports that the peer lacks the record but cannot vote on it.
	StatusNotHeld
	// StatusListed reports that the record exists although the peer does not return it.
	StatusListed
	// StatusTooLarge reports that the record exceeds the size limit of the request.
	StatusTooLarge
	StatusViewMismatch
	StatusNotVoting
	StatusBusy
	StatusFull
	StatusDiskFailed
	StatusRefused
	StatusMalformed
	StatusUnknownPeer
	// StatusIncomplete reports that the peer could not assemble a scattered record.
	StatusIncomplete
	// StatusCannotProve reports that the filesystem of the peer may serve a read from a cache.
	StatusCannotProve
	// StatusNoReply is never sent. It stands for a request that ended in a transport error.
	StatusNoReply
	// StatusUnknownMethod reports that the peer's build lacks the method.
	StatusUnknownMethod
	// StatusNoCredit reports that the peer would not store a write in time, behind those that wait for its disk.
	StatusNoCredit
)

var statusTexts = [...]string{
	StatusOK: "ok", StatusAbsent: "record is absent", StatusNotHeld: "lacks the record and cannot vote",
	StatusListed: "cannot return the record", StatusTooLarge: "record exceeds the requested size",
	StatusViewMismatch: "has a different member table", StatusNotVoting: "has no lease or is catching up",
	StatusBusy: "busy", StatusFull: "disk is full", StatusDiskFailed: "disk has failed", StatusRefused: "refused",
	StatusMalformed: "malformed message", StatusUnknownPeer: "does not know this node", StatusNoReply: "not responding",
	StatusIncomplete: "has not received the whole record", StatusUnknownMethod: "runs a version that lacks this request", StatusCannotProve: "gives no proofs on its filesystem",
	StatusNoCredit: "has too many writes waiting for its disk",
}

// String describes the peer that returned s.
func (s Status) String() string {
	if s == 0 || int(s) >= len(statusTexts) {
		return fmt.Sprintf("unknown status %d", uint8(s))
	}
	return statusTexts[s]
}

// NewReply returns a reply that consists of s alone.
func (s Status) NewReply() transport.Message { return transport.Message{Kind: uint8(s)} }

// NewRequest returns a request without a header.
func (m Method) NewRequest() transport.Message { return transport.Message{Kind: uint8(m)} }

// Handle passes the header of request to handle, or returns StatusMalformed.
func Handle[Header any](request transport.Message, handle func(*Header) transport.Message) transport.Message {
	header, err := Decode[Header](request)
	if err != nil {
		return StatusMalformed.NewReply()
	}
	return handle(header)
}

// HandleWithTimeout is Handle for a handler that takes request.Timeout.
func HandleWithTimeout[Header any](request transport.Message, handle func(*Header, time.Duration) transport.Message) transport.Message {
	return Handle(request, func(header *Header) transport.Message { return handle(header, request.Timeout) })
}
