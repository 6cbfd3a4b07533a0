package wire

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MethodAwaitProver has the headers AwaitProver and AwaitProverReply.
const MethodAwaitProver Method = 80

// MaxAwaitedCellCount bounds AwaitProver.Cells.
const MaxAwaitedCellCount = 1024

// AwaitProver asks a member to reply once it can serve one of Cells. It supersedes the sender's previous request.
type AwaitProver struct {
	_     struct{} `cbor:",toarray"`
	Cells []AwaitedCell
}

// AwaitedCell is served by a member that would answer a challenge in Range, and has MinFreeBytes for a push.
type AwaitedCell struct {
	_            struct{} `cbor:",toarray"`
	Group        placement.GroupID
	Range        record.Range
	MinFreeBytes uint32
}

// IsValid reports whether a has 1 to MaxAwaitedCellCount cells, all with valid ranges.
func (a *AwaitProver) IsValid() bool {
	hasInvalidRange := slices.ContainsFunc(a.Cells, func(cell AwaitedCell) bool { return !cell.Range.IsValid() })
	return len(a.Cells) > 0 && len(a.Cells) <= MaxAwaitedCellCount && !hasInvalidRange
}

// AwaitProverReply has the cells that the member can serve. There are none if the request has expired or was superseded.
type AwaitProverReply struct {
	_     struct{} `cbor:",toarray"`
	Ready proof.Bitmap
}

// QueryProver asks a member when it could answer a challenge in Range. The member reads no record for it.
type QueryProver struct {
	_     struct{} `cbor:",toarray"`
	Group placement.GroupID
	Range record.Range
	// Bytes is the size of the challenge's records.
	Bytes uint32
	// Nonce identifies the challenge if it has been sent. Cancel withdraws it.
	Nonce  proof.Nonce
	Cancel bool
	// IsBlocked reports that the pruner has found too few provers.
	IsBlocked bool
	// Keys, which may be empty, are looked up in the index.
	Keys KeyList
	// HoldTime, if positive, is how long the member holds its reply while it has no news. With AwaitedStart, the news is
	// that it could start a challenge within a limit that falls from that to zero during HoldTime. Without, it is that
	// the challenge has left the queue, or that the member expects its proof after HoldTime, or the end of its queue
	// outside of MinBacklog to MaxBacklog. All times are from the arrival of the query.
	HoldTime, AwaitedStart, MinBacklog, MaxBacklog time.Duration
}

// ProverStatus only steers challenges. It is no evidence of possession.
type ProverStatus struct {
	_ struct{} `cbor:",toarray"`
	// HasChallenge reports that the challenge is queued or running.
	HasChallenge bool
	// The member expects to read RemainingBytes at BytesPerSecond, after Delay.
	Delay          time.Duration
	RemainingBytes uint32
	BytesPerSecond uint64
	// Backlog, with HasChallenge, is the time until the member has also answered the later challenges.
	Backlog time.Duration
	// Held has the queried keys that are indexed and not flagged as damaged.
	Held proof.Bitmap
	// FreeBytes is the largest record that a push could add.
	FreeBytes uint32
	// Fetching reports that the member is reconciling the range, so that a push may duplicate a transfer.
	Fetching bool
	// SyncTime is what the disk check after the reads will take.
	SyncTime time.Duration
}
