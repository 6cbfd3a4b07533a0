package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// signerKeys has the public keys that the authority has bound to the positions of signers.
type signerKeys map[placement.Position]identity.PublicKey

// listSigners returns the other admitted members, in any state but stolen, that have validly signed evicted. It adds their keys to keys,
// and asks reporters for those that the node lacks, because they may have joined and left during its absence.
func (r *disputeResolver) listSigners(evicted *identity.Member, keys signerKeys, reporters []*identity.Member) (valid []placement.Position) {
	var signers []placement.Position
	for _, vote := range evicted.Evictions {
		if known := r.directory.FindMember(vote.Signer); known != nil && !r.features.GetSet().IsCertificateVoid(known.Certificate) {
			keys[vote.Signer] = known.Certificate.PublicKey
		}
		signers = append(signers, vote.Signer)
	}
	for _, reporter := range reporters {
		if signers = slices.DeleteFunc(signers, func(position placement.Position) bool { return keys[position] != identity.PublicKey{} }); len(signers) > 0 {
			r.fetchSignerKeys(reporter, signers, keys)
		}
	}
	message, isCounted := evicted.BuildEvictionMessage(r.network.Authority), map[identity.PublicKey]bool{evicted.Certificate.PublicKey: true}
	for _, vote := range evicted.Evictions {
		if key, found := keys[vote.Signer]; found && !isCounted[key] && !r.directory.IsKeyStolen(key) && key.Verify(message, vote.Signature) {
			isCounted[key] = true
			valid = append(valid, vote.Signer)
		}
	}
	return valid
}

// countNonSigners returns lease.DisputeTally.NonSignerCount. excluded has the subject, its signers and the members that agree.
// A member was active at the node's last lease if it was on that panel or is the node, and a founder until its first change of state.
// It may have been out since if disputed, the evictions of this poll, shows a later record of it.
func (r *disputeResolver) countNonSigners(disputed []*identity.Member, excluded []placement.Position) (count int) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	localState, basis := r.publisher.GetLocalState(), r.leases.holder.Basis
	for _, member := range append(localState.ListPanel(r.position), localState.Self) {
		isInBasis := slices.Contains(basis.Panel, getMemberID(member)) || member == localState.Self && len(basis.Panel) > 0 && basis.Incarnation == member.Incarnation
		wasActive := isInBasis || member.GetRelativeIncarnation() == 0 && member.GetStateSequence() == 0
		hasChanged := slices.ContainsFunc(disputed, func(later *identity.Member) bool {
			return later.Position() == member.Position() && (later.Incarnation != member.Incarnation || later.GetStateSequence() != member.GetStateSequence())
		})
		if member.State == identity.StateActive && wasActive && !hasChanged && !slices.Contains(excluded, member.Position()) {
			count++
		}
	}
	return count
}

// fetchSignerKeys adds the keys of the valid certificates that peer has for positions.
func (r *disputeResolver) fetchSignerKeys(peer *identity.Member, positions []placement.Position, keys signerKeys) {
	for _, member := range r.client.FetchRecords(peer, positions) {
		if member.Certificate.Verify(r.network.Authority) == nil && !r.features.GetSet().IsCertificateVoid(member.Certificate) {
			keys[member.Position()] = member.Certificate.PublicKey
		}
	}
}
