package gateway

import (
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestQuotaReportsTheRemainingBytes(t *testing.T) {
	f := newPublicFixture(t, fakenode.New(), "")
	expectRemaining := func(authorization, expected string) {
		t.Helper()
		body := expectStatus(t, f.Gateway, newRequest("GET", "/v1/quota", nil, "Authorization", authorization), 200).Body.String()
		if strings.TrimSpace(body) != `{"remaining_bytes":`+expected+"}" {
			t.Errorf("the quota is %s, expected %s remaining bytes", body, expected)
		}
	}
	expectRemaining(f.authorization, "1000")
	f.expectPost(t, "/v1/records", make([]byte, 300), 201)
	expectRemaining(f.authorization, "700")
	expectRemaining("Bearer admin", "null")
	expectStatus(t, f.Gateway, newRequest("GET", "/v1/quota", nil, "Authorization", "Bearer wrong"), 401)
}
