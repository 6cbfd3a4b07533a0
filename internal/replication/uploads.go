package replication

import (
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
}

// uploadTable holds the parts of scattered records in memory until their writes are answered.
type uploadTable struct {
	runtime sched.Runtime

	mutex     sync.Mutex // protects the fields below and those of uploads
	uploads   map[uploadID]*partialUpload
	usedBytes int
}

// findAssembly returns the assembly of id and its age, or nil if the table is full. It creates one for a new id, and with shouldReopen for a finished one.
func (t *uploadTable) findAssembly(id uploadID, shouldReopen bool) (getAssembly func() *stripe.Assembly, age time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	upload, now := t.uploads[id], t.runtime.Now()
	if upload == nil || upload.getAssembly == nil && shouldReopen {
		if t.usedBytes+int(id.scatter.Size) > maxUploadTableBytes || len(t.uploads) >= maxUploadCount {
			return nil, 0
		}
		if t.uploads == nil {
			t.uploads = map[uploadID]*partialUpload{}
			t.runtime.Go(t.runExpiry)
		}
		upload = &partialUpload{createdAt: now, getAssembly: sync.OnceValue(func() *stripe.Assembly { return stripe.NewAssembly(getLayout(id.scatter)) })}
		t.uploads[id], t.usedBytes = upload, t.usedBytes+int(id.scatter.Size)
	}
	upload.usedAt = now
	return upload.getAssembly, now.Sub(upload.createdAt)
}

// addPart drops a part that is malformed, late or beyond the table's limits.
func (t *uploadTable) addPart(id wire.PartID, part []byte) {
	if getAssembly, _ := t.findAssembly(uploadID{id.Key, id.Scatter}, false); getAssembly != nil {
		getAssembly().AddPart(int(id.Index), part)
	}
}

// open returns the assembly of id and its age, or nil if the table is full.
func (t *uploadTable) open(id uploadID) (*stripe.Assembly, time.Duration) {
	if getAssembly, age := t.findAssembly(id, true); getAssembly != nil {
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
