package gateway

import (
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	maxTrackedClientCount = 4096
	// ipv6ClientPrefixBits is the size of the network that one IPv6 client controls.
	ipv6ClientPrefixBits = 64
)

// rateLimit is a token bucket. burst is at least the most that one request can cost.
type rateLimit struct{ perSecond, burst int }

func (l rateLimit) newBucket() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(l.perSecond), l.burst)
}

// rateLimiters has one limiter for each kind of work. None applies to the operator.
type rateLimiters struct {
	anonymousChecks, keys, receipts, cars *rateLimiter
}

func newRateLimiters() rateLimiters {
	return rateLimiters{
		anonymousChecks: newRateLimiter("keys of checks without a token", rateLimit{8, 128}, rateLimit{32, 512}.newBucket()),
		keys:            newRateLimiter("keys of batches, confirmations and checks", rateLimit{20_000, 40_000}, nil),
		receipts:        newRateLimiter("receipts", rateLimit{2000, maxReceiptKeyCount}, nil),
		cars:            newRateLimiter("CAR files", rateLimit{100, 200}, nil),
	}
}

// clientID is the name of a named token, or else the client's network.
type clientID struct {
	tokenName string
	network   netip.Prefix
}

func identifyByAddress(address netip.Addr) clientID {
	network, _ := address.Prefix(min(address.BitLen(), ipv6ClientPrefixBits)) // The length is within range.
	return clientID{network: network}
}

// rateLimiter limits the rate of one kind of work for each client and, unless total is nil, for all together.
type rateLimiter struct {
	// unit is the plural noun of what is counted.
	unit        string
	clientLimit rateLimit

	mutex   sync.Mutex // protects clients, and makes a charge of two buckets atomic
	total   *rate.Limiter
	clients *simplelru.LRU[clientID, *rate.Limiter]
}

func newRateLimiter(unit string, clientLimit rateLimit, total *rate.Limiter) *rateLimiter {
	clients, _ := simplelru.NewLRU[clientID, *rate.Limiter](maxTrackedClientCount, nil) // The size is positive.
	return &rateLimiter{unit: unit, clientLimit: clientLimit, total: total, clients: clients}
}

// chargeClient takes count from the buckets of client and of all clients, or from neither.
func (l *rateLimiter) chargeClient(client clientID, count int, now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own, isKnown := l.clients.Get(client)
	if !isKnown {
		own = l.clientLimit.newBucket()
		l.clients.Add(client, own)
	}
	buckets := []*rate.Limiter{own}
	if l.total != nil {
		buckets = append(buckets, l.total)
	}
	var delaySeconds float64
	for _, bucket := range buckets {
		if shortfall := float64(count) - bucket.TokensAt(now); shortfall > 0 {
			// A check without a token is first refused for one key, and may need more.
			delaySeconds = max(delaySeconds, (shortfall+1)/max(float64(bucket.Limit()), 1))
		}
	}
	if delaySeconds > 0 {
		return newDelayedError(schema.CodeBusy, time.Duration(delaySeconds*float64(time.Second)), "%s", l.describeLimit())
	}
	for _, bucket := range buckets {
		bucket.AllowN(now, count)
	}
	return nil
}

// refundClient reverses a successful chargeClient.
func (l *rateLimiter) refundClient(client clientID, count int, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own, _ := l.clients.Peek(client)
	for _, bucket := range []*rate.Limiter{own, l.total} {
		if bucket != nil {
			bucket.AllowN(now, -count)
		}
	}
}

func (l *rateLimiter) describeLimit() string {
	text := fmt.Sprintf("%s are limited to %d per second for each client", l.unit, l.clientLimit.perSecond)
	if l.total != nil {
		text += fmt.Sprintf(", and %.0f for all", l.total.Limit())
	}
	return text
}

// chargeRequest takes count from limiter for the sender of the authorized request r, unless that is the operator.
func (g *Gateway) chargeRequest(r *http.Request, limiter *rateLimiter, count int) error {
	switch sender := g.access.identifySender(r); {
	case sender.token != nil:
		return limiter.chargeClient(clientID{tokenName: sender.token.Name}, count, time.Now())
	case sender.isAnonymous:
		return limiter.chargeClient(identifyByAddress(getClientAddress(r)), count, time.Now())
	}
	return nil
}
