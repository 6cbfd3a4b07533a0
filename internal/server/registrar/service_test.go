package registrar

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

const standardBytes = 3200

var testAuthority = identity.DeriveKey(identity.Seed{1})

// fixture is the clock, the table and the statements of a network with two registrars, which are its first members.
type fixture struct {
	sched.System
	t          testing.TB
	now        time.Time
	members    []*identity.Member
	byKey      map[identity.PublicKey]*identity.Member
	statements *identity.StatementSet
	// grant is that of the next invitations.
	grant identity.Grant
}

func (f *fixture) WallTime() time.Time                                { return f.now }
func (f *fixture) ListMembers() []*identity.Member                    { return slices.Clone(f.members) }
func (f *fixture) FindSender(key identity.PublicKey) *identity.Member { return f.byKey[key] }
func (f *fixture) IsKeyRevoked(identity.PublicKey) bool               { return false }
func (f *fixture) GetRecordAge(placement.Position) time.Duration      { return 0 }

func deriveRegistrarKey(index int) identity.PrivateKey {
	return identity.DeriveKey(identity.Seed{2, byte(index)})
}

func newFixture(t testing.TB, memberCount int, lastSerial uint64) *fixture {
	f := &fixture{t: t, now: time.Unix(1e9, 0), byKey: map[identity.PublicKey]*identity.Member{}, statements: identity.NewStatementSet(nil)}
	random := rand.New(rand.NewPCG(1, 1))
	for _, position := range placement.SpreadPositions(memberCount) {
		prefixes := make([]uint32, placement.DefaultRingCount)
		for index := range prefixes {
			prefixes[index] = random.Uint32()
		}
		certificate := identity.Certificate{Position: position, RingPrefixes: placement.NewRingPrefixes(prefixes)}
		f.members = append(f.members, &identity.Member{Certificate: certificate, State: identity.StateActive, Addresses: []string{"/ip4/192.0.2.1/tcp/1"}})
	}
	for index := range 2 {
		key := deriveRegistrarKey(index).Public()
		delegation := identity.Delegation{
			Role: identity.RoleRegistrar, PublicKey: key, ExpiresAt: f.now.Add(10 * time.Hour).Unix(), FirstSerial: 1, LastSerial: lastSerial,
		}
		f.byKey[key], f.statements = f.members[index], f.statements.Merge([]identity.Statement{delegation.Sign(testAuthority).ToStatement()})
	}
	return f
}

func (f *fixture) startRegistrar(index int, fs vfs.FS) *Service {
	account, err := quota.Open(memfs.New(1), 1<<30)
	f.requireOutcome(err, "")
	network := &identity.Network{
		Authority: testAuthority.Public(), Hour: identity.Duration(time.Hour), RingCount: placement.DefaultRingCount, StandardCapacityBytes: standardBytes,
	}
	return New(Config{
		Runtime: f, FS: fs, Account: account, Logger: slog.New(slog.DiscardHandler), Network: network, Key: deriveRegistrarKey(index), Table: f,
		FindFounder: memberbase.NewFounderFinder(network, nil),
		HasLease:    func() bool { return true }, GetStatements: func() *identity.StatementSet { return f.statements },
	})
}

// requireOutcome requires an error that contains expectedText, or none if that is empty.
func (f *fixture) requireOutcome(err error, expectedText string) {
	f.t.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		f.t.Fatalf("error is %v, expected %q", err, expectedText)
	}
}

func (f *fixture) createRequest(registrar *Service) *wire.RedeemInvitation {
	f.t.Helper()
	code, _, err := registrar.CreateInvitation(time.Hour, f.grant)
	f.requireOutcome(err, "")
	return &wire.RedeemInvitation{Ticket: code.Ticket, CapacityBytes: standardBytes}
}

func (f *fixture) redeem(registrar *Service, keyByte byte, request *wire.RedeemInvitation, expectedText string) identity.Certificate {
	f.t.Helper()
	certificate, err := registrar.redeem(identity.PublicKey{keyByte}, request)
	f.requireOutcome(err, expectedText)
	if err == nil {
		f.requireOutcome(certificate.Verify(testAuthority.Public()), "")
	}
	return certificate
}

