package contacts

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// LateReplies has the members whose healthy reply to a heartbeat has followed the end of its round. They are not silent:
// a silent member makes every round a full one, and full rounds can sustain the congestion that delays their replies.
type LateReplies struct {
	mutex     sync.Mutex // protects positions
	positions []placement.Position
}

// Add notes a late reply of the member at position.
func (l *LateReplies) Add(position placement.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.positions = append(l.positions, position)
}

// RemoveFrom returns silent without the members that were added since the previous call.
func (l *LateReplies) RemoveFrom(silent []*identity.Member) []*identity.Member {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	silent = slices.DeleteFunc(silent, func(member *identity.Member) bool { return slices.Contains(l.positions, member.Position()) })
	l.positions = nil
	return silent
}
