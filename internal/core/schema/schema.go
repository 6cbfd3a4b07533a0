// Package schema defines the JSON documents that the gateway and its client share, other than those of package api.
package schema

import (
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Code identifies the cause of an error. Unlike an HTTP status, it cannot come from a proxy or a wrong URL.
type Code string

// The error codes.
const (
	CodeBadRequest           Code = "bad_request"
	CodeHashMismatch         Code = "hash_mismatch"
	CodeUnauthorized         Code = "unauthorized"
	CodeForbidden            Code = "forbidden"
	CodeNotFound             Code = "not_found"
	CodeUploadTimeout        Code = "upload_timeout"
	CodeRefused              Code = "refused"
	CodePreconditionFailed   Code = "precondition_failed"
	CodeRangeNotSatisfiable  Code = "range_not_satisfiable"
	CodeTooLarge             Code = "too_large"
	CodeUnsupportedMediaType Code = "unsupported_media_type"
	CodeBusy                 Code = "busy"
	CodeQuotaExceeded        Code = "quota_exceeded"
	CodeWithheld             Code = "withheld"
	CodeInternal             Code = "internal"
	CodeUnavailable          Code = "unavailable"
	CodeGroupFull            Code = "group_full"
)

// Error is the body of an error response.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"error"`
	// Hint, if set, names a likely mistake of the client.
	Hint string `json:"hint,omitempty"`
	// AwaitedMembers are the members of the record's close group that gave no receipt or vote.
	AwaitedMembers []placement.Position `json:"awaited_members,omitempty"`
}

// DepartureTimeoutHeader has the network's departure timeout in whole seconds, rounded up. Every response has it.
const DepartureTimeoutHeader = "Fenwick-Departure-Timeout"

// MemberList is the response of GET /v1/members.
type MemberList struct {
	Members []api.Member `json:"members"`
	// Next is the "start" of the following page. It is nil unless the request's "limit" has left members out.
	Next *placement.Position `json:"next,omitempty"`
}

// CheckRequest is the body of POST /v1/check and POST /v1/receipts.
type CheckRequest struct {
	Keys []record.Key `json:"keys"`
}

// CheckResponse has one result per key of a CheckRequest, in order.
type CheckResponse struct {
	Results []api.CopyCheck `json:"results"`
}

// DataDirectory is the response of GET /v1/local/directory.
type DataDirectory struct {
	Path string `json:"path"`
}
