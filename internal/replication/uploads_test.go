package replication

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/sim/simsched"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

func TestUploadTableIsBoundedAndExpires(t *testing.T) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		const capacity = maxUploadTableBytes / record.MaxSize
		table := uploadTable{runtime: runtime}
		buildID := func(nonce uint64) uploadID {
			return uploadID{scatter: wire.Scatter{Nonce: nonce, Size: record.MaxSize, PartSize: maxPartSize}}
		}
		expectAccepted := func(description string, nonce uint64, isWrite, expected bool) {
			if getAssembly, _ := table.findAssembly(buildID(nonce), 1, isWrite); (getAssembly != nil) != expected {
				t.Errorf("%s: accepted = %v, expected %v", description, !expected, expected)
			}
		}
		for nonce := range uint64(capacity) {
			expectAccepted("upload within the limit", nonce, false, true)
		}
		expectAccepted("upload beyond the limit", capacity, false, false)
		table.finish(buildID(0))
		expectAccepted("part after the write", 0, false, false)
		expectAccepted("repeated write", 0, true, true)
		if getAssembly, _ := table.findAssembly(buildID(capacity), minPartSize, false); getAssembly == nil || table.usedBytes > maxUploadTableBytes {
			t.Errorf("a full part did not displace an upload of 1 byte; the table holds %d bytes", table.usedBytes)
		}
		expectAccepted("part of an upload that a write is using", 0, false, true)
		sched.Sleep(runtime, 2*uploadIdleTimeout)
		if table.usedBytes != 0 || len(table.uploads) != 0 {
			t.Errorf("%d bytes of %d abandoned uploads remain, expected none", table.usedBytes, len(table.uploads))
		}
	})
}
