package prunelog

import (
	"errors"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Reservation is quota for one intent and its outcome. One task at a time calls its methods.
//
// A rotation holds back new intents until every logged intent has its outcome or is released. So between
// AppendIntent and AppendOutcome or Release, a task must not wait for another call of AppendIntent.
type Reservation struct {
	log           *Log
	keyCount      int
	reservedBytes int64
	// intent is not nil while it is logged and may still get an outcome.
	intent       *Intent
	intentNumber uint32
}

// computeOutcomeQuota returns the most quota that an outcome for keyCount keys uses, with its commit marker.
func computeOutcomeQuota(keyCount int) int64 {
	return vfs.RoundUp(int64(entryOverhead + computeMaxOutcomeBodySize(keyCount) + len(commitMarker)))
}

// estimateIntentSize returns the size of the body of an intent with keyCount keys, and typical terms and checkpoints.
func estimateIntentSize(keyCount int) int {
	const typicalFixedSize = 2560
	return typicalFixedSize + keyCount*keyAndDigestSize + quorum.GroupSize*proof.ComputeBitmapSize(keyCount)
}

// computeBatchQuota returns the most quota that an intent uses with its outcome. bodySize excludes ring assignments.
func (l *Log) computeBatchQuota(bodySize, keyCount int) int64 {
	if prefixes := l.certificate.RingPrefixes; prefixes != "" {
		bodySize += partyCount * (assignmentPrefixSize + len(prefixes))
	}
	return vfs.RoundUp(int64(entryOverhead+bodySize+len(commitMarker))) + computeOutcomeQuota(keyCount)
}

// EstimateBatchBytes returns the space of an intent of keyCount keys with its outcome.
func (l *Log) EstimateBatchBytes(keyCount int) int64 {
	return l.computeBatchQuota(estimateIntentSize(keyCount), keyCount)
}

// Reserve reserves quota for an intent of up to keyCount keys and its outcome, or returns an error wrapping
// quota.ErrFull or ErrFailed. It never blocks. The caller must leave room for compactions, whose reserve the log may use.
func (l *Log) Reserve(keyCount int) (*Reservation, error) {
	if keyCount < 1 || keyCount > proof.MaxBatchCount {
		return nil, fmt.Errorf("reserve prune log space: keyCount is %d, expected 1 to %d", keyCount, proof.MaxBatchCount)
	}
	if err := l.GetFailure(); err != nil {
		return nil, err
	}
	bytes := l.EstimateBatchBytes(keyCount)
	if err := l.account.Reserve(quota.PriorityReclaim, bytes); err != nil {
		return nil, fmt.Errorf("reserve prune log space for %d keys: %w", keyCount, err)
	}
	return &Reservation{log: l, keyCount: keyCount, reservedBytes: bytes}, nil
}

// AppendIntent returns once intent is durable. Concurrent calls share an fsync. It refuses a malformed intent, but
// does not verify signatures. The caller leaves intent's slices unchanged until AppendOutcome or Release.
func (r *Reservation) AppendIntent(intent Intent) error {
	if len(intent.Keys) > r.keyCount {
		return fmt.Errorf("log intent: it has %d keys, the reservation has space for %d", len(intent.Keys), r.keyCount)
	}
	if err := intent.checkStructure(r.log.certificate); err != nil {
		return fmt.Errorf("log intent: %w", err)
	}
	request := &appendRequest{kind: kindIntent, body: intent.encode(), parties: intent.listParties(r.log.certificate)}
	if shortfall := r.log.computeBatchQuota(len(request.body), len(intent.Keys)) - r.reservedBytes; shortfall > 0 {
		if err := r.log.account.Reserve(quota.PriorityReclaim, shortfall); err != nil {
			return fmt.Errorf("log intent: %w", err)
		}
		r.reservedBytes += shortfall
	}
	if err := r.log.admitIntent(entryOverhead + len(request.body)); err != nil {
		return fmt.Errorf("log intent: %w", err)
	}
	if err := r.log.appendDurably(request); err != nil {
		r.log.finishIntent()
		return fmt.Errorf("log intent: %w", err)
	}
	r.intent, r.intentNumber, r.keyCount = &intent, request.number, 0
	r.shrinkTo(computeOutcomeQuota(len(intent.Keys)))
	return nil
}

// AppendOutcome returns once it is durable that the intent's keys in deleted, which may be none, were deleted.
// It refuses a key with fewer than quorum.Proof provers in its group, which is the challenged one except as in changes.
// After an error that wraps quota.ErrFull, it may be called again.
func (r *Reservation) AppendOutcome(deleted proof.Bitmap, decidedAt time.Time, changes ...GroupChange) error {
	if r.intent == nil {
		return errors.New("log outcome: the reservation has no intent that awaits an outcome")
	}
	decision := outcome{intentNumber: r.intentNumber, decidedAt: decidedAt, changes: changes, deleted: deleted}
	if err := decision.checkAgainst(r.intent, r.log.certificate.Position); err != nil {
		return fmt.Errorf("log outcome: %w", err)
	}
	if err := r.log.appendDurably(&appendRequest{kind: kindOutcome, body: decision.encode(), deletionCount: deleted.Count()}); err != nil {
		return fmt.Errorf("log outcome: %w", err)
	}
	r.Release()
	return nil
}

// Release returns the unused quota. An intent without an outcome stays unconfirmed. Further calls have no effect.
func (r *Reservation) Release() {
	if r.intent != nil {
		r.log.finishIntent()
	}
	r.intent, r.keyCount = nil, 0
	r.shrinkTo(0)
}

func (r *Reservation) shrinkTo(bytes int64) {
	r.log.account.Release(r.reservedBytes - bytes)
	r.reservedBytes = bytes
}
