package wire

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// The methods that spread the authority's statements, with their request and reply headers.
const (
	// MethodFetchStatements is open to unknown peers, because statements authenticate themselves.
	MethodFetchStatements Method = iota + 96 // FetchStatements, FetchStatementsReply
	// MethodAnnounceStatements gets StatusOK once the receiver has fetched and saved the sender's statements.
	MethodAnnounceStatements // AnnounceStatements, none
)

// FetchStatements asks for the statements other than Known.
type FetchStatements struct {
	_     struct{} `cbor:",toarray"`
	Known []identity.StatementID
}

// FetchStatementsReply has as many of those statements as fit in a message.
type FetchStatementsReply struct {
	_          struct{} `cbor:",toarray"`
	Statements []identity.Statement
	HasMore    bool
}

// AnnounceStatements reports that the sender has learned of a statement.
type AnnounceStatements struct {
	_      struct{} `cbor:",toarray"`
	Digest identity.StatementID
}
