package gateway

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

func (g *Gateway) createInvitation(w http.ResponseWriter, r *http.Request) error {
	text := cmp.Or(r.URL.Query().Get("expires_in"), api.DefaultInvitationLifetime.String())
	lifetime, err := time.ParseDuration(text)
	if err != nil || lifetime < time.Second || lifetime > api.MaxInvitationLifetime {
		return newError(schema.CodeBadRequest, "expires_in is %.32q, expected a duration from 1s to %v", text, api.MaxInvitationLifetime)
	}
	grant := identity.Grant{UploadAllowanceBytes: identity.DefaultUploadAllowanceBytes, Domain: r.URL.Query().Get("domain")}
	if text := r.URL.Query().Get("upload_allowance_bytes"); text != "" {
		if grant.UploadAllowanceBytes, err = strconv.ParseUint(text, 10, 63); err != nil {
			return newError(schema.CodeBadRequest, "upload_allowance_bytes is %.32q, expected a number of bytes, or 0 for no limit", text)
		}
	}
	if err := grant.Validate(); err != nil {
		return newError(schema.CodeBadRequest, "%v", err)
	}
	// An invitation that is created after the timeout needs no undo, because nobody learns its secret.
	var invitation api.Invitation
	if err := g.invitationCalls.RunCall(func() (err error) {
		invitation, err = g.network.CreateInvitation(lifetime, grant)
		return err
	}, nil); err != nil {
		return err
	}
	return writeJSON(w, http.StatusCreated, invitation)
}
