package wire

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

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
}
