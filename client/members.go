package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// MemberPage is a part of the member table. Next is the start of the following page, or nil after the last.
type MemberPage = schema.MemberList

// ListMemberPage returns the first limit members of ListMembers whose position is at least start.
// A gateway of release 216cdb68 returns the whole table.
func (c *Client) ListMemberPage(ctx context.Context, start Position, limit int) (MemberPage, error) {
	return sendForJSON[MemberPage](ctx, c, http.MethodGet, fmt.Sprintf("/v1/members?start=%s&limit=%d", start, limit), nil)
}
