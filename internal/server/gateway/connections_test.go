package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

const livenessHeader = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n"

func openConnection(t *testing.T, address, text string) net.Conn {
	connection := must(net.Dial("tcp", address))
	t.Cleanup(func() { connection.Close() })
	must(0, connection.SetDeadline(time.Now().Add(20*time.Second))) // It precedes headerTimeout.
	must(io.WriteString(connection, text))
	return connection
}

// readStatus returns 0 if connection ends without a response.
func readStatus(connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func countConnections(g *Gateway) int {
	g.connections.mutex.Lock()
	defer g.connections.mutex.Unlock()
	return len(g.connections.connections)
}

func TestNewConnectionReplacesTheOldestWaitingOne(t *testing.T) {
	const limit, activeCount = 8, 7
	node, entered, release := fakenode.New(), make(chan struct{}), make(chan struct{})
	node.BeforeRead = func(record.Key) error { entered <- struct{}{}; <-release; return nil }
	g := New(Config{Node: node})
	g.connections.getLimit = func() int { return limit }
	address, read := startGateway(t, g), "GET "+recordPathPrefix+node.Store(nil, 7).String()+" HTTP/1.1\r\nHost: localhost\r\n\r\n"
	var active []net.Conn
	for range activeCount {
		active = append(active, openConnection(t, address, read))
		<-entered
	}
	waiting := openConnection(t, address, "")
	waitUntil(t, "the gateway is at its limit", func() bool { return countConnections(g) == limit })
	if status := readStatus(openConnection(t, address, livenessHeader+"\r\n")); status != 429 {
		t.Errorf("a request beside %d others has status %d, expected 429", activeCount, status)
	}
	if _, err := waiting.Read(make([]byte, 1)); err != io.EOF { //nolint:errorlint // Read returns it unwrapped.
		t.Errorf("Read() of the waiting connection = %v, expected EOF", err)
	}
	close(release)
	for _, connection := range active {
		if status := readStatus(connection); status != 200 {
			t.Errorf("a request in progress has status %d, expected 200", status)
		}
	}
	waitUntil(t, "no request is in progress", func() bool { return g.connections.activeCount.Load() == 0 })
	for range 3 * limit {
		if status := readStatus(openConnection(t, address, livenessHeader+"\r\n")); status != 200 || countConnections(g) > limit {
			t.Fatalf("a new client has status %d beside %d connections, expected 200 and at most %d", status, countConnections(g), limit)
		}
		waitUntil(t, "the connection is idle", func() bool { return g.connections.activeCount.Load() == 0 })
	}
}

func TestHeaderLinesAreBounded(t *testing.T) {
	const lineCount = 500
	g, unfinished := New(Config{Node: fakenode.New()}), livenessHeader+strings.Repeat("a:\n", lineCount)
	address, lines := startGateway(t, g), &g.connections.unfinishedLineCount
	if status := readStatus(openConnection(t, address, unfinished+"\r\n")); status != 400 {
		t.Errorf("a request with %d fields has status %d, expected 400", lineCount, status)
	}
	for _, text := range []string{unfinished, livenessHeader + "\r\n" + unfinished} {
		connection := openConnection(t, address, text)
		waitUntil(t, "the unfinished header is charged", func() bool { return lines.Load() >= lineCount-freeHeaderLineCount })
		connection.Close()
		waitUntil(t, "its charge has ended", func() bool { return lines.Load() == 0 })
	}
	lines.Add(maxUnfinishedLineCount)
	if _, err := io.ReadAll(openConnection(t, address, unfinished)); err != nil {
		t.Errorf("an unfinished header past the limit ends with %v, expected a close", err)
	}
	if status := readStatus(openConnection(t, address, livenessHeader+"\r\n")); status != 200 {
		t.Errorf("an ordinary request has status %d, expected 200", status)
	}
}

func TestUnreadResponsesDoNotKeepTheLimitOfRequests(t *testing.T) {
	g := New(Config{Node: fakenode.New()})
	g.connections.getLimit, g.connections.writeStallTimeout = func() int { return 8 }, time.Millisecond
	address := startGateway(t, g)
	if status := readStatus(openConnection(t, address, livenessHeader+"Content-Length: 10\r\n\r\n")); status != 200 {
		t.Errorf("a GET without its declared body has status %d, expected 200", status)
	}
	waitUntil(t, "that connection is closed", func() bool { return countConnections(g) == 0 })
	stalled := openConnection(t, address, "")
	go func() {
		_, _ = io.WriteString(stalled, strings.Repeat("GET /openapi.yaml HTTP/1.1\r\nHost: localhost\r\n\r\n", 2000))
	}()
	waitUntil(t, "its write blocks", func() bool {
		g.connections.mutex.Lock()
		defer g.connections.mutex.Unlock()
		for connection := range g.connections.connections {
			if startedAt := connection.writeStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > 100*time.Millisecond {
				return true
			}
		}
		return false
	})
	g.connections.activeCount.Add(6)
	waitUntil(t, "a refusal has closed the stalled connection", func() bool {
		probe := openConnection(t, address, livenessHeader+"\r\n")
		defer probe.Close()
		return readStatus(probe) == 200
	})
}
