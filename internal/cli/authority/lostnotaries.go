package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// saveLostNotaries keeps the countersignatures of each unrevoked notary that one of revocations declares lost, if the last recovery
// has listed it. A recovery needs that declaration for every former member, which would otherwise end the notarization of all old receipts.
func (a *Authority) saveLostNotaries(revocations []identity.Member) error {
	countersigners := identity.ListCountersigners(a.network)
	lost := slices.DeleteFunc(slices.Clone(revocations), func(revocation identity.Member) bool {
		return revocation.GetRevocationKind() != identity.RevocationLost || !slices.Contains(countersigners, revocation.Certificate.PublicKey)
	})
	if len(lost) == 0 {
		return nil
	}
	path := filepath.Join(a.directory, snapshotFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	recovery, err := identity.ParseSnapshot(content, a.network.Authority)
	if err != nil {
		return fmt.Errorf("%s; restore that file, or remove it and so end the countersignatures of %d notaries: %w", path, len(lost), err)
	}
	var statements []identity.Statement
	for _, revocation := range lost {
		if slices.Contains(recovery.Others, revocation.Position()) {
			statements = append(statements, identity.NewRootIssuer(a.key).SignStatement(identity.KindLostNotary, revocation.Certificate.PublicKey, 0, nil))
		}
	}
	return a.SaveStatements(statements...)
}

// ListLostNotaries returns the statement of each notary among revocations whose countersignatures still count.
func (a *Authority) ListLostNotaries(revocations []identity.Member) []identity.Statement {
	countersigners := identity.ListCountersigners(a.network)
	return slices.DeleteFunc(a.GetStatements().List(identity.KindLostNotary), func(statement identity.Statement) bool {
		hasSubject := func(revocation identity.Member) bool { return revocation.Certificate.PublicKey == statement.Subject }
		return !slices.Contains(countersigners, statement.Subject) || !slices.ContainsFunc(revocations, hasSubject)
	})
}
