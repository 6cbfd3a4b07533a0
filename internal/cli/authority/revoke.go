package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// Revoke adds a revocation of kind to the network file for each of targets, which are positions or public keys in hexadecimal,
// and returns the revocations. That of a revoked certificate keeps what the earlier one has declared. On error it revokes nothing.
func (a *Authority) Revoke(targets []string, kind identity.RevocationKind) ([]identity.Member, error) {
	if err := a.requireLedger(); err != nil {
		return nil, err
	}
	all, err := a.listCertificates()
	if err != nil {
		return nil, err
	}
	// A key that was admitted again from an old ledger has several certificates.
	issued := map[string][]identity.Certificate{}
	for _, certificate := range all {
		for _, name := range []string{certificate.Position.String(), certificate.PublicKey.String()} {
			issued[name] = append(issued[name], certificate)
		}
	}
	isRevoked, indexes := a.findRevoked(), a.indexRevocations()
	isUnused := a.findUnusedCertificates()
	var revocations []identity.Member
	for _, target := range targets {
		certificates := issued[strings.ToLower(target)]
		if len(certificates) == 0 {
			return nil, a.describeUnknownTarget(target)
		}
		for _, certificate := range certificates {
			if len(certificates) > 1 && isUnused(certificate) && !kind.IsLost() {
				continue // It would never hand over, and the revocation of the key's other position excludes it.
			}
			if err := a.checkIntact(certificate); err != nil {
				return nil, err
			}
			revocations, isRevoked[certificate.Position] = append(revocations, a.signRevocation(certificate, kind, indexes)), true
		}
	}
	for _, revocation := range revocations {
		key := revocation.Certificate.PublicKey
		for _, other := range issued[key.String()] {
			if !isRevoked[other.Position] && !isUnused(other) {
				return nil, fmt.Errorf("a revocation of position %s excludes its public key %s, and so also the member at position %s; "+
					"leave the first out, or name the public key to revoke both", revocation.Position(), key, other.Position)
			}
		}
	}
	if err := cmp.Or(a.checkRemainingCertificates(isRevoked), a.checkRemainingMembers(revocations), a.checkFinishedLeaves(revocations), a.checkSilentNotaries(revocations)); err != nil {
		return nil, err
	}
	if err := a.saveRevocations(revocations); err != nil {
		return nil, err
	}
	return revocations, nil
}

// findUnusedCertificates returns a function that reports whether the imported table lists a certificate's key only at other positions.
func (a *Authority) findUnusedCertificates() func(identity.Certificate) bool {
	positionsByKey := make(map[identity.PublicKey][]placement.Position, len(a.members))
	for _, member := range a.members {
		positionsByKey[member.PublicKey] = append(positionsByKey[member.PublicKey], member.Position)
	}
	return func(certificate identity.Certificate) bool {
		positions := positionsByKey[certificate.PublicKey]
		return len(positions) > 0 && !slices.Contains(positions, certificate.Position)
	}
}

// signRevocation returns a revocation that states kind, and whatever the network file states for certificate. indexes is from indexRevocations.
func (a *Authority) signRevocation(certificate identity.Certificate, kind identity.RevocationKind, indexes map[placement.Position]int) identity.Member {
	if index, found := indexes[certificate.Position]; found {
		kind = kind.Merge(a.network.Revocations[index].GetRevocationKind())
	}
	return identity.NewRevocation(a.key, certificate, kind)
}

func (a *Authority) describeUnknownTarget(target string) error {
	advice := ""
	if err := new(identity.PublicKey).UnmarshalText([]byte(target)); err != nil {
		advice = `; expected all 64 hexadecimal digits, as "fenwick network status --json" prints them`
	} else if a.members == nil {
		advice = fmt.Sprintf("; if %s is out of date, pass --gateway", ledgerFile)
	}
	return fmt.Errorf("no issued certificate has the position or public key %.80q%s", target, advice)
}

// checkRemainingCertificates returns an error unless every ring has a close group's number of certificates that are not revoked.
func (a *Authority) checkRemainingCertificates(isRevoked map[placement.Position]bool) error {
	for ringIndex := range a.network.GetRingCount() {
		count := 0
		for _, certificate := range a.ledger.Certificates {
			if count < quorum.GroupSize && !isRevoked[certificate.Position] && certificate.RingPrefixes.HasRing(ringIndex) {
				count++
			}
		}
		if count < quorum.GroupSize {
			return fmt.Errorf("revocation would leave %d certificates on ring %d, and a close group needs %d; admit replacements first", count, ringIndex, quorum.GroupSize)
		}
	}
	return nil
}

