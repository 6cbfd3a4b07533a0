package replication

import (
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// comparisonHost is the subset of Service that comparisons call.
type comparisonHost interface {
	buildReport(keys record.Range) (*membership.Standing, voting.Report)
	newFetcher(class transport.Class, keys record.Range, sources []*identity.Member) *fetcher
	endDeferral(keys record.Range, reason string)

	ListShortKeys() record.RangeSet
	hasSpaceFor(size uint32) bool
	isBlockedBySpace(cell placement.Cell) bool
	claimListing(keys record.Range, fingerprint wire.Fingerprint) bool
	finishListing(keys record.Range, fingerprint wire.Fingerprint, missingSize uint32)

	raiseCellAlarm(kind alarmKind, keys record.Range, text string)
	clearCellAlarm(kind alarmKind, keys record.RangeSet)
	describeMissingHolders(keys record.Range, evicted []voting.Tenure) string
}

// comparisonService decides when to compare which cell, runs the comparisons, and applies their verdicts to the ledger.
type comparisonService struct {
	*Config
	comparisonHost
	*summarizer
	// It shares these with the Service.
	summaries    *summaryBatcher
	unfetchable  *unfetchableSet
	shortage     *spaceShortage
	replacements *replacementTable

	admission   *admissionWindow
	slots       transferSlots
	stalls      stallTracker
	agreements  agreementTable
	differences differenceSet
	// repairSignal wakes the repair task, and pauseSignal the periodic check.
	repairSignal, pauseSignal sched.Signal
	// hasFoundRunningGroup is set by newGroupProbe, and cleared by the repairScheduler during a catch-up.
	hasFoundRunningGroup atomic.Bool

	mutex sync.Mutex // protects hintedKeys
	// hintedKeys has the requested comparisons that the repair task has not taken yet.
	hintedKeys record.RangeSet
}

func newComparisonService(host *Service) *comparisonService {
	runtime := host.Runtime
	return &comparisonService{
		Config: &host.Config, comparisonHost: host, summarizer: host.summarizer,
		summaries: host.summaries, unfetchable: host.unfetchable, shortage: &host.shortage, replacements: &host.replacements,
		admission: &admissionWindow{runtime: runtime, getCongestion: host.Client.GetCongestion},
		slots:     newTransferSlots(runtime), stalls: stallTracker{Config: &host.Config, cells: map[record.Range]undecidedCell{}},
		repairSignal: host.Membership.Subscribe(), pauseSignal: runtime.NewSignal(),
	}
}

// requestComparison has the repair task compare keys. It never blocks.
func (s *comparisonService) requestComparison(keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hintedKeys = addHintedKeys(s.hintedKeys, keys, s.Network.GetRingCount(), maxHintedRangeCount)
	s.repairSignal.Notify()
}

func (s *comparisonService) takeHintedKeys() (keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys, s.hintedKeys = s.hintedKeys, nil
	return keys
}

// fetchDeferredPart fetches the records of a part of a deferred cell, which stays deferred. It returns true on success.
func (s *comparisonService) fetchDeferredPart(part placement.Cell) bool {
	c := s.newComparison(part, transport.ClassRepair)
	return c != nil && c.askMembers(c.standing.GetMembers(part.Group), nil).Outcome != voting.OutcomeFailed && !c.fetcher.isStopped()
}

// newPresenceFinder returns a lookup of the former holders of keys.
func (c *Config) newPresenceFinder(keys record.Range) func(voting.Tenure) voting.Presence {
	return func(tenure voting.Tenure) voting.Presence { return c.Membership.FindPresence(tenure, keys) }
}
