package p2p

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestSlowHandlerIsReportedBeforeItsReply(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	release, reports := blockHandler(t, server, transport.ClassWrite), make(chan bool, 3)
	request := transport.Message{Body: []byte("record"), OnSlowHandler: func(isRunning bool) { reports <- isRunning }}
	results := startTestCall(client, getPeer(server), transport.ClassWrite, request, testTimeout)
	waitUntil(t, "the running handler is reported", func() bool { return len(reports) == 1 })
	release()
	expectError(t, (<-results).err, nil)
	if len(reports) != 2 || !<-reports || <-reports {
		t.Error("OnSlowHandler was not called with true and then with false")
	}
}
