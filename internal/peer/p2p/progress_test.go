package p2p

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestBothEndsObserveProgressOfIncompleteMessage(t *testing.T) {
	client, server := startNode(t, 1, Config{UploadBytesPerSecond: 20_000}), startNode(t, 2, Config{})
	expectError(t, callPeer(client, getPeer(server), testTimeout), nil)
	if client.HasProgressed(server.publicKey, time.Hour) || server.HasProgressed(client.publicKey, time.Hour) {
		t.Error("a small message counts as progress")
	}
	// The message takes longer than testTimeout.
	startTestCall(client, getPeer(server), transport.ClassWrite, transport.Message{Body: make([]byte, transport.MaxBodySize)}, time.Hour)
	waitUntil(t, "both ends observe progress", func() bool {
		return client.HasProgressed(server.publicKey, time.Hour) && server.HasProgressed(client.publicKey, time.Hour)
	})
	client.SetFilter(func(identity.PublicKey) (bool, bool) { return true, false })
	if client.HasProgressed(server.publicKey, time.Hour) {
		t.Error("a peer behind the filter reports progress")
	}
}

func TestReadsHaveTheirOwnByteLimit(t *testing.T) {
	var budget inboundBudget
	if !budget.reserve(transport.ClassRead, 0, maxReadBytes) || budget.reserve(transport.ClassRead, 0, maxSmallSize+1) {
		t.Errorf("large replies to reads are not limited to %d bytes", maxReadBytes)
	}
	if !budget.reserve(transport.ClassRead, 0, maxSmallSize) || !budget.reserve(transport.ClassWrite, 0, maxSmallSize+1) {
		t.Error("large replies to reads exclude a small one or a write")
	}
}
