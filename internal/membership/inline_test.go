package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

func TestOnlyTheKnownHeartbeatIsAnsweredInline(t *testing.T) {
	n := startTestNetwork(t, 8)
	expectInline := func(description string, senderIndex int, heartbeat wire.Heartbeat, expected bool) {
		t.Helper()
		message, isHandled := n.services[0].TryHandleHeartbeat(n.keys[senderIndex], wire.Encode(wire.MethodHeartbeat, &heartbeat))
		if reply, err := wire.Decode[wire.HeartbeatReply](message); isHandled != expected || expected && (err != nil || !reply.Granted) {
			t.Errorf("%s: handled = %t with reply %+v, expected %t", description, isHandled, reply, expected)
		}
	}
	founder := *n.services[1].GetStanding().Self
	expectInline("known record", 1, wire.Heartbeat{Sender: founder}, true)
	expectInline("progress mark", 1, wire.Heartbeat{Sender: founder, ProgressMark: 1000}, true)
	if mark := n.sendHeartbeat(1, 0).ProgressMark; mark != 1000 {
		t.Errorf("the remembered progress mark is %d, expected 1000", mark)
	}
	expectInline("failed disk", 1, wire.Heartbeat{Sender: founder, DiskFailed: true}, false)
	expectInline("record of another member", 2, wire.Heartbeat{Sender: founder}, false)

	n.changeState(1, identity.StateLeaving)
	n.scheduler.RunFor(time.Second)
	expectInline("superseded record", 1, wire.Heartbeat{Sender: founder}, false)
	expectInline("gossiped record", 1, wire.Heartbeat{Sender: *n.services[1].GetStanding().Self}, true)
}
