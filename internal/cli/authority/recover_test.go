package authority

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// openForRecovery returns an authority with 8 founders and 5 later members, and a table and reports of all of them.
func openForRecovery(t *testing.T) (authority *Authority, members []api.Member, reports []api.ProcessReport) {
	directory, _ := createNetwork(t)
	for index := range 5 {
		if _, err := admitKey(t, directory, Applicant{PublicKey: derivePublicKey(20 + index)}, nil); err != nil {
			t.Fatal(err)
		}
	}
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = authority.Close() })
	for _, certificate := range authority.ledger.Certificates {
		members = append(members, api.Member{Position: certificate.Position, PublicKey: certificate.PublicKey, Certificate: certificate, State: identity.StateJoining})
		reports = append(reports, api.ProcessReport{Position: certificate.Position, ProcessID: 1, MayFound: true, WaitsForUnlisted: true})
	}
	return authority, members, reports
}

func TestRecoverRefusals(t *testing.T) {
	for _, testCase := range []struct {
		name                                                 string
		silentCount, leasedCount, unfitCount, forgottenCount int
		options                                              RecoveryOptions
		expected                                             error
	}{
		{name: "4 silent members", silentCount: 4},
		{name: "5 silent members", silentCount: 5, expected: ErrTooManySilent},
		{name: "6 stopped members", silentCount: 6, options: RecoveryOptions{AssumesStopped: true}},
		{name: "6 founders", silentCount: 6, unfitCount: 1, options: RecoveryOptions{AssumesStopped: true}, expected: ErrTooFewRunning},
		{name: "6 members that may not found", unfitCount: 6},
		{name: "4 leases", leasedCount: 4},
		{name: "5 leases", leasedCount: 5, expected: ErrLeasesHeld},
		{name: "an old ledger", forgottenCount: 1, expected: ErrOutdatedLedger},
		{name: "forced", leasedCount: 13, forgottenCount: 5, options: RecoveryOptions{IsForced: true}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			authority, members, reports := openForRecovery(t)
			for index := range reports {
				reports[index].HasLease, reports[index].MayFound = index < testCase.leasedCount, index >= testCase.unfitCount
			}
			authority.ledger.Certificates = authority.ledger.Certificates[:len(members)-testCase.forgottenCount]
			for range 2 {
				plan, _, err := authority.Recover(members, reports[:len(reports)-testCase.silentCount], testCase.options)
				if !errors.Is(err, testCase.expected) {
					t.Fatalf("Recover returned %v, expected %v", err, testCase.expected)
				}
				otherCount := testCase.silentCount + testCase.unfitCount
				if err == nil && (len(plan.Body.Others) != otherCount || len(plan.Body.Founders) != len(members)-otherCount) {
					t.Errorf("the plan has %d founders and %d others, expected %d others of %d", len(plan.Body.Founders), len(plan.Body.Others), otherCount, len(members))
				}
			}
		})
	}
}

func TestRecoverRefusesAQuorumThatTakesTheLedgerForComplete(t *testing.T) {
	for _, testCase := range []struct {
		outdatedCount int
		options       RecoveryOptions
		expected      error
	}{
		{4, RecoveryOptions{}, nil},
		{5, RecoveryOptions{}, ErrOutdatedNodes},
		{5, RecoveryOptions{IsForced: true}, ErrOutdatedNodes},
		{13, RecoveryOptions{AssumesCurrentLedger: true}, nil},
	} {
		authority, members, reports := openForRecovery(t)
		for index := range testCase.outdatedCount {
			reports[index].WaitsForUnlisted = false
		}
		if _, _, err := authority.Recover(members, reports, testCase.options); !errors.Is(err, testCase.expected) {
			t.Errorf("with %d outdated members and %+v, Recover returned %v, expected %v", testCase.outdatedCount, testCase.options, err, testCase.expected)
		}
	}
}

func TestRecoverComparesTheLedgerWithNetworkLogs(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	authority.AddLoggedMembers([]placement.Position{members[0].Position})
	if _, _, err := authority.Recover(members, reports, RecoveryOptions{}); err != nil {
		t.Errorf("with a logged member of the ledger, Recover returned %v", err)
	}
	authority.AddLoggedMembers([]placement.Position{{1, 2, 3}})
	if _, _, err := authority.Recover(members, reports, RecoveryOptions{}); !errors.Is(err, ErrOutdatedLedger) {
		t.Errorf("with an unknown logged member, Recover returned %v, expected %v", err, ErrOutdatedLedger)
	}
}

func TestRecoverNeverReusesAGeneration(t *testing.T) {
	authority, members, reports := openForRecovery(t)
	recoverGeneration := func() identity.Generation {
		plan, _, err := authority.Recover(members, reports, RecoveryOptions{})
		if err != nil {
			t.Fatal(err)
		}
		return plan.Generation
	}
	now := identity.Generation(time.Now().Unix())
	if actual := recoverGeneration(); actual < now {
		t.Errorf("without any snapshot, the generation is %d, expected at least the Unix time %d", actual, now)
	}
	reports[0].SnapshotHeader, _ = identity.SignSnapshot(authority.key, now+100_000, &identity.SnapshotBody{})
	reports[1].SnapshotHeader, _ = identity.SignSnapshot(identity.GenerateKey(), now+200_000, &identity.SnapshotBody{})
	if actual := recoverGeneration(); actual != now+100_001 {
		t.Errorf("after a member's generation %d and a forged one, the generation is %d", now+100_000, actual)
	}
	reports[0].SnapshotHeader = nil
	if actual := recoverGeneration(); actual != now+100_002 {
		t.Errorf("after the directory's generation %d, the generation is %d", now+100_001, actual)
	}
}
