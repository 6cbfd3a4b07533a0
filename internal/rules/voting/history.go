package voting

import "slices"

// HasHistory reports whether the node has completed any key of its range with its present disk.
func (l *Ledger) HasHistory() bool { return len(l.previouslyComplete) > 0 }

// IsHistoryCurrent reports whether every such key is complete now.
func (l *Ledger) IsHistoryCurrent() bool {
	return slices.Equal(l.previouslyComplete, l.ListKeys(StateComplete))
}
