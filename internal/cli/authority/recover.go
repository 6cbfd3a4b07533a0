package authority

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// snapshotFile has the last snapshot that the authority has signed.
const snapshotFile = "snapshot"

// Recover returns the plan and the encoded snapshot of a new generation. members is a gateway's table, and reports is from
// those that have answered the gateway. After a refusal, the plan still has Silent.
func (a *Authority) Recover(members []api.Member, reports []api.ProcessReport, options RecoveryOptions) (plan RecoveryPlan, snapshot []byte, err error) {
	// The import would hide this from a repetition of the command.
	if err := a.checkLedger(members, reports); err != nil && !options.IsForced {
		return plan, nil, err
	} else if err != nil {
		options.AssumesCurrentLedger = false
	}
	if _, err := a.ImportMembers(members); err != nil {
		return plan, nil, err
	}
	path := filepath.Join(a.directory, snapshotFile)
	last, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return plan, nil, err
	}
	certificates, err := a.listCertificates()
	if err != nil {
		return plan, nil, err
	}
	plan, err = PlanRecovery(RecoveryInput{
		RecoveryOptions: options, Network: a.network, Certificates: certificates,
		Members: members, Reports: reports, Logged: a.loggedPositions, LastSnapshot: last, Now: time.Now(),
	})
	if err != nil {
		return plan, nil, err
	}
	if snapshot, err = plan.Sign(a.key); err != nil {
		return plan, nil, err
	}
	return plan, snapshot, errors.Join(textfile.Write(path, snapshot, 0o644), a.saveFounderContacts(plan.Body.Founders))
}

// saveFounderContacts replaces the contacts from a lost table, which has the first founders as active.
func (a *Authority) saveFounderContacts(founders []identity.SnapshotFounder) error {
	members := make([]api.Member, len(founders))
	for index := range founders {
		record := &founders[index].Record
		members[index] = api.Member{State: record.State, PublicKey: record.Certificate.PublicKey, Addresses: record.Addresses}
	}
	updated := a.ledger
	updated.Contacts = drawContacts(members)
	return a.saveLedger(updated)
}
