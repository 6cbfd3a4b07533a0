package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/recovery"
)

// answerPoller is the recovery.Node of a node, and starts a poll for each generation.
type answerPoller struct {
	*nodeContext
	*localStatePublisher
	directory *memberDirectory
	views     *viewBuilder
	merger    *recordMerger
}

func (p *answerPoller) startAnswerPoll() {
	backoff := sched.Backoff{First: firstRetryInterval, Max: p.network.LeaseDuration()}
	recovery.StartAnswerPoll(p.client, p, p.directory.GetGeneration(), backoff, getHeartbeatInterval(p.network))
}

func (p *answerPoller) DrawUnanswered(generation identity.Generation) []placement.Position {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.directory.recovery.DrawUnanswered(p.runtime, generation)
}

func (p *answerPoller) ListContacts(generation identity.Generation) []*identity.Member {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.directory.recovery.ListContacts(generation)
}

func (p *answerPoller) AddAnswers(members []identity.Member) (hasAnswer bool) {
	// The comparisons that follow an answer must know whether its member is present, so that they ask it.
	_, _ = p.merger.merge(slices.DeleteFunc(slices.Clone(members), func(member identity.Member) bool { return !member.IsPresent() }), originPulled, nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range members {
		hasAnswer = p.directory.recovery.AddMember(&members[index]) || hasAnswer
	}
	if hasAnswer {
		p.views.deferChange()
	}
	return hasAnswer
}
