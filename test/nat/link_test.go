//go:build linux

package nat

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestSmallReadsOvertakeLargeMessagesOnSlowLink(t *testing.T) {
	const uploadCount = 24
	for name, class := range map[string]transport.Class{"same class": transport.ClassRead, "hand-off": transport.ClassHandoff} {
		t.Run(name, func(t *testing.T) {
			network := newTopology(t)
			client := network.startNode(network.addDistantHost(1), nodeConfig{Index: 1})
			network.startNode(network.addPublicHost(2), nodeConfig{Index: 2})
			client.expectSuccess(buildEcho(2, 16))
			outcome := client.expectSuccess(command{Operation: operationUpload, Target: 2, Class: class, Count: uploadCount, Size: transport.MaxBodySize})
			latencies := slices.Sorted(slices.Values(outcome.Latencies))
			t.Logf("%.1f Mbit/s; %d reads, median %v, maximum %v", uploadCount*transport.MaxBodySize*8/1e6/outcome.Elapsed.Seconds(),
				len(latencies), latencies[len(latencies)/2], latencies[len(latencies)-1])
			// In FIFO order, each of the sequential reads would wait for several uploads.
			if len(latencies) <= uploadCount {
				t.Errorf("%d reads completed during %d uploads, expected more reads than uploads", len(latencies), uploadCount)
			}
		})
	}
}

func TestPausedPeerDelaysNoOtherAndResumes(t *testing.T) {
	network := newTopology(t)
	client := network.startNode(network.addPublicHost(1), nodeConfig{Index: 1})
	paused := network.startNode(network.addPublicHost(2), nodeConfig{Index: 2})
	network.startNode(network.addPublicHost(3), nodeConfig{Index: 3})
	// The first pause interrupts the handshake. The last outlasts the 10 s for which TCP may be unable to send.
	for _, pause := range []time.Duration{time.Second, time.Second, 13 * time.Second} {
		sendSignal(paused, syscall.SIGSTOP)
		resumeTime := time.Now().Add(pause)
		client.expectError(command{Operation: operationEcho, Target: 2, Count: 16, Size: transport.MaxBodySize, Timeout: time.Second}, transport.ErrTimeout)
		client.expectSuccess(buildEcho(3, transport.MaxBodySize))
		time.Sleep(time.Until(resumeTime))
		sendSignal(paused, syscall.SIGCONT)
		t.Logf("after a pause of %v, the first call took %v", pause, client.expectSuccess(buildEcho(2, 4096)).Elapsed)
	}
}

func sendSignal(target *process, signal syscall.Signal) {
	if err := target.Process.Signal(signal); err != nil {
		target.Fatal(err)
	}
}

func TestPeerIsReachedAfterPowerLoss(t *testing.T) {
	for name, newHostIndex := range map[string]int{"same address": 2, "new address": 3} {
		t.Run(name, func(t *testing.T) {
			network := newTopology(t)
			client := network.startNode(network.addPublicHost(1), nodeConfig{Index: 1})
			server := network.startNode(network.addPublicHost(2), nodeConfig{Index: 2})
			client.expectSuccess(buildEcho(2, 16))
			network.internet.run("ip link delete port2")
			server.kill()
			network.startNode(network.addPublicHost(newHostIndex), nodeConfig{Index: 2})
			echo := command{Operation: operationEcho, Target: 2, Size: 16, Timeout: 100 * time.Millisecond}
			waitUntil(t, "a call succeeds", func() bool { return client.execute(echo).Error == "" })
		})
	}
}

func TestCallsToLostPeerFailBeforeTheirTimeout(t *testing.T) {
	for name, losePeer := range map[string]func(*topology, *process){
		"killed":      func(_ *topology, server *process) { server.kill() },
		"powered off": func(network *topology, _ *process) { network.internet.run("ip link delete port2") },
	} {
		t.Run(name, func(t *testing.T) {
			network := newTopology(t)
			client := network.startNode(network.addPublicHost(1), nodeConfig{Index: 1})
			server := network.startNode(network.addPublicHost(2), nodeConfig{Index: 2})
			client.expectSuccess(buildEcho(2, 16))
			losePeer(network, server)
			t.Logf("the call failed after %v", client.expectError(buildEcho(2, 16), transport.ErrUnreachable).Elapsed)
		})
	}
}

func TestManyNodesShareOneAddress(t *testing.T) {
	network := newTopology(t)
	network.startNode(network.addPublicHost(1), nodeConfig{Index: 1, NATTraversal: true})
	client := network.startNode(network.addPublicHost(2), nodeConfig{Index: 2})
	client.expectSuccess(command{Operation: operationEchoFromNewNodes, Target: 1, Count: 200, Size: 4096})
}
