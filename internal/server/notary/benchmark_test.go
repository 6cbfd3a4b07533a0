package notary

import (
	"encoding/binary"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

const targetMemberCount = 40_000

// buildReach returns, on each of 32 rings, stepCount separate ranges.
func buildReach(stepCount int) (reach record.RangeSet) {
	for ring := range 32 {
		for step := range stepCount {
			reach = append(reach, record.Range{First: record.Key{byte(8 * ring), byte(2 * step)}, Last: record.Key{byte(8 * ring), byte(2*step + 1)}})
		}
	}
	return reach
}

// BenchmarkRecordDay records 40,000 members on 32 rings, each of which reports a head as often as it may. In each hour,
// 1,000 of them depart and join again, in 4 steps that each add a range on every ring.
func BenchmarkRecordDay(b *testing.B) {
	const interval, stepCount = testTolerance / 4, 4
	const startCount = int(1000*interval/time.Hour) + 1
	var table []*identity.Member
	for _, position := range placement.SpreadPositions(targetMemberCount) {
		certificate := identity.Certificate{Position: position, RingPrefixes: placement.NewRingPrefixes(make([]uint32, 32))}
		table = append(table, &identity.Member{Certificate: certificate, State: identity.StateActive})
	}
	stages := []identity.Member{{State: identity.StateDeparted}}
	for step := range stepCount + 1 {
		stages = append(stages, identity.Member{State: identity.StateJoining, Reach: buildReach(step)})
	}
	stages = append(stages, identity.Member{State: identity.StateActive})
	for b.Loop() {
		log := newOpenLog()
		for round := range int(rotationAge / interval) {
			for index, stage := range stages {
				for offset := range startCount {
					slot := ((round+len(stages)-index)*startCount + offset) % len(table)
					stage.Certificate, stage.Sequence = table[slot].Certificate, table[slot].Sequence+1
					table[slot] = new(stage)
				}
			}
			log.observeTable(time.Duration(round)*interval, table...)
			for index := round % 4; index < len(table); index += 4 {
				log.encoder.AddHead(table[index].Certificate, proof.LogHead{DeletionCount: 1})
			}
		}
		b.ReportMetric(float64(log.size)/1e6, "MB/day")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// readUsage returns the CPU time of the process, and the bytes that have passed the loopback interface.
func readUsage() (time.Duration, uint64) {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), must(must(procfs.NewDefaultFS()).NetDev())["lo"].RxBytes
}

// BenchmarkReceiveHeads gives a notary, over real connections and for 20 s, the heads of 40,000 members that each report
// every 10 minutes. The CPU time includes that of the senders. Run it in a network namespace of its own.
func BenchmarkReceiveHeads(b *testing.B) {
	const duration, headCount, collectorCount = 20 * time.Second, int(targetMemberCount * 20 * time.Second / testTolerance), 66
	recorder := newTestRecorder()
	notary := must(p2p.New(p2p.Config{Key: testKey, ListenAddresses: []string{"/ip4/127.0.0.1/tcp/0"}}))
	defer notary.Close()
	notary.Serve(func(sender identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
		return recorder.HandleHeads(presentMembership{}.FindSender(sender), must(wire.Decode[wire.RecordHeads](request)))
	})
	var keys []identity.PrivateKey
	var heads []proof.SignedHead
	for index := range headCount {
		var seed identity.Seed
		binary.BigEndian.PutUint64(seed[8:], uint64(index))
		keys = append(keys, identity.DeriveKey(seed))
		heads = append(heads, proof.SignHead(identity.PublicKey{}, keys[index], proof.LogHead{DeletionCount: 1}, recorder.receipt.StartedAt))
	}
	for _, name := range []string{"direct", "collectors"} {
		b.Run(name, func(b *testing.B) {
			senderCount, batchSize := headCount, 1
			if name == "collectors" {
				senderCount, batchSize = collectorCount, int(time.Duration(headCount)*maxBatchDelay/duration/collectorCount)
			}
			senders := make([]*p2p.Transport, senderCount)
			var calls sync.WaitGroup
			send := func(index int, batch []proof.SignedHead) {
				calls.Add(1)
				senders[index%senderCount].Call(transport.Peer{PublicKey: testKey.Public(), Addresses: notary.GetAddresses()}, transport.ClassAudit,
					wire.Encode(wire.MethodRecordHeads, &wire.RecordHeads{Heads: batch}), reportTimeout, func(_ transport.Message, err error) {
						if calls.Done(); err != nil {
							b.Error(err)
						}
					})
			}
			for index := range senders {
				senders[index] = must(p2p.New(p2p.Config{Key: keys[index]}))
				defer senders[index].Close()
				if name == "collectors" { // Their connections last.
					send(index, nil)
					calls.Wait()
				}
			}
			for b.Loop() {
				startCPU, startBytes := readUsage()
				startedAt := time.Now()
				for index, batch := range slices.Collect(slices.Chunk(heads, batchSize)) {
					time.Sleep(time.Until(startedAt.Add(duration * time.Duration(index*batchSize) / time.Duration(headCount))))
					send(index, batch)
				}
				calls.Wait()
				endCPU, endBytes := readUsage()
				b.ReportMetric(100*(endCPU-startCPU).Seconds()/duration.Seconds(), "%core")
				b.ReportMetric(8e-6*float64(endBytes-startBytes)/duration.Seconds(), "Mbit/s")
			}
		})
	}
}
