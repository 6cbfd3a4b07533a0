package retirement

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// SelectSnapshot returns the snapshot in set that applies to generation, or a zero one. Signers need no agreement:
// the highest floor wins, and then the highest signature. A revoked registrar's snapshot has already made nodes drop tombstones,
// so it counts until another signer has prepared one after the revocation.
func SelectSnapshot(set *identity.StatementSet, generation identity.Generation) *Snapshot {
	statements := set.List(identity.KindSnapshot)
	slices.SortFunc(statements, func(a, b identity.Statement) int {
		return cmp.Or(cmp.Compare(b.Sequence, a.Sequence), bytes.Compare(b.Signature[:], a.Signature[:]))
	})
	var ofRevoked []*Snapshot
	var revokedAt []int64
	trusted := &Snapshot{}
	for _, statement := range statements {
		snapshot, err := ParseSnapshot(statement.Sequence, statement.Body)
		if err != nil || identity.ExtractGeneration(snapshot.Floor) != generation {
			continue
		}
		revocation := set.Find(identity.KindRegistrarRevocation, statement.Subject)
		if revocation == nil {
			trusted = snapshot
			break
		}
		ofRevoked, revokedAt = append(ofRevoked, snapshot), append(revokedAt, revocation.GetRevocationTime())
	}
	for index, snapshot := range ofRevoked {
		if trusted.PreparedAt.Unix() < revokedAt[index] {
			return snapshot
		}
	}
	return trusted
}

// AcceptedLoss is the authority's declaration that the tenures of Marker have no copies that count in Keys.
type AcceptedLoss struct {
	_      struct{} `cbor:",toarray"`
	Marker Tenure
	Keys   record.RangeSet
}

// FindAcceptedLoss returns the keys in which set accepts the loss of the tenures of marker.
func FindAcceptedLoss(set *identity.StatementSet, marker Tenure) record.RangeSet {
	var accepted AcceptedLoss
	statement := set.Find(identity.KindAcceptedLoss, identity.PublicKey{})
	if statement == nil || codec.Decode(statement.Body, &accepted) != nil || accepted.Marker != marker || !accepted.Keys.IsValid() {
		return nil
	}
	return accepted.Keys
}

// Sign returns the statement of l and of the keys that set accepts for the same marker. It supersedes that of set.
func (l AcceptedLoss) Sign(authority identity.PrivateKey, set *identity.StatementSet, nowUnix int64) identity.Statement {
	sequence := uint64(nowUnix)
	if previous := set.Find(identity.KindAcceptedLoss, identity.PublicKey{}); previous != nil {
		sequence = max(sequence, previous.Sequence+1)
	}
	l.Keys = FindAcceptedLoss(set, l.Marker).Add(l.Keys...)
	return identity.NewRootIssuer(authority).SignStatement(identity.KindAcceptedLoss, identity.PublicKey{}, sequence, codec.Encode(&l))
}
