package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/recovery"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/cleanstop"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// A table has the records of one generation, and the revocations of all. This file moves it to a later generation.

var errLaterGeneration = errors.New("member record is of a later generation")

// generationSwitcher moves the node to the generation of a snapshot.
type generationSwitcher struct {
	*nodeContext
	state        *statestore.Store
	snapshots    *recovery.SnapshotStore
	confirmation *confirmationState
	directory    *memberDirectory
	publisher    *localStatePublisher
	ledgers      *ledgerUpdater
	views        *viewBuilder
	own          *ownRecordWriter
	leases       *leaseHolder
	grants       *leaseGrantor
	voter        *evictionVoter
	disputes     *disputeResolver
	answers      *answerPoller
	retirer      *retirer
	sealer       *Sealer

	snapshotFetcher *recovery.SnapshotFetcher
}

// ApplySnapshot moves the node to the generation of content, which is an encoded identity.Snapshot. Its peers then fetch that from it.
// Applying the node's own snapshot again does nothing.
func (g *generationSwitcher) ApplySnapshot(content []byte) error {
	snapshot, err := identity.ParseSnapshot(content, g.network.Authority)
	if err != nil {
		return err
	}
	g.state.Lock()
	defer g.state.Unlock()
	if g.snapshots.Has(snapshot.SnapshotHeader) {
		return nil
	}
	if current := g.directory.GetGeneration(); snapshot.Generation <= current {
		return fmt.Errorf("snapshot has generation %d, expected one above the node's %d", snapshot.Generation, current)
	}
	// The node's first record in the generation promises that no restart returns it to an earlier one.
	if err := g.snapshots.Save(snapshot.SnapshotHeader, content); err != nil {
		return fmt.Errorf("save the snapshot of generation %d: %w", snapshot.Generation, err)
	}
	g.enterGeneration(snapshot)
	g.answers.startAnswerPoll()
	g.retirer.requestPass()
	return nil
}

// enterGeneration replaces the table by that of snapshot, which is durable. The caller excludes saves of the state.
func (g *generationSwitcher) enterGeneration(snapshot *identity.Snapshot) {
	g.replaceTable(snapshot)
	g.state.RequestRewrite()
	g.logger.Info("entered a new generation of the network", "generation", snapshot.Generation)
}

func (g *generationSwitcher) replaceTable(snapshot *identity.Snapshot) {
	g.updateMutex.Lock()
	defer g.updateMutex.Unlock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leases.dropLease()
	previous, previousSelf, wasInitial := g.directory.table, g.directory.getSelf(), g.directory.tableState == lifecycle.TableInitial
	g.directory.table = membertable.New(snapshot.Generation, g.network.GetRingCount())
	g.leases.holderState, g.grants.grantorState, g.voter.voterState = newHolderState(g.network), newGrantorState(), newVoterState()
	g.disputes.queue, g.disputes.disputed, g.sealer.restarts = disputeQueue{}, nil, cleanstop.Tracker{}
	g.directory.table.RevokedRecords, g.views.departures, g.ledgers.plannedDeferrals = previous.RevokedRecords, nil, nil
	store := func(member *identity.Member) {
		superseded := g.directory.table.FindMember(member.Position())
		if g.directory.table.StoreMember(member, g.runtime.Now(), g.runtime.WallTime()) {
			g.grants.revocations.AddMember(member, superseded)
		}
	}
	isNamed := false
	for _, founder := range snapshot.Founders {
		if founder.Record.Position() != g.position || founder.Record.Certificate == previousSelf.Certificate {
			store(&founder.Record)
		}
		isNamed = isNamed || founder.Record.Position() == g.position && founder.ProcessID == g.processID
	}
	for _, revocation := range snapshot.Revocations {
		store(&revocation)
	}
	for _, member := range previous.ListEveryRevocation() {
		store(member) // A restored authority may lack some.
	}
	g.directory.setSnapshot(snapshot)
	g.directory.tableState = lifecycle.ClassifySnapshotTable(isNamed)
	if answer, isNeeded := lifecycle.AnswerSnapshot(snapshot.Generation, *previousSelf, g.directory.getSelf(), g.own.intent); isNeeded {
		g.own.storeSelf(new(answer.WithAddresses(g.own.selectAddresses(previousSelf)).Sign(g.network.Authority, g.key)))
	}
	g.views.publishView()
	hasVoted := !wasInitial || g.directory.isFounder(g.position) || slices.Contains(snapshot.Others, g.position)
	g.confirmation.confirming, g.confirmation.laterActivations = nil, nil
	g.publisher.updateLocalState(func(localState *LocalState) {
		localState.Unconfirmed, localState.IsActivationUnconfirmed, localState.SupportExpiry = nil, false, 0
		localState.MayLackTombstones, localState.missedActivations = !isNamed, nil
		localState.hasLostTable = !isNamed && hasVoted
		localState.Ledger.LoseRecords(record.RangeSet{record.FullRange}) // Its history vouches for no member of the snapshot.
		if !hasVoted {
			localState.Ledger = voting.NewLedger()
		}
	})
}

// noteLaterGeneration starts the download of the snapshot that member implies, from replier or, if that is nil, from member.
// It returns the reason for which merge rejects the record.
func (g *generationSwitcher) noteLaterGeneration(member, replier *identity.Member) error {
	if replier == nil {
		if err := member.Verify(g.network.Authority); err != nil {
			return err
		}
		replier = member
	}
	if !g.directory.hasRevokedKey(replier) {
		g.snapshotFetcher.AddSource(replier)
	}
	return fmt.Errorf("%w: position %s, incarnation %d", errLaterGeneration, member.Position(), member.Incarnation)
}
