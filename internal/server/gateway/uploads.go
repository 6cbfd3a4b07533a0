package gateway

import (
	"errors"
	"net/http"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
)

// totalQuotaRetryDelay is the Retry-After of a quota without a period, which only the operator can raise.
const totalQuotaRetryDelay = 24 * time.Hour

// consumeUpload is consumeBody for records. An overloaded node refuses them before the client has sent them.
func (g *Gateway) consumeUpload(w http.ResponseWriter, r *http.Request, maxBytes int64, consume func(body []byte) error) error {
	if r.ContentLength <= maxBytes {
		if err := g.node.CheckAdmission(int(max(r.ContentLength, 0))); err != nil {
			discardBody(w, r)
			return err
		}
	}
	return g.consumeBody(w, r, maxBytes, consume)
}

// saveRecord stores item for the caller of r, under the rules of admitUpload.
func (g *Gateway) saveRecord(r *http.Request, item record.Record) (api.WriteResult, error) {
	reportResult, err := g.admitUpload(r, item.Key, len(item.Data))
	if err != nil {
		return api.WriteResult{}, err
	}
	result, err := g.node.WriteRecord(item)
	reportResult(err)
	return result, err
}

// admitUpload applies the denylist, the token's quota and the access log to one record of the authorized request r.
// Every route calls it before the node gets a record, and then reportResult once, with the error of the write.
func (g *Gateway) admitUpload(r *http.Request, key record.Key, size int) (reportResult func(error), err error) {
	token, denyErr := getCaller(r).token, g.node.checkKey(key)
	if token == nil && !g.accessLog.isLogged(nil) {
		return func(error) {}, denyErr
	}
	entry := accessEntry{Event: eventUpload, Address: getClientAddress(r).String(), Key: key, Size: size}
	if denyErr != nil {
		_ = g.uploadCalls.RunCall(func() error { return g.logUploadFailure(token, entry, eventRefused, denyErr) }, nil) // It is refused anyway.
		return nil, denyErr
	}
	refund := func() {}
	cancelUpload := func(cause error) error {
		refund()
		return g.logUploadFailure(token, entry, eventFailed, cause)
	}
	err = g.uploadCalls.RunCall(func() (err error) {
		if token != nil {
			if refund, err = g.access.tokens.ChargeUpload(*token, size, time.Now()); err != nil {
				return classifyChargeError(err)
			}
		}
		// The line precedes the write, so that no crash leaves a stored record without one.
		if err = g.accessLog.appendEntry(token, entry); err != nil {
			refund()
		}
		return err
	}, func() { _ = cancelUpload(errDiskOverdue) })
	if err == nil || classifyError(err) != schema.CodeQuotaExceeded {
		g.uploadFiles.setOutcome(err)
	}
	if err != nil {
		return nil, err
	}
	return func(writeErr error) {
		if writeErr != nil {
			_ = g.uploadCalls.RunRequiredCall(func() error { return cancelUpload(writeErr) }, nil) // The client gets writeErr.
		}
	}, nil
}

// logUploadFailure appends entry with event and the code of cause. It reports its own failure in the node's log.
func (g *Gateway) logUploadFailure(token *tokens.Token, entry accessEntry, event accessEvent, cause error) error {
	entry.Event, entry.Code = event, classifyError(cause)
	err := g.accessLog.appendEntry(token, entry)
	if err != nil {
		g.logger.Error("cannot log a failed upload", "key", entry.Key, "error", err)
	}
	return err
}

func classifyChargeError(err error) error {
	quotaErr, isQuota := errors.AsType[*tokens.QuotaError](err)
	if !isQuota {
		return err
	}
	delay := totalQuotaRetryDelay
	if resetTime, hasPeriod := quotaErr.GetResetTime(); hasPeriod {
		delay = time.Until(resetTime)
	}
	return newDelayedError(schema.CodeQuotaExceeded, delay, "%v", err)
}
