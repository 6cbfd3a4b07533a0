package lease

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// ReachSample estimates the share of the network that a node reaches, from its own panel and those of the members that answer it.
//
// One panel is too small a sample: after the loss of a third of the network, a quarter of the remaining members reach at most half of
// theirs. The estimate decides only whether silence counts towards an eviction. No intersection of quorums relies on it.
type ReachSample struct{ panelCount, memberCount, reachedCount int }

// AddPanel counts a panel of panelSize members, of which reachedCount answer its subject. It ignores impossible values, and a panelSize of 0.
func (s *ReachSample) AddPanel(reachedCount, panelSize int) {
	if 0 < panelSize && panelSize <= quorum.PanelSize && reachedCount <= panelSize {
		s.panelCount, s.memberCount, s.reachedCount = s.panelCount+1, s.memberCount+panelSize, s.reachedCount+reachedCount
	}
}

// IsMajority reports whether the node is on the larger side of a partition. The threshold is halfway between an even split and the loss of a third.
func (s ReachSample) IsMajority() bool {
	return s.panelCount >= quorum.OverOneThird(quorum.PanelSize) && 12*s.reachedCount >= 7*s.memberCount
}
