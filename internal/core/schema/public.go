package schema

import (
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
)

// MaxAnonymousCheckCount is the most keys of a CheckRequest that lacks a required token.
const MaxAnonymousCheckCount = 32

// WriteResponse is the response to the upload of a record.
type WriteResponse struct {
	api.WriteResult
	// Receipt is nil unless the request has "?receipt=true".
	Receipt *receipt.Document `json:"receipt,omitempty"`
}
