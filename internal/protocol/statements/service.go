// Package statements spreads and saves the authority's statements, whatever their kind.
//
// A node that learns of a statement announces it to a few random members, which fetch it. That reaches nearly all
// members in a logarithmic number of steps. Any other, and any that returns later, finds a different digest in the reply
// to its next heartbeat, and fetches from the replier. While the digests are equal, the package sends nothing.
package statements

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Config holds a Service's dependencies.
type Config struct {
	Runtime   sched.Runtime
	FS        vfs.FS
	Account   *quota.Account
	Client    *rpc.Client
	Logger    *slog.Logger
	Network   *identity.Network
	PublicKey identity.PublicKey
	// ListSummaries returns the member table in a slice that the caller owns, and FindMember one record or nil. Open calls neither.
	ListSummaries func() []identity.Summary
	FindMember    func(placement.Position) *identity.Member
	// OnChange follows each change of the set after Open. It must not wait, and may call only GetSet.
	OnChange func()
}

// Service has one node's set of statements.
type Service struct {
	config Config
	set    atomic.Pointer[identity.StatementSet] // stored under mutex
	file   *setFile
	// isRepairing is set while the task that StartFetch has started runs.
	isRepairing atomic.Bool

	mutex       sync.Mutex // protects subscribers
	subscribers []sched.Signal
}

// Open loads the saved statements and those of the network file.
func Open(config Config) (*Service, error) {
	file, set, err := openSetFile(config)
	if err != nil {
		return nil, err
	}
	s := &Service{config: config, file: file}
	s.set.Store(set)
	return s, nil
}

// GetSet returns the current statements. It never blocks.
func (s *Service) GetSet() *identity.StatementSet { return s.set.Load() }

// Subscribe returns a signal that is notified of every new set.
func (s *Service) Subscribe() sched.Signal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	signal := s.config.Runtime.NewSignal()
	s.subscribers = append(s.subscribers, signal)
	return signal
}

// Publish verifies and spreads statements, and returns nil once this node and another member have saved them.
// After an error that wraps identity.ErrInvalidStatement nothing has changed. After any other they may still spread.
func (s *Service) Publish(statements []identity.Statement) error {
	if _, err := s.merge(statements); err != nil {
		return err
	}
	announcements := s.announceSet()
	if err := s.file.save(s.GetSet); err != nil {
		return err
	}
	for announcements.CountPending() > 0 {
		if reply, ok := announcements.Receive(requestTimeout); ok && reply.GetStatus() == wire.StatusOK {
			return nil
		}
	}
	return errors.New("this node has saved the statements, but no other member has confirmed them")
}

// merge adds all of statements, or none if one is invalid, and reports whether the set has changed.
func (s *Service) merge(statements []identity.Statement) (isChanged bool, err error) {
	known := s.GetSet()
	statements = slices.DeleteFunc(slices.Clone(statements), func(statement identity.Statement) bool { return known.Covers(&statement) })
	for index := range statements {
		if err := statements[index].Verify(s.config.Network.Authority); err != nil {
			return false, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	merged := s.GetSet().Merge(statements)
	if merged.GetDigest() == s.GetSet().GetDigest() {
		return false, nil
	}
	s.set.Store(merged)
	s.config.OnChange()
	for _, subscriber := range s.subscribers {
		subscriber.Notify()
	}
	return true, nil
}
