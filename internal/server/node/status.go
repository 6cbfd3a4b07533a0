package node

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

const reasonCatchingUp = "the node is catching up with its close groups"

// collectStatus returns the node's status without its assessment.
func (n *Node) collectStatus() api.Status {
	localState := n.membership.GetLocalState()
	status := api.Status{
		Position: localState.Self.Position(), RingPositions: n.config.Certificate.GetRingPositions(),
		State: localState.Self.GetState(), NotVotingReason: n.findNotVotingReason(localState),
		Responsibility: append(record.RangeSet{}, localState.Responsibility...), ActiveMemberCount: localState.ActiveCount,
		CapacityBytes: n.config.CapacityBytes, UsedBytes: n.account.GetUsedBytes(), Alarms: []string{},
	}
	status.FeatureLevel, status.MaxFeatureLevel = n.statements.GetSet().GetFeatureLevel(), identity.MaxFeatureLevel
	status.VersionConflict = n.membership.DescribeVersionConflict()
	status.UploadedBytes, status.UploadAllowanceBytes = n.metering.Entry.GetUploadedBytes(), n.config.Certificate.GetUploadAllowance()
	status.Domain = n.config.Certificate.GetDomain()
	status.Deferred = localState.Ledger.ListDeferredKeys()
	status.LacksLease = !localState.HasLease(n.runtime.Now())
	status.Voting = status.NotVotingReason == ""
	status.IsCatchUpBlocked = status.NotVotingReason == reasonCatchingUp && localState.HasSupport(n.runtime.Now()) &&
		localState.Ledger.IsCaughtUpExcept(n.replication.Comparisons.ListBlockedKeys())
	status.NotSynchronizedReason = cmp.Or(status.NotVotingReason, n.describePendingKeys(localState))
	status.Synchronized, status.AwaitedMembers = status.NotSynchronizedReason == "", n.replication.ListAwaitedMembers()
	// The surplus is counted before the store's statistics are read, so that a record being deleted shows in at least one of them.
	status.SpareKeys = n.prune.SelectSpareKeys(localState.View)
	for _, spare := range status.SpareKeys {
		count, bytes := n.store.CountRange(spare)
		status.SpareCount, status.SpareBytes = status.SpareCount+count, status.SpareBytes+bytes
	}
	for _, surplus := range localState.Retained.Complement().Subtract(status.SpareKeys) {
		count, bytes := n.store.CountRange(surplus)
		status.SurplusCount, status.SurplusBytes = status.SurplusCount+count, status.SurplusBytes+bytes
	}
	stored, replicated := n.store.GetStats(), n.replication.GetStats()
	status.RecordCount, status.RecordBytes, status.DamagedCount = stored.RecordCount, stored.RecordBytes, stored.DamagedCount
	status.UnreclaimedBytes, status.PendingRewriteBytes, status.WantedCount = stored.UnreclaimedBytes, stored.PendingRewriteBytes, replicated.WantedCount
	status.PendingWriteBytes = stored.PendingWriteBytes
	status.Counters = api.Counters{DiskReadBytes: stored.ReadBytes, DiskWrittenBytes: stored.WrittenBytes, CompactedBytes: stored.CompactedBytes, FetchedBytes: replicated.FetchedBytes, ReconciliationBytes: replicated.ReconciliationBytes}
	status.Counters.BatchReadBytes, status.Counters.ReplacedCount = stored.BatchReadBytes, stored.ReplacedCount
	status.Counters.SentBytes, status.Counters.ReceivedBytes = n.client.GetTraffic()
	status.PeerCallCounts = n.client.GetCallCounts()
	if n.getHandshakeCount != nil {
		status.HandshakeCount = n.getHandshakeCount()
	}
	n.prune.AddStatus(&status)
	status.Alarms = append(status.Alarms, replicated.Alarms...)
	status.Alarms = append(status.Alarms, n.membership.ListAlarms()...)
	status.Alarms = append(status.Alarms, n.snapshotter.ListAlarms()...)
	status.Alarms = append(status.Alarms, n.listDiskAlarms()...)
	if n.store.HasRestoredData() {
		status.Alarms = append(status.Alarms, "a store file was put back after the start, so its records are not served and a leave cannot finish: restart the node")
	}
	status.Alarms = append(status.Alarms, n.listLeaveAlarms()...)
	status.Alarms = append(status.Alarms, n.listReachabilityAlarms(status.State)...)
	if err := n.checkCapacity(); err != nil {
		status.Alarms = append(status.Alarms, err.Error())
	}
	return status
}

// describePendingKeys returns why a voting node is not synchronized, or "" if it is.
func (n *Node) describePendingKeys(localState *membership.LocalState) string {
	switch due := localState.Ledger.ListDueKeys(n.runtime.Now()); {
	case !localState.IsConfirmed():
		return describeMissingConfirmations(localState)
	case len(due) > 0:
		return fmt.Sprintf("%d key ranges await a comparison with their groups", len(due))
	case n.checkpoints.IsRestoring():
		return "the node has yet to save its first range checkpoints"
	}
	return ""
}

// describeMissingConfirmations names both kinds, because either can be the one that lasts.
func describeMissingConfirmations(localState *membership.LocalState) string {
	var reasons []string
	if localState.IsActivationUnconfirmed {
		reasons = append(reasons, "too few members have confirmed the node's activation")
	}
	if rangeCount := len(localState.Unconfirmed); rangeCount > 0 {
		reasons = append(reasons, fmt.Sprintf("more than %d earlier members have not confirmed the take-over of %d key ranges", quorum.MaxMissing, rangeCount))
	}
	return strings.Join(reasons, ", and ")
}

func (n *Node) findNotVotingReason(localState *membership.LocalState) string {
	versionConflict := n.membership.DescribeVersionConflict()
	switch state := localState.Self.GetState(); {
	case n.getDiskFailure() != nil:
		return "the disk has failed"
	case versionConflict != "":
		return api.ReasonNoLease + ": " + versionConflict
	case state != identity.StateActive && state != identity.StateJoining:
		return fmt.Sprintf("the node's state is %s", state)
	case !localState.HasLease(n.runtime.Now()):
		return api.ReasonNoLease + ": " + n.membership.ExplainMissingLease()
	case state == identity.StateJoining && n.checkCapacity() != nil:
		return "the node enters no group: its capacity is too small for its certificate"
	case len(n.membership.ListUnreachedMembers()) > 0:
		return "the node is joining: it has copied its range, and its activation waits for silent members"
	case state == identity.StateJoining:
		return "the node is joining: it is copying its range"
	case localState.Ledger.IsCatchingUp():
		return reasonCatchingUp
	case !localState.HasSupport(n.runtime.Now()):
		return api.ReasonNoSupport
	}
	return ""
}
