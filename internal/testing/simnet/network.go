// Package simnet implements transport.Transport in memory on a simsched.Scheduler, with delay, reordering, loss and cuts.
//
//	network := simnet.New(scheduler)
//	endpoint := network.Attach(process, publicKey, "") // a transport.Transport
package simnet

import (
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// Conditions apply to every packet.
type Conditions struct {
	// A packet takes Delay plus a uniformly random part of Jitter, so packets are reordered.
	Delay, Jitter time.Duration
	// LossRate is the fraction of packets that are silently dropped.
	LossRate float64
}

// Packet is a request or a reply in transit.
type Packet struct {
	From, To identity.PublicKey
	Class    transport.Class
	Message  transport.Message
	// Request is the packet that a reply answers, and nil in a request.
	Request *Packet
	SentAt  time.Duration
	// Delay and IsDropped are drawn from the conditions and cuts before Network.Intercept is called.
	Delay     time.Duration
	IsDropped bool
}

// Network connects endpoints. Its exported fields may be changed at any time.
type Network struct {
	Conditions Conditions
	// Intercept, if set, is called when a packet is sent. It may replace Message, Delay and IsDropped, and must not block.
	Intercept func(packet *Packet)
	// Observe, if set, is called just before a packet is passed to its handler or its completion callback. It must not block.
	Observe func(packet *Packet)

	scheduler *simsched.Scheduler
	random    *rand.Rand
	endpoints map[identity.PublicKey]*Endpoint
	cutCounts map[link]int
}

type link struct{ from, to identity.PublicKey }

// New returns a lossless network with a one-way delay of 1 to 3 ms.
func New(scheduler *simsched.Scheduler) *Network {
	return &Network{
		Conditions: Conditions{Delay: time.Millisecond, Jitter: 2 * time.Millisecond},
		scheduler:  scheduler,
		random:     scheduler.NewRandom(),
		endpoints:  map[identity.PublicKey]*Endpoint{},
		cutCounts:  map[link]int{},
	}
}

// Cut silently drops the packets from any of senders to any of receivers, until heal is called. Cuts may overlap.
func (n *Network) Cut(senders, receivers []identity.PublicKey) (heal func()) {
	addCuts := func(count int) {
		for _, from := range senders {
			for _, to := range receivers {
				if n.cutCounts[link{from, to}] += count; n.cutCounts[link{from, to}] == 0 {
					delete(n.cutCounts, link{from, to})
				}
			}
		}
	}
	addCuts(1)
	return func() { addCuts(-1) }
}

// Partition cuts both directions between left and right, until heal is called.
func (n *Network) Partition(left, right []identity.PublicKey) (heal func()) {
	healForward, healBackward := n.Cut(left, right), n.Cut(right, left)
	return func() {
		healForward()
		healBackward()
	}
}

func (n *Network) isCut(from, to identity.PublicKey) bool { return n.cutCounts[link{from, to}] > 0 }

// send calls deliver, outside any process, when packet arrives.
func (n *Network) send(packet *Packet, deliver func()) {
	packet.SentAt, packet.Delay = n.scheduler.Now(), n.drawDelay()
	packet.IsDropped = n.isCut(packet.From, packet.To) || n.random.Float64() < n.Conditions.LossRate
	n.scheduler.Trace(uint64(packet.Message.Kind)<<32 | uint64(crc32.ChecksumIEEE(packet.Message.Header)))
	if n.Intercept != nil {
		n.Intercept(packet)
	}
	if !packet.IsDropped {
		n.scheduler.After(packet.Delay, deliver)
	}
}

func (n *Network) drawDelay() time.Duration {
	return n.Conditions.Delay + time.Duration(n.random.Int64N(int64(n.Conditions.Jitter)+1))
}

func (n *Network) observe(packet *Packet) {
	if n.Observe != nil {
		n.Observe(packet)
	}
}
