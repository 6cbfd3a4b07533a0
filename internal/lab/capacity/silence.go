package capacity

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

var stale, flat = repairpolicy.Knob("STALE", 1), repairpolicy.Knob("FLAT", 0)
var preempt, split = repairpolicy.Knob("PREEMPT", 0), repairpolicy.Knob("SPLIT", 1)
var suspend, polls, queue, delay = repairpolicy.Knob("SUSPEND", 0), repairpolicy.Knob("POLLS", 1), repairpolicy.Knob("QUEUE", 1e12), repairpolicy.Knob("DELAY", 0)

// watcher is a node whose poll has found another one silent.
type watcher struct {
	node      *node
	noticedAt seconds
}

func toDuration(value seconds) time.Duration { return time.Duration(value * float64(time.Second)) }

// watchSilentMembers is a poll of the group of keys by member. It returns for how long the repair waits for the silent members.
func (m *model) watchSilentMembers(member *node, keys *keyRange) seconds {
	var silences []time.Duration
	for _, other := range keys.replicas {
		if !other.isInGroup || other.node.isRunning {
			continue
		}
		silent := other.node
		index := slices.IndexFunc(silent.watchers, func(known watcher) bool { return known.node == member })
		if index < 0 {
			index, silent.watchers = len(silent.watchers), append(silent.watchers, watcher{member, m.now})
		}
		silences = append(silences, toDuration(m.now-silent.watchers[index].noticedAt))
	}
	return repairpolicy.ComputeRepairWait(int(keys.proverCount), silences, member.silences.ComputeGracePeriod(m.config.DepartureTimeout)).Seconds()
}

// endSilence tells the watchers of member that it runs again, or is evicted.
func (m *model) endSilence(member *node, isEvicted bool) {
	for _, current := range member.watchers {
		current.node.silences.AddSilence(toDuration(m.now-current.noticedAt), isEvicted)
	}
	member.watchers = member.watchers[:0]
}
