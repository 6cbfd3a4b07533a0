package membership

import (
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestListedFoundersAloneAreNoTable(t *testing.T) {
	config := newIdleConfigOn(t, memfs.New(1))
	config.Network.FoundersBase = &identity.FoundersBase{FounderCount: 2000}
	if _, err := New(config); err == nil || !strings.Contains(err.Error(), "lists 1 of 2000 founders") {
		t.Errorf("New returned error %v, expected one for the missing base", err)
	}
}
