package membership

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/recovery"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

const (
	// contactRetention covers a round of heartbeats without a lease, and the delay before the next.
	contactRetention = 2 * maxRetryInterval

	duplicateProcessText = "another process runs with this node's key, so neither votes; stop one of them, and give a new node its own key with \"fenwick init\""
)

// statusReporter describes the node and its alarms to operators and to the authority.
type statusReporter struct {
	*nodeContext
	snapshots  *recovery.SnapshotStore
	directory  *memberDirectory
	publisher  *localStatePublisher
	merger     *recordMerger
	own        *ownRecordWriter
	leases     *leaseHolder
	heartbeats *heartbeater
	activator  *activator
	confirmer  *confirmer
}

// ListUnreachedMembers returns, in ascending order, the members that have not answered the pings with which a joining node has last tried to activate.
func (r *statusReporter) ListUnreachedMembers() []placement.Position {
	failed := r.activator.failedRound.Load()
	if self := r.publisher.GetLocalState().Self; failed == nil || self.GetState() != identity.StateJoining || self.Incarnation != failed.view.Self.Incarnation {
		return nil
	}
	return listPositions(new(failed.listSilent(slices.Collect(maps.Keys(failed.hasReplied)))))
}

// ListUnawareMembers returns, in ascending order, the members that have yet to confirm a take-over or the activation of the node.
func (r *statusReporter) ListUnawareMembers() []placement.Position {
	if r.publisher.GetLocalState().IsConfirmed() {
		return nil
	}
	return listPositions(r.confirmer.unaware.Load())
}

// listPositions returns the distinct positions of members, which may be nil, in ascending order.
func listPositions(members *[]*identity.Member) (positions []placement.Position) {
	if members == nil {
		return nil
	}
	for _, member := range *members {
		positions = append(positions, member.Position())
	}
	slices.SortFunc(positions, placement.Position.Compare)
	return slices.Compact(positions)
}

// ListAlarms returns the conflicts over the node's identity.
func (r *statusReporter) ListAlarms() (alarms []string) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.leases.isDuplicated {
		alarms = append(alarms, duplicateProcessText)
	}
	if r.directory.table.IsKeyRevoked(r.key.Public()) && r.directory.getSelf().State != identity.StateRevoked {
		alarms = append(alarms, "the authority has revoked this node's key under another certificate; create a new node, and have it admitted")
	}
	if err := r.checkNotVoid(r.directory.getSelf(), nil); err != nil {
		alarms = append(alarms, err.Error())
	}
	if other := r.directory.findOtherPosition(); other != nil {
		alarms = append(alarms, describeSharedKey(other.Position()))
	}
	if key := r.merger.conflictingKey.Load(); key != nil && !r.publisher.hasLease() {
		alarms = append(alarms, describePositionConflict(r.position, *key))
	}
	return alarms
}

func describePositionConflict(position placement.Position, key identity.PublicKey) string {
	return fmt.Sprintf("duplicate position: %s was also issued to public key %s; have the authority admit this node at another position", position, key)
}

// ExplainMissingLease returns the cause for a node that has no lease.
func (r *statusReporter) ExplainMissingLease() string {
	versionConflict := r.DescribeVersionConflict()
	switch alarms := r.ListAlarms(); {
	case len(alarms) > 0:
		return alarms[0]
	case versionConflict != "":
		return versionConflict
	case r.directory.getTableState() == lifecycle.TableLost:
		return "its member table is missing or damaged, and it reaches too few members that have one; check its connection, or add a current member to peers.bootstrap; " +
			"if most members have lost their tables, have the authority run \"fenwick network recover\""
	case !r.heartbeats.contacts.HasReplyAfter(r.runtime.Now().Add(-contactRetention)):
		return "it reaches none of its contacts; check its connection, or add a current member to peers.bootstrap"
	case !r.leases.hasLeaseBasis() && len(r.publisher.GetLocalState().Unanswered) >= quorum.Write:
		return "the recovery of the network waits for members that have not answered; start them, or have the authority run \"fenwick network recover --assume-stopped\" " +
			"once, which ends the wait after a lease duration"
	case r.directory.getTableState() == lifecycle.TableInitial:
		return "too few members of its panel respond; if no node votes, start more founders, or have the authority revoke those that have left or are lost, but none that is only cut off"
	}
	return "too few members of its panel respond"
}

// DescribeVersionConflict returns how the node's build or network file keeps it from voting, or "".
func (r *statusReporter) DescribeVersionConflict() string {
	if r.features.IsOutdated() {
		return fmt.Sprintf("this node's version is too old: it supports feature levels up to %d, and the network has level %d",
			r.features.MaxLevel, r.features.GetSet().GetFeatureLevel())
	}
	if r.publisher.hasLease() {
		return ""
	}
	return r.heartbeats.contacts.FindRefusalAfter(r.runtime.Now().Add(-contactRetention))
}

// DescribeProcess returns the reply to wire.MethodProbeProcess, without regard to the node's capacity.
func (r *statusReporter) DescribeProcess() wire.ProcessReport {
	return wire.ProcessReport{
		Position: r.position, ProcessID: r.processID, HasLease: r.publisher.hasLease(),
		MayFound: !r.own.HasLeft() && !r.isUnfit(), SnapshotHeader: r.snapshots.EncodeHeader(), WaitsForUnlisted: true,
	}
}

// ProbeProcesses returns the reports of those members at positions that answer within controlTimeout, which may include this node.
func (r *statusReporter) ProbeProcesses(positions []placement.Position) (reports []wire.ProcessReport) {
	fanout := r.client.NewFanout(transport.ClassControl, controlTimeout)
	for _, position := range positions {
		if member := r.directory.FindMember(position); member != nil && !r.directory.hasRevokedKey(member) {
			fanout.Send(member, wire.MethodProbeProcess.NewRequest())
		}
	}
	for reply, ok := fanout.Receive(controlTimeout); ok; reply, ok = fanout.Receive(controlTimeout) {
		report, _ := rpc.Decode[wire.ProcessReport](reply)
		if report != nil && report.Position == reply.Peer.Position() && len(report.SnapshotHeader) <= identity.SnapshotHeaderSize {
			reports = append(reports, *report)
		}
	}
	return reports
}

func describeSharedKey(other placement.Position) string {
	return fmt.Sprintf("this node's key also has position %s, so the node does not vote until that is evicted; "+
		"\"fenwick admit --gateway\" returns a key's existing certificate", other)
}
