package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

// Invitation lets one volunteer join the network.
type Invitation = api.Invitation

// CreateInvitation has a registrar issue a code that is valid for up to lifetime.
// The client's token must be the administration token.
func (c *Client) CreateInvitation(ctx context.Context, lifetime time.Duration) (Invitation, error) {
	return sendForJSON[Invitation](ctx, c, http.MethodPost, "/v1/invitations?expires_in="+url.QueryEscape(lifetime.String()), nil)
}