func TestInvitationAdmitsOneKeyUntilItExpires(t *testing.T) {
	f := newFixture(t, 10, 100)
	registrar := f.startRegistrar(0, memfs.New(1))
	used, unused := f.createRequest(registrar), f.createRequest(registrar)
	f.redeem(registrar, 1, &wire.RedeemInvitation{Ticket: used.Ticket, CapacityBytes: 10}, "too small")
	expected := f.redeem(registrar, 1, used, "")
	if actual, err := ReadCertificates(registrar.config.FS); err != nil || !slices.Equal(actual, []identity.Certificate{expected}) || registrar.CountAdmissions() != 1 {
		t.Errorf("the ledger counts %d certificates and has %+v with error %v, expected only %+v", registrar.CountAdmissions(), actual, err, expected)
	}
	f.redeem(registrar, 2, used, "already used")
	f.redeem(f.startRegistrar(1, memfs.New(1)), 2, unused, "no record")
	_, err := registrar.redeem(deriveRegistrarKey(1).Public(), unused)
	f.requireOutcome(err, "is or was a member")

	f.now = f.now.Add(time.Hour + time.Second)
	if actual := f.redeem(registrar, 1, used, ""); actual != expected {
		t.Errorf("a repeated request got %+v, expected %+v", actual, expected)
	}
	f.redeem(registrar, 2, unused, "invitation expired")
	var extended ticket
	f.requireOutcome(codec.Decode(unused.Ticket, &extended), "")
	extended.ExpiresAt += 3600
	f.redeem(registrar, 2, &wire.RedeemInvitation{Ticket: codec.Encode(&extended), CapacityBytes: standardBytes}, "no record")
}

func TestDelegationBoundsAdmissions(t *testing.T) {
	f := newFixture(t, 10, 1)
	registrar, other := f.startRegistrar(0, memfs.New(1)), f.startRegistrar(1, memfs.New(1))
	first, second, third := f.createRequest(registrar), f.createRequest(registrar), f.createRequest(other)
	f.members = append(f.members, &identity.Member{Certificate: f.redeem(registrar, 1, first, "")})
	f.redeem(registrar, 2, second, "limited to 1 admissions")
	_, _, err := f.startRegistrar(0, memfs.New(1)).CreateInvitation(time.Hour, f.grant) // It has lost its ledger.
	f.requireOutcome(err, "limited to 1 admissions")

	valid := f.statements
	revocation := identity.NewRootIssuer(testAuthority).SignStatement(identity.KindRegistrarRevocation, deriveRegistrarKey(1).Public(), 1, nil)
	f.statements = valid.Merge([]identity.Statement{revocation})
	f.redeem(other, 3, third, "has revoked this registrar")
	f.statements, f.now = valid, f.now.Add(11*time.Hour)
	_, _, err = other.CreateInvitation(time.Hour, f.grant)
	f.requireOutcome(err, "expired")
}

func TestConcurrentAdmissionsTakeDistinctGaps(t *testing.T) {
	f := newFixture(t, 300, 100)
	var issued []identity.Certificate
	for index := range 2 {
		registrar := f.startRegistrar(index, memfs.New(1))
		for range 2 { // None of the nodes has started.
			issued = append(issued, f.redeem(registrar, byte(len(issued)+1), f.createRequest(registrar), ""))
		}
	}
	isTaken := map[string]bool{}
	for _, certificate := range issued {
		prefixes := slices.Collect(slices.Chunk([]byte(certificate.RingPrefixes), 4))
		for ringIndex, prefix := range append(prefixes, certificate.Position[:4]) {
			point := fmt.Sprintf("prefix %x on ring %d", prefix, ringIndex)
			if isTaken[point] {
				t.Errorf("two newcomers have %s", point)
			}
			isTaken[point] = true
		}
	}
}

func TestAdmissionSurvivesACrashAtEveryStep(t *testing.T) {
	errCrash := errors.New("crash")
	for seed := range uint64(20) {
		for stepCount, hasCrashed := 0, true; hasCrashed; stepCount++ {
			f, fs := newFixture(t, 10, 100), memfs.New(seed)
			registrar := f.startRegistrar(0, fs)
			interrupted, other := f.createRequest(registrar), f.createRequest(registrar)
			remainingCount := stepCount
			fs.SetInterceptor(func(memfs.Operation, string) error {
				if remainingCount == 0 {
					return errCrash
				}
				remainingCount--
				return nil
			})
			returned, err := registrar.redeem(identity.PublicKey{1}, interrupted)
			hasCrashed = err != nil
			fs.SetInterceptor(nil)
			fs.Crash()

			registrar = f.startRegistrar(0, fs)
			otherSerial := f.redeem(registrar, 2, other, "").GetSerial()
			repeated := f.redeem(registrar, 1, interrupted, "")
			if !hasCrashed && repeated != returned || repeated.GetSerial() == otherSerial {
				t.Fatalf("crash after %d steps: got %+v and then %+v, and another node has serial %d", stepCount, returned, repeated, otherSerial)
			}
			f.redeem(registrar, 3, interrupted, "already used")
		}
	}
}

