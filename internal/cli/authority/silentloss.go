package authority

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// SilentLossPlan is the effect of a declaration that silent members are lost.
type SilentLossPlan struct {
	Loss identity.SilentLoss
	// Skipped has the targets that the gateway's table lists. They have started, or only a revocation can declare them lost.
	Skipped []placement.Position
}

// PlanSilentLoss returns the declaration for targets, which snapshot lists or which are identity.UnlistedPosition.
// members is a table of the snapshot's generation. It performs no I/O.
func PlanSilentLoss(snapshot *identity.Snapshot, members []api.Member, targets []placement.Position) (plan SilentLossPlan, _ error) {
	isInTable := make(map[placement.Position]bool, len(members))
	for _, member := range members {
		isInTable[member.Position] = true
	}
	listed := snapshot.ListPositions()
	for _, target := range targets {
		switch index, isListed := slices.BinarySearchFunc(listed, target, placement.Position.Compare); {
		case target == identity.UnlistedPosition:
			plan.Loss.Indexes = append(plan.Loss.Indexes, len(listed))
		case isInTable[target]:
			plan.Skipped = append(plan.Skipped, target)
		case isListed:
			plan.Loss.Indexes = append(plan.Loss.Indexes, index)
		default:
			return SilentLossPlan{}, fmt.Errorf("position %s was not silent in the recovery of generation %d", target, snapshot.Generation)
		}
	}
	return plan, nil
}

func (a *Authority) readLastSnapshot() (*identity.Snapshot, error) {
	content, err := os.ReadFile(filepath.Join(a.directory, snapshotFile))
	if err != nil {
		return nil, err
	}
	return identity.ParseSnapshot(content, a.network.Authority)
}

// checkGeneration returns an error unless active members of the imported table answer, and all of those have the snapshot with header.
func (a *Authority) checkGeneration(header *identity.SnapshotHeader) error {
	if a.probe == nil {
		return errors.New("no probe is set")
	}
	var active []placement.Position
	for _, member := range a.members {
		if member.State == identity.StateActive && len(active) < quorum.PanelSize {
			active = append(active, member.Position)
		}
	}
	reports, err := a.probe(active)
	isInOtherGeneration := func(report api.ProcessReport) bool { return !bytes.Equal(report.SnapshotHeader, header.Encode()) }
	if err == nil && (len(reports) == 0 || slices.ContainsFunc(reports, isInOtherGeneration)) {
		return fmt.Errorf("the gateway's members are not all in generation %d, the last of this directory; "+
			"wait until the recovery has spread, use the latest authority directory, or repeat \"fenwick network recover\" with --force", header.Generation)
	}
	return err
}

// AcceptSilentLoss signs and saves the declaration that targets, as in PlanSilentLoss, are lost. It requires ImportMembers and SetProbe.
func (a *Authority) AcceptSilentLoss(targets []placement.Position) (plan SilentLossPlan, statement identity.Statement, err error) {
	snapshot, err := a.readLastSnapshot()
	if err != nil {
		return plan, statement, fmt.Errorf("expected the authority directory with which \"fenwick network recover\" has run: %w", err)
	}
	if err := a.checkGeneration(&snapshot.SnapshotHeader); err != nil {
		return plan, statement, err
	}
	if plan, err = PlanSilentLoss(snapshot, a.members, targets); err != nil {
		return plan, statement, err
	}
	statement = plan.Loss.Sign(a.key, &snapshot.SnapshotHeader)
	return plan, statement, a.SaveStatements(statement)
}

// checkSilentNotaries returns an error if one of revocations ends the countersignatures of a notary only to declare its disk lost,
// which AcceptSilentLoss can do without that.
func (a *Authority) checkSilentNotaries(revocations []identity.Member) error {
	if a.isForced || a.members == nil {
		return nil
	}
	notaries := identity.ListCountersigners(a.network)
	for index := range revocations {
		revocation := &revocations[index]
		if revocation.GetRevocationKind() != identity.RevocationLost || !slices.Contains(notaries, revocation.Certificate.PublicKey) ||
			slices.ContainsFunc(a.members, func(member api.Member) bool { return member.Position == revocation.Position() }) {
			continue
		}
		if snapshot, err := a.readLastSnapshot(); err == nil && slices.Contains(snapshot.Others, revocation.Position()) {
			return fmt.Errorf("member %s is a notary, and a revocation would end its countersignatures of earlier receipts; "+
				"declare silent members lost with \"fenwick network accept-loss --silent FILE\", or pass --force", revocation.Position())
		}
	}
	return nil
}
