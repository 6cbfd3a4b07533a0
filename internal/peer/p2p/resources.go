package p2p

import (
	"fmt"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
)

// maxExtraSocketCount is the number of inbound sockets above MaxConnections that may be in a handshake or be retiring.
const maxExtraSocketCount = 1024

// resourceManager bounds inbound sockets, outbound bulk and parallel sockets and yamux windows. It replaces libp2p's, whose limits scale with the
// machine's memory and admit only 8 connections from one address.
type resourceManager struct {
	network.NullResourceManager
	sockets socketCounter
	// These count the initial receive windows of streams, and what is added to them.
	memberWindows, outsiderWindows, windowGrowth counter
	extraSockets                                 [kindCount]counter
}

type counter struct {
	unit  string
	limit int64
	used  atomic.Int64
}

func (c *counter) newLimitError() error {
	return fmt.Errorf("%w: limit of %d %s", network.ErrResourceLimitExceeded, c.limit, c.unit)
}

func (c *counter) checkLimit() error {
	if c.used.Load() > c.limit {
		return c.newLimitError()
	}
	return nil
}

// span holds a part of a counter until Done.
type span struct {
	network.NullScope
	counter *counter
	held    atomic.Int64
}

func (s *span) reserve(amount int64) error {
	if s.counter.used.Add(amount) > s.counter.limit {
		s.counter.used.Add(-amount)
		return s.counter.newLimitError()
	}
	s.held.Add(amount)
	return nil
}

// charge is reserve without the limit.
func (s *span) charge(amount int64) {
	s.counter.used.Add(amount)
	s.held.Add(amount)
}

func (s *span) Done() { s.counter.used.Add(-s.held.Swap(0)) }
