package authority

import (
	"errors"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// Reasons for which a recovery is refused.
var (
	ErrTooFewRunning  = errors.New("too few members are running")
	ErrTooManySilent  = errors.New("the silent members could be running a network of their own")
	ErrLeasesHeld     = errors.New("the network is running")
	ErrOutdatedLedger = errors.New("the ledger is out of date")
	ErrOutdatedNodes  = errors.New("members of an earlier release would answer 404 for the records of members that the ledger lacks")
)

// RecoveryOptions are the operator's declarations.
type RecoveryOptions struct {
	// AssumesStopped is identity.SnapshotBody.AssumesStopped.
	AssumesStopped bool
	// AssumesCurrentLedger is the opposite of identity.SnapshotBody.MayOmitMembers.
	AssumesCurrentLedger bool
	// IsForced waives ErrLeasesHeld and ErrOutdatedLedger.
	IsForced bool
}

// RecoveryInput is what the authority knows when it plans a recovery.
type RecoveryInput struct {
	RecoveryOptions
	Network *identity.Network
	// Certificates has every certificate of the ledger.
	Certificates []identity.Certificate
	// Members is a gateway's table, which supplies the addresses. Reports is from those that have answered the gateway.
	Members []api.Member
	Reports []api.ProcessReport
	// Logged has the members of the notaries' network logs, which Certificates may lack.
	Logged []placement.Position
	// LastSnapshot starts with the header of the last snapshot in the authority's directory, or is empty.
	LastSnapshot []byte
	Now          time.Time
}

// RecoveryPlan is the unsigned start of a generation.
type RecoveryPlan struct {
	Generation identity.Generation
	Body       identity.SnapshotBody
	// Silent has those of Body.Others that have not answered.
	Silent []placement.Position
	// Unasked has those of Body.Others that the gateway knows as revoked and not handed over. It probes no revoked member, so they may be running.
	Unasked []placement.Position
}

// PlanRecovery makes the running members the founders of a new generation, and lists every other certificate that is not declared lost.
// It performs no I/O.
func PlanRecovery(input RecoveryInput) (RecoveryPlan, error) {
	plan := RecoveryPlan{
		Generation: input.chooseGeneration(),
		Body: identity.SnapshotBody{
			Revocations: input.Network.Revocations, AssumesStopped: input.AssumesStopped, MayOmitMembers: !input.AssumesCurrentLedger,
		},
	}
	isGone, isKeyRevoked := map[placement.Position]bool{}, map[identity.PublicKey]bool{}
	for _, revocation := range input.Network.Revocations {
		isGone[revocation.Position()], isKeyRevoked[revocation.Certificate.PublicKey] = !revocation.IsPendingRevocation(), true
	}
	addresses, reports, leasedCount := map[placement.Position][]string{}, map[placement.Position]api.ProcessReport{}, 0
	isHandingOver := map[placement.Position]bool{}
	for _, member := range input.Members {
		addresses[member.Position] = member.Addresses
		isHandingOver[member.Position] = member.Revocation != nil && !member.Revocation.IsHandedOver
	}
	outdatedCount := 0
	for _, report := range input.Reports {
		if reports[report.Position] = report; !report.WaitsForUnlisted {
			outdatedCount++
		}
		if report.HasLease {
			leasedCount++
		}
	}
	isKeyRunning := map[identity.PublicKey]bool{}
	for _, certificate := range input.Certificates {
		if _, isRunning := reports[certificate.Position]; isRunning {
			isKeyRunning[certificate.PublicKey] = true
		}
	}
	statements := identity.NewStatementSet(input.Network.Statements)
	for _, certificate := range input.Certificates {
		position := certificate.Position
		switch report, isRunning := reports[position]; {
		case isGone[position]:
		case !isRunning && isKeyRunning[certificate.PublicKey] && !isKeyRevoked[certificate.PublicKey]:
			// The key's node has answered at another position. A revocation of this unused certificate would exclude it.
		case !isRunning && isHandingOver[position]:
			plan.Body.Others, plan.Unasked = append(plan.Body.Others, position), append(plan.Unasked, position)
		case !isRunning:
			plan.Body.Others, plan.Silent = append(plan.Body.Others, position), append(plan.Silent, position)
			if len(addresses[position]) > 0 {
				contact := identity.SnapshotContact{Position: position, PublicKey: certificate.PublicKey, Addresses: addresses[position]}
				plan.Body.Contacts = append(plan.Body.Contacts, contact)
			}
		case !report.MayFound || isKeyRevoked[certificate.PublicKey] || statements.IsCertificateVoid(certificate):
			plan.Body.Others = append(plan.Body.Others, position)
		default:
			unsigned := identity.Member{Certificate: certificate, Addresses: addresses[position]}
			plan.Body.Founders = append(plan.Body.Founders, identity.SnapshotFounder{Record: unsigned, ProcessID: report.ProcessID})
		}
	}
	plan.addLoggedMembers(&input, isGone)
	plan.Body.SharedKeys = listSharedKeys(input.Certificates, plan.Silent)
	if err := plan.checkFounderCounts(input.Network.GetRingCount()); err != nil {
		return plan, err
	}
	switch {
	case leasedCount >= quorum.Write && !input.IsForced:
		return plan, fmt.Errorf("%w: %d members hold leases, and a member without a table copies theirs; pass --force to start a new generation anyway",
			ErrLeasesHeld, leasedCount)
	case len(plan.Silent)+len(plan.Unasked) >= quorum.Write && !input.AssumesStopped:
		return plan, fmt.Errorf("%w: %d admitted members have not answered; start them, or make sure that none of them is running and pass --assume-stopped",
			ErrTooManySilent, len(plan.Silent)+len(plan.Unasked))
	case outdatedCount >= quorum.Write && plan.Body.MayOmitMembers:
		return plan, fmt.Errorf("%w: upgrade the gateway and all but %d of these %d, or pass --assume-current-ledger if the ledger has every admission",
			ErrOutdatedNodes, quorum.Write-1, outdatedCount)
	}
	return plan, nil
}

// addLoggedMembers lists the logged members that the ledger lacks as silent.
func (p *RecoveryPlan) addLoggedMembers(input *RecoveryInput, isGone map[placement.Position]bool) {
	isMissing := make(map[placement.Position]bool, len(input.Logged))
	for _, position := range input.Logged {
		isMissing[position] = !isGone[position]
	}
	for index := range input.Certificates {
		delete(isMissing, input.Certificates[index].Position)
	}
	for _, position := range input.Logged {
		if isMissing[position] {
			p.Body.Others, p.Silent, isMissing[position] = append(p.Body.Others, position), append(p.Silent, position), false
		}
	}
}

// listSharedKeys returns identity.SnapshotBody.SharedKeys for the positions in silent.
func listSharedKeys(certificates []identity.Certificate, silent []placement.Position) (shared [][]placement.Position) {
	isSilent, positionsByKey := make(map[placement.Position]bool, len(silent)), make(map[identity.PublicKey][]placement.Position, len(silent))
	for _, position := range silent {
		isSilent[position] = true
	}
	var sharedKeys []identity.PublicKey
	for index := range certificates {
		if key := certificates[index].PublicKey; isSilent[certificates[index].Position] {
			if positionsByKey[key] = append(positionsByKey[key], certificates[index].Position); len(positionsByKey[key]) == 2 {
				sharedKeys = append(sharedKeys, key)
			}
		}
	}
	for _, key := range sharedKeys {
		shared = append(shared, positionsByKey[key])
	}
	return shared
}

// chooseGeneration returns the Unix time, or else one more than the highest generation that the authority is known to have signed.
// The clock covers the generations that a restored directory lacks and that only stopped members are in.
func (i *RecoveryInput) chooseGeneration() identity.Generation {
	chosen, headers := identity.Generation(max(i.Now.Unix(), 1)), [][]byte{i.LastSnapshot}
	for _, report := range i.Reports {
		headers = append(headers, report.SnapshotHeader)
	}
	isExamined := map[string]bool{}
	for _, encoded := range headers {
		if isExamined[string(encoded)] {
			continue
		}
		isExamined[string(encoded)] = true
		if header, err := identity.ParseSnapshotHeader(encoded, i.Network.Authority); err == nil {
			chosen = max(chosen, header.Generation+1)
		}
	}
	return chosen
}

func (p *RecoveryPlan) checkFounderCounts(ringCount int) error {
	for ringIndex := range ringCount {
		count := 0
		for index := range p.Body.Founders {
			if p.Body.Founders[index].Record.Certificate.RingPrefixes.HasRing(ringIndex) {
				count++
			}
		}
		if count < quorum.GroupSize {
			return fmt.Errorf("%w: the gateway reaches %d on ring %d, and a close group needs %d; start more, and add the gateway's node to their peers.bootstrap",
				ErrTooFewRunning, count, ringIndex, quorum.GroupSize)
		}
	}
	return nil
}

// Sign signs the founders' records, and returns the encoded snapshot.
func (p *RecoveryPlan) Sign(key identity.PrivateKey) ([]byte, error) {
	for index := range p.Body.Founders {
		founder := &p.Body.Founders[index].Record
		*founder = p.Generation.NewFounder(key, founder.Certificate, founder.Addresses)
		if err := founder.VerifyUpdate(key.Public(), founder); err != nil { // The addresses are the gateway's claim.
			return nil, err
		}
	}
	return identity.SignSnapshot(key, p.Generation, &p.Body)
}
