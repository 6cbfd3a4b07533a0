package membership

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

var errVoidCertificate = errors.New("the authority has revoked the certificates of the registrar that admitted this node; create a new node, and have it admitted")

// checkNotVoid refuses a record with a void certificate, unless it only ends that certificate's own membership.
// known is the table's record for the position, or nil.
func (s *Service) checkNotVoid(member, known *identity.Member) error {
	replacesAnother := known != nil && known.Certificate != member.Certificate && member.State != identity.StateRevoked
	if (member.IsPresent() || replacesAnother) && s.features.GetSet().IsCertificateVoid(member.Certificate) {
		return errVoidCertificate
	}
	return nil
}
