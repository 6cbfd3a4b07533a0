// Package catchup copies what a node has missed, or lost with its disk: a lost table, the tables of its panel at the start of each lease,
// old tombstones, and the tables of the members whose activations it has missed. The heartbeat task starts each copy.
//
// Invariants:
//   - It reports a copy to Progress only after the peer has answered every request, and has supplied no eviction that remains unconfirmed.
//   - An old eviction whose votes no longer verify is stored only if the node's panel confirms it.
//   - It changes no state of the node itself. Progress decides, under the node's lock, whether a result still applies.
package catchup

import (
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// Status is a consistent copy of these fields of membership.LocalState.
type Status struct {
	*memberview.View
	LeasedAt                                                sched.Instant
	IsTableCurrent, MayLackTombstones, IsAwaitingTombstones bool
	MissedActivations                                       lifecycle.MissedActivations
}

// Progress has what the node is known to have copied. leasedAt is Status.LeasedAt from before a copy.
type Progress interface {
	GetStatus() Status
	// EstablishTable follows the recovery of a lost table from peers of generation.
	EstablishTable(generation identity.Generation)
	// NoteMostTables follows the copy of over half of the panel's tables, NoteCurrentTable that of all, and NoteCopyEnded any end of that copy.
	NoteMostTables(leasedAt sched.Instant)
	NoteCurrentTable(leasedAt sched.Instant)
	NoteCopyEnded()
	// EndTombstoneWait follows any pull of tombstones, and FinishTombstoneRestore one from a member that has them all.
	EndTombstoneWait()
	FinishTombstoneRestore()
	// AddCopiedActivation follows a copy of the intact table of peer, and RemoveMissedActivation one that covers the activation at position.
	AddCopiedActivation(peer *identity.Member)
	RemoveMissedActivation(position placement.Position)
	// ApplyCopiedTables follows a copy of the table of every other member.
	ApplyCopiedTables(copied lifecycle.CopiedTables, leasedAt sched.Instant)
}

// Table is the member table. Its methods are safe for concurrent use.
type Table interface {
	FindMember(placement.Position) *identity.Member
	GetGeneration() identity.Generation
	ComputeTableDigest() wire.Version
	GetTombstoneDigest() wire.Version
	// CompareTombstones removes the table's tombstones from versions, and returns its digest for each digit after depth digits of prefix.
	CompareTombstones(versions []wire.Version, prefix wire.Version, depth uint8) (missing, digests []wire.Version)
}

// Node is what a Copier needs of the node's other jobs.
type Node interface {
	HasLease() bool
	RefreshView() *memberview.View
	// ApplyRetirements applies the latest membership snapshot, if there is one.
	ApplyRetirements()
	// SendHeartbeat returns nil unless peer has answered.
	SendHeartbeat(peer *identity.Member) *wire.HeartbeatReply
	// MergeTombstones stores those of members, a reply of peer, that verify. StoreTombstones stores all of confirmed.
	MergeTombstones(members []identity.Member, peer *identity.Member)
	StoreTombstones(confirmed []*identity.Member)
	// PollEvictions asks peers about each of evicted.
	PollEvictions(peers, evicted []*identity.Member) (tallies []lease.DisputeTally, replyCount int)
}

// Statements has the authority's statements.
type Statements interface {
	GetSet() *identity.StatementSet
	FetchUrgently(peer *identity.Member) error
}

// RetryPolicy spaces the attempts to copy the tables of the panel by Backoff, and those to copy every table by PollInterval.
type RetryPolicy struct {
	Backoff      sched.Backoff
	PollInterval time.Duration
}

// Copier runs at most one copy of each kind at a time.
type Copier struct {
	client     *memberrpc.Client
	exchanger  *exchange.Exchanger
	table      Table
	node       Node
	progress   Progress
	statements Statements
	retry      RetryPolicy

	// syncLeasedAt is the LeasedAt of the latest tableSyncRun. Only the heartbeat task uses it.
	syncLeasedAt                                                    sched.Instant
	isPullingTombstones, isRestoringTombstones, isPollingActivators atomic.Bool
	// tableSources has the members whose tables of sourceGeneration a lost one includes. Only the heartbeat task uses them.
	tableSources     []placement.Position
	sourceGeneration identity.Generation
	// If hasFailed, the last copyEveryTable has ended at the member at failedPosition. isPollingActivators protects both.
	failedPosition placement.Position
	hasFailed      bool
	// pullMutex keeps pulls from several peers from fetching the same tombstones.
	pullMutex sched.Mutex
	// nextWarningAt limits the warnings about unconfirmed evictions. pullMutex protects it.
	nextWarningAt sched.Instant
}

// NewCopier returns an idle Copier.
func NewCopier(client *memberrpc.Client, exchanger *exchange.Exchanger, table Table, node Node, progress Progress, statements Statements, retry RetryPolicy) *Copier {
	return &Copier{
		client: client, exchanger: exchanger, table: table, node: node, progress: progress, statements: statements, retry: retry,
		pullMutex: sched.NewMutex(client.Runtime),
	}
}
