package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// hungRegistrar takes an hour for its first invitation.
type hungRegistrar struct {
	api.Network
	callCount atomic.Int64
}

func (r *hungRegistrar) CreateInvitation(time.Duration, identity.Grant) (api.Invitation, error) {
	if r.callCount.Add(1) == 1 {
		time.Sleep(time.Hour)
	}
	return api.Invitation{Code: "code"}, nil
}

func TestInvitationIsRefusedWhileTheDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registrar := &hungRegistrar{}
		g := New(Config{Node: fakenode.New(), Network: registrar, AdminToken: "admin"})
		for _, expected := range []int{503, 503} {
			expectStatus(t, g, newRequest("POST", "/v1/invitations", nil, "Authorization", "Bearer admin"), expected)
		}
		if callCount := registrar.callCount.Load(); callCount != 1 {
			t.Errorf("%d calls wait for the disk, expected 1", callCount)
		}
		time.Sleep(time.Hour)
		expectStatus(t, g, newRequest("POST", "/v1/invitations", nil, "Authorization", "Bearer admin"), 201)
	})
}
