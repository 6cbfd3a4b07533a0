package identity

import (
	"cmp"
	"slices"
)

// FeatureLevel selects the behaviours that a network uses. The authority raises it once the members' builds support it.
type FeatureLevel uint64

const (
	// BaseFeatureLevel is that of a network whose authority has never raised it.
	BaseFeatureLevel FeatureLevel = 1
	// MaxFeatureLevel is the highest that this build supports.
	MaxFeatureLevel FeatureLevel = 1
)

// StatementSet has the latest statement of each kind and subject. It is immutable, and verifies no signature.
// Merging is commutative, so every order of delivery gives the same set.
type StatementSet struct {
	// statements is ascending by compareTopics.
	statements []Statement
	digest     StatementID
}

// NewStatementSet returns the set of the latest of statements, which the caller has verified.
func NewStatementSet(statements []Statement) *StatementSet {
	return (&StatementSet{}).Merge(statements)
}

// Merge returns the set of the latest among s and statements, which the caller has verified.
func (s *StatementSet) Merge(statements []Statement) *StatementSet {
	all := slices.Concat(s.statements, statements)
	slices.SortFunc(all, func(a, b Statement) int { return cmp.Or(compareTopics(&a, &b), compareVersions(&b, &a)) })
	merged := &StatementSet{statements: slices.CompactFunc(all, func(a, b Statement) bool { return compareTopics(&a, &b) == 0 })}
	for index := range merged.statements {
		merged.digest ^= merged.statements[index].GetID()
	}
	return merged
}

// GetDigest returns a value that differs between different sets. It is zero for an empty one.
func (s *StatementSet) GetDigest() StatementID { return s.digest }

// ListAll returns the statements in ascending order of kind and subject. The caller must not modify them.
func (s *StatementSet) ListAll() []Statement { return s.statements }

// List returns the statements of kind, in ascending order of subject.
func (s *StatementSet) List(kind StatementKind) []Statement {
	return slices.DeleteFunc(slices.Clone(s.statements), func(statement Statement) bool { return statement.Kind != kind })
}

// Find returns the statement of kind about subject, or nil.
func (s *StatementSet) Find(kind StatementKind, subject PublicKey) *Statement {
	index, found := slices.BinarySearchFunc(s.statements, Statement{Kind: kind, Subject: subject},
		func(a, b Statement) int { return compareTopics(&a, &b) })
	if !found {
		return nil
	}
	return &s.statements[index]
}

// Covers reports whether s has statement, or one that supersedes it.
func (s *StatementSet) Covers(statement *Statement) bool {
	known := s.Find(statement.Kind, statement.Subject)
	return known != nil && compareVersions(known, statement) >= 0
}

// GetFeatureLevel returns the network's feature level.
func (s *StatementSet) GetFeatureLevel() FeatureLevel {
	if statement := s.Find(KindFeatureLevel, PublicKey{}); statement != nil {
		return max(FeatureLevel(statement.Sequence), BaseFeatureLevel)
	}
	return BaseFeatureLevel
}

// IsDelegationRevoked reports whether the authority has revoked role of publicKey.
func (s *StatementSet) IsDelegationRevoked(role Role, publicKey PublicKey) bool {
	return s.Find(role.GetRevocationKind(), publicKey) != nil
}

// FindDelegation returns the latest delegation of role to publicKey, unless it is revoked. It may have expired.
func (s *StatementSet) FindDelegation(role Role, publicKey PublicKey) (Delegation, bool) {
	statement := s.Find(StatementKind(role), publicKey)
	if statement == nil || s.IsDelegationRevoked(role, publicKey) {
		return Delegation{}, false
	}
	var delegation Delegation
	err := delegation.UnmarshalBinary(append(statement.appendContent(nil), statement.Signature[:]...))
	return delegation, err == nil
}

// ListDelegations returns every result of FindDelegation for role, in ascending order of public key.
func (s *StatementSet) ListDelegations(role Role) (delegations []Delegation) {
	for _, statement := range s.List(StatementKind(role)) {
		if delegation, found := s.FindDelegation(role, statement.Subject); found {
			delegations = append(delegations, delegation)
		}
	}
	return delegations
}
