package prune

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// maxRecipientCount bounds the hashing that one read does for other challenges. A record rarely has more pruners.
	maxRecipientCount = quorum.GroupSize
	// The scattered records of the waiting challenges are read together once no further ones have arrived for
	// scatteredDelay, up to about maxScatteredCount at a time.
	scatteredDelay    = 50 * time.Millisecond
	maxScatteredCount = 2048
)

// digestSet is the digests of ascending keys under one nonce. held marks those that have been computed.
type digestSet struct {
	nonce proof.Nonce
	keys  []record.Key
	// bounds is the span of keys while the challenge is waiting. Every read compares it with its own.
	bounds  record.Range
	held    proof.Bitmap
	digests []proof.Digest
	// scattered has those of keys that are cheaper to read together with those of other challenges.
	scattered []record.Key
}

func newDigestSet(nonce proof.Nonce, keys []record.Key) *digestSet {
	return &digestSet{nonce: nonce, keys: keys, held: proof.NewBitmap(len(keys)), digests: make([]proof.Digest, len(keys))}
}

func (d *digestSet) setDigest(index int, digest proof.Digest) {
	d.held.Set(index)
	d.digests[index] = digest
}

// listUnread returns the keys without a digest, and their indexes.
func (d *digestSet) listUnread() (keys []record.Key, indexes []int) {
	unreadCount := len(d.keys) - d.held.Count()
	keys, indexes = make([]record.Key, 0, unreadCount), make([]int, 0, unreadCount)
	for index, key := range d.keys {
		if !d.held.Get(index) {
			keys, indexes = append(keys, key), append(indexes, index)
		}
	}
	return keys, indexes
}

// sharedReads lets one device read serve every challenge that waits for the same records. See journal/decisions/direct-reads.md.
//
// Invariant: a challenge gets a digest only from a read that began after the challenge had arrived, and after
// the node had then canceled its own audits of the key.
type sharedReads struct {
	mutex sync.Mutex // protects the fields below, and the elements of waiting
	// waiting has the challenges whose own reads have not begun, oldest first.
	waiting []*digestSet
	// scatteredAt is when the latest challenge with scattered records arrived.
	scatteredAt sched.Instant
}

func (s *sharedReads) addChallenge(challenge *digestSet, now sched.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting, challenge.bounds = append(s.waiting, challenge), record.Span(challenge.keys...)
	if len(challenge.scattered) > 0 {
		s.scatteredAt = now
	}
}

// removeChallenge makes the caller the only user of challenge.
func (s *sharedReads) removeChallenge(challenge *digestSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, func(other *digestSet) bool { return other == challenge })
}

// listRecipients returns the waiting challenges that a read of keys may serve.
func (s *sharedReads) listRecipients(keys []record.Key) (recipients []*digestSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bounds := record.Span(keys...)
	for _, challenge := range s.waiting {
		if _, overlaps := bounds.Intersect(challenge.bounds); overlaps && len(recipients) < maxRecipientCount {
			recipients = append(recipients, challenge)
		}
	}
	return recipients
}

// takeScattered returns the ascending scattered keys that are due at now, and the waiting challenges that lack them.
func (s *sharedReads) takeScattered(now sched.Instant) (keys []record.Key, recipients []*digestSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.scatteredAt) < scatteredDelay {
		return nil, nil
	}
	for _, challenge := range s.waiting {
		if len(challenge.scattered) > 0 && len(keys) < maxScatteredCount && challenge.held.Count() < len(challenge.keys) {
			keys, recipients, challenge.scattered = append(keys, challenge.scattered...), append(recipients, challenge), nil
		}
	}
	slices.SortFunc(keys, record.Key.Compare)
	return slices.Compact(keys), recipients
}

// shareRecords gives recipient the digests of those records that it asks for. contents[i] is the record of keys[indexes[i]].
func (s *sharedReads) shareRecords(recipient *digestSet, keys []record.Key, indexes []int, contents [][]byte) {
	var sharedIndexes []int
	var sharedContents [][]byte
	s.runIfWaiting(recipient, func() {
		for position, index := range indexes {
			if !recipient.bounds.Contains(keys[index]) {
				continue
			}
			sharedIndex, isShared := slices.BinarySearchFunc(recipient.keys, keys[index], record.Key.Compare)
			if isShared && !recipient.held.Get(sharedIndex) {
				sharedIndexes, sharedContents = append(sharedIndexes, sharedIndex), append(sharedContents, contents[position])
			}
		}
	})
	if len(sharedIndexes) == 0 {
		return
	}
	digests := batchhash.NewHMAC(recipient.nonce).ComputeSums(sharedContents)
	s.runIfWaiting(recipient, func() {
		for position, digest := range digests {
			recipient.setDigest(sharedIndexes[position], digest)
		}
	})
}

func (s *sharedReads) runIfWaiting(challenge *digestSet, update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Contains(s.waiting, challenge) {
		update()
	}
}
