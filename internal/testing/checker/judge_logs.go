package checker

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
)

// checkLogs judges the form of each log (P5) and the proofs of each deletion (P4).
func (j *judge) checkLogs(logs []PruneLog) {
	var confirmedCount, unconfirmedCount int
	nonces := map[Hash]*Audit{}
	var audits []*Audit
	for _, log := range logs {
		if j.report.countCheck(promiseLoggedDeletion, log.Err != nil) {
			j.report.addViolation(promiseLoggedDeletion, "invalid log: %v", log.Err)
		}
		for _, audit := range log.Audits {
			switch first := nonces[audit.Nonce]; {
			case first == nil:
				nonces[audit.Nonce] = &audit
				audits = append(audits, &audit)
			case first.EntryHash != audit.EntryHash:
				j.report.addViolation(promiseProvedDeletion, "%s reuses the nonce of %s", audit.Location, first.Location)
				audits = append(audits, &audit)
			case audit.Deleted != nil: // the same entry in a later copy of the log, which also has the outcome
				*first = audit
			}
		}
	}
	for _, audit := range audits {
		if audit.Deleted == nil {
			unconfirmedCount++
		}
		for index, key := range audit.Keys {
			provers := audit.listProvers(index)
			for _, prover := range provers {
				j.holdings[prover] = append(j.holdings[prover], holding{audit.getInterval().widen(j.clockSkew, j.clockSkew), key, promiseProvedDeletion})
			}
			if audit.Deleted == nil {
				j.addInterruption(*audit, index, provers)
				continue
			}
			if !audit.Deleted.hasBit(index) {
				continue
			}
			confirmedCount++
			j.deletions[replica{audit.Pruner, key}] = append(j.deletions[replica{audit.Pruner, key}], audit)
			if defect := j.findDeletionDefect(audit, index, provers); j.report.countCheck(promiseProvedDeletion, defect != "") {
				j.report.addViolation(promiseProvedDeletion, "%s deleted %s at %s (%s): %s", j.getName(audit.Pruner), key.Hex(), audit.getInterval(), audit.Location, defect)
			}
		}
	}
	j.report.addNote("deletions: %d in %d audits, of which %d have no outcome", confirmedCount, len(audits), unconfirmedCount)
	j.checkVerifiedShare(audits)
}

// addInterruption lets audit, which has no outcome, account for a deletion of its key at index, if that deletion would satisfy P4.
func (j *judge) addInterruption(audit Audit, index int, provers []Hash) {
	audit.Deleted, audit.DecidedAt = bitmap{}, audit.ChallengedAt.Add(j.header.getProofLifetime())
	if deleted := (replica{audit.Pruner, audit.Keys[index]}); j.findDeletionDefect(&audit, index, provers) == "" {
		j.interruptions[deleted] = append(j.interruptions[deleted], audit.getInterval())
	}
}

func computeDigest(nonce Hash, data []byte) Hash {
	mac := hmac.New(sha256.New, nonce[:])
	mac.Write(data)
	return Hash(mac.Sum(nil))
}

func (j *judge) findDeletionDefect(audit *Audit, index int, provers []Hash) string {
	key, window := audit.Keys[index], audit.getInterval().widen(j.clockSkew, j.clockSkew)
	group := audit.Group
	if changed, hasChanged := audit.ChangedGroups[index]; hasChanged {
		group = changed
		provers = slices.DeleteFunc(slices.Clone(provers), func(prover Hash) bool { return !slices.Contains(group, prover) })
	}
	if len(provers) < proofQuorum {
		return fmt.Sprintf("%d valid proofs, expected at least %d", len(provers), proofQuorum)
	}
	if len(group) != groupSize || slices.Contains(slices.Concat(group, audit.Group), audit.Pruner) {
		return fmt.Sprintf("group %v is not %d other nodes", j.listNames(group), groupSize)
	}
	if age := audit.DecidedAt.Sub(audit.ChallengedAt); age > j.header.getProofLifetime() {
		return fmt.Sprintf("challenge was %v old, proof_lifetime is %v", age, j.header.getProofLifetime())
	}
	if corpusIndex, isKnown := j.indexes[key]; isKnown && computeDigest(audit.Nonce, j.corpus.generateRecord(corpusIndex)) != audit.Digests[index] {
		return "digest is not that of the record's bytes"
	}
	for _, prover := range provers {
		if j.isUnreachable(prover, audit.Pruner, window) {
			return fmt.Sprintf("prover %s was unreachable throughout", j.getName(prover))
		}
		if j.hasCertainFault(prover, window, EffectDiskFailed) {
			return fmt.Sprintf("prover %s had a failed disk throughout", j.getName(prover))
		}
	}
	for _, logged := range [][]Hash{audit.Group, audit.ChangedGroups[index]} {
		if logged == nil {
			continue
		}
		if outsider, found := j.findOutsider(key, logged, window); found {
			return fmt.Sprintf("%s is in the logged group %v but outside the current close group", j.getName(outsider), j.listNames(logged))
		}
	}
	return ""
}

// checkExclusion judges that no node completed an audit during which it gave a receipt or a proof for the same key (P4).
func (j *judge) checkExclusion() {
	for node, holdings := range j.holdings {
		for _, vote := range holdings {
			for _, audit := range j.deletions[replica{node, vote.key}] {
				if j.report.countCheck(promiseProvedDeletion, audit.getInterval().contains(vote.widen(j.clockSkew, j.clockSkew))) {
					j.report.addViolation(promiseProvedDeletion, "%s gave %s for %s at %s, and deleted it on an audit that began earlier (%s)",
						j.getName(node), evidenceNames[vote.promise], vote.key.Hex(), vote.Interval, audit.Location)
				}
			}
		}
	}
}
