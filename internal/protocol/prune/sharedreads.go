package prune

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// maxRecipientCount bounds the hashing that one read does for other challenges. A record rarely has more pruners.
const maxRecipientCount = quorum.GroupSize

// digestSet is the digests of ascending keys under one nonce. held marks those that have been computed.
type digestSet struct {
	nonce   proof.Nonce
	keys    []record.Key
	held    proof.Bitmap
	digests []proof.Digest
}

func newDigestSet(nonce proof.Nonce, keys []record.Key) *digestSet {
	return &digestSet{nonce, keys, proof.NewBitmap(len(keys)), make([]proof.Digest, len(keys))}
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
	mutex sync.Mutex // protects waiting and its elements
	// waiting has the challenges whose own reads have not begun, oldest first.
	waiting []*digestSet
}

func (s *sharedReads) addChallenge(challenge *digestSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting = append(s.waiting, challenge)
}

// removeChallenge makes the caller the only user of challenge.
func (s *sharedReads) removeChallenge(challenge *digestSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, func(other *digestSet) bool { return other == challenge })
}

// beginRead directly precedes a device read of keys. It returns the challenges that the read may serve, and then cancels the audits of keys.
func (s *sharedReads) beginRead(guard *Guard, keys []record.Key) (recipients []*digestSet) {
	s.mutex.Lock()
	for _, challenge := range s.waiting {
		if _, overlaps := record.Span(keys...).Intersect(record.Span(challenge.keys...)); overlaps && len(recipients) < maxRecipientCount {
			recipients = append(recipients, challenge)
		}
	}
	s.mutex.Unlock()
	guard.CancelAudits(keys...)
	return recipients
}

// shareRecords gives recipient the digests of those records that it asks for. contents[i] is the record of keys[indexes[i]].
func (s *sharedReads) shareRecords(recipient *digestSet, keys []record.Key, indexes []int, contents [][]byte) {
	var sharedIndexes []int
	var sharedContents [][]byte
	s.runIfWaiting(recipient, func() {
		for position, index := range indexes {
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
