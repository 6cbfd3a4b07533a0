// Package notary gives auditors independent evidence about groups and prune logs. docs/prune-log.md says how they use it.
//
// Every node has a Cache of the notaries' checkpoints, which its proofs cite, a Reporter of its prune log's head, and a
// Collector, which batches the reports of others. The Recorder of a notary keeps the network log.
// No vote, repair or deletion waits for any of them.
package notary

import (
	"log/slog"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// Membership is the part of membership.Service that this package calls.
type Membership interface {
	GetLocalState() *membership.LocalState
	Subscribe() sched.Signal
	FindSender(identity.PublicKey) *identity.Member
	ListMembers() []*identity.Member
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime sched.Runtime
	// FS has no disk checks, so that a failed write of the network log stops no vote.
	FS         vfs.FS
	Account    *quota.Account
	Client     *rpc.Client
	Logger     *slog.Logger
	Network    *identity.Network
	Key        identity.PrivateKey
	Membership Membership
	PruneLog   *prunelog.Log
	// GetStatements returns the authority's delegations, and StatementsChanged is notified of new ones.
	GetStatements     func() *identity.StatementSet
	StatementsChanged sched.Signal
	// Retention is the recorded time after which a network log expires.
	Retention     time.Duration
	CapacityBytes int64
}

// listPresentNotaries returns at most proof.MaxCheckpointCount members.
func (c *Config) listPresentNotaries() (notaries []*identity.Member) {
	for _, key := range identity.ListNotaries(c.Network, c.GetStatements()) {
		if member := c.Membership.FindSender(key); member != nil && member.IsPresent() && len(notaries) < proof.MaxCheckpointCount {
			notaries = append(notaries, member)
		}
	}
	return notaries
}

// Service is one node's part in notarization.
type Service struct {
	Cache     *Cache
	Reporter  *Reporter
	Collector *Collector
	Recorder  *Recorder
}

// New returns a service whose tasks have not started. It takes over cache, which must be empty and not yet in use.
func New(config Config, cache *Cache) *Service {
	s := &Service{
		Reporter:  &Reporter{config: &config, cache: cache, reports: map[identity.PublicKey]report{}, reportDue: config.Runtime.NewSignal()},
		Collector: &Collector{config: &config, held: map[identity.PublicKey]*heldHead{}},
	}
	s.Cache, cache.config, cache.observeCheckpoint = cache, &config, s.Reporter.observeCheckpoint
	s.Recorder = newRecorder(&config, s.Cache, s.Collector.releaseHead)
	return s
}

// Start starts the tasks.
func (s *Service) Start() {
	s.Cache.config.Runtime.Go(s.Reporter.run)
	s.Cache.config.Runtime.Go(s.Reporter.watchHead)
	s.Cache.config.Runtime.Go(s.Recorder.run)
}

// IsNotary reports whether this node has the role.
func (s *Service) IsNotary() bool { return s.Recorder.isNotary() }

// ListPresentNotaries returns the notaries that members use.
func (s *Service) ListPresentNotaries() []*identity.Member {
	return s.Cache.config.listPresentNotaries()
}

// EndLog precedes a clean stop, while the node still has its lease. A slow disk delays it by at most flushTimeout.
func (s *Service) EndLog() {
	if !s.IsNotary() {
		return
	}
	runtime := s.Cache.config.Runtime
	done := runtime.NewSignal()
	runtime.Go(func() {
		s.Recorder.Suspend()
		done.Notify()
	})
	done.Wait(flushTimeout)
}

// PrepareHandOver reports the node's head, suspends its Recorder, and returns its network logs.
func (s *Service) PrepareHandOver() ([]api.PruneLogFile, error) {
	if s.IsNotary() {
		s.Reporter.Flush()
	}
	s.Recorder.Suspend()
	return s.Recorder.store.ListFiles()
}

// PrepareAudit reports the node's head, and returns its network logs with everything that it has received so far.
// An auditor who asks every member, and then the notaries again, so gets a head for each earlier deletion.
// isCurrent is false unless the node is a notary that attests now.
func (s *Service) PrepareAudit() (_ []api.PruneLogFile, isCurrent bool, _ error) {
	s.Reporter.Flush()
	return s.Recorder.listLogs()
}
