package gateway

import (
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	// maxKeyListBytes is about twice the size of a request with api.MaxCheckCount keys.
	maxKeyListBytes = 128 * api.MaxCheckCount

	// The limits of checks without a token, in keys per second and in keys. A request counts as one further key.
	clientCheckRate, clientCheckBurst = 8, 128
	totalCheckRate, totalCheckBurst   = 32, 512
	// maxConcurrentAnonymousChecks is separate from maxConcurrentChecks, so that such checks cannot delay a depositor's.
	maxConcurrentAnonymousChecks = 4
	maxTrackedClientCount        = 4096
	// ipv6ClientPrefixBits is the size of the network that one IPv6 client controls.
	ipv6ClientPrefixBits = 64
)

// checkLimiter limits the rate of checks without a token.
type checkLimiter struct {
	mutex   sync.Mutex // protects clients, and makes a charge of two limiters atomic
	total   *rate.Limiter
	clients *simplelru.LRU[netip.Prefix, *rate.Limiter]
}

func newCheckLimiter() *checkLimiter {
	clients, _ := simplelru.NewLRU[netip.Prefix, *rate.Limiter](maxTrackedClientCount, nil) // The size is positive.
	return &checkLimiter{total: rate.NewLimiter(totalCheckRate, totalCheckBurst), clients: clients}
}

// chargeKeys takes keyCount from the limits of address and of all clients, or from neither.
func (l *checkLimiter) chargeKeys(address netip.Addr, keyCount int, now time.Time) error {
	prefix, _ := address.Prefix(min(address.BitLen(), ipv6ClientPrefixBits)) // The length is within range.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	client, isKnown := l.clients.Get(prefix)
	if !isKnown {
		client = rate.NewLimiter(clientCheckRate, clientCheckBurst)
		l.clients.Add(prefix, client)
	}
	// The delay includes the next request's own charge.
	clientShortfall, totalShortfall := float64(keyCount)-client.TokensAt(now), float64(keyCount)-l.total.TokensAt(now)
	if clientShortfall > 0 || totalShortfall > 0 {
		seconds := max((clientShortfall+1)/clientCheckRate, (totalShortfall+1)/totalCheckRate)
		return newDelayedError(schema.CodeBusy, time.Duration(seconds*float64(time.Second)),
			"checks without a token are limited to %d keys/s for each client, and %d for all", clientCheckRate, totalCheckRate)
	}
	client.AllowN(now, keyCount)
	l.total.AllowN(now, keyCount)
	return nil
}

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
	isAnonymous, budget, maxCount := getCaller(r).isAnonymous, g.checkBudget, maxConcurrentChecks
	if isAnonymous {
		budget, maxCount = g.anonymousCheckBudget, maxConcurrentAnonymousChecks
		// This precedes the body, so that slow bodies cannot fill the budget of uploads.
		if err := g.checkLimiter.chargeKeys(getClientAddress(r), 1, time.Now()); err != nil {
			discardBody(w, r)
			return err
		}
	}
	return g.consumeKeys(w, r, api.MaxCheckCount, func(keys []record.Key) error {
		if isAnonymous && len(keys) > schema.MaxAnonymousCheckCount {
			return newError(schema.CodeUnauthorized, "a check of %d keys needs a token; the limit without one is %d", len(keys), schema.MaxAnonymousCheckCount)
		}
		if !budget.TryAcquire(1) {
			return newError(schema.CodeBusy, "%d checks are in progress, which is the limit", maxCount)
		}
		defer budget.Release(1)
		if isAnonymous {
			if err := g.checkLimiter.chargeKeys(getClientAddress(r), len(keys), time.Now()); err != nil {
				return err
			}
		}
		results := g.node.CheckCopies(keys)
		for index := range results {
			results[index].Provers = replaceNil(results[index].Provers)
		}
		return g.documentBudget.writeDocument(w, schema.CheckResponse{Results: results})
	})
}
