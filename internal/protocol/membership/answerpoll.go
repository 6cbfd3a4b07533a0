package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// answerPoll asks the panel for the answers that no exchange of tables delivers, because their members have departed or been revoked since.
type answerPoll struct {
	*answerPoller
	generation identity.Generation
}

// answerPoller starts an answerPoll for each generation.
type answerPoller struct {
	*nodeContext
	directory *memberDirectory
	publisher *localStatePublisher
	views     *viewBuilder
	merger    *recordMerger
}

// startAnswerPoll starts a poll that ends with the node's generation, or once every member has answered.
func (p *answerPoller) startAnswerPoll() {
	poll := answerPoll{answerPoller: p, generation: p.directory.getGeneration()}
	if len(p.publisher.GetLocalState().Unanswered) > 0 || len(poll.listContacts()) > 0 {
		p.runtime.Go(poll.run)
		p.runtime.Go(poll.runProbes)
	}
}

func (p answerPoll) run() {
	backoff := sched.Backoff{First: firstRetryInterval, Max: p.network.LeaseDuration()}
	for {
		sched.Sleep(p.runtime, backoff.NextDelay())
		positions := p.drawUnanswered()
		if len(positions) == 0 {
			return
		}
		peers := p.drawResponsive(p.publisher.GetLocalState().ListPanel(p.position), 1)
		if len(peers) > 0 && p.addAnswers(p.fetchRecords(peers[0], positions)) {
			backoff.Reset()
		}
	}
}

func (p answerPoll) drawUnanswered() []placement.Position {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	recovery := &p.directory.recovery
	if recovery.header.Generation != p.generation || recovery.unansweredCount == 0 {
		return nil
	}
	return recovery.listUnanswered(sched.DrawInt(p.runtime, len(recovery.listed)), membertable.TombstonePageSize)
}

// fetchRecords returns the valid records that peer has for positions, and those from before their revocations.
func (p answerPoll) fetchRecords(peer *identity.Member, positions []placement.Position) []identity.Member {
	members := p.FetchRecords(peer, positions)
	var revoked []wire.Version
	for index := range members {
		if members[index].IsPendingRevocation() {
			revoked = append(revoked, ^membertable.ComputeRecordID(&members[index])) // See table.FindRevokedRecord.
		}
	}
	if len(revoked) > 0 {
		earlier, _ := p.requestRecords(peer, revoked)
		members = append(members, earlier...)
	}
	return slices.DeleteFunc(members, func(member identity.Member) bool {
		return member.State == identity.StateRevoked || member.Verify(p.network.Authority) != nil // Only the table's revocation is the latest.
	})
}

// addAnswers reports whether any of members is a new answer.
func (p answerPoll) addAnswers(members []identity.Member) (hasAnswer bool) {
	// The comparisons that follow an answer must know whether its member is present, so that they ask it.
	_, _ = p.merger.merge(slices.DeleteFunc(slices.Clone(members), func(member identity.Member) bool { return !member.IsPresent() }), originPulled, nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range members {
		hasAnswer = p.directory.recovery.addMember(&members[index]) || hasAnswer
	}
	if hasAnswer {
		p.views.deferChange()
	}
	return hasAnswer
}

// runProbes pushes the node's record to the unanswered members next to it in the order of identities, which then fetch the snapshot.
// Their old tables may have every founder of the generation as left, so they would dial none, and restart the earlier generation.
func (p answerPoll) runProbes() {
	for contacts := p.listContacts(); len(contacts) > 0; contacts = p.listContacts() {
		view := p.publisher.GetLocalState().View
		adjacent := slices.DeleteFunc(contacts, func(contact *identity.Member) bool {
			return !slices.Contains(view.ListNeighbors(contact.Position(), 1), view.Self)
		})
		p.pushMembers(drawSample(p.runtime, adjacent, gossipFanout), []*identity.Member{view.Self})
		sched.Sleep(p.runtime, sched.AddJitter(p.runtime, getHeartbeatInterval(p.network)))
	}
}

// listContacts returns the unanswered members for which the snapshot has addresses, including those that are declared lost.
func (p answerPoll) listContacts() (members []*identity.Member) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, contact := range p.directory.recovery.contacts {
		if p.directory.recovery.getState(contact.Position) != stateAnswered && p.directory.recovery.header.Generation == p.generation {
			certificate := identity.Certificate{PublicKey: contact.PublicKey, Position: contact.Position}
			members = append(members, &identity.Member{Certificate: certificate, Addresses: contact.Addresses})
		}
	}
	return members
}
