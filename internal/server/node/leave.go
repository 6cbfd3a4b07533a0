package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

const (
	leavePollInterval  = 100 * time.Millisecond
	handOverRetryDelay = time.Second
	// handOverRetryTimeout scales with the hour.
	handOverRetryTimeout = time.Hour
)

// firstLeaseTimeout is how long a leave waits for the first lease of a process.
const firstLeaseTimeout = 5 * time.Second

// StartLeave implements api.Node.
func (n *Node) StartLeave() error {
	defer n.membership.CancelLeaveReservation()
	for deadline := n.runtime.Now().Add(firstLeaseTimeout); ; {
		localState := n.membership.GetLocalState()
		switch localState.Self.State { // State disregards an eviction.
		case identity.StateDeparted:
			return nil
		case identity.StateRevoked:
			return fmt.Errorf("%w: the node's certificate is revoked", api.ErrRefused)
		}
		if !localState.Self.IsPresent() {
			return fmt.Errorf("%w: the node was evicted after its disk had failed, and cannot hand its records over", api.ErrRefused)
		}
		isLeaving := localState.Self.State == identity.StateLeaving
		if !isLeaving && !n.membership.ReserveLeave() {
			return fmt.Errorf("%w: too few active members would remain, and a network needs %d on each ring", api.ErrRefused, quorum.GroupSize)
		}
		if !localState.IsSelfCurrent() {
			if n.runtime.Now() >= deadline {
				return fmt.Errorf("%w: the node has had no lease since its start, so the network may have a later record of it that would undo the leave: %s",
					api.ErrRefused, n.membership.ExplainMissingLease())
			}
			sched.Sleep(n.runtime, leavePollInterval)
			continue
		}
		if isLeaving {
			return nil
		}
		if err := n.membership.ApplyEvent(localState.Self, lifecycle.EventLeave); !errors.Is(err, membership.ErrStaleEvent) {
			return err
		}
	}
}

// runLeave ends a leave once the ordinary pruning has emptied the store.
func (n *Node) runLeave() {
	changed, handedOverCount, coverage := n.membership.Subscribe(), int64(-1), groupCoverage{}
	var handedOverIncarnation uint64
	var hasStartedHandOver bool
	for {
		localState := n.membership.GetLocalState()
		switch {
		case localState.Self.GetState() != identity.StateLeaving:
			handedOverCount, coverage = -1, groupCoverage{}
			n.logKeeper.HandOver.Reset()
			if hasStartedHandOver {
				hasStartedHandOver = false
				n.notary.Recorder.Resume()
			}
			timeout := sched.Forever
			if n.store.HasRestoredData() && n.store.CheckRestoredData() != nil { // Only another check clears the alarm of a canceled leave.
				timeout = n.config.Network.LeaseDuration()
			}
			changed.Wait(timeout)
		case !localState.Ring.HasFullGroups() && localState.HasLease(n.runtime.Now()):
			n.cancelLeaveIfNeeded()
		case !localState.HasLease(n.runtime.Now()) || !n.isEmpty():
			changed.Wait(leavePollInterval)
		case n.store.HasUnreadableData() && !coverage.isComplete:
			if n.checkNearbyGroups(&coverage); !coverage.isComplete {
				sched.Sleep(n.runtime, n.config.Network.LeaseDuration())
			}
		case handedOverCount != n.log.GetDeletionCount() || handedOverIncarnation != localState.Self.Incarnation:
			hasStartedHandOver = true
			if deletionCount := n.log.GetDeletionCount(); n.logKeeper.HandOver.SendLogs(localState.Self.Incarnation, n.config.Network.Scale(handOverRetryTimeout)) {
				handedOverCount, handedOverIncarnation = deletionCount, localState.Self.Incarnation
			} else {
				sched.Sleep(n.runtime, handOverRetryDelay)
			}
		case !n.replication.Replica.Store.CloseIf(func() bool {
			return n.isEmpty() && n.store.SyncDirectory() == nil && n.membership.ApplyEvent(localState.Self, lifecycle.EventDepart) == nil
		}):
			changed.Wait(leavePollInterval)
		default:
			if n.store.HasUnreadableData() {
				n.config.Logger.Warn("left without handing over the unreadable data, which stays on the disk", "files", n.store.ListLosses())
			}
			for _, key := range n.replication.Replacer.ListIrreparable() {
				n.config.Logger.Warn("left a corrupt or unreadable copy on the disk, because no good one could be proved", "key", key)
			}
			if err := n.membership.SaveTable(); err != nil { // Peers return the record to a node that has lost it.
				n.config.Logger.Warn("cannot save the member table", "error", err)
			}
			n.membership.AnnounceSelf()
			n.notary.Collector.Close()
			n.notary.Reporter.Flush()
			n.departed.Notify()
			return
		}
	}
}

// cancelLeaveIfNeeded cancels the leave if a ring lacks active members even with the tables of the panel. The node's own may lack a newcomer.
func (n *Node) cancelLeaveIfNeeded() {
	if !n.membership.SyncWithPanel() {
		sched.Sleep(n.runtime, leavePollInterval)
		return
	}
	localState := n.membership.GetLocalState()
	if localState.Self.GetState() == identity.StateLeaving && localState.HasLease(n.runtime.Now()) && !localState.Ring.HasFullGroups() {
		n.config.Logger.Warn("canceled the leave, because other members left at the same time", "active_member_count", localState.ActiveCount)
		_ = n.membership.ApplyEvent(localState.Self, lifecycle.EventCancelLeave) // The next call has the newer record.
	}
}

// isEmpty reports whether every record has been pruned, logged and reclaimed. A failed store may have records that are not in its index.
// An irreparable copy is no record, and stays on the disk, because no deletion may skip its proofs.
func (n *Node) isEmpty() bool {
	stats := n.store.GetStats()
	if n.getDiskFailure() != nil || n.store.IsRecoveringData() || stats.RecordCount > stats.DamagedCount {
		return false
	}
	// Without holes, such a copy keeps its whole file.
	keptCount := int64(len(n.replication.Replacer.ListIrreparable()))
	return n.store.GetStats().RecordCount == keptCount && !n.prune.IsAuditing() && (keptCount > 0 || n.store.GetStats().UnreclaimedBytes == 0) &&
		n.store.CheckRestoredData() == nil
}

func (n *Node) listLeaveAlarms() []string {
	alarms := n.logKeeper.HandOver.ListAlarms()
	if n.membership.GetLocalState().Self.GetState() != identity.StateLeaving {
		return alarms
	}
	if keys := n.replication.Replacer.ListUnreadable(); len(keys) > 0 {
		alarms = append(alarms, fmt.Sprintf("the leave waits for %d records that this node cannot read and the others cannot prove, such as %s: upload them again, or stop the node and keep its disk", len(keys), keys[0]))
	}
	if n.store.HasUnreadableData() {
		alarms = append(alarms, "a part of the store is unreadable, so the leave waits until it can be read or, after an hour, until the other members can rule out that it has the only copy of a record")
	}
	return alarms
}

// WaitDeparted returns once a graceful leave has finished. At most one task calls it.
func (n *Node) WaitDeparted() { n.departed.Wait(sched.Forever) }
