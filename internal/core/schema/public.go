package schema

import (
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
)

// MaxAnonymousCheckCount is the most keys of a CheckRequest that lacks a required token.
const MaxAnonymousCheckCount = 32

// WithheldHeader marks a response that lacks the members' addresses, because the request has no token of the operator.
const WithheldHeader = "Fenwick-Withheld"

// WriteResponse is the response to the upload of a record.
type WriteResponse struct {
	api.WriteResult
	// Receipt is nil unless the request has "?receipt=true".
	Receipt *receipt.Document `json:"receipt,omitempty"`
}

// QuotaResponse describes the quota of the request's token.
type QuotaResponse struct {
	// RemainingBytes is nil if the token has no quota.
	RemainingBytes *int64 `json:"remaining_bytes"`
}
