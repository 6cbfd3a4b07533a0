package api

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// AllowanceError refuses a new record that does not fit into the node's upload allowance.
type AllowanceError struct {
	AllowanceBytes, UploadedBytes, ChargeBytes int64
	// IsAnnounced reports that the node's panel has found it over the allowance, whatever its own count.
	IsAnnounced bool
	RetryDelay  time.Duration
}

func (e *AllowanceError) Error() string {
	allowance := humanize.Bytes(uint64(e.AllowanceBytes))
	switch delay := e.RetryDelay.Round(time.Second); {
	case e.IsAnnounced:
		return fmt.Sprintf("the network has found this node over its upload allowance of %s a day, and refuses its new records for %v",
			allowance, delay)
	case e.ChargeBytes > e.AllowanceBytes:
		return fmt.Sprintf("a record of %d bytes exceeds this node's whole upload allowance of %s a day", e.ChargeBytes, allowance)
	default:
		return fmt.Sprintf("this node has used %s of its upload allowance of %s a day; a new record of %d bytes fits in %v",
			humanize.Bytes(uint64(e.UploadedBytes)), allowance, e.ChargeBytes, delay)
	}
}

// Uploads describes the uploads of a network in the last 24 scaled hours.
type Uploads struct {
	// UploadedBytes is the sum of the members' own counts.
	UploadedBytes int64 `json:"uploaded_bytes"`
	// FullInSeconds is the time until uploads fail for lack of space at that rate. It is nil without uploads.
	FullInSeconds *int64 `json:"full_in_seconds"`
	// TopUploaders has the members that are over their allowances, and then those with the highest counts.
	TopUploaders []Uploader `json:"top_uploaders"`
}

// Uploader is one member in Uploads.
type Uploader struct {
	Position      placement.Position `json:"position"`
	Domain        string             `json:"domain"`
	UploadedBytes int64              `json:"uploaded_bytes"`
	// AllowanceBytes is zero for no limit.
	AllowanceBytes int64 `json:"upload_allowance_bytes"`
	// IsOverAllowance is the announcement of the member's panel. UploadedBytes is then not to be trusted.
	IsOverAllowance bool `json:"over_allowance"`
}