// checkRemainingMembers returns an error if revocations, with the undelivered ones, take an active or joining member of the imported table off
// a ring on which fewer of those than a close group answer the gateway. Joining members count, because after a large loss they become active only once
// the lost ones are revoked. No report shows that a join will finish, so they replace no working member unless SetForced allows it.
func (a *Authority) checkRemainingMembers(revocations []identity.Member) error {
	isRevoked := a.findRevoked()
	for index := range revocations {
		isRevoked[revocations[index].Position()] = true
	}
	getSurvey, counter := sync.OnceValues(a.surveyNetwork), RemainingCounter{Probe: a.probe}
	for ringIndex := range a.network.GetRingCount() {
		active, joiners, targets := a.listRingMembers(ringIndex, isRevoked)
		if len(targets) == 0 {
			continue
		}
		remainingCount := len(active)
		if !a.isForced {
			var err error
			if remainingCount, err = counter.CountAnswering(active); err != nil {
				return fmt.Errorf("probe the members that would remain on ring %d: %w", ringIndex, err)
			}
		}
		if remainingCount >= quorum.GroupSize {
			continue
		}
		var survey api.NetworkStatus
		if len(joiners) > 0 {
			var err error
			if survey, err = getSurvey(); err != nil {
				return fmt.Errorf("ring %d would depend on joining members, and the survey of their health failed: %w", ringIndex, err)
			}
		}
		activeCount := remainingCount
		var excluded strings.Builder
		if silentCount := len(active) - activeCount; silentCount > 0 {
			fmt.Fprintf(&excluded, "; %d active members do not answer the gateway and may have left, so they count only with --force", silentCount)
		}
		for _, position := range joiners {
			if problem := findJoinProblem(&survey, position); problem != "" {
				fmt.Fprintf(&excluded, "; the joining member %s does not count (%s)", position, problem)
			} else {
				remainingCount++
			}
		}
		if remainingCount < quorum.GroupSize {
			return fmt.Errorf("revocation would leave %d active or joining members on ring %d, and a close group needs %d; admit and start replacements first%s",
				remainingCount, ringIndex, quorum.GroupSize, excluded.String())
		}
		for _, position := range targets {
			if !a.isForced && mayBeWorking(&survey, position) {
				return fmt.Errorf("revocation would leave %d active members on ring %d, a close group needs %d, and member %s is not known to be lost; "+
					"wait until the joining members are active, revoke only lost members, or pass --force if its key is stolen%s",
					activeCount, ringIndex, quorum.GroupSize, position, excluded.String())
			}
		}
	}
	return nil
}

// mayBeWorking is false only if survey shows that the member at position does not answer or has a failed disk, so that no quorum loses a vote with it.
func mayBeWorking(survey *api.NetworkStatus, position placement.Position) bool {
	return !slices.ContainsFunc(survey.Nodes, func(node api.NodeSummary) bool {
		return node.Position == position && (slices.Contains(node.Problems, health.CodeUnreachable) || slices.Contains(node.Problems, health.CodeDiskFailed))
	})
}

// SetForced sets whether joining members may replace working ones in Revoke. Stolen keys could otherwise answer the survey, block every join, and never be revoked.
// It also counts silent members, and allows pending revocations of members that have left.
func (a *Authority) SetForced(isForced bool) { a.isForced = isForced }

// SetSurvey sets the function with which Revoke gets the health of the members, if its result depends on joining ones.
func (a *Authority) SetSurvey(survey func() (api.NetworkStatus, error)) { a.survey = survey }

func (a *Authority) surveyNetwork() (api.NetworkStatus, error) {
	if a.survey == nil {
		return api.NetworkStatus{}, errors.New("no survey is set")
	}
	return a.survey()
}

// findJoinProblem returns the problem in survey that may keep the joining member at position from becoming active, or an empty code.
// A missing lease is none, because the lost members may be its cause.
func findJoinProblem(survey *api.NetworkStatus, position placement.Position) api.ProblemCode {
	index := slices.IndexFunc(survey.Nodes, func(node api.NodeSummary) bool { return node.Position == position })
	if index < 0 { // It has become active, has left or was not asked.
		return "no report as a joining member"
	}
	for _, code := range survey.Nodes[index].Problems {
		switch code {
		case health.CodeUnreachable, health.CodeNoAddress, health.CodeDiskFailed, health.CodeSmallCapacity, health.CodeFull, health.CodeAlarm, health.CodeLeaving, health.CodeRevoked:
			return code
		}
	}
	return ""
}

// ListUndelivered returns the revocations of the network file that the imported table lacks, including those of keys that have not joined.
// Without a table it returns none, because Revoke could not check what they would leave.
func (a *Authority) ListUndelivered() (undelivered []identity.Member) {
	if a.members == nil {
		return nil
	}
	delivered := map[placement.Position]identity.Signature{}
	for _, member := range a.members {
		delivered[member.Position] = member.RevocationSignature
	}
	for _, revocation := range a.network.Revocations {
		if delivered[revocation.Position()] != revocation.Signature {
			undelivered = append(undelivered, revocation)
		}
	}
	return undelivered
}

