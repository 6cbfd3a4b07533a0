package client

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// ProcessReport describes the running process of a member: its Position, ProcessID, HasLease, MayFound and SnapshotHeader.
type ProcessReport = api.ProcessReport

// ProbeMembers returns a report from each of the members at positions that answers the node.
func (c *Client) ProbeMembers(ctx context.Context, positions []Position) ([]ProcessReport, error) {
	var reports []ProcessReport
	for batch := range slices.Chunk(positions, api.MaxProbeCount) {
		body, err := json.Marshal(schema.ProbeRequest{Positions: batch})
		if err != nil {
			return nil, err
		}
		response, err := sendForJSON[schema.ProbeResponse](ctx, c, http.MethodPost, "/v1/members/probe", body)
		if err != nil {
			return nil, err
		}
		reports = append(reports, response.Reports...)
	}
	return reports, nil
}

// ApplySnapshot gives the node a membership snapshot that the authority has signed.
func (c *Client) ApplySnapshot(ctx context.Context, snapshot []byte) error {
	return c.send(ctx, request{method: http.MethodPut, path: "/v1/members/snapshot", body: snapshot})
}
