package gateway

import (
	"cmp"
	"net/http"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

func (g *Gateway) createInvitation(w http.ResponseWriter, r *http.Request) error {
	text := cmp.Or(r.URL.Query().Get("expires_in"), api.DefaultInvitationLifetime.String())
	lifetime, err := time.ParseDuration(text)
	if err != nil || lifetime < time.Second || lifetime > api.MaxInvitationLifetime {
		return newError(schema.CodeBadRequest, "expires_in is %.32q, expected a duration from 1s to %v", text, api.MaxInvitationLifetime)
	}
	invitation, err := g.network.CreateInvitation(lifetime)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusCreated, invitation)
}
