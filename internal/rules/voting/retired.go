package voting

// BeginEpoch returns the lowest Comparison.Epoch of the comparisons that begin from now on. No earlier one has it.
func (l *Ledger) BeginEpoch() Epoch {
	l.epoch++
	return l.epoch
}
