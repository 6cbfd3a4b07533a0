package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestCoalescedResponsesKeepOrderOnOneConnection(t *testing.T) {
	node := fakenode.New()
	connection := must(net.Dial("tcp", startGateway(t, New(Config{Node: node}))))
	defer connection.Close()
	sizes := []int{minCoalescedBytes - 1, minCoalescedBytes, maxCoalescedBytes, maxCoalescedBytes + 1, 4096, 1}
	for _, size := range sizes {
		must(fmt.Fprintf(connection, "GET /v1/records/%s HTTP/1.1\r\nHost: localhost\r\n\r\n", node.Store(generateBytes(size), 7)))
	}
	reader := bufio.NewReader(connection)
	for _, size := range sizes {
		if actual := must(io.ReadAll(must(http.ReadResponse(reader, nil)).Body)); !bytes.Equal(actual, generateBytes(size)) {
			t.Fatalf("response has %d bytes that differ from the record of %d", len(actual), size)
		}
	}
}
