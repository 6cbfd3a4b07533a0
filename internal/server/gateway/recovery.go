package gateway

import (
	"net/http"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// maxProbeBytes holds api.MaxProbeCount positions in indented JSON.
const maxProbeBytes = 64 << 10

func (g *Gateway) probeMembers(w http.ResponseWriter, r *http.Request) error {
	return g.consumeBody(w, r, maxProbeBytes, func(body []byte) error {
		var request schema.ProbeRequest
		if err := decodeJSON(body, &request); err != nil {
			return err
		}
		if len(request.Positions) > api.MaxProbeCount {
			return newError(schema.CodeBadRequest, "request has %d positions, the limit is %d", len(request.Positions), api.MaxProbeCount)
		}
		if !g.checkBudget.TryAcquire(1) {
			return newError(schema.CodeBusy, "%d checks and probes are in progress", maxConcurrentChecks)
		}
		defer g.checkBudget.Release(1)
		return writeJSON(w, http.StatusOK, schema.ProbeResponse{Reports: replaceNil(g.node.ProbeMembers(request.Positions))})
	})
}

func (g *Gateway) applySnapshot(w http.ResponseWriter, r *http.Request) error {
	return g.consumeBody(w, r, identity.MaxSnapshotSize, func(body []byte) error {
		if err := g.node.ApplySnapshot(body); err != nil {
			return err
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	})
}
