package capacity

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

// watchSilentMembers makes poller learn how the silence of each member of the group of k ends.
func (k *keyRange) watchSilentMembers(poller *node) {
	for _, other := range k.replicas {
		if silent := other.node; other.isInGroup && !silent.isRunning && !slices.Contains(silent.watchers, poller) {
			silent.watchers = append(silent.watchers, poller)
		}
	}
}

// endSilence calls addOutcome with the history of each watcher of n.
func (n *node) endSilence(addOutcome func(*repairpolicy.SilenceHistory)) {
	for _, watcher := range n.watchers {
		addOutcome(&watcher.silences)
	}
	n.watchers = n.watchers[:0]
}
