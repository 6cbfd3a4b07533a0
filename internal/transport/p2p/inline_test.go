package p2p

import (
	"bytes"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/transport"
)

func TestInlineHandlerGetsOnlySmallUrgentRequests(t *testing.T) {
	const acceptedKind, declinedKind, inlineKind = 1, 2, 3
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	server.ServeInline(func(_ identity.PublicKey, request transport.Message) (transport.Message, bool) {
		return transport.Message{Kind: inlineKind}, request.Kind == acceptedKind
	})
	for _, testCase := range []struct {
		name               string
		class              transport.Class
		size               int
		kind, expectedKind uint8
	}{
		{"control request", transport.ClassControl, 0, acceptedKind, inlineKind},
		{"read at the size limit", transport.ClassRead, maxInlineRequestSize, acceptedKind, inlineKind},
		{"read above the size limit", transport.ClassRead, maxInlineRequestSize + 1, acceptedKind, acceptedKind},
		{"declined read", transport.ClassRead, 0, declinedKind, declinedKind},
		{"write", transport.ClassWrite, 0, acceptedKind, acceptedKind},
	} {
		request := transport.Message{Kind: testCase.kind, Header: make([]byte, testCase.size)}
		if result := <-startTestCall(client, getPeer(server), testCase.class, request, testTimeout); result.err != nil || result.reply.Kind != testCase.expectedKind {
			t.Errorf("%s: reply has kind %d and error %v, expected kind %d", testCase.name, result.reply.Kind, result.err, testCase.expectedKind)
		}
	}
	waitUntilBudgetIsFree(t, server)
}

func TestInlineWritesToFullSocketNeitherBlockNorLoseBytes(t *testing.T) {
	const callCount = 1000
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	peer := getPeer(server)
	expectError(t, callPeer(client, peer, testTimeout), nil)
	// This handler stops the server's reader, as a paused process would.
	released := make(chan struct{})
	server.ServeInline(func(identity.PublicKey, transport.Message) (transport.Message, bool) {
		<-released
		return transport.Message{}, false
	})
	blocking := startTestCall(client, peer, transport.ClassControl, transport.Message{}, testTimeout)
	var results []<-chan callResult
	for index := range callCount {
		results = append(results, startTestCall(client, peer, transport.ClassRepair, transport.Message{Body: generateBytes(byte(index), maxSmallSize)}, testTimeout))
	}
	close(released)
	expectError(t, (<-blocking).err, nil)
	for index, result := range results {
		if actual := <-result; actual.err != nil || !bytes.Equal(actual.reply.Body, generateBytes(byte(index), maxSmallSize)) {
			t.Fatalf("call %d returned %d bytes and error %v, expected its own %d bytes", index, len(actual.reply.Body), actual.err, maxSmallSize)
		}
	}
}
