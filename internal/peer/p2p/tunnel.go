package p2p

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-yamux/v5"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	// maxTunnelStreamCount lets one relay carry the circuits of all neighbors of a node on 32 rings.
	maxTunnelStreamCount = 512
	maxTunnelWindow      = 2 << 20
	// These bound the initial receive windows of the yamux streams of members and of other keys, except each connection's first
	// freeTunnelStreamCount. Enlarged windows never shrink, so they have their own bound, which costs only throughput.
	maxMemberWindowBytes   = 512 << 20
	maxOutsiderWindowBytes = 32 << 20
	maxWindowGrowthBytes   = 128 << 20
	freeTunnelStreamCount  = 4
)

// tunnel is the net.Conn of the yamux session on which libp2p's own protocols (identify, relay and hole punching) and dial-backs
// run inside a connection. It is created on first use, so a connection without such streams pays nothing for it.
type tunnel struct {
	// Conn is one end of a pipe that the connection's reader fills through input.
	net.Conn
	input      net.Conn
	connection *connection
	session    *yamux.Session
	sent       chan struct{}
}

func (t *tunnel) Write(data []byte) (int, error) {
	c := t.connection
	item := &outgoing{frameType: frameTunnel, lane: tunnelLane, deadline: math.MaxInt64, message: transport.Message{Body: bytes.Clone(data)}}
	c.remote.mutex.Lock()
	if c.closeCause != nil {
		c.remote.mutex.Unlock()
		return 0, net.ErrClosed
	}
	c.queueLocked(item, readClock())
	c.remote.mutex.Unlock()
	<-t.sent
	return len(data), nil
}

// signalSent ends the Write in progress, of which yamux has at most one.
func (t *tunnel) signalSent() { t.sent <- struct{}{} }

// Close also closes the connection, because yamux closes its net.Conn only after an error.
func (t *tunnel) Close() error {
	t.connection.closeWithCause(errClosed)
	return t.Conn.Close()
}

func (c *connection) openTunnel() (*tunnel, error) {
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	if c.closeCause != nil {
		return nil, c.closeCause
	}
	if c.kind != kindMain {
		return nil, errors.New("only a main connection carries streams")
	}
	if c.tunnel != nil {
		return c.tunnel, nil
	}
	config := *libp2pyamux.DefaultTransport.Config()
	config.EnableKeepAlive = false // It would disconnect paused peers.
	config.MeasureRTTInterval = 10 * time.Minute
	config.MaxMessageSize = 16 << 10
	config.MaxStreamWindowSize = maxTunnelWindow
	config.MaxIncomingStreams = 0
	if c.transport.config.NATTraversal {
		config.MaxIncomingStreams = maxTunnelStreamCount
	}
	t := &tunnel{connection: c, sent: make(chan struct{}, 1)}
	t.Conn, t.input = net.Pipe()
	newSession := yamux.Client
	if c.isServer {
		newSession = yamux.Server
	}
	var err error
	if t.session, err = newSession(t, &config, c.beginStreamSpan); err != nil {
		return nil, err
	}
	c.tunnel = t
	close(c.tunnelOpened)
	return t, nil
}

func (c *connection) receiveTunnelFrame(size int) error {
	t, err := c.openTunnel()
	if err == nil {
		_, err = io.CopyN(t.input, c.secured, int64(size))
	}
	return err
}

// streamSpan counts one yamux stream and holds its receive window.
type streamSpan struct {
	// span holds the growth of the window, and initial the rest, unless the stream is free.
	span
	initial    span
	connection *connection
	isDone     atomic.Bool
}

// getWindowCounter returns the counter for the initial windows of c's streams. Without NATTraversal, only this node opens streams.
func (c *connection) getWindowCounter() *counter {
	if nat := c.transport.nat; nat != nil && !nat.members.isMember(c.remote.key) {
		return &c.transport.resources.outsiderWindows
	}
	return &c.transport.resources.memberWindows
}

func (c *connection) beginStreamSpan() (yamux.MemoryManager, error) {
	created := &streamSpan{span: span{counter: &c.transport.resources.windowGrowth}, connection: c}
	if c.streamCount.Add(1) > freeTunnelStreamCount {
		created.initial.counter = c.getWindowCounter()
	}
	return created, nil
}

// ReserveMemory is called with ReservationPriorityAlways for the initial window, and with a lower priority to enlarge it.
// It never refuses the former, because yamux would end the session with all its streams. admitStream enforces that limit.
func (s *streamSpan) ReserveMemory(size int, priority uint8) error {
	if priority != network.ReservationPriorityAlways {
		return s.reserve(int64(size))
	}
	if s.initial.counter == &s.connection.transport.resources.memberWindows {
		size = idleStreamBytes // meteredStream charges the window.
	}
	if s.initial.counter != nil {
		s.initial.charge(int64(size))
	}
	return nil
}

func (s *streamSpan) Done() {
	if !s.isDone.Swap(true) {
		s.connection.streamCount.Add(-1)
	}
	if s.span.Done(); s.initial.counter != nil {
		s.initial.Done()
	}
}

// admitStream resets the new stream if the windows exceed their limit.
func (c *connection) admitStream(stream network.MuxedStream) (network.MuxedStream, error) {
	if c.streamCount.Load() <= freeTunnelStreamCount {
		return stream, nil
	}
	windows := c.getWindowCounter()
	if err := windows.checkLimit(); err != nil {
		_ = stream.Reset()
		return nil, err
	}
	if windows == &c.transport.resources.memberWindows {
		return newMeteredStream(stream, windows), nil
	}
	return stream, nil
}

// muxedConn presents a connection to libp2p as a stream multiplexer.
type muxedConn struct{ connection *connection }

func (m muxedConn) Close() error {
	m.connection.closeWithCause(errClosed)
	return nil
}

func (m muxedConn) CloseWithError(network.ConnErrorCode) error { return m.Close() }

// IsClosed is also true for a retired connection and for a bulk or parallel one, so that the swarm dials a new one.
func (m muxedConn) IsClosed() bool {
	return m.connection.isRetired.Load() || m.connection.isHidden.Load()
}

func (m muxedConn) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	t, err := m.connection.openTunnel()
	if err != nil {
		return nil, err
	}
	stream, err := libp2pyamux.NewMuxedConn(t.session).OpenStream(ctx)
	if err == nil {
		return m.connection.admitStream(stream)
	}
	return nil, err
}

func (m muxedConn) AcceptStream() (network.MuxedStream, error) {
	select {
	case <-m.connection.tunnelOpened:
	case <-m.connection.closed:
		return nil, net.ErrClosed
	}
	for {
		stream, err := libp2pyamux.NewMuxedConn(m.connection.tunnel.session).AcceptStream()
		if err != nil {
			return nil, err
		}
		if admitted, err := m.connection.admitStream(stream); err == nil {
			return admitted, nil
		}
	}
}

func (m muxedConn) As(target any) bool {
	destination, isMatch := target.(**connection)
	if isMatch {
		*destination = m.connection
	}
	return isMatch
}
