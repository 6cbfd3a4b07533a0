package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// GetNetworkStatus has the gateway's node survey every member.
func (c *Client) GetNetworkStatus(ctx context.Context) (NetworkStatus, error) {
	return sendForJSON[NetworkStatus](ctx, c, http.MethodGet, "/v1/network", nil)
}

func formatLogPath(address PruneLogAddress, suffix string) string {
	if address.Kept != nil {
		suffix += fmt.Sprintf("?pruner=%s&sender=%s&id=%s", address.Kept.Pruner, address.Kept.Sender, address.Kept.ID)
	}
	return fmt.Sprintf("/v1/members/%s/prune-log%s", address.Member, suffix)
}

// ListMemberPruneLog describes a log of any member. The member chooses the names: check them before using them as paths.
func (c *Client) ListMemberPruneLog(ctx context.Context, address PruneLogAddress) (PruneLogListing, error) {
	return sendForJSON[PruneLogListing](ctx, c, http.MethodGet, formatLogPath(address, ""), nil)
}

// DownloadMemberPruneLogFile copies the file with name of a log of any member to destination.
func (c *Client) DownloadMemberPruneLogFile(ctx context.Context, address PruneLogAddress, name string, destination io.Writer) error {
	return c.downloadFile(ctx, formatLogPath(address, "/"+url.PathEscape(name)), destination)
}

// DownloadNetworkLog copies the network log with name, which the member at notary lists, from offset to destination.
func (c *Client) DownloadNetworkLog(ctx context.Context, notary Position, name string, offset int64, destination io.Writer) error {
	suffix := fmt.Sprintf("/%s?offset=%d", url.PathEscape(name), offset)
	return c.downloadFile(ctx, formatLogPath(PruneLogAddress{Member: notary}, suffix), destination)
}
