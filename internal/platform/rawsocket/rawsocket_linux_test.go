package rawsocket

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

func connectRawSockets(t *testing.T) (client, server *rawSocket) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return Wrap(dialed).(*rawSocket), Wrap(accepted).(*rawSocket)
}

// The send buffer is so small that raw writes are partial, or transfer nothing.
func TestRawSocketTransfersEveryByteAndTheEnd(t *testing.T) {
	client, server := connectRawSockets(t)
	if err := client.Conn.(*net.TCPConn).SetWriteBuffer(4096); err != nil {
		t.Fatal(err)
	}
	source, expected := rand.NewChaCha8([32]byte{}), make([]byte, 512<<10)
	_, _ = source.Read(expected)
	go func() {
		defer client.Close()
		for remaining, random := expected, rand.New(source); len(remaining) > 0; {
			size := min(len(remaining), random.IntN(maxRawByteCount*5/4))
			if count, err := client.Write(remaining[:size]); count != size || err != nil {
				t.Errorf("Write() = %d, %v, expected %d", count, err, size)
				return
			}
			remaining = remaining[size:]
		}
	}()
	if actual, err := io.ReadAll(server); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("ReadAll() returned %d bytes and %v, expected the %d bytes written", len(actual), err, len(expected))
	}
}

func TestRawSocketReportsErrors(t *testing.T) {
	client, server := connectRawSockets(t)
	checkError := func(name string, transfer func([]byte) (int, error), expected error) {
		if count, err := transfer(make([]byte, 1)); count != 0 || !errors.Is(err, expected) {
			t.Errorf("%s returned %d, %v, expected %v", name, count, err, expected)
		}
	}
	_ = client.SetDeadline(time.Now().Add(time.Millisecond))
	checkError("a read until the deadline", client.Read, os.ErrDeadlineExceeded)
	checkError("a write after the deadline", client.Write, os.ErrDeadlineExceeded)
	_, _ = client.Conn.(*net.TCPConn).SetLinger(0), client.Close()
	checkError("a read after Close", client.Read, net.ErrClosed)
	checkError("a read after a reset", server.Read, syscall.ECONNRESET)
	checkError("a write after a reset", server.Write, syscall.EPIPE)
}
