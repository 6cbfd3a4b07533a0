package rawio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func requireNoError(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	wrap := func(conn net.Conn, err error) *Conn {
		requireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		wrapped, _ := NewConn(conn)
		return wrapped
	}
	return wrap(net.Dial("tcp", listener.Addr().String())), wrap(listener.Accept())
}

func TestWriteWaitsForFullSocket(t *testing.T) {
	client, server := connectPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		defer client.Close()
		if _, err := io.Copy(client, struct{ io.Reader }{bytes.NewReader(expected)}); err != nil {
			t.Error(err)
		}
	}()
	if actual, err := io.ReadAll(server); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("received %d bytes and error %v, expected the %d bytes sent", len(actual), err, len(expected))
	}
}

func TestReadErrorsMatchThoseOfTCPConn(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		prepare  func(local, remote *Conn)
		expected error
	}{
		{"deadline", func(local, _ *Conn) { _ = local.SetReadDeadline(time.Now().Add(time.Millisecond)) }, os.ErrDeadlineExceeded},
		{"local close", func(local, _ *Conn) { local.Close() }, net.ErrClosed},
		{"reset", func(_, remote *Conn) { _ = remote.Conn.(*net.TCPConn).SetLinger(0); remote.Close() }, syscall.ECONNRESET},
	} {
		local, remote := connectPair(t)
		testCase.prepare(local, remote)
		count, err := local.Read(make([]byte, 1))
		if operation, _ := errors.AsType[*net.OpError](err); count != 0 || !errors.Is(err, testCase.expected) || operation.Op != "read" {
			t.Errorf("%s: Read returned %d and %v, expected 0 and a read error that wraps %v", testCase.name, count, err, testCase.expected)
		}
	}
}
