package gateway

import (
	"net/http"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	// maxKeyListBytes is about twice the size of a request with api.MaxCheckCount keys.
	maxKeyListBytes = 128 * api.MaxCheckCount

	// maxConcurrentAnonymousChecks is separate from maxConcurrentChecks, so that such checks cannot delay a depositor's.
	maxConcurrentAnonymousChecks = 4
)

// consumeKeys passes the keys of a schema.CheckRequest to consume, if there are from 1 to maxCount.
func (g *Gateway) consumeKeys(w http.ResponseWriter, r *http.Request, maxCount int, consume func([]record.Key) error) error {
	return g.consumeBody(w, r, maxKeyListBytes, func(body []byte) error {
		var request schema.CheckRequest
		if err := decodeJSON(body, &request); err != nil {
			return err
		}
		if len(request.Keys) == 0 || len(request.Keys) > maxCount {
			return newError(schema.CodeBadRequest, "\"keys\" has %d elements, expected 1 to %d", len(request.Keys), maxCount)
		}
		return consume(request.Keys)
	})
}

func (g *Gateway) checkCopies(w http.ResponseWriter, r *http.Request) error {
	isAnonymous, limiter, budget, maxCount := getCaller(r).isAnonymous, g.limiters.keys, g.checkBudget, maxConcurrentChecks
	if isAnonymous {
		limiter, budget, maxCount = g.limiters.anonymousChecks, g.anonymousCheckBudget, maxConcurrentAnonymousChecks
		// This precedes the body, so that slow bodies cannot fill the budget of uploads.
		if err := g.chargeRequest(r, limiter, 1); err != nil {
			discardBody(w, r)
			return err
		}
	}
	return g.consumeKeys(w, r, api.MaxCheckCount, func(keys []record.Key) error {
		if isAnonymous && len(keys) > schema.MaxAnonymousCheckCount {
			return newError(schema.CodeUnauthorized, "a check of %d keys needs a token; the limit without one is %d", len(keys), schema.MaxAnonymousCheckCount)
		}
		if isAnonymous { // Otherwise the retries of refused requests would take all that the buckets gain.
			limiter.refundClient(identifyByAddress(getClientAddress(r)), 1, time.Now())
		}
		if !budget.TryAcquire(1) {
			return newError(schema.CodeBusy, "%d checks are in progress, which is the limit", maxCount)
		}
		defer budget.Release(1)
		if err := g.chargeRequest(r, limiter, len(keys)); err != nil {
			return err
		}
		results := g.node.CheckCopies(keys)
		for index := range results {
			results[index].Provers = replaceNil(results[index].Provers)
		}
		return g.documentBudget.writeDocument(w, schema.CheckResponse{Results: results})
	})
}
