package gateway

import (
	"net/http"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// serveQuota lets a client refuse a file of many records before its first ones use up the token's quota.
func (g *Gateway) serveQuota(w http.ResponseWriter, r *http.Request) error {
	sender, err := g.access.identifyWriter(r)
	if err != nil {
		return err
	}
	var response schema.QuotaResponse
	if sender.token != nil && sender.token.QuotaBytes > 0 {
		var remainingBytes int64 // The call can outlive this function.
		err := g.uploadCalls.RunCall(func() (err error) {
			remainingBytes, err = g.access.tokens.ReadRemainingBytes(*sender.token, time.Now())
			return err
		}, nil)
		if err != nil {
			return err
		}
		response.RemainingBytes = &remainingBytes
	}
	return writeJSON(w, http.StatusOK, response)
}
