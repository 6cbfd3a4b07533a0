package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// GetStatus returns the node's status.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return sendForJSON[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// CheckReady returns nil if the node can vote, and otherwise an error that gives the reason.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.send(ctx, request{method: http.MethodGet, path: "/readyz"})
}

// ListMembers returns the node's member table in ascending order of position, departed members included.
func (c *Client) ListMembers(ctx context.Context) ([]Member, error) {
	list, err := sendForJSON[schema.MemberList](ctx, c, http.MethodGet, "/v1/members", nil)
	return list.Members, err
}

// SyncMembers has the node exchange its member table with other members, and fails if none answers.
func (c *Client) SyncMembers(ctx context.Context) error {
	return c.send(ctx, request{method: http.MethodPost, path: "/v1/members/sync"})
}

// ListLocalKeys returns the keys stored on the node, in ascending order.
func (c *Client) ListLocalKeys(ctx context.Context) ([]Key, error) {
	var keys []Key
	if err := c.VisitLocalKeys(ctx, func(key Key) error { keys = append(keys, key); return nil }); err != nil {
		return nil, err
	}
	return keys, nil
}

// VisitLocalKeys calls visit with each key stored on the node, in ascending order, until visit returns an error.
func (c *Client) VisitLocalKeys(ctx context.Context, visit func(Key) error) error {
	return c.send(ctx, request{method: http.MethodGet, path: "/v1/local/keys", isStream: true, consume: func(response *http.Response) error {
		lines := bufio.NewScanner(response.Body)
		for lines.Scan() {
			var key Key
			if err := key.UnmarshalText(lines.Bytes()); err != nil {
				return cmp.Or(lines.Err(), err)
			}
			if err := visit(key); err != nil {
				return err
			}
		}
		return lines.Err()
	}})
}

// GetDataDirectory returns the path of the node's data directory. A gateway shows it only to clients on loopback.
func (c *Client) GetDataDirectory(ctx context.Context) (string, error) {
	directory, err := sendForJSON[schema.DataDirectory](ctx, c, http.MethodGet, "/v1/local/directory", nil)
	return directory.Path, err
}

// Leave starts the node's graceful leave. The node exits once it has handed off and pruned every record.
// The client's token must be the administration token, from the file admin.token of the node's data directory.
func (c *Client) Leave(ctx context.Context) error {
	return c.send(ctx, request{method: http.MethodPost, path: "/v1/leave"})
}

// ApplyRevocations has the node verify revocations and spread them through the network. It sends them in order, in
// requests of a size that a gateway accepts, so after an error the first ones may be applied.
func (c *Client) ApplyRevocations(ctx context.Context, revocations []Revocation) error {
	const pageSize = 4096
	for start := 0; start == 0 || start < len(revocations); start += pageSize {
		body, err := json.Marshal(revocations[start:min(start+pageSize, len(revocations))])
		if err == nil {
			err = c.send(ctx, request{method: http.MethodPost, path: "/v1/revocations", body: body})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListPruneLogFiles returns the files of the node's prune log. The node chooses the names: check them before using them as paths.
func (c *Client) ListPruneLogFiles(ctx context.Context) ([]PruneLogFile, error) {
	listing, err := sendForJSON[api.PruneLogListing](ctx, c, http.MethodGet, "/v1/prune-log", nil)
	return listing.Files, err
}

// DownloadPruneLogFile copies the prune log file with name to destination.
func (c *Client) DownloadPruneLogFile(ctx context.Context, name string, destination io.Writer) error {
	return c.downloadFile(ctx, "/v1/prune-log/"+url.PathEscape(name), destination)
}

func (c *Client) downloadFile(ctx context.Context, path string, destination io.Writer) error {
	return c.send(ctx, request{method: http.MethodGet, path: path, isStream: true, consume: func(response *http.Response) error {
		_, err := io.Copy(destination, response.Body)
		return err
	}})
}
