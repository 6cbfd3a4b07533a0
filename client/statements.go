package client

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// Statement is a fact about the whole network that its authority has signed, such as the feature level.
type Statement = identity.Statement

// ListStatements returns the statements that the node has. It does not verify them.
func (c *Client) ListStatements(ctx context.Context) ([]Statement, error) {
	list, err := sendForJSON[schema.StatementList](ctx, c, http.MethodGet, "/v1/statements", nil)
	return list.Statements, err
}

// PublishStatements has the node verify and spread statements. It returns nil once two members have saved each.
func (c *Client) PublishStatements(ctx context.Context, statements []Statement) error {
	for _, statement := range statements {
		body, err := json.Marshal(statement)
		if err != nil {
			return err
		}
		if err := c.send(ctx, request{method: http.MethodPost, path: "/v1/statements", body: body}); err != nil {
			return err
		}
	}
	return nil
}

// SnapshotDraft is an unsigned membership snapshot.
type SnapshotDraft = api.SnapshotDraft

// PrepareSnapshot has the node plan the next membership snapshot. A large network needs several calls, until IsFinished is set.
func (c *Client) PrepareSnapshot(ctx context.Context) (SnapshotDraft, error) {
	return sendForJSON[SnapshotDraft](ctx, c, http.MethodPost, "/v1/snapshots/draft", nil)
}
