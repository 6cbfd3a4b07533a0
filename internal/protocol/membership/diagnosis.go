package membership

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

const (
	// contactRetention covers a round of heartbeats without a lease, and the delay before the next.
	contactRetention = 2 * maxRetryInterval

	duplicateProcessText = "another process runs with this node's key, so neither votes; stop one of them, and give a new node its own key with \"fenwick init\""
)

// contactHistory has the latest heartbeat or ping with each outcome.
type contactHistory struct {
	// repliedAt is a sched.Instant, or zero.
	repliedAt atomic.Int64
	refusal   atomic.Pointer[handshakeRefusal]
}

// handshakeRefusal is a transport.IncompatibleError.
type handshakeRefusal struct {
	reason     string
	receivedAt sched.Instant
}

func (c *contactHistory) addReply(reply rpc.Reply, now sched.Instant) {
	if reply.Err == nil {
		c.repliedAt.Store(int64(now))
	} else if incompatibility, found := errors.AsType[*transport.IncompatibleError](reply.Err); found {
		c.refusal.Store(&handshakeRefusal{incompatibility.Reason, now})
	}
}

// ListAlarms returns the conflicts over the node's identity.
func (s *Service) ListAlarms() (alarms []string) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.leases.isDuplicated {
		alarms = append(alarms, duplicateProcessText)
	}
	if s.table.isKeyRevoked(s.key.Public()) && s.getSelf().State != identity.StateRevoked {
		alarms = append(alarms, "the authority has revoked this node's key under another certificate; create a new node, and have it admitted")
	}
	if err := s.checkNotVoid(s.getSelf(), nil); err != nil {
		alarms = append(alarms, err.Error())
	}
	if other := s.findOtherPosition(); other != nil {
		alarms = append(alarms, describeSharedKey(other.Position()))
	}
	if key := s.conflictingKey.Load(); key != nil && !s.hasLease() {
		alarms = append(alarms, describePositionConflict(s.position, *key))
	}
	return alarms
}

func describePositionConflict(position placement.Position, key identity.PublicKey) string {
	return fmt.Sprintf("duplicate position: %s was also issued to public key %s; have the authority admit this node at another position", position, key)
}

// ExplainMissingLease returns the cause for a node that has no lease.
func (s *Service) ExplainMissingLease() string {
	isRecent := func(at *atomic.Int64) bool {
		return at.Load() != 0 && s.runtime.Now().Sub(sched.Instant(at.Load())) < contactRetention
	}
	versionConflict := s.DescribeVersionConflict()
	switch alarms, contacts := s.ListAlarms(), &s.heartbeats.contacts; {
	case len(alarms) > 0:
		return alarms[0]
	case versionConflict != "":
		return versionConflict
	case s.getTableState() == lifecycle.TableLost:
		return "its member table is missing or damaged, and it reaches too few members that have one; check its connection, or add a current member to peers.bootstrap; " +
			"if most members have lost their tables, have the authority run \"fenwick network recover\""
	case !isRecent(&contacts.repliedAt):
		return "it reaches none of its contacts; check its connection, or add a current member to peers.bootstrap"
	case !s.hasLeaseBasis() && len(s.GetStanding().Unanswered) >= quorum.Write:
		return "the recovery of the network waits for members that have not answered; start them, or have the authority run \"fenwick network recover --assume-stopped\" " +
			"once, which ends the wait after a lease duration"
	case s.getTableState() == lifecycle.TableInitial:
		return "too few members of its panel respond; if no node votes, start more founders, or have the authority revoke those that have left or are lost, but none that is only cut off"
	}
	return "too few members of its panel respond"
}
