// Package transport is the interface through which nodes exchange authenticated requests and replies.
// Package p2p implements it on go-libp2p, and the simulator implements it in memory.
package transport

import (
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Limits of one message, in bytes.
const (
	MaxHeaderSize = 2 << 20
	MaxBodySize   = record.MaxSize
)

// MaxExtraConnectionCount bounds Message.ExtraConnectionCount.
const MaxExtraConnectionCount = 6

// Errors that end a call without a reply. The peer may or may not have handled the request.
var (
	ErrTimeout     = errors.New("request timed out")
	ErrUnreachable = errors.New("peer is unreachable")
	// ErrOverloaded reports that a bounded queue of the sender or of the receiver was full.
	ErrOverloaded = errors.New("request queue is full")
)

// IncompatibleError comes with ErrUnreachable. The peer has proved its key, but has another protocol version or network.
type IncompatibleError struct{ Reason string }

func (e *IncompatibleError) Error() string { return e.Reason }

// Class is a traffic class. Lower values have priority.
type Class uint8

// The traffic classes. A reply travels in the class of its request.
const (
	ClassControl Class = iota
	ClassRead
	ClassWrite
	ClassRepair
	ClassHandoff
	ClassAudit
	ClassCount
)

// Peer is a node to dial. The connection is authenticated against PublicKey.
type Peer struct {
	PublicKey identity.PublicKey
	// Addresses are multiaddresses without a /p2p component.
	Addresses []string
}

// PeerChanges has the members whose records have changed.
type PeerChanges struct {
	Present []Peer
	Absent  []identity.PublicKey
}

// Message is a request or a reply. Neither side modifies its slices after it has been handed over,
// and a receiver may retain them.
type Message struct {
	// Kind is the method of a request or the status of a reply.
	Kind uint8
	// Header holds the encoded fields, and Body holds record bytes.
	Header []byte
	Body   []byte
	// Release, if not nil, recycles the slices of a large message, which saves garbage collections. Whoever was handed
	// the message may call it once, after its last use of them.
	Release func()
	// ExtraConnectionCount, if positive, lets a request and its reply travel on one of that many further connections to the peer.
	ExtraConnectionCount int
	// OnSlowHandler, if set in a request, is called with true once the peer's handler has run for ProgressInterval, and then with false
	// when it returns. In between, the call waits for the peer and not for a link. It must not block, and may race with the call's timeout.
	OnSlowHandler func(isRunning bool)
	// DialTime, in a reply, is how long its request has waited for a connection.
	DialTime time.Duration
	// Timeout, in a request that is passed to a Handler, is how much longer its caller waits. It is zero if that is unknown.
	Timeout time.Duration
}

// Handler answers one request. Each request runs in its own task, so a handler may block.
// sender is authenticated, but need not be an admitted member.
type Handler func(sender identity.PublicKey, class Class, request Message) Message

// Transport sends and receives requests. Requests are pipelined and may be reordered.
type Transport interface {
	// Serve sets the handler. Requests fail until it has been called.
	Serve(handler Handler)
	// Call sends request, dialing if necessary, and never blocks. It calls done exactly once, at the latest after timeout,
	// possibly before it returns. done must not block. peer is never the local node.
	Call(peer Peer, class Class, request Message, timeout time.Duration, done func(reply Message, err error))
	// IsConnected reports whether a call to publicKey needs no handshake.
	IsConnected(publicKey identity.PublicKey) bool
}

// ProgressInterval is the time between two reports that a large message is still arriving.
const ProgressInterval = 100 * time.Millisecond

// ProgressReporter is a Transport that observes the progress of large messages.
type ProgressReporter interface {
	// HasProgressed reports whether the peer's process has sent or received bytes of a large message within interval.
	HasProgressed(publicKey identity.PublicKey, interval time.Duration) bool
}
