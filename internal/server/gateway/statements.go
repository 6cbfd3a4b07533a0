package gateway

import (
	"net/http"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// maxStatementBytes holds the largest statement, whose body is in hexadecimal.
const maxStatementBytes = 2*identity.MaxStatementBodySize + 4096

func (g *Gateway) serveStatements(w http.ResponseWriter, _ *http.Request) error {
	return g.documentBudget.writeDocument(w, schema.StatementList{Statements: append([]identity.Statement{}, g.network.ListStatements()...)})
}

func (g *Gateway) publishStatement(w http.ResponseWriter, r *http.Request) error {
	return g.consumeBody(w, r, maxStatementBytes, func(body []byte) error {
		var statement identity.Statement
		if err := decodeJSON(body, &statement); err != nil {
			return err
		}
		if err := g.network.PublishStatements([]identity.Statement{statement}); err != nil {
			return err
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	})
}

func (g *Gateway) prepareSnapshot(w http.ResponseWriter, _ *http.Request) error {
	if !g.checkBudget.TryAcquire(1) {
		return newError(schema.CodeBusy, "%d checks and probes are in progress", maxConcurrentChecks)
	}
	defer g.checkBudget.Release(1)
	draft, err := g.network.PrepareSnapshot()
	if err != nil {
		return err
	}
	return g.documentBudget.writeDocument(w, draft)
}
