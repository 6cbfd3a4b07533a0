package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// Invitation lets one volunteer join the network.
type Invitation = api.Invitation

// Grant is the upload allowance and the failure domain of an invited node. Its zero value sets no limit.
type Grant = identity.Grant

// CreateInvitation has a registrar issue a code that is valid for up to lifetime.
// The client's token must be the administration token.
func (c *Client) CreateInvitation(ctx context.Context, lifetime time.Duration, grant Grant) (Invitation, error) {
	query := url.Values{
		"expires_in": {lifetime.String()}, "domain": {grant.Domain},
		"upload_allowance_bytes": {strconv.FormatUint(grant.UploadAllowanceBytes, 10)},
	}
	return sendForJSON[Invitation](ctx, c, http.MethodPost, "/v1/invitations?"+query.Encode(), nil)
}
