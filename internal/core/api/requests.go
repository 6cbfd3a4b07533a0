package api

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// QuorumError is the failure of a read or write that was sent to its close group.
type QuorumError struct {
	Err error
	// Members are those that gave no receipt, or neither the record nor an absent vote.
	Members []BlockingMember
}

func (e *QuorumError) Error() string { return e.Err.Error() }

// Unwrap returns Err.
func (e *QuorumError) Unwrap() error { return e.Err }

// ListAwaitedMembers returns the positions of the Members of the QuorumError in err, if there is one.
func ListAwaitedMembers(err error) (positions []placement.Position) {
	if failure, ok := errors.AsType[*QuorumError](err); ok {
		for _, member := range failure.Members {
			positions = append(positions, member.Position)
		}
	}
	return positions
}

// RequestOutcomes counts the clients' requests of one kind that ended in the last minute.
type RequestOutcomes struct {
	_            struct{} `cbor:",toarray"`
	SuccessCount int64    `json:"success_count"`
	FailureCount int64    `json:"failure_count"`
	// Members are those that caused the most failures, each with its latest reason.
	Members []BlockingMember `json:"members,omitempty"`
}

// RecentRequests is what the clients of a node, or of all nodes, got in the last minute.
type RecentRequests struct {
	_       struct{}        `cbor:",toarray"`
	Uploads RequestOutcomes `json:"uploads"`
	Reads   RequestOutcomes `json:"reads"`
}
