package coordinator

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestUploadTableIsBoundedAndExpires(t *testing.T) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		const capacity, oneBytePartIndex = maxUploadTableBytes / record.MaxSize, 69
		table := uploadTable{runtime: runtime}
		buildID := func(nonce uint64) uploadID {
			return uploadID{scatter: wire.Scatter{Nonce: nonce, Size: record.MaxSize, PartSize: (record.MaxSize - 1) / oneBytePartIndex}}
		}
		expectAccepted := func(description string, nonce uint64, isWrite, expected bool) {
			if assembly, _ := table.findAssembly(buildID(nonce), 1, isWrite); (assembly != nil) != expected {
				t.Errorf("%s: accepted = %v, expected %v", description, !expected, expected)
			} else if expected {
				assembly.AddPart(oneBytePartIndex, []byte{1})
			}
		}
		for nonce := range uint64(capacity) {
			expectAccepted("upload within the limit", nonce, false, true)
		}
		expectAccepted("upload beyond the limit", capacity, false, false)
		table.finish(buildID(0))
		expectAccepted("part after the write", 0, false, false)
		expectAccepted("repeated write", 0, true, true)
		if assembly, _ := table.findAssembly(buildID(capacity), minPartSize, false); assembly == nil || table.usedBytes > maxUploadTableBytes {
			t.Errorf("a full part did not displace an upload of 1 byte; the table holds %d bytes", table.usedBytes)
		}
		expectAccepted("part of an upload that a write is using", 0, false, true)
		sched.Sleep(runtime, 2*uploadIdleTimeout)
		if table.usedBytes != 0 || len(table.uploads) != 0 {
			t.Errorf("%d bytes of %d abandoned uploads remain, expected none", table.usedBytes, len(table.uploads))
		}
	})
}

func TestWritesWithoutPartsCannotFillTheUploadTable(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		writeCount uint64
		isAnswered bool
	}{
		{"waiting writes", maxUploadTableBytes / record.MaxSize, false},
		{"answered writes", maxUploadCount, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			scheduler := simsched.New(1)
			defer scheduler.Close()
			scheduler.Run(time.Hour, func(runtime sched.Runtime) {
				table, part := uploadTable{runtime: runtime}, make([]byte, minPartSize)
				scatter := wire.Scatter{Size: record.MaxSize, PartSize: minPartSize}
				earlier, later := wire.PartID{Key: record.Key{1}, Scatter: scatter}, wire.PartID{Key: record.Key{2}, Scatter: scatter}
				table.addPart(earlier, part)
				for scatter.Nonce = range testCase.writeCount {
					if table.findAssembly(uploadID{scatter: scatter}, 1, true); testCase.isAnswered {
						table.finish(uploadID{scatter: scatter})
					}
				}
				table.addPart(later, part)
				if table.getPart(earlier) == nil || table.getPart(later) == nil || table.usedBytes > maxUploadTableBytes {
					t.Errorf("the table has %d and %d bytes of two uploads and counts %d bytes, expected %d of each and at most %d",
						len(table.getPart(earlier)), len(table.getPart(later)), table.usedBytes, minPartSize, maxUploadTableBytes)
				}
			})
		})
	}
}

func TestEvictionFreesAWaitingWriteAndSparesACompleteOne(t *testing.T) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		table := uploadTable{runtime: runtime}
		complete, _ := table.open(uploadID{scatter: wire.Scatter{Size: 1, PartSize: 1}})
		waiting, _ := table.open(uploadID{scatter: wire.Scatter{Size: 2, PartSize: 1}})
		complete.AddPart(0, []byte{1})
		waiting.AddPart(0, []byte{1})
		for nonce := range uint64(maxUploadTableBytes / record.MaxSize) {
			table.addPart(wire.PartID{Scatter: wire.Scatter{Nonce: nonce, Size: record.MaxSize, PartSize: minPartSize}}, make([]byte, minPartSize))
		}
		if isKept := waiting.GetPart(0) != nil || waiting.AddPart(1, []byte{1}); isKept || complete.GetData() == nil {
			t.Errorf("waiting write keeps parts = %v and the complete one has %v, expected false and [1]", isKept, complete.GetData())
		}
	})
}
