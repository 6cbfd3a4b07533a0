package p2p

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/transport"
)

func TestMessagesOfEverySizeArriveIntactInBothDirections(t *testing.T) {
	nodes := []*Transport{startNode(t, 1, Config{}), startNode(t, 2, Config{})}
	data := generateBytes(1, transport.MaxBodySize)
	var group sync.WaitGroup
	for index, node := range nodes {
		for _, headerSize := range []int{0, 40, maxChunkSize + 1, transport.MaxHeaderSize} {
			for sizeIndex, bodySize := range []int{0, 1, maxSmallSize, maxChunkSize, maxMediumSize + 1, transport.MaxBodySize} {
				request := transport.Message{Kind: uint8(sizeIndex), Header: data[7:][:headerSize], Body: data[:bodySize]}
				group.Go(func() {
					result := <-startTestCall(node, getPeer(nodes[1-index]), transport.Class(sizeIndex), request, testTimeout)
					if reply := result.reply; result.err != nil || reply.Kind != request.Kind || !bytes.Equal(reply.Header, request.Header) || !bytes.Equal(reply.Body, request.Body) {
						t.Errorf("echo of header size %d and body size %d differs, error %v", headerSize, bodySize, result.err)
					}
				})
			}
		}
	}
	group.Wait()
	for _, node := range nodes {
		waitUntil(t, "one connection remains", func() bool { return countConnections(node) == 1 })
		waitUntilBudgetIsFree(t, node)
	}
}

func TestPeerOfAnotherNetworkIsRejected(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{Network: identity.PublicKey{1}})
	err := callPeer(client, getPeer(server), testTimeout)
	expectError(t, err, ErrIncompatiblePeer)
	expectError(t, err, transport.ErrUnreachable)
}

func TestRestartedPeerIsReachedAgain(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	peer := getPeer(server)
	expectError(t, callPeer(client, peer, testTimeout), nil)
	expectError(t, server.Close(), nil)
	for range 3 {
		expectError(t, callPeer(client, peer, testTimeout), transport.ErrUnreachable)
	}
	startNode(t, 2, Config{ListenAddresses: peer.Addresses})
	time.Sleep(redialDelay)
	expectError(t, callPeer(client, peer, testTimeout), nil)
}
