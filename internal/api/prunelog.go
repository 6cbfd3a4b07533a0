package api

import "github.com/fenwick-commons/fenwick/internal/placement"

// PruneLogListing describes one prune log.
type PruneLogListing struct {
	_     struct{}       `cbor:",toarray"`
	Files []PruneLogFile `json:"files"`
	// Kept has the logs of departed members that the log's node keeps.
	Kept []KeptLog `json:"kept,omitempty"`
	// MissingCount is the number of deletions that the node remembers and that its log no longer counts.
	MissingCount int64 `json:"missing_count,omitempty"`
	// ExpectedFiles, for a kept log, has the files that its pruner had when it left. A partial copy has less than that.
	ExpectedFiles []PruneLogFile `json:"expected_files,omitempty"`
}

// PruneLogFile is one file of a prune log. Size is in bytes.
type PruneLogFile struct {
	_    struct{} `cbor:",toarray"`
	Name string   `json:"name"`
	Size int64    `json:"size"`
}

// KeptLog identifies the copy of Pruner's log that a member received from Sender.
type KeptLog struct {
	_      struct{}           `cbor:",toarray"`
	Pruner placement.Position `json:"pruner"`
	Sender placement.Position `json:"sender"`
}

// PruneLogAddress locates a log in the network.
type PruneLogAddress struct {
	Member placement.Position
	// Kept is nil for the member's own log.
	Kept *KeptLog
}
