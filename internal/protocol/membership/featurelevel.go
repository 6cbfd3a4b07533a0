package membership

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

// featureGate compares builds with the network's feature level.
//
// A node that is too old takes part in membership as one with a failed disk does: it gets no lease, its panel evicts it,
// and it does not return. Its grantors apply the level too, so it cannot vote before it has learned of it.
type featureGate struct {
	StatementSource
	// maxLevel is that of the local build.
	maxLevel identity.FeatureLevel
}

func newFeatureGate(config Config) featureGate {
	gate := featureGate{StatementSource: config.Statements, maxLevel: max(config.MaxFeatureLevel, identity.BaseFeatureLevel)}
	if gate.StatementSource == nil {
		gate.StatementSource = noStatements{}
	}
	return gate
}

// allowsBuild reports whether a build that supports the levels up to maxLevel may hold a lease.
func (g featureGate) allowsBuild(maxLevel identity.FeatureLevel) bool {
	return max(maxLevel, identity.BaseFeatureLevel) >= g.GetSet().GetFeatureLevel()
}

func (g featureGate) isOutdated() bool { return !g.allowsBuild(g.maxLevel) }
