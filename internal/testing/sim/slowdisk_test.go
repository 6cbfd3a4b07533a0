package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestScatteredWritesBehindASlowDiskAreBounded(t *testing.T) {
	t.Parallel()
	const maxWaitingCount = 4096 // 256 MiB of records that each count 64 KiB
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(groupSize), time.Hour)
		f, sender, slow := &guardFixture{simulation: s}, s.members[0], s.members[1]
		item := s.trackRecord(record.New([]byte("scattered")))
		startWrite := func(nonce uint64) func() transport.Message {
			scatter := wire.Scatter{Nonce: nonce, Size: uint32(len(item.Data)), PartSize: uint32(len(item.Data))}
			part := wire.Encode(wire.MethodWritePart, &wire.WritePart{ID: wire.PartID{Key: item.Key, Scatter: scatter}})
			part.Body = item.Data
			f.callHandler(sender, slow, part)
			return f.startRequest(sender, slow, wire.Encode(wire.MethodWrite, &wire.Write{Key: item.Key, Mode: wire.WriteCopy, Scatter: scatter}))
		}
		slow.disk.hungUntil = s.scheduler.Now() + 40*time.Second
		for nonce := range uint64(maxWaitingCount) {
			startWrite(nonce)
		}
		for nonce, expected := range []wire.Status{wire.StatusNoCredit, wire.StatusOK} {
			s.sleep(30 * time.Second) // The table of parts has dropped the waiting writes.
			actual := wire.Status(startWrite(uint64(maxWaitingCount + nonce))().Kind)
			f.require(actual == expected, "write %d after the first %d has status %q, expected %q", nonce, maxWaitingCount, actual, expected)
		}
	})
}

func TestGatewayWithHungDiskReadsFromTheGroup(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"small": 1000, "large": 2 << 20} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			data := make([]byte, size)
			f.operator.FillRandom(data)
			tracked, gateway := f.trackRecord(record.New(data)), f.members[1]
			f.callThrough(f.members[0], f.writeRecord, tracked)
			f.sleep(time.Second)
			gateway.disk.hungUntil = f.scheduler.Now() + time.Minute
			var actual []byte
			gateway.run.process.Go(func() { actual, _ = gateway.run.node.ReadRecord(tracked.Key, api.AdmitAll) })
			f.sleep(5 * time.Second)
			f.require(bytes.Equal(actual, data), "the read has returned %d bytes after 5 s, expected %d", len(actual), size)
		})
	}
}
