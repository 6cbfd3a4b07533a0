// Package featuregate compares builds with the feature level in the authority's statements.
//
// A node that is too old takes part in membership as one with a failed disk does: it gets no lease, its panel evicts it,
// and it does not return. Its grantors apply the level too, so it cannot vote before it has learned of it.
package featuregate

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// StatementSource is the subset of statements.Service that heartbeats use. Only FetchUrgently blocks.
type StatementSource interface {
	GetSet() *identity.StatementSet
	NoteDigest(peer *identity.Member, digest identity.StatementID)
	StartFetch(peer *identity.Member)
	FetchUrgently(peer *identity.Member) error
}

// noStatements is the default StatementSource.
type noStatements struct{}

func (noStatements) GetSet() *identity.StatementSet                    { return identity.NewStatementSet(nil) }
func (noStatements) StartFetch(*identity.Member)                       {}
func (noStatements) FetchUrgently(*identity.Member) error              { return nil }
func (noStatements) NoteDigest(*identity.Member, identity.StatementID) {}

// Gate has the statements and the level of the local build.
type Gate struct {
	StatementSource
	// MaxLevel is that of the local build.
	MaxLevel identity.FeatureLevel
}

// New returns the Gate of a build that supports the levels up to maxLevel. statements may be nil.
func New(statements StatementSource, maxLevel identity.FeatureLevel) Gate {
	gate := Gate{StatementSource: statements, MaxLevel: max(maxLevel, identity.BaseFeatureLevel)}
	if gate.StatementSource == nil {
		gate.StatementSource = noStatements{}
	}
	return gate
}

// AllowsBuild reports whether a build that supports the levels up to maxLevel may hold a lease.
func (g Gate) AllowsBuild(maxLevel identity.FeatureLevel) bool {
	return max(maxLevel, identity.BaseFeatureLevel) >= g.GetSet().GetFeatureLevel()
}

// IsOutdated reports whether the local build may not.
func (g Gate) IsOutdated() bool { return !g.AllowsBuild(g.MaxLevel) }
