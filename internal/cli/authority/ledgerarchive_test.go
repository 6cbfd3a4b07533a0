package authority

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// openOldLedger returns an authority with 8 founders, retiredCount further certificates, and then memberCount more.
// members lists the founders and the last. Only the first retired certificate has valid signatures.
func openOldLedger(t testing.TB, ringCount, retiredCount, memberCount int) (authority *Authority, members []api.Member) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	if _, err := Create(directory, Settings{Hour: time.Hour, RingCount: ringCount}, listFounders(8)); err != nil {
		t.Fatal(err)
	}
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = authority.Close() })
	if _, err := authority.Admit(t.Context(), []Applicant{{PublicKey: derivePublicKey(8)}}); err != nil {
		t.Fatal(err)
	}
	certificate, prefixes := authority.ledger.Certificates[8], make([]uint32, ringCount)
	for index := range retiredCount + memberCount - 1 {
		certificate.PublicKey = sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
		for ringIndex := range prefixes {
			prefixes[ringIndex] = random.Uint32() | 1
		}
		certificate.Position, certificate.RingPrefixes = sha256.Sum256(certificate.PublicKey[:]), placement.NewRingPrefixes(prefixes)
		authority.ledger.Certificates = append(authority.ledger.Certificates, certificate)
	}
	for index, certificate := range authority.ledger.Certificates {
		if index < 8 || index >= 8+retiredCount {
			members = append(members, describeActive(certificate))
		}
	}
	return authority, members
}

func describeActive(certificate identity.Certificate) api.Member {
	return api.Member{Position: certificate.Position, PublicKey: certificate.PublicKey, Certificate: certificate, State: identity.StateActive}
}

func TestArchivedCertificatesStayInTheLedger(t *testing.T) {
	const retiredCount, memberCount = archiveFileCapacity + 10, pendingCertificateCount
	authority, members := openOldLedger(t, ringCount, retiredCount, memberCount)
	retired := authority.ledger.Certificates[8]
	if _, err := authority.ImportMembers(members); err != nil {
		t.Fatal(err)
	}
	authority.ledger, authority.members = ledger{}, nil
	if err := authority.load(); err != nil || len(authority.ledger.Certificates) != 8+10+memberCount {
		t.Fatalf("the ledger file has %d certificates and error %v, expected %d", len(authority.ledger.Certificates), err, 8+10+memberCount)
	}
	admissions, err := authority.Admit(t.Context(), []Applicant{{PublicKey: retired.PublicKey}})
	if err != nil || admissions[0].Certificate != retired {
		t.Errorf("Admit() = %v, %v for a retired key, expected its certificate", admissions, err)
	}
	_, err = authority.Admit(t.Context(), []Applicant{{PublicKey: derivePublicKey(9), Position: &retired.Position}})
	if err == nil || !strings.Contains(err.Error(), "already assigned") {
		t.Errorf("Admit() = %v at a retired position, expected a refusal", err)
	}
	if revocations, err := authority.Revoke([]string{retired.Position.String()}, identity.RevocationLost); err != nil || len(revocations) != 1 {
		t.Errorf("Revoke() = %d revocations, %v for a retired member, expected 1", len(revocations), err)
	}
	if _, err := authority.ImportMembers(append(members, describeActive(retired))); err != nil {
		t.Fatal(err)
	}
	if all, err := authority.listCertificates(); err != nil || len(all) != 8+retiredCount+memberCount {
		t.Errorf("after a return the ledger has %d certificates and error %v, expected %d", len(all), err, 8+retiredCount+memberCount)
	}
	plan, _, _ := authority.Recover(members, nil, RecoveryOptions{IsForced: true})
	if len(plan.Silent) != 8+retiredCount+memberCount-1 {
		t.Errorf("a recovery waits for %d members, expected all %d but the lost one", len(plan.Silent), 8+retiredCount+memberCount)
	}
	if err := os.Truncate(filepath.Join(authority.directory, authority.ledger.ArchiveFiles[0]), 1000); err != nil {
		t.Fatal(err)
	}
	if _, err := authority.Admit(t.Context(), []Applicant{{PublicKey: derivePublicKey(9)}}); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("Admit() = %v with a damaged archive file, expected a refusal", err)
	}
}

// BenchmarkOfflineAdmission loads a ledger of a million certificates, of which 40,000 are members, and admits one key.
func BenchmarkOfflineAdmission(b *testing.B) {
	authority, members := openOldLedger(b, 32, 960_000, 40_000)
	if _, err := authority.ImportMembers(members); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for index := 9; b.Loop(); index++ {
		authority.ledger, authority.members = ledger{}, nil
		if err := authority.load(); err != nil {
			b.Fatal(err)
		}
		if _, err := authority.Admit(b.Context(), []Applicant{{PublicKey: derivePublicKey(index)}}); err != nil {
			b.Fatal(err)
		}
	}
}