// ListRevokedTargets returns the positions of the network file's revocations that match any of targets, which are as for Revoke.
func (a *Authority) ListRevokedTargets(targets []string) (positions []placement.Position) {
	isTarget := map[string]bool{}
	for _, target := range targets {
		isTarget[strings.ToLower(target)] = true
	}
	for _, revocation := range a.network.Revocations {
		if isTarget[revocation.Position().String()] || isTarget[revocation.Certificate.PublicKey.String()] {
			positions = append(positions, revocation.Position())
		}
	}
	return positions
}

// SetSnapshotCheck sets the function that tells Revoke whether the network has a membership snapshot, if its result depends on that.
func (a *Authority) SetSnapshotCheck(hasSnapshot func() (bool, error)) { a.hasSnapshot = hasSnapshot }

// selectFormerMembers returns those of positions, which are in hexadecimal, whose members have left or may be retired, and so would never hand over.
// It returns none without an imported table, or after SetForced.
func (a *Authority) selectFormerMembers(positions []string) (former []string, _ error) {
	if a.isForced || a.members == nil {
		return nil, nil
	}
	hasLeft := make(map[string]bool, len(a.members))
	for _, member := range a.members {
		hasLeft[member.Position.String()] = member.State == identity.StateDeparted && member.EvictedSecondsAgo == nil
	}
	var unlisted []string
	for _, position := range positions {
		if isLeft, isListed := hasLeft[position]; isLeft {
			former = append(former, position)
		} else if !isListed {
			unlisted = append(unlisted, position)
		}
	}
	if len(unlisted) > 0 && a.hasSnapshot != nil {
		hasSnapshot, err := a.hasSnapshot()
		if err != nil {
			return nil, fmt.Errorf("the gateway does not list %d of the members, and the check for a membership snapshot failed: %w", len(unlisted), err)
		} else if hasSnapshot {
			former = append(former, unlisted...)
		}
	}
	return former, nil
}

// OmitFormerMembers removes those that have left or may be retired from targets, a result of PlanRegistrarRevocation. Their void certificates keep them out.
func (a *Authority) OmitFormerMembers(targets []string) ([]string, error) {
	former, err := a.selectFormerMembers(targets)
	slices.Sort(former)
	return slices.DeleteFunc(targets, func(target string) bool {
		_, isFormer := slices.BinarySearch(former, target)
		return isFormer
	}), err
}

// checkFinishedLeaves returns an error if a pending one of revocations is for a former member.
// Only the operator may declare its disk lost, because the imported table may be from before a rejoin.
func (a *Authority) checkFinishedLeaves(revocations []identity.Member) error {
	var pending []string
	for index := range revocations {
		if revocations[index].IsPendingRevocation() {
			pending = append(pending, revocations[index].Position().String())
		}
	}
	left, err := a.selectFormerMembers(pending)
	if len(left) == 0 {
		return err
	}
	return fmt.Errorf("%d of the members have left or may be retired, so they would never hand over; revoke only them with --accept-loss, "+
		"or pass --force if they may have rejoined: %s", len(left), strings.Join(left, " "))
}

// findRevocationKind returns the kind of the revocation of certificate that has signature, and false if this authority has issued none.
// Ed25519 is deterministic, so signing it again gives the same signature.
func (a *Authority) findRevocationKind(certificate identity.Certificate, signature identity.Signature) (identity.RevocationKind, bool) {
	for _, kind := range identity.RevocationKinds {
		if identity.NewRevocation(a.key, certificate, kind).Signature == signature {
			return kind, true
		}
	}
	return 0, false
}

// indexRevocations returns the index of each position in the revocations of the network file.
func (a *Authority) indexRevocations() map[placement.Position]int {
	indexes := make(map[placement.Position]int, len(a.network.Revocations))
	for index := range a.network.Revocations {
		indexes[a.network.Revocations[index].Position()] = index
	}
	return indexes
}

// saveRevocations adds revocations to the network file, in place of those that they supersede.
func (a *Authority) saveRevocations(revocations []identity.Member) error {
	updated, indexes, isChanged := *a.network, a.indexRevocations(), false
	updated.Revocations = slices.Clone(updated.Revocations)
	for _, revocation := range revocations {
		if index, found := indexes[revocation.Position()]; !found {
			indexes[revocation.Position()] = len(updated.Revocations)
			updated.Revocations, isChanged = append(updated.Revocations, revocation), true
		} else if identity.CompareMembers(&revocation, &updated.Revocations[index]) > 0 {
			updated.Revocations[index], isChanged = revocation, true
		}
	}
	if !isChanged {
		return nil
	}
	return a.saveNetwork(updated)
}

func (a *Authority) findRevoked() map[placement.Position]bool {
	isRevoked := map[placement.Position]bool{}
	for _, revocation := range a.network.Revocations {
		isRevoked[revocation.Position()] = true
	}
	return isRevoked
}
