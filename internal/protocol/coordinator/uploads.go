package coordinator

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

const (
	maxUploadTableBytes = 256 << 20
	// minUploadBytes is the least that an upload counts, so at most 4,096 are unfinished. The finished ones are forgotten at maxUploadCount.
	minUploadBytes = 64 << 10
	maxUploadCount = 1 << 16
	// An upload is dropped after one to two uploadIdleTimeout without a message.
	uploadIdleTimeout = 10 * time.Second
)

type uploadID struct {
	key     record.Key
	scatter wire.Scatter
}

func (id uploadID) getChargedBytes() int { return max(int(id.scatter.Size), minUploadBytes) }

type partialUpload struct {
	id uploadID
	// assembly is nil once the write is answered, so that late parts are dropped.
	assembly          *stripe.Assembly
	createdAt, usedAt sched.Instant
	hasWrite          bool
}

// computeRate returns the bytes received per second. It is infinite for a record that is being stored, whose eviction would free nothing.
func (u *partialUpload) computeRate(now sched.Instant) float64 {
	if u.hasWrite && u.assembly.CountMissing() == 0 {
		return math.Inf(1)
	}
	return float64(u.assembly.CountReceivedBytes()) / (now.Sub(u.createdAt) + time.Second).Seconds()
}

// uploadTable holds the parts of scattered records in memory until their writes are answered.
type uploadTable struct {
	runtime sched.Runtime

	mutex     sync.Mutex // protects the fields below and those of uploads
	uploads   map[uploadID]*partialUpload
	usedBytes int
	// unfinished has the uploads with an assembly, oldest first.
	unfinished []*partialUpload
}

// findAssembly returns the assembly of id and its age, or nil if the table is full. It creates one for a new id, and with isWrite for a finished one.
func (t *uploadTable) findAssembly(id uploadID, partBytes int, isWrite bool) (*stripe.Assembly, time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	upload, now := t.uploads[id], t.runtime.Now()
	if upload == nil || upload.assembly == nil && isWrite {
		if !t.makeRoomLocked(now, id.getChargedBytes(), partBytes) {
			return nil, 0
		}
		if t.uploads == nil {
			t.uploads = map[uploadID]*partialUpload{}
			t.runtime.Go(t.runExpiry)
		}
		upload = &partialUpload{id: id, assembly: stripe.NewAssembly(replica.GetLayout(id.scatter)), createdAt: now}
		t.uploads[id], t.unfinished, t.usedBytes = upload, append(t.unfinished, upload), t.usedBytes+id.getChargedBytes()
	}
	upload.usedAt, upload.hasWrite = now, upload.hasWrite || isWrite
	return upload.assembly, now.Sub(upload.createdAt)
}

// makeRoomLocked reports whether size more bytes fit, after evicting uploads that have received less than partBytes per second,
// also those for which a write waits. So the table can be held only by a sender that keeps sending new parts.
func (t *uploadTable) makeRoomLocked(now sched.Instant, size, partBytes int) bool {
	if len(t.uploads) >= maxUploadCount {
		maps.DeleteFunc(t.uploads, func(_ uploadID, upload *partialUpload) bool { return upload.assembly == nil })
	}
	for t.usedBytes+size > maxUploadTableBytes {
		slowest := slices.MinFunc(t.unfinished, func(a, b *partialUpload) int { return cmp.Compare(a.computeRate(now), b.computeRate(now)) })
		if slowest.computeRate(now) >= float64(partBytes) {
			return false
		}
		slowest.assembly.Discard()
		t.finishLocked(slowest.id)
	}
	return true
}

// addPart drops a part that is malformed, late or beyond the table's limits.
func (t *uploadTable) addPart(id wire.PartID, part []byte) {
	if assembly, _ := t.findAssembly(uploadID{id.Key, id.Scatter}, len(part), false); assembly != nil {
		assembly.AddPart(int(id.Index), part)
	}
}

// open returns the assembly of id and its age, or nil if the table is full. It displaces only an upload that has received next to nothing.
func (t *uploadTable) open(id uploadID) (*stripe.Assembly, time.Duration) {
	return t.findAssembly(id, 1, true)
}

// getPart returns nil if the table lacks the part.
func (t *uploadTable) getPart(id wire.PartID) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if upload := t.uploads[uploadID{id.Key, id.Scatter}]; upload != nil && upload.assembly != nil {
		return upload.assembly.GetPart(int(id.Index))
	}
	return nil
}

// finish frees the parts of id.
func (t *uploadTable) finish(id uploadID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finishLocked(id)
}

func (t *uploadTable) finishLocked(id uploadID) {
	if upload := t.uploads[id]; upload != nil && upload.assembly != nil {
		upload.assembly, t.usedBytes = nil, t.usedBytes-id.getChargedBytes()
		t.unfinished = slices.DeleteFunc(t.unfinished, func(other *partialUpload) bool { return other == upload })
	}
}

// runExpiry drops idle uploads until the table is empty.
func (t *uploadTable) runExpiry() {
	for isEmpty := false; !isEmpty; {
		sched.Sleep(t.runtime, uploadIdleTimeout)
		t.mutex.Lock()
		now := t.runtime.Now()
		for id, upload := range t.uploads {
			if now.Sub(upload.usedAt) >= uploadIdleTimeout {
				t.finishLocked(id)
				delete(t.uploads, id)
			}
		}
		if isEmpty = len(t.uploads) == 0; isEmpty {
			t.uploads = nil
		}
		t.mutex.Unlock()
	}
}
