package membership

import (
	"errors"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestListedFoundersAloneAreNoTable(t *testing.T) {
	config := newIdleConfigOn(t, memfs.New(1))
	config.Network.FoundersBase = &identity.FoundersBase{FounderCount: 2000}
	if _, err := New(config); err == nil || !strings.Contains(err.Error(), "lists 1 of 2000 founders") {
		t.Errorf("New returned error %v, expected one for the missing base", err)
	}
}

// The table names the founders' base of its own network, which is outside its directory.
func TestTableOfAnotherNetworkIsRefusedWithoutItsBase(t *testing.T) {
	disk := memfs.New(1)
	config := newIdleFounders(t, disk)
	content, err := memberbase.EncodeFounders(1, config.Network.Founders)
	base, openErr := memberbase.Open(content, memberbase.ComputeHash(content), nil)
	config.Founders = base
	if err := errors.Join(err, openErr, newIdleService(t, config).SaveTable()); err != nil {
		t.Fatal(err)
	}
	other, otherAuthority := newIdleConfigOn(t, disk), deriveTestKey(2)
	other.Certificate = identity.IssueCertificate(otherAuthority, other.Key.Public(), other.Certificate.Position)
	other.Network.Authority, other.Network.Founders = otherAuthority.Public(), []identity.Member{identity.NewFounder(otherAuthority, other.Certificate, nil)}
	if _, err := New(other); err == nil || !strings.Contains(err.Error(), "another network") {
		t.Errorf("New returned error %v, expected one about another network", err)
	}
}
