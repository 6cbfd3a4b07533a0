package api

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// SnapshotDraft is the next membership snapshot, and the state of the check that precedes it.
type SnapshotDraft struct {
	// IsFinished is false while the node has members left to ask. The other fields are then zero, except UncoveredRangeCount.
	IsFinished bool `json:"finished"`
	// UncoveredRangeCount ranges have too few checkpoints of the departures to retire. Uncovered has the first few.
	UncoveredRangeCount int             `json:"uncovered_range_count"`
	Uncovered           record.RangeSet `json:"uncovered,omitempty"`
	// Floor and Body are the sequence and the body of the statement to sign.
	Floor uint64                 `json:"floor,string"`
	Body  identity.StatementBody `json:"body,omitempty"`
	// GenerationHeader is as ProcessReport.SnapshotHeader, and proves the generation of Floor.
	GenerationHeader []byte `json:"generation_header,omitempty"`
	MemberCount      int    `json:"member_count"`
	RetiredCount     int    `json:"retired_count"`
}
