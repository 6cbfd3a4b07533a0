package authority

import (
	"errors"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

// selectLatestSnapshot returns the snapshot that applies in the latest generation of statements, or a zero one.
func selectLatestSnapshot(statements *identity.StatementSet) *retirement.Snapshot {
	var generation identity.Generation
	for _, statement := range statements.List(identity.KindSnapshot) {
		generation = max(generation, identity.ExtractGeneration(statement.Sequence))
	}
	return retirement.SelectSnapshot(statements, generation)
}

// verifyStatements returns the set of a gateway's statements.
func (a *Authority) verifyStatements(statements []identity.Statement) (*identity.StatementSet, error) {
	for index := range statements {
		if err := statements[index].Verify(a.network.Authority); err != nil {
			return nil, err
		}
	}
	return identity.NewStatementSet(statements), nil
}

// SignSnapshot signs a gateway's draft, if it follows the latest snapshot among that gateway's statements.
func (a *Authority) SignSnapshot(draft api.SnapshotDraft, statements []identity.Statement) (identity.Statement, error) {
	set, err := a.verifyStatements(statements)
	if err != nil {
		return identity.Statement{}, err
	}
	snapshot, err := retirement.ParseSnapshot(draft.Floor, draft.Body)
	if err != nil {
		return identity.Statement{}, err
	}
	// A floor of a generation that never began would supersede every later snapshot.
	var header identity.SnapshotHeader
	if len(draft.GenerationHeader) > 0 {
		if header, err = identity.ParseSnapshotHeader(draft.GenerationHeader, a.network.Authority); err != nil {
			return identity.Statement{}, err
		}
	}
	generation := header.Generation
	latest := retirement.SelectSnapshot(set, generation)
	isNextFloor := draft.Floor == max(latest.Floor, generation.GetFounderIncarnation())+identity.EraLength
	if !isNextFloor || snapshot.Previous.Floor != latest.Floor || latest.Floor != 0 && snapshot.Previous.Marker != latest.Marker {
		return identity.Statement{}, fmt.Errorf("the gateway's draft has floor %d, and does not follow the latest snapshot, with floor %d; "+
			"repeat the command", draft.Floor, latest.Floor)
	}
	return retirement.Draft{Floor: draft.Floor, Body: draft.Body}.Sign(identity.NewRootIssuer(a.key)), nil
}

// AcceptLoss signs and saves the statement that the members which the latest snapshot among statements has retired have no copies in keys.
func (a *Authority) AcceptLoss(keys record.RangeSet, statements []identity.Statement, now time.Time) (identity.Statement, error) {
	set, err := a.verifyStatements(statements)
	if err != nil {
		return identity.Statement{}, err
	}
	previous := selectLatestSnapshot(set).Previous
	if previous.Floor == 0 {
		return identity.Statement{}, errors.New("no member is retired; \"fenwick revoke --accept-loss\" declares an evicted member lost")
	}
	statement := retirement.AcceptedLoss{Marker: previous.Marker, Keys: keys}.Sign(a.key, set.Merge(a.network.Statements), now.Unix())
	return statement, a.SaveStatements(statement)
}
