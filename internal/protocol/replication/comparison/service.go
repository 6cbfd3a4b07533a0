// Package comparison compares one cell with its other holders: it fetches the records that the store lacks, collects the sources' reports,
// and applies their verdict to the ledger. It also answers the comparisons of other members. Packages repair and join decide when one starts.
//
// Invariants: a range becomes complete only on a voting.Verdict, whose sources already have the same group for it, and only after
// its records are in the catalog. A member is a source only once each key that it lists is stored or known to be unfetchable.
package comparison

import (
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/alarm"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/intake"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/scrub"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Config holds the dependencies of a Service.
type Config struct {
	Runtime     sched.Runtime
	Network     *identity.Network
	Client      *rpc.Client
	Scheduler   *qos.Scheduler
	Membership  *membership.Service
	Store       *replica.GatedStore
	Alarms      *alarm.Set
	Intake      *intake.Service
	Replacer    *scrub.Replacer
	Summaries   *summary.Batcher
	Unfetchable *replica.UnfetchableSet
	Checkpoints Checkpointer
	Listings    ListingSampler
	// RequestComparison has keys compared later. It must not block.
	RequestComparison func(keys record.RangeSet)
	// NewGroupProbe returns a function that takes the answers to one round of queries, and must not block.
	NewGroupProbe func() func(*wire.SummaryAnswer)
}

// Service runs comparisons, and has what they have found.
type Service struct {
	*Config
	*summarizer

	shortage    spaceShortage
	attempts    attemptTable
	agreements  agreementTable
	differences differenceSet
	// bulkFetchedBytes is the part of fetchedBytes in transfers of a rank other than rankSmall.
	fetchedBytes, bulkFetchedBytes atomic.Int64
}

// New returns a service that has compared nothing.
func New(config Config) *Service {
	return &Service{Config: &config, summarizer: newSummarizer(config.Store)}
}

// GetFetchedBytes returns the bytes that comparisons have downloaded.
func (s *Service) GetFetchedBytes() int64 { return s.fetchedBytes.Load() }

// GetBulkFetchedBytes returns the part of GetFetchedBytes in differences above SmallDifferenceBytes.
func (s *Service) GetBulkFetchedBytes() int64 { return s.bulkFetchedBytes.Load() }

// ListShortKeys returns the cells in which the node may lack records because it had no space for them.
func (s *Service) ListShortKeys() record.RangeSet { return s.shortage.listKeys() }

// ForgetKeysOutside drops the alarms, shortages and attempts of the cells that retained does not cover.
func (s *Service) ForgetKeysOutside(retained record.RangeSet, now sched.Instant) {
	outside := retained.Complement()
	s.Alarms.ClearCellAlarm(alarm.KindPossibleLoss, outside)
	s.Alarms.ClearCellAlarm(alarm.KindFull, outside)
	s.shortage.removeObsolete(retained, now)
	s.attempts.removeOutside(retained)
}

// FetchDeferredPart fetches the records of a part of a deferred cell, which stays deferred. It returns true on success.
func (s *Service) FetchDeferredPart(part placement.Cell) bool {
	c := s.newComparison(part, transport.ClassRepair)
	return c != nil && c.askMembers(c.localState.GetMembers(part.Group), nil).Outcome != voting.OutcomeFailed && !c.fetcher.isStopped()
}

// newPresenceFinder returns a lookup of the former holders of keys.
func (c *Config) newPresenceFinder(keys record.Range) func(voting.Tenure) voting.Presence {
	return func(tenure voting.Tenure) voting.Presence { return c.Membership.FindPresence(tenure, keys) }
}
