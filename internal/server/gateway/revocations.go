package gateway

import (
	"encoding/json"
	"net/http"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	// maxRevocationBytes holds 40,000 revocations in indented JSON.
	maxRevocationBytes = 32 << 20
	// minRevocationElementBytes is the length of a signature in hex, and maxRevocationElementBytes several times that of a revocation on 64 rings.
	minRevocationElementBytes = 2 * len(identity.Signature{})
	maxRevocationElementBytes = 16 << 10
)

// revocationElement is one element of a request. Its decoding takes memory in proportion to its JSON, because
// an error of UnmarshalJSON, unlike one of the library's own, ends the decoding of the list.
type revocationElement struct{ member identity.Member }

func (e *revocationElement) UnmarshalJSON(data []byte) error {
	if len(data) < minRevocationElementBytes || len(data) > maxRevocationElementBytes {
		return newError(schema.CodeBadRequest, "an element has %d bytes, expected a signed revocation of %d to %d", len(data), minRevocationElementBytes, maxRevocationElementBytes)
	}
	if err := json.Unmarshal(data, &e.member); err != nil {
		return err
	}
	if len(e.member.Addresses) > 0 || len(e.member.Reach) > 0 || len(e.member.Evictions) > 0 {
		return newError(schema.CodeBadRequest, "the record of %s has addresses, a reach or eviction votes, expected a revocation", e.member.Position())
	}
	return nil
}

func (g *Gateway) applyRevocations(w http.ResponseWriter, r *http.Request) error {
	return g.consumeBody(w, r, maxRevocationBytes, func(body []byte) error {
		g.revocationMutex.Lock()
		defer g.revocationMutex.Unlock()
		var elements []revocationElement
		if err := decodeJSON(body, &elements); err != nil {
			return err
		}
		revocations := make([]identity.Member, len(elements))
		for index := range elements {
			revocations[index] = elements[index].member
		}
		if err := g.node.ApplyRevocations(revocations); err != nil {
			return err
		}
		if err := g.node.ConfirmRevocations(revocations); err != nil {
			return err
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	})
}
