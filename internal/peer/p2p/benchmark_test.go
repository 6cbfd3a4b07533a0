package p2p

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall reports the CPU time of client and server together for a request of 40 bytes.
func BenchmarkCall(b *testing.B) {
	for _, workload := range []struct {
		name                              string
		nodeCount, callerCount, replySize int
	}{
		{"4KiB/sequential", 2, 1, 4 << 10},
		{"4KiB/32-callers", 2, 32, 4 << 10},
		{"4KiB/12-nodes-256-callers", 12, 256, 4 << 10},
		{"1MiB/4-callers", 2, 4, 1 << 20},
		{"1MiB/12-nodes-24-callers", 12, 24, 1 << 20},
	} {
		b.Run(workload.name, func(b *testing.B) {
			request, reply := transport.Message{Header: make([]byte, 40)}, transport.Message{Body: generateBytes(1, workload.replySize)}
			var nodes []*Transport
			var peers []transport.Peer
			for index := range workload.nodeCount {
				node := startNode(b, index, Config{})
				node.Serve(func(identity.PublicKey, transport.Class, transport.Message) transport.Message { return reply })
				for _, peer := range peers {
					expectError(b, callPeer(node, peer, testTimeout), nil)
				}
				nodes, peers = append(nodes, node), append(peers, getPeer(node))
			}
			b.SetBytes(int64(workload.replySize))
			b.ReportAllocs()
			b.ResetTimer()
			startTime := readCPUTime(b)
			var callCount atomic.Int64
			var group sync.WaitGroup
			for caller := range workload.callerCount {
				group.Go(func() {
					errs := make(chan error, 1)
					done := func(_ transport.Message, err error) { errs <- err }
					source := caller % (len(nodes) - 1)
					for number := callCount.Add(1); number <= int64(b.N); number = callCount.Add(1) {
						nodes[source].Call(peers[(source+1+int(number)%(len(nodes)-1))%len(nodes)], transport.ClassRead, request, testTimeout, done)
						if err := <-errs; err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64((readCPUTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

// BenchmarkHandshake reports the CPU time of both ends for a new connection with one call.
func BenchmarkHandshake(b *testing.B) {
	client, server := startNode(b, 1, Config{}), getPeer(startNode(b, 2, Config{}))
	startTime := readCPUTime(b)
	for b.Loop() {
		expectError(b, callPeer(client, server, testTimeout), nil)
		expectError(b, client.swarm.ClosePeer(derivePeerID(server.PublicKey)), nil)
	}
	b.ReportMetric(float64((readCPUTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
}
