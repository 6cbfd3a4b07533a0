package replication

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/stripe"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	maxUploadTableBytes = 256 << 20
	maxUploadCount      = 1 << 16
	maxScatterPartCount = 4096
	// An upload is dropped after one to two uploadIdleTimeout without a message.
	uploadIdleTimeout = 10 * time.Second
)

func getLayout(scatter wire.Scatter) stripe.Layout {
	return stripe.Layout{Size: int(scatter.Size), PartSize: int(scatter.PartSize)}
}

func isValidScatter(scatter wire.Scatter) bool {
	return scatter.Size > 0 && scatter.Size <= record.MaxSize && scatter.PartSize > 0 && scatter.PartSize <= maxPartSize &&
		getLayout(scatter).CountParts() <= maxScatterPartCount
}

type uploadID struct {
	key     record.Key
	scatter wire.Scatter
}

type partialUpload struct {
	// getAssembly allocates at its first call, outside the table's mutex. It is nil once the write is answered, so that late parts are dropped.
	getAssembly       func() *stripe.Assembly
	createdAt, usedAt sched.Instant
	receivedBytes     int
}

func (u *partialUpload) computeRate(now sched.Instant) float64 {
	return float64(u.receivedBytes) / (now.Sub(u.createdAt) + time.Second).Seconds()
}

// uploadTable holds the parts of scattered records in memory until their writes are answered.
type uploadTable struct {
	runtime sched.Runtime

	mutex     sync.Mutex // protects the fields below and those of uploads
	uploads   map[uploadID]*partialUpload
	usedBytes int
	// evictable has the uploads that hold memory and that no write is using.
	evictable []uploadID
}

// findAssembly returns the assembly of id and its age, or nil if the table is full. It creates one for a new id, and with isWrite for a finished one.
func (t *uploadTable) findAssembly(id uploadID, partBytes int, isWrite bool) (getAssembly func() *stripe.Assembly, age time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	upload, now := t.uploads[id], t.runtime.Now()
	if upload == nil || upload.getAssembly == nil && isWrite {
		if len(t.uploads) >= maxUploadCount || !t.makeRoomLocked(now, int(id.scatter.Size), partBytes) {
			return nil, 0
		}
		if t.uploads == nil {
			t.uploads = map[uploadID]*partialUpload{}
			t.runtime.Go(t.runExpiry)
		}
		upload = &partialUpload{createdAt: now, getAssembly: sync.OnceValue(func() *stripe.Assembly { return stripe.NewAssembly(getLayout(id.scatter)) })}
		t.uploads[id], t.usedBytes = upload, t.usedBytes+int(id.scatter.Size)
		t.evictable = append(t.evictable, id)
	}
	if isWrite {
		t.removeEvictableLocked(id)
	}
	upload.usedAt, upload.receivedBytes = now, upload.receivedBytes+partBytes
	return upload.getAssembly, now.Sub(upload.createdAt)
}

// makeRoomLocked reports whether size more bytes fit, after evicting uploads that have received less than partBytes per second.
// So the table can be held only by a sender that keeps sending.
func (t *uploadTable) makeRoomLocked(now sched.Instant, size, partBytes int) bool {
	for t.usedBytes+size > maxUploadTableBytes {
		if len(t.evictable) == 0 {
			return false
		}
		slowest := slices.MinFunc(t.evictable, func(a, b uploadID) int {
			return cmp.Compare(t.uploads[a].computeRate(now), t.uploads[b].computeRate(now))
		})
		if t.uploads[slowest].computeRate(now) >= float64(partBytes) {
			return false
		}
		t.finishLocked(slowest)
	}
	return true
}

func (t *uploadTable) removeEvictableLocked(id uploadID) {
	t.evictable = slices.DeleteFunc(t.evictable, func(other uploadID) bool { return other == id })
}

// addPart drops a part that is malformed, late or beyond the table's limits.
func (t *uploadTable) addPart(id wire.PartID, part []byte) {
	if getAssembly, _ := t.findAssembly(uploadID{id.Key, id.Scatter}, len(part), false); getAssembly != nil {
		getAssembly().AddPart(int(id.Index), part)
	}
}

// open returns the assembly of id and its age, or nil if the table is full.
func (t *uploadTable) open(id uploadID) (*stripe.Assembly, time.Duration) {
	if getAssembly, age := t.findAssembly(id, 0, true); getAssembly != nil {
		return getAssembly(), age
	}
	return nil, 0
}

// getPart returns nil if the table lacks the part.
func (t *uploadTable) getPart(id wire.PartID) []byte {
	var getAssembly func() *stripe.Assembly
	t.mutex.Lock()
	if upload := t.uploads[uploadID{id.Key, id.Scatter}]; upload != nil {
		getAssembly = upload.getAssembly
	}
	t.mutex.Unlock()
	if getAssembly == nil {
		return nil
	}
	return getAssembly().GetPart(int(id.Index))
}

// finish frees the parts of id.
func (t *uploadTable) finish(id uploadID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finishLocked(id)
}

func (t *uploadTable) finishLocked(id uploadID) {
	if upload := t.uploads[id]; upload != nil && upload.getAssembly != nil {
		upload.getAssembly, t.usedBytes = nil, t.usedBytes-int(id.scatter.Size)
		t.removeEvictableLocked(id)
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
