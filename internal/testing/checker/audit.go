package checker

import "time"

// bitmap has one bit for each key of an audit.
type bitmap []byte

func (b bitmap) hasBit(index int) bool { return b[index/8]>>(index%8)&1 == 1 }

// Audit is one intent of a prune log, with its outcome if it has one.
type Audit struct {
	// Location names the file and the entry.
	Location  string
	EntryHash Hash
	Pruner    Hash
	Group     []Hash
	Nonce     Hash
	Keys      []Hash
	Digests   []Hash
	// Proofs holds the keys that each member of Group proved with a valid signature.
	Proofs       map[Hash]bitmap
	ChallengedAt time.Time
	// Deleted is nil, and DecidedAt zero, if the log has no outcome.
	Deleted   bitmap
	DecidedAt time.Time
	// OutcomeLoggedAt is the time of the outcome's entry. The pruner removes the records between DecidedAt and this time.
	OutcomeLoggedAt time.Time
	// ChangedGroups has, by index in Keys, each group at the decision that differs from Group, the challenged one.
	ChangedGroups map[int][]Hash
}

// PruneLog is one copy of one node's log.
type PruneLog struct {
	Audits []Audit
	// Err is the first defect in the log's form, chain or signatures. Audits ends there.
	Err error
}

// getInterval returns the time from the challenge to the decision, which has no end if it was not logged.
func (a *Audit) getInterval() Interval {
	if a.Deleted == nil {
		return Interval{a.ChallengedAt, endOfTime}
	}
	return Interval{a.ChallengedAt, a.DecidedAt}
}

// getRemovalInterval returns the time in which the pruner removed the records that the audit's outcome lists.
func (a *Audit) getRemovalInterval() Interval {
	if a.OutcomeLoggedAt.Before(a.DecidedAt) {
		return Interval{a.DecidedAt, a.DecidedAt}
	}
	return Interval{a.DecidedAt, a.OutcomeLoggedAt}
}

// listProvers returns the members that proved Keys[index].
func (a *Audit) listProvers(index int) (provers []Hash) {
	for _, member := range a.Group {
		if held, hasProof := a.Proofs[member]; hasProof && held.hasBit(index) {
			provers = append(provers, member)
		}
	}
	return provers
}
