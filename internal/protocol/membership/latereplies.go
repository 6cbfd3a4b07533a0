package membership

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
)

// lateReplySet has the members whose healthy reply to a heartbeat has followed the end of its round. They are not silent:
// a silent member makes every round a full one, and full rounds can sustain the congestion that delays their replies.
type lateReplySet struct {
	mutex     sync.Mutex // protects positions
	positions []placement.Position
}

func (h *heartbeater) addLateReply(message rpc.Reply) {
	if reply := decodeHeartbeatReply(message); reply != nil && h.isReplierFit(reply) {
		h.lateReplies.add(reply.Position)
	}
}

func (l *lateReplySet) add(position placement.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.positions = append(l.positions, position)
}

// removeFrom returns silent without the members that were added since the previous call.
func (l *lateReplySet) removeFrom(silent []*identity.Member) []*identity.Member {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	silent = slices.DeleteFunc(silent, func(member *identity.Member) bool { return slices.Contains(l.positions, member.Position()) })
	l.positions = nil
	return silent
}
