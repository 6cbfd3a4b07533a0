package gateway

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestCheckLimiter(t *testing.T) {
	limiter, startTime := newRateLimiters().anonymousChecks, time.Now()
	for _, step := range []struct {
		address  string
		elapsed  time.Duration
		keyCount int
		// expectedSeconds is the Retry-After, or zero for no refusal.
		expectedSeconds int
	}{
		{"2001:db8::1", 0, 128, 0}, {"2001:db8::2", 0, 32, 5}, {"2001:db8:1::1", 0, 128, 0},
		{"192.0.2.1", 0, 128, 0}, {"192.0.2.2", 0, 128, 0}, {"192.0.2.3", 0, 1, 1},
		{"192.0.2.3", 4 * time.Second, 128, 0}, {"2001:db8::2", 5 * time.Second, 32, 0},
	} {
		err := limiter.chargeClient(identifyByAddress(netip.MustParseAddr(step.address)), step.keyCount, startTime.Add(step.elapsed))
		if (err == nil) != (step.expectedSeconds == 0) || err != nil && getRetrySeconds(err) != step.expectedSeconds {
			t.Errorf("chargeClient() = %v with Retry-After %d for %+v", err, getRetrySeconds(err), step)
		}
	}
}

func TestRoutesLimitTheRateOfEachClient(t *testing.T) {
	node := fakenode.New()
	key := node.Store(nil, 7)
	root := cid.NewCidV1(cid.Raw, must(multihash.Encode(key[:], multihash.SHA2_256)))
	// A bucket that never refills makes the result independent of the time that the test takes.
	newLimiter := func(burst int) *rateLimiter { return newRateLimiter("keys", rateLimit{0, burst}, nil) }
	for route, testCase := range map[string]struct {
		body     []byte
		limiters rateLimiters
		status   int
	}{
		"POST /v1/batch": {append(encodeFrame(nil), encodeFrame(nil)...), rateLimiters{keys: newLimiter(3)}, 200},
		"GET /v1/batch?keys=" + key.String() + "," + key.String(): {nil, rateLimiters{keys: newLimiter(3)}, 200},
		"POST /v1/confirm":                           {encodeKeys(key, key), rateLimiters{keys: newLimiter(3)}, 200},
		"POST /v1/check":                             {encodeKeys(key, key), rateLimiters{keys: newLimiter(3)}, 200},
		"POST /v1/receipts":                          {encodeKeys(key, key), rateLimiters{receipts: newLimiter(3)}, 200},
		"POST /v1/records?receipt=true":              {nil, rateLimiters{receipts: newLimiter(1)}, 201},
		"GET /ipfs/" + root.String() + "?format=car": {nil, rateLimiters{cars: newLimiter(1)}, 200},
	} {
		f := newPublicFixture(t, node, "")
		f.limiters = testCase.limiters
		method, path, _ := strings.Cut(route, " ")
		clients := [][]string{{"Authorization", f.authorization}, {"Authorization", "Bearer " + must(f.directory.CreateToken("other", 1000, 0, time.Now()))}}
		if method == "GET" {
			clients = append(clients, []string{"X-Forwarded-For", "192.0.2.1"}, []string{"X-Forwarded-For", "192.0.2.2"})
		}
		for _, headers := range clients {
			expectStatus(t, f.Gateway, newRequest(method, path, testCase.body, headers...), testCase.status)
			writeCount := node.GetWriteCount()
			refusal := expectStatus(t, f.Gateway, newRequest(method, path, testCase.body, headers...), 429)
			if refusal.Header().Get("Retry-After") == "" || node.GetWriteCount() != writeCount {
				t.Errorf("%s: a refusal has the headers %v and caused %d writes, expected Retry-After and none", route, refusal.Header(), node.GetWriteCount()-writeCount)
			}
		}
		for range 2 {
			expectStatus(t, f.Gateway, newRequest(method, path, testCase.body, "Authorization", "Bearer admin"), testCase.status)
		}
	}
}
