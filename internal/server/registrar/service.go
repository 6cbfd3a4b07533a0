// Package registrar issues invitations, and admits the volunteers who present them, while its node has that role.
//
// Invariants:
//   - An invitation admits at most one key, which gets the same certificate however often it asks.
//   - An invitation or a certificate is in the durable ledger before it is returned.
package registrar

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/invitation"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// ledgerWaitTimeout bounds the wait of a redemption behind another call's disk operation, so that a hung disk holds one handler at most.
const ledgerWaitTimeout = 5 * time.Second

var errLedgerBusy = errors.New("the ledger is busy")

// Table is the subset of membership.Service that a registrar reads.
type Table interface {
	ListMembers() []*identity.Member
	FindSender(identity.PublicKey) *identity.Member
	IsKeyRevoked(identity.PublicKey) bool
	GetRecordAge(placement.Position) time.Duration
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime     sched.Runtime
	FS          vfs.FS
	Account     *quota.Account
	Logger      *slog.Logger
	Network     *identity.Network
	FindFounder memberbase.FounderFinder
	Key         identity.PrivateKey
	Table       Table
	// HasLease reports whether the node is in contact with the network, and so has a current table and statements.
	HasLease      func() bool
	GetStatements func() *identity.StatementSet
}

// Service is one node's registrar. It has no task, and creates no file until the node has the role.
type Service struct {
	config Config

	mutex  sched.Mutex // protects ledger, which is nil until its first use
	ledger *ledger
}

// New returns the registrar of config.Key.
func New(config Config) *Service {
	return &Service{config: config, mutex: sched.NewMutex(config.Runtime)}
}

// requireLedger opens the ledger of a node that has or had the role. The caller holds mutex.
func (s *Service) requireLedger() (err error) {
	if s.config.GetStatements().Find(identity.KindRegistrar, s.config.Key.Public()) == nil {
		return fmt.Errorf(`the node is not a registrar; the authority can run "fenwick network delegate --role registrar %s"`, s.config.Key.Public())
	}
	if s.ledger == nil {
		s.ledger, err = openLedger(s.config)
	}
	return err
}

// CreateInvitation returns a code that admits one node with grant, which is valid, within lifetime, and when it expires.
// That is earlier if the delegation does.
func (s *Service) CreateInvitation(lifetime time.Duration, grant identity.Grant) (code invitation.Code, expiresAt time.Time, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.requireLedger(); err != nil {
		return code, expiresAt, err
	}
	next, err := s.prepareIssuance()
	if err != nil {
		return code, expiresAt, err
	}
	code = invitation.Code{Authority: s.config.Network.Authority, Registrar: s.config.Key.Public(), Addresses: s.listOwnAddresses()}
	if len(code.Addresses) == 0 {
		return code, expiresAt, errors.New("the registrar has no address at which a volunteer could reach it; set peers.advertise")
	}
	var secret [16]byte
	s.config.Runtime.FillRandom(secret[:])
	expiresAt = time.Unix(min(next.issuedAt.Add(lifetime).Unix(), next.delegation.ExpiresAt), 0).UTC()
	code.Ticket, err = s.ledger.addInvitation(expiresAt, secret, grant)
	return code, expiresAt, err
}

// listOwnAddresses includes those of the network file, whose DNS names may outlast the current ones.
func (s *Service) listOwnAddresses() (addresses []string) {
	if self := s.config.Table.FindSender(s.config.Key.Public()); self != nil {
		addresses = slices.Clone(self.Addresses)
	}
	if founder := s.config.FindFounder(s.config.Key.Public()); founder != nil {
		addresses = append(addresses, founder.Addresses...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// HandleRedeem answers wire.MethodRedeemInvitation.
func (s *Service) HandleRedeem(applicant identity.PublicKey, request *wire.RedeemInvitation) transport.Message {
	if !s.config.HasLease() {
		return wire.StatusNotVoting.NewReply()
	}
	certificate, err := s.redeem(applicant, request)
	if errors.Is(err, errLedgerBusy) { // The applicant repeats the request, unlike after a refusal.
		return wire.StatusBusy.NewReply()
	}
	var reply transport.Message
	if err == nil {
		reply, err = s.buildAdmissionReply(certificate, request)
	}
	if err != nil {
		return wire.Encode(wire.StatusOK, &wire.RedeemInvitationReply{Refusal: err.Error()})
	}
	return reply
}

func (s *Service) buildAdmissionReply(certificate identity.Certificate, request *wire.RedeemInvitation) (transport.Message, error) {
	network, header := *s.config.Network, &wire.RedeemInvitationReply{}
	if request.AcceptsPages { // Any other applicant would take the first page for every founder.
		network.Founders, header.RemainingFounderCount = selectFounderPage(network.Founders, request.FounderIndex)
	}
	if request.AcceptsPages && request.FounderIndex > 0 {
		header.Founders = network.Founders
		return wire.Encode(wire.StatusOK, header), nil
	}
	members := s.config.Table.ListMembers()
	networkFile, err := formatNetworkFile(network, s.config.FindFounder, members, s.config.GetStatements())
	header.Certificate = certificate
	header.Contacts = identity.DrawContacts(members, func(limit int) int { return sched.DrawInt(s.config.Runtime, limit) })
	reply := wire.Encode(wire.StatusOK, header)
	reply.Body = networkFile
	return reply, err
}

func (s *Service) redeem(applicant identity.PublicKey, request *wire.RedeemInvitation) (certificate identity.Certificate, _ error) {
	if !s.mutex.TryLock(ledgerWaitTimeout) {
		return certificate, errLedgerBusy
	}
	defer s.mutex.Unlock()
	if err := s.requireLedger(); err != nil {
		return certificate, err
	}
	state, err := s.ledger.findInvitation(request.Ticket)
	switch {
	case err != nil:
		return certificate, err
	case state.certificate != nil && state.certificate.PublicKey == applicant:
		return *state.certificate, nil
	case state.certificate != nil:
		return certificate, errors.New("the invitation was already used by another node")
	case s.config.Runtime.WallTime().Unix() > state.ExpiresAt:
		return certificate, fmt.Errorf("the invitation expired at %s", time.Unix(state.ExpiresAt, 0).UTC().Format(time.RFC3339))
	}
	certificate, err = s.issueCertificate(applicant, request.CapacityBytes, state.grant)
	if err == nil {
		err = s.ledger.addAdmission(state, certificate)
	}
	if err != nil {
		return identity.Certificate{}, err
	}
	s.config.Logger.Info("admitted a node", "invitation", state.InvitationIndex, "public_key", applicant, "position", certificate.Position)
	return certificate, nil
}
