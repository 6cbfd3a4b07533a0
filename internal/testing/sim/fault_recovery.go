package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// maxRecoveryAttemptCount attempts outlast the other faults of a round.
const maxRecoveryAttemptCount = 50

var errRecoveryUnfinished = errors.New("the node has stopped before it answered the authority")

// removeMemberTables stops members, and deletes their membership directories.
func (s *simulation) removeMemberTables(members []*member) {
	for _, m := range members {
		s.stopNode(m, false)
		for _, name := range listFiles(m.disk.fs, membershipDirectory) {
			_ = m.disk.fs.Remove(name) // A disk that another fault has broken keeps its table.
		}
		_ = m.disk.fs.SyncDirectory(membershipDirectory)
	}
}

// signRecovery returns the snapshot that "fenwick network recover" signs with the gateway of entry, if the ledger has admitted.
func (s *simulation) signRecovery(entry *member, admitted []*member, options authority.RecoveryOptions) (snapshot []byte, err error) {
	input := authority.RecoveryInput{RecoveryOptions: options, Network: s.networkFile, Now: s.operator.WallTime()}
	// The operator declares only what is true.
	input.AssumesCurrentLedger = len(admitted) == len(s.members) && !s.round.declaresSilentLoss
	var positions []placement.Position
	for _, m := range admitted {
		input.Certificates, positions = append(input.Certificates, m.certificate), append(positions, m.certificate.Position)
	}
	gateway := entry.run.node
	s.callThrough(entry, func(*member, *trackedRecord) {
		_ = gateway.SyncMembers() // As in the command.
		input.Members, input.Reports = gateway.ListMembers(), gateway.ProbeMembers(positions)
	}, nil)
	plan, err := authority.PlanRecovery(input)
	if err != nil {
		return nil, err
	}
	s.logEvent("sign generation %d with %d founders and %d silent members", plan.Generation, len(plan.Body.Founders), len(plan.Silent))
	return plan.Sign(s.authority)
}

func (s *simulation) deliverSnapshot(entry *member, snapshot []byte) error {
	err := errRecoveryUnfinished
	if entry.isServing() {
		s.callThrough(entry, func(*member, *trackedRecord) { err = entry.run.node.ApplySnapshot(snapshot) }, nil)
	}
	return err
}

// recoverFromLedger has any number of members lose their tables, and starts new generations until two thirds of the members vote in one.
func (s *simulation) recoverFromLedger() {
	staying := s.impair(s.selectMembers((*member).isStaying)...)
	victims := s.drawAdjacent(staying, drawOne(s, 0, len(staying), s.random.IntN(len(staying))))
	s.removeMemberTables(victims)
	s.restartAfter(s.drawDuration(time.Second), victims...)
	var snapshot *identity.Snapshot
	isRecovered := func() bool { // As in the command, only the votes of that generation count.
		isVoting := func(m *member) bool { return m.isVoting() && snapshot.Generation.Includes(m.getIncarnation()) }
		return len(s.selectMembers(isVoting)) >= quorum.TwoThirds(len(s.selectMembers((*member).isStaying)))
	}
	for range maxRecoveryAttemptCount {
		s.sleep(s.networkFile.LeaseDuration())
		snapshot = s.attemptRecovery()
		if snapshot != nil && s.waitUntil(2*s.networkFile.DepartureTimeout(), time.Second, isRecovered) {
			break
		}
	}
	if s.round.declaresSilentLoss && snapshot != nil {
		s.declareRetiredMembersLost(snapshot)
	} else if retired := s.selectMembers(func(m *member) bool { return m.isRetired }); len(retired) > 0 {
		s.revokeMembers(retired)
	}
}

// recoverWithDefaults is recoverFromLedger without --assume-current-ledger, and with "fenwick network accept-loss" in place of revocations.
func (s *simulation) recoverWithDefaults() {
	s.round.declaresSilentLoss = true
	s.recoverFromLedger()
}

// declareRetiredMembersLost declares the unlisted members of snapshot lost, and the retired ones that it lists, until every serving member has that statement.
func (s *simulation) declareRetiredMembersLost(snapshot *identity.Snapshot) {
	isPublished := func() bool {
		targets, listed := []placement.Position{identity.UnlistedPosition}, snapshot.ListPositions()
		for _, m := range s.selectMembers(func(m *member) bool { return m.isRetired && slices.Contains(listed, m.certificate.Position) }) {
			targets = append(targets, m.certificate.Position)
		}
		err := errRecoveryUnfinished
		s.callAnyMember(func(entry *member) { err = s.publishSilentLoss(entry, snapshot, targets) })
		return err == nil && !slices.ContainsFunc(s.selectMembers((*member).isServing), func(m *member) bool {
			return len(identity.NewStatementSet(m.run.node.ListStatements()).List(identity.KindSilentLoss)) == 0
		})
	}
	s.waitUntil(maxRecoveryAttemptCount*s.networkFile.LeaseDuration(), s.networkFile.LeaseDuration(), isPublished)
}

// publishSilentLoss does what "fenwick network accept-loss" does for targets. It must run in the process of entry.
func (s *simulation) publishSilentLoss(entry *member, snapshot *identity.Snapshot, targets []placement.Position) error {
	plan, err := authority.PlanSilentLoss(snapshot, entry.run.node.ListMembers(), targets)
	if err != nil {
		return err
	}
	s.logEvent("declare %d members of generation %d lost through %v", len(plan.Loss.Indexes), snapshot.Generation, entry)
	s.counts["declared losses"]++
	return entry.run.node.PublishStatements([]identity.Statement{plan.Loss.Sign(s.authority, &snapshot.SnapshotHeader)})
}

// attemptRecovery returns the snapshot that it has delivered, or nil. A partition or a power loss may keep that from some members for a while.
func (s *simulation) attemptRecovery() *identity.Snapshot {
	serving := s.impair(s.selectMembers((*member).isServing)...)
	if len(serving) < groupSize {
		return nil
	}
	retired, entry := s.selectMembers(func(m *member) bool { return m.isRetired }), drawOne(s, serving...)
	snapshot, err := s.signRecovery(entry, s.members, authority.RecoveryOptions{IsForced: true, AssumesStopped: len(retired) >= writeQuorum})
	if err != nil {
		s.logEvent("refused a recovery: %v", err)
		return nil
	}
	if s.drawChance(0.5) {
		side := s.drawAdjacent(serving, 1+s.random.IntN(len(serving)-1))
		others := s.selectMembers(func(m *member) bool { return !slices.Contains(side, m) })
		heal := s.network.Partition(listPublicKeys(side), listPublicKeys(others))
		defer heal()
	}
	if s.deliverSnapshot(entry, snapshot) != nil {
		return nil
	}
	s.counts["recoveries"]++
	s.sleep(s.drawDuration(drawOne(s, 50*time.Millisecond, time.Second)))
	restarted := s.drawAdjacent(serving, s.random.IntN(maxDownCount+1))
	for _, m := range restarted {
		s.stopNode(m, true)
	}
	s.restartAfter(s.drawOutage(), restarted...)
	parsed, _ := identity.ParseSnapshot(snapshot, s.authority.Public())
	return parsed
}
