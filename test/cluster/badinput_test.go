package cluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestBadInputIsRefusedAndLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 8, "1h")
	nodes, records := cluster.listNodes(), generateRecords(5, 100)
	writeRecords(t, nodes[0], records)
	waitForPlacement(t, listKeys(records), nodes)

	t.Run("requests", func(t *testing.T) { checkBadRequests(t, nodes[0], records[0]) })
	t.Run("abandoned upload", func(t *testing.T) { checkAbandonedUpload(t, nodes[0]) })
	t.Run("directory in use", func(t *testing.T) {
		requireFailure(t, "in use", "node", "--data-dir", nodes[0].DataDirectory)
		requireFailure(t, "in use", "store", "list", "--data-dir", nodes[0].DataDirectory)
		requireFailure(t, "not empty", "init", "--data-dir", nodes[0].DataDirectory, "--capacity", "1GB")
	})
	cluster.runDevnet("kill", nodes[1].Name)
	t.Run("peer messages", func(t *testing.T) { sendMalformedMessages(t, nodes[1], nodes[0]) })
	t.Run("data directory", func(t *testing.T) { checkBadDirectory(t, nodes[1], nodes[0]) })
	cluster.runDevnet("restart", nodes[1].Name)

	waitForPlacement(t, listKeys(records), nodes)
	readRecords(t, nodes[0], records)
}

func checkBadRequests(t *testing.T, node devnet.Node, stored record.Record) {
	for _, testCase := range []struct {
		name, method, path string
		body               []byte
		expectedStatus     int
	}{
		{"oversized upload", http.MethodPost, "/v1/records", make([]byte, 4<<20+1), http.StatusRequestEntityTooLarge},
		{"wrong hash", http.MethodPut, "/v1/records/" + stored.Key.String(), []byte("other bytes"), http.StatusBadRequest},
		{"short key", http.MethodGet, "/v1/records/abc", nil, http.StatusBadRequest},
		{"non-hexadecimal key", http.MethodGet, "/v1/records/" + strings.Repeat("z", 64), nil, http.StatusBadRequest},
		{"absent key", http.MethodGet, "/v1/records/" + strings.Repeat("A", 64), nil, http.StatusNotFound},
	} {
		request, err := http.NewRequestWithContext(t.Context(), testCase.method, node.Gateway+testCase.path, bytes.NewReader(testCase.body))
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		message, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != testCase.expectedStatus || len(message) == 0 {
			t.Errorf("%s: status %d with message %q, expected %d with a message", testCase.name, response.StatusCode, message, testCase.expectedStatus)
		}
	}
}

func checkAbandonedUpload(t *testing.T, node devnet.Node) {
	const prefix = "the first part of an upload"
	host := strings.TrimPrefix(node.Gateway, "http://")
	connection, err := net.Dial("tcp", host)
	requireNoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/records HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: 1000\r\n\r\n%s", host, prefix)
	requireNoError(t, errors.Join(err, connection.(*net.TCPConn).CloseWrite(), connection.SetDeadline(time.Now().Add(waitTimeout))))
	if response, err := io.ReadAll(connection); err != nil || !bytes.HasPrefix(response, []byte("HTTP/1.1 400")) {
		t.Errorf("response %q, error %v, expected status 400", response, err)
	}
	if _, err := connectClient(t, node).Get(t.Context(), record.ComputeKey([]byte(prefix))); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("reading the partial upload returned %v, expected %v", err, client.ErrNotFound)
	}
}

// sendMalformedMessages sends random bytes to receiver: on a bare socket, and as every kind of request with the key of the stopped sender.
func sendMalformedMessages(t *testing.T, sender, receiver devnet.Node) {
	garbage := generateRecords(6, 256)
	socket, err := manet.Dial(multiaddr.StringCast(receiver.PeerAddress))
	requireNoError(t, err)
	_, err = socket.Write(garbage[0].Data)
	requireNoError(t, errors.Join(err, socket.Close()))

	key, err := datadir.ReadKey(filepath.Join(sender.DataDirectory, datadir.KeyFile))
	requireNoError(t, err)
	network, err := datadir.ReadNetwork(filepath.Join(sender.DataDirectory, datadir.NetworkFile))
	requireNoError(t, err)
	link, err := p2p.New(p2p.Config{Key: key, Network: network.Authority})
	requireNoError(t, err)
	defer link.Close()
	peer, replies := transport.Peer{PublicKey: receiver.PublicKey, Addresses: []string{receiver.PeerAddress}}, make(chan error, 1)
	for kind, item := range garbage {
		link.Call(peer, transport.ClassWrite, transport.Message{Kind: uint8(kind), Header: item.Data}, waitTimeout, func(_ transport.Message, err error) { replies <- err })
		if err := <-replies; err != nil {
			t.Fatalf("malformed request of kind %d got no reply: %v", kind, err)
		}
	}
}

// checkBadDirectory damages one file of the stopped node at a time, and restores it.
func checkBadDirectory(t *testing.T, node, other devnet.Node) {
	readFile := func(path string) string {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		return string(content)
	}
	foreignPath := filepath.Join(t.TempDir(), "foreign.json")
	requireNoError(t, textfile.WriteJSON(foreignPath, identity.IssueCertificate(identity.GenerateKey(), node.PublicKey, node.Position), 0o644))
	for _, testCase := range []struct{ file, content, expectedMessage string }{
		{datadir.VersionFile, "2\n", "newer format"},
		{datadir.CertificateFile, readFile(foreignPath), "not signed by this network's authority"},
		{datadir.CertificateFile, readFile(filepath.Join(other.DataDirectory, datadir.CertificateFile)), "certificate is for public key"},
		{datadir.ConfigFile, "capacity = \"1GB\"\n[tuning]\nno_such_switch = 1\n", `unknown key "tuning.no_such_switch"`},
	} {
		path := filepath.Join(node.DataDirectory, testCase.file)
		original := readFile(path)
		requireNoError(t, os.WriteFile(path, []byte(testCase.content), 0o600))
		requireFailure(t, testCase.expectedMessage, "node", "--data-dir", node.DataDirectory)
		requireNoError(t, os.WriteFile(path, []byte(original), 0o600))
	}
	requireFailure(t, "not an initialized data directory", "node", "--data-dir", t.TempDir())
}