func TestRegistrarRecoversFromAFailureAtEveryStep(t *testing.T) {
	for stepCount, hasFailed := 0, true; hasFailed; stepCount++ {
		f, fs := newFixture(t, 10, 100), memfs.New(1)
		registrar := f.startRegistrar(0, fs)
		interrupted, other := f.createRequest(registrar), f.createRequest(registrar)
		remainingCount := stepCount
		fs.SetInterceptor(func(memfs.Operation, string) error {
			if remainingCount--; remainingCount == -1 {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := registrar.redeem(identity.PublicKey{1}, interrupted)
		hasFailed = err != nil
		fs.SetInterceptor(nil)

		expected := f.redeem(registrar, 1, interrupted, "")
		fs.Crash()
		registrar = f.startRegistrar(0, fs)
		f.redeem(registrar, 3, interrupted, "already used")
		if serial := f.redeem(registrar, 2, other, "").GetSerial(); serial == expected.GetSerial() {
			t.Fatalf("failure after %d steps: two certificates have serial %d", stepCount, serial)
		}
	}
}

// BenchmarkAdmission measures the first admission of a process, on the filesystem of TMPDIR.
func BenchmarkAdmission(b *testing.B) {
	for _, size := range []struct{ memberCount, entryCount, domainCount int }{
		{100, 100, 10}, {8000, 8000, 10}, {40_000, 1_000_000, 10_000}, {40_000, 1_000_000, 10}, {40_000, 1_000_000, 4},
	} {
		b.Run(fmt.Sprintf("%d members, %d entries, %d domains", size.memberCount, size.entryCount, size.domainCount), func(b *testing.B) {
			f := newFixture(b, size.memberCount, 1<<30)
			f.grant.Domain = "0"
			fs, err := vfs.NewOS(b.TempDir())
			f.requireOutcome(err, "")
			registrar := f.startRegistrar(0, fs)
			var terms identity.Terms
			for index, member := range f.members {
				domain := fmt.Sprint(index % size.domainCount)
				issuer := identity.Issuer{Key: deriveRegistrarKey(0), Delegation: f.statements.ListDelegations(identity.RoleRegistrar)[0]}
				terms = issuer.IssueCertificate(identity.PublicKey{}, placement.Position{}, "", identity.TermFields{Serial: 1, Domain: domain}).Terms
				member.Certificate.Terms = terms
			}
			f.redeem(registrar, 1, f.createRequest(registrar), "")
			for range min(size.entryCount, maxPendingCount) - 1 {
				certificate := identity.Certificate{Position: placement.Position(identity.GenerateKey().Public()), Terms: terms}
				certificate.RingPrefixes = f.members[rand.IntN(len(f.members))].Certificate.RingPrefixes
				f.requireOutcome(registrar.ledger.addAdmission(invitationState{}, certificate), "")
			}
			f.requireOutcome(errors.Join(repeatSlots(registrar.ledger.invitations, size.entryCount), repeatSlots(registrar.ledger.admissions, size.entryCount)), "")
			for b.Loop() {
				b.StopTimer()
				request, restarted := f.createRequest(f.startRegistrar(0, fs)), f.startRegistrar(0, fs)
				b.StartTimer()
				if reply := restarted.HandleRedeem(identity.GenerateKey().Public(), request); len(reply.Body) == 0 {
					b.Fatalf("the registrar refused: %q", reply.Header)
				}
			}
		})
	}
}

// repeatSlots extends file with copies of its content to slotCount slots.
func repeatSlots[Value any](file *slotFile[Value], slotCount int) error {
	content := make([]byte, file.slotCount*file.slotSize)
	_, err := file.file.ReadAt(content, 0)
	for index := file.slotCount; index < int64(slotCount) && err == nil; index += file.slotCount {
		_, err = file.file.WriteAt(content, index*file.slotSize)
	}
	return errors.Join(err, file.file.Sync())
}

func TestRedemptionIsRefusedWhileTheDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, fs, resumed := newFixture(t, 10, 100), memfs.New(1), make(chan struct{})
		registrar := f.startRegistrar(0, fs)
		request := f.createRequest(registrar)
		fs.SetInterceptor(func(memfs.Operation, string) error { <-resumed; return nil })
		statuses := make(chan wire.Status, 2)
		for range cap(statuses) {
			go func() { statuses <- wire.Status(registrar.HandleRedeem(identity.PublicKey{1}, request).Kind) }()
		}
		time.Sleep(10 * time.Second)
		if len(statuses) != 1 || <-statuses != wire.StatusBusy {
			t.Error("the request behind the hung write has not been answered with StatusBusy")
		}
		close(resumed)
		<-statuses
		f.redeem(registrar, 1, request, "")
	})
}
