package wire

import (
	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	// maxUnlimitedHeaderBytes exceeds the largest heartbeat, so that LimitDecoding refuses none.
	maxUnlimitedHeaderBytes = 64 << 10
	// decodeBudgetBytes bounds the decoded headers of the methods that are open to unknown peers.
	decodeBudgetBytes = 128 << 20
)

// LimitDecoding returns a handler that replies StatusBusy while the large requests of open methods in handler could fill a budget once decoded.
// Anyone can send those, and the transport bounds only their encoded bytes.
func LimitDecoding(handler transport.Handler) transport.Handler {
	budget := semaphore.NewWeighted(decodeBudgetBytes)
	return func(sender identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
		if len(request.Header) > maxUnlimitedHeaderBytes && Method(request.Kind) <= MethodCompareMembers {
			byteCount := int64(codec.MaxExpansionFactor * len(request.Header))
			if !budget.TryAcquire(byteCount) {
				return StatusBusy.NewReply()
			}
			defer budget.Release(byteCount)
		}
		return handler(sender, class, request)
	}
}
