package schema

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// StatementList is the response of GET /v1/statements.
type StatementList struct {
	Statements []identity.Statement `json:"statements"`
}
