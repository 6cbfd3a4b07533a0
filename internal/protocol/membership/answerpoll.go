package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// answerPoll asks the panel for the answers that no exchange of tables delivers, because their members have departed or been revoked since.
type answerPoll struct {
	service    *Service
	generation identity.Generation
}

// startAnswerPoll starts a poll that ends with the node's generation, or once every member has answered.
func (s *Service) startAnswerPoll() {
	if len(s.GetStanding().Unanswered) > 0 {
		poll := answerPoll{service: s, generation: s.getGeneration()}
		s.runtime.Go(poll.run)
		s.runtime.Go(poll.runProbes)
	}
}

func (p answerPoll) run() {
	s := p.service
	backoff := sched.Backoff{First: firstRetryInterval, Max: s.network.LeaseDuration()}
	for {
		sched.Sleep(s.runtime, backoff.NextDelay())
		positions := p.drawUnanswered()
		if len(positions) == 0 {
			return
		}
		peers := s.drawResponsive(s.GetStanding().findPanel(s.position, 1), 1)
		if len(peers) > 0 && p.addAnswers(p.fetchRecords(peers[0], positions)) {
			backoff.Reset()
		}
	}
}

func (p answerPoll) drawUnanswered() []placement.Position {
	s := p.service
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.recovery.generation != p.generation {
		return nil
	}
	return drawSample(s.runtime, slices.Clone(s.recovery.unanswered), tombstonePageSize)
}

// fetchRecords returns the valid records that peer has for positions, and those from before their revocations.
func (p answerPoll) fetchRecords(peer *identity.Member, positions []placement.Position) []identity.Member {
	s := p.service
	members := s.FetchRecords(peer, positions)
	var revoked []wire.Version
	for index := range members {
		if members[index].IsPendingRevocation() {
			revoked = append(revoked, ^computeRecordID(&members[index])) // See table.findRevokedRecord.
		}
	}
	if len(revoked) > 0 {
		earlier, _ := s.requestRecords(peer, revoked)
		members = append(members, earlier...)
	}
	return slices.DeleteFunc(members, func(member identity.Member) bool {
		return member.State == identity.StateRevoked || member.Verify(s.network.Authority) != nil // Only the table's revocation is the latest.
	})
}

// addAnswers reports whether any of members is a new answer.
func (p answerPoll) addAnswers(members []identity.Member) (hasAnswer bool) {
	s := p.service
	// The comparisons that follow an answer must know whether its member is present, so that they ask it.
	_, _ = s.merge(slices.DeleteFunc(slices.Clone(members), func(member identity.Member) bool { return !member.IsPresent() }), originPulled, nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range members {
		hasAnswer = s.recovery.addMember(&members[index]) || hasAnswer
	}
	if hasAnswer {
		s.tableVersion++
		s.viewSignal.Notify()
	}
	return hasAnswer
}
