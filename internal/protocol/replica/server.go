// Package replica answers the reads and writes that reach a node as a holder of their records.
//
// Invariants:
//   - A receipt follows the cancellation of the node's own audit, a durable write, and a second check of group and lease.
//   - An absent vote needs the same view and lease before and after the lookup.
//   - Every disk read runs within Store.RunRead. A request that gets no permit is answered with wire.StatusBusy.
package replica

import (
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/pairwise"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/protocol/surplusindex"
)

// Config holds a Server's dependencies.
type Config struct {
	Runtime    sched.Runtime
	Network    *identity.Network
	Key        identity.PrivateKey
	Membership *membership.Service
	Store      *GatedStore
	Governor   *qos.Governor
	// Stage yields the uplink of bulk transfers to the replies.
	Stage       *bulk.Stage
	Summaries   *summary.Batcher
	Unfetchable *UnfetchableSet
	// Authenticator computes the tags of receipts.
	Authenticator *pairwise.Authenticator
	// CancelAudits applies the exclusion rule to ascending keys. It must not block.
	CancelAudits func(keys ...record.Key)
	// EndSuspension starts the copy of a suspended cell, in which the node has refused a receipt.
	EndSuspension func(keys record.Range, reason string)
	// RefusalSignal is notified when TakeRefusedKeys has new keys.
	RefusalSignal sched.Signal
}

// Server answers reads and writes from the local store.
type Server struct {
	Config
	overdueReadCount atomic.Int32
	blocks           blockCache
	backlog          *flow.Backlog
	surplusIndex     surplusindex.Index

	mutex sync.Mutex // protects refusedKeys
	// refusedKeys has the writes that the node has refused for lack of space, and not compared yet.
	refusedKeys record.RangeSet
}

// NewServer returns a Server, which has no background task.
func NewServer(config Config) *Server {
	runtime := config.Runtime
	return &Server{
		Config:  config,
		blocks:  blockCache{runtime: runtime, readStore: config.Store.ReadPart, blocks: map[blockID]*cachedBlock{}},
		backlog: flow.NewBacklog(runtime), surplusIndex: surplusindex.Index{Retention: config.Network.DepartureTimeout()},
	}
}
