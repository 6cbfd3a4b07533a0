package recovery

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// Node is what an answerPoll needs of the local node.
type Node interface {
	GetView() *memberview.View
	// DrawUnanswered and ListContacts are those of the node's Progress, under its lock.
	DrawUnanswered(identity.Generation) []placement.Position
	ListContacts(identity.Generation) []*identity.Member
	// AddAnswers stores verified records, and reports whether any is a new answer.
	AddAnswers(verified []identity.Member) bool
}

// answerPoll asks the panel for the answers that no exchange of tables delivers, because their members have departed or been revoked since.
type answerPoll struct {
	client     *memberrpc.Client
	node       Node
	generation identity.Generation
}

// StartAnswerPoll starts a poll that ends with generation, which is the node's, or once every member has answered.
// backoff spaces its requests, and probeInterval its probes.
func StartAnswerPoll(client *memberrpc.Client, node Node, generation identity.Generation, backoff sched.Backoff, probeInterval time.Duration) {
	poll := answerPoll{client: client, node: node, generation: generation}
	if len(node.GetView().Unanswered) > 0 || len(node.ListContacts(generation)) > 0 {
		client.Runtime.Go(func() { poll.run(backoff) })
		client.Runtime.Go(func() { poll.runProbes(probeInterval) })
	}
}

func (p answerPoll) run(backoff sched.Backoff) {
	for {
		sched.Sleep(p.client.Runtime, backoff.NextDelay())
		positions := p.node.DrawUnanswered(p.generation)
		if len(positions) == 0 {
			return
		}
		peers := p.client.DrawResponsive(p.node.GetView().ListPanel(p.client.Position), 1)
		if len(peers) > 0 && p.node.AddAnswers(p.fetchRecords(peers[0], positions)) {
			backoff.Reset()
		}
	}
}

// fetchRecords returns the valid records that peer has for positions, and those from before their revocations.
func (p answerPoll) fetchRecords(peer *identity.Member, positions []placement.Position) []identity.Member {
	members := p.client.FetchRecords(peer, positions)
	var revoked []wire.Version
	for index := range members {
		if members[index].IsPendingRevocation() {
			revoked = append(revoked, ^membertable.ComputeRecordID(&members[index])) // See table.FindRevokedRecord.
		}
	}
	if len(revoked) > 0 {
		earlier, _ := p.client.RequestRecords(peer, revoked)
		members = append(members, earlier...)
	}
	return slices.DeleteFunc(members, func(member identity.Member) bool {
		return member.State == identity.StateRevoked || member.Verify(p.client.Network.Authority) != nil // Only the table's revocation is the latest.
	})
}

// runProbes pushes the node's record to the unanswered members next to it in the order of identities, which then fetch the snapshot.
// Their old tables may have every founder of the generation as left, so they would dial none, and restart the earlier generation.
func (p answerPoll) runProbes(interval time.Duration) {
	for contacts := p.node.ListContacts(p.generation); len(contacts) > 0; contacts = p.node.ListContacts(p.generation) {
		view := p.node.GetView()
		adjacent := slices.DeleteFunc(contacts, func(contact *identity.Member) bool {
			return !slices.Contains(view.ListNeighbors(contact.Position(), 1), view.Self)
		})
		p.client.PushMembers(memberrpc.DrawSample(p.client.Runtime, adjacent, memberrpc.SampleSize), []*identity.Member{view.Self})
		sched.Sleep(p.client.Runtime, sched.AddJitter(p.client.Runtime, interval))
	}
}
