package prune

import "github.com/fenwick-commons/fenwick/internal/core/proof"

// listOfferedCheckpoints returns the notary checkpoints for a challenge, so that a prover that has just been reconnected
// cites fresh ones. They must precede a view that has the challenged group, or they could contradict it.
func (r *round) listOfferedCheckpoints() []proof.NotaryCheckpoint {
	if r.service.ListNotaryCheckpoints == nil {
		return nil
	}
	checkpoints := r.service.ListNotaryCheckpoints()
	if !r.isGroupCurrent() {
		return nil
	}
	return checkpoints
}
