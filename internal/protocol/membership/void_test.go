package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestVoidCertificateGetsNoLeaseAndNoEntry(t *testing.T) {
	const founderCount, kept, early, late = 12, 12, 13, 14
	n, registrar := startTestNetwork(t, founderCount), deriveTestKey(99)
	issuer := identity.Issuer{Authority: n.authority.Public(), Key: registrar}
	issuer.Delegation = identity.Delegation{Role: identity.RoleRegistrar, PublicKey: registrar.Public(), LastSerial: 1}.Sign(n.authority)
	for index := kept; index <= late; index++ { // Their terms are equal, as a stolen key can make them.
		position := placement.Position{byte(index), 1}
		n.admitMember(position)
		n.certificates[index] = issuer.IssueCertificate(n.keys[index], position, "", identity.TermFields{Serial: 1})
	}
	n.startMember(kept)
	n.startMember(early)
	n.scheduler.RunFor(time.Second)
	n.expectLeases("before the revocation", kept, late, true)

	body := identity.EncodeKeptCertificates(n.certificates[kept : kept+1])
	revocation := identity.NewRootIssuer(n.authority).SignStatement(identity.KindRegistrarRevocation, registrar.Public(), 1, body)
	for _, service := range n.services[:early] {
		service.features.StatementSource = newFixedStatements(identity.NewStatementSet([]identity.Statement{revocation}))
	}
	n.startMember(late)
	n.scheduler.RunFor(n.services[0].network.LeaseDuration())
	n.expectLeases("founders and the exception", 0, early, true)
	n.expectLeases("void certificates", early, late+1, false)
	if member := n.services[0].FindMember(n.certificates[late].Position); member != nil {
		t.Errorf("the table has %+v, expected no record with a void certificate", member)
	}
	usurped := issuer.IssueCertificate(registrar.Public(), n.certificates[1].Position, "", identity.TermFields{Serial: 1})
	departure := identity.Member{Certificate: usurped, Incarnation: 9, State: identity.StateDeparted}.Sign(issuer.Authority, registrar)
	if _, err := n.services[0].merge([]identity.Member{departure}, originPushed, nil); !errors.Is(err, errVoidCertificate) {
		t.Errorf("merge() = %v for a departure at a founder's position, expected %v", err, errVoidCertificate)
	}
}
