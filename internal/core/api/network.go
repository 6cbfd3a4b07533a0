package api

import (
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// Errors of a Network.
var (
	// ErrMemberUnavailable reports a member that did not answer. The caller may retry.
	ErrMemberUnavailable = errors.New("member unavailable")
	ErrNoLogFile         = errors.New("prune log has no such file")
)

// Network is what a node can learn about or do for the whole network. Its methods are safe for concurrent use, and each returns within 30 seconds.
type Network interface {
	// SurveyNetwork costs one request to every member.
	SurveyNetwork() NetworkStatus
	// ListStatements returns the authority's statements that the node has. The caller must not modify them.
	ListStatements() []identity.Statement
	// PublishStatements verifies and spreads statements, and returns nil once this node and another member have saved them.
	PublishStatements(statements []identity.Statement) error
	// PrepareSnapshot continues the check for the next membership snapshot, or returns ErrRefused.
	PrepareSnapshot() (SnapshotDraft, error)
	// CreateInvitation returns ErrRefused unless the node is a registrar that may admit another node.
	CreateInvitation(lifetime time.Duration, grant identity.Grant) (Invitation, error)
	ListPruneLog(address PruneLogAddress) (PruneLogListing, error)
	// ReadPruneLog returns the next bytes from offset in the file name, and none at its end.
	ReadPruneLog(address PruneLogAddress, name string, offset int64) ([]byte, error)
}
