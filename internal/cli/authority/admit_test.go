package authority

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestFixedPositionAddsNoRing(t *testing.T) {
	directory, network := createNetwork(t)
	for index := range 8 {
		position, capacityBytes := placement.Position{byte(index * 32), 1}, int64(standardBytes/32*(1+index%2))
		admission := mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(20 + index), Position: &position, CapacityBytes: capacityBytes}, nil)
		prefixes, expected := admission.RingPrefixes, network.CountAffordableRings(capacityBytes)
		if actual := prefixes.CountAssigned(); actual != expected || !prefixes.HasRing(placement.FindRingIndex(record.Key(position), network.GetRingCount())) {
			t.Errorf("position %s is on %d rings, expected %d with its own among them", position, actual, expected)
		}
	}
}

func TestAdmittedKeyGetsNoOtherCapacity(t *testing.T) {
	directory, _ := createNetwork(t)
	applicant := Applicant{PublicKey: derivePublicKey(20), CapacityBytes: standardBytes / 4}
	expected := mustAdmitKey(t, directory, applicant, nil).Certificate
	for _, applicant.CapacityBytes = range []int64{0, standardBytes / 4} {
		if actual := mustAdmitKey(t, directory, applicant, nil).Certificate; actual != expected {
			t.Errorf("capacity %d gave the certificate %+v, expected %+v", applicant.CapacityBytes, actual, expected)
		}
	}
	for _, applicant.CapacityBytes = range []int64{standardBytes / 8, standardBytes} {
		_, err := admitKey(t, directory, applicant, nil)
		requireError(t, err, "already admitted on 2 of 8 rings")
	}
}

func TestInterruptedAdmissionSavesNothing(t *testing.T) {
	directory, _ := createNetwork(t)
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = authority.Admit(ctx, []Applicant{{PublicKey: derivePublicKey(20)}})
	if !errors.Is(errors.Join(err, authority.Close()), context.Canceled) {
		t.Errorf("Admit() = %v, expected %v", err, context.Canceled)
	}
	// A saved certificate would conflict with this position.
	mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(20), Position: &placement.Position{1}}, nil)
}

func TestSerialsAscendAfterAClockStepOrARestore(t *testing.T) {
	directory, _ := createNetwork(t)
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	backup := authority.ledger
	admissions, err := authority.Admit(t.Context(), []Applicant{{PublicKey: derivePublicKey(20)}, {PublicKey: derivePublicKey(21)}})
	if err != nil {
		t.Fatal(err)
	}
	first, last := admissions[0].GetSerial(), admissions[1].GetSerial()
	afterClockStep := authority.chooseFirstTerms(time.Unix(0, 0)).Serial
	authority.ledger = backup
	if afterRestore := authority.chooseFirstTerms(time.Now()).Serial; first >= last || min(afterClockStep, afterRestore) <= last {
		t.Errorf("serials %d and %d are followed by %d after a clock step and %d after a restore", first, last, afterClockStep, afterRestore)
	}
}
