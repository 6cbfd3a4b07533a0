package registrar

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// ledgerDirectory ends with the format version.
	ledgerDirectory    = "registrar-1"
	admissionsFile     = ledgerDirectory + "/admissions"
	invitationSlotSize = 512
	admissionSlotSize  = 1024
)

var errUnknownTicket = errors.New("the registrar has no record of this invitation")

// ticket is the content of invitation.Code.Ticket.
type ticket struct {
	_               struct{} `cbor:",toarray"`
	InvitationIndex int64
	// ExpiresAt is in seconds since the Unix epoch.
	ExpiresAt int64
	Secret    [16]byte
}

// savedInvitation has no secret, so a copy of the ledger admits nobody.
type savedInvitation struct {
	_          struct{} `cbor:",toarray"`
	TicketHash [sha256.Size]byte
	// AdmissionIndex is written before that slot. The invitation is used only if the slot names it in turn.
	AdmissionIndex int64
	// These are the fields of an identity.Grant.
	UploadAllowanceBytes uint64
	Domain               string
}

func newSavedInvitation(ticketHash [sha256.Size]byte, admissionIndex int64, grant identity.Grant) *savedInvitation {
	return &savedInvitation{
		TicketHash: ticketHash, AdmissionIndex: admissionIndex, UploadAllowanceBytes: grant.UploadAllowanceBytes, Domain: grant.Domain,
	}
}

type savedAdmission struct {
	_           struct{} `cbor:",toarray"`
	TicketHash  [sha256.Size]byte
	Certificate identity.Certificate
}

// ledger has a registrar's invitations, and its certificates in ascending order of serial. No operation's cost depends on
// their number. It is not safe for concurrent use.
type ledger struct {
	invitations *slotFile[savedInvitation]
	admissions  *slotFile[savedAdmission]
}

func openLedger(config Config) (*ledger, error) {
	if err := config.FS.MakeDirectory(ledgerDirectory); err != nil {
		return nil, err
	}
	invitations, err := openSlotFile[savedInvitation](config, ledgerDirectory+"/invitations", invitationSlotSize)
	if err != nil {
		return nil, err
	}
	admissions, err := openSlotFile[savedAdmission](config, admissionsFile, admissionSlotSize)
	if err != nil {
		return nil, errors.Join(err, invitations.file.Close())
	}
	// A killed process may have left an admission in the page cache, which this one is about to return.
	if err := errors.Join(admissions.file.Sync(), config.FS.SyncDirectory(ledgerDirectory), config.FS.SyncDirectory(".")); err != nil {
		return nil, errors.Join(err, invitations.file.Close(), admissions.file.Close())
	}
	return &ledger{invitations, admissions}, nil
}

// addInvitation returns the encoded ticket of a new, durable invitation.
func (l *ledger) addInvitation(expiresAt time.Time, secret [16]byte, grant identity.Grant) ([]byte, error) {
	index := l.invitations.slotCount
	encoded := codec.Encode(&ticket{InvitationIndex: index, ExpiresAt: expiresAt.Unix(), Secret: secret})
	return encoded, l.invitations.write(index, newSavedInvitation(sha256.Sum256(encoded), 0, grant))
}

// invitationState is an invitation whose ticket has been presented.
type invitationState struct {
	ticket
	ticketHash [sha256.Size]byte
	grant      identity.Grant
	// certificate is nil unless the invitation is used.
	certificate *identity.Certificate
}

func (l *ledger) findInvitation(encodedTicket []byte) (invitationState, error) {
	state := invitationState{ticketHash: sha256.Sum256(encodedTicket)}
	if codec.Decode(encodedTicket, &state.ticket) != nil {
		return state, errUnknownTicket
	}
	invitation, err := l.invitations.read(state.InvitationIndex)
	if err != nil {
		return state, err
	}
	if invitation == nil || invitation.TicketHash != state.ticketHash {
		return state, errUnknownTicket
	}
	state.grant = identity.Grant{UploadAllowanceBytes: invitation.UploadAllowanceBytes, Domain: invitation.Domain}
	admission, err := l.admissions.read(invitation.AdmissionIndex)
	if admission != nil && admission.TicketHash == state.ticketHash {
		state.certificate = &admission.Certificate
	}
	return state, err
}

// addAdmission durably uses invitation for certificate. After a crash, it has done both or neither.
func (l *ledger) addAdmission(invitation invitationState, certificate identity.Certificate) error {
	index := l.admissions.slotCount
	err := l.invitations.write(invitation.InvitationIndex, newSavedInvitation(invitation.ticketHash, index, invitation.grant))
	if err != nil {
		return err
	}
	return l.admissions.write(index, &savedAdmission{TicketHash: invitation.ticketHash, Certificate: certificate})
}

// listLatest returns the intact ones among the last count certificates.
func (l *ledger) listLatest(count int64) (certificates []identity.Certificate, _ error) {
	for index := max(l.admissions.slotCount-count, 0); index < l.admissions.slotCount; index++ {
		admission, err := l.admissions.read(index)
		if err != nil {
			return nil, err
		}
		if admission != nil {
			certificates = append(certificates, admission.Certificate)
		}
	}
	return certificates, nil
}

// CountAdmissions returns the number of certificates in the ledger, or zero if the node has none.
func (s *Service) CountAdmissions() int64 {
	info, _ := s.config.FS.Stat(admissionsFile)
	return info.Size / admissionSlotSize
}

// ReadCertificates returns every certificate that the registrar with the read-only dataDirectory has issued.
func ReadCertificates(dataDirectory vfs.FS) ([]identity.Certificate, error) {
	if _, err := dataDirectory.Stat(admissionsFile); err != nil {
		return nil, err
	}
	admissions, err := openSlotFile[savedAdmission](Config{FS: dataDirectory}, admissionsFile, admissionSlotSize)
	if err != nil {
		return nil, err
	}
	defer admissions.file.Close()
	return (&ledger{admissions: admissions}).listLatest(admissions.slotCount)
}
