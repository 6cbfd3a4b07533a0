package logkeeper

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const testFileName = "0000000000-0000000000000007.log"

// startKeeper returns an active member's service on an empty disk.
func startKeeper(t *testing.T, capacityBytes int64, retention time.Duration) (*Service, *simsched.Scheduler) {
	scheduler, fs := simsched.New(1), memfs.New(1)
	t.Cleanup(scheduler.Close)
	account, err := quota.Open(fs, capacityBytes)
	if err != nil {
		t.Fatal(err)
	}
	view := &membership.View{Self: &identity.Member{State: identity.StateActive}}
	return Start(Config{
		Runtime: scheduler.NewProcess("keeper"), FS: fs, UnmonitoredFS: fs, Account: account, GetView: func() *membership.View { return view },
		Retention: retention, CapacityBytes: capacityBytes,
	}), scheduler
}

// getOfferID returns the ID of the copy that offer creates.
func getOfferID(offer *wire.OfferLog) record.Key {
	_, id := encodeManifest(offer)
	return id
}

func newOffer(pruner placement.Position, size int64) *wire.OfferLog {
	return &wire.OfferLog{Pruner: pruner, Files: []api.PruneLogFile{{Name: testFileName, Size: size}}, FileBytes: size}
}

// sendLog sends a log of size bytes, which it announces as announcedSize, and returns the last status.
func sendLog(s *Service, sender, pruner placement.Position, announcedSize int64, size int) wire.Status {
	if status := wire.Status(s.HandleOffer(sender, newOffer(pruner, announcedSize)).Kind); status != wire.StatusOK {
		return status
	}
	return wire.Status(s.HandleKeep(sender, &wire.KeepLog{Pruner: pruner, ID: getOfferID(newOffer(pruner, announcedSize)), Name: testFileName}, make([]byte, size)).Kind)
}

func TestKeptLogIsAppendOnlyPerSenderAndExpires(t *testing.T) {
	const name, day = testFileName, 24 * time.Hour
	s, scheduler := startKeeper(t, 1<<30, 10*day)
	account := s.Account
	pruner, other, emptyBytes := placement.Position{1}, placement.Position{2}, account.GetUsedBytes()
	for _, step := range []struct {
		sender         placement.Position
		name           string
		offset         int64
		data, expected string
	}{
		{pruner, name, 0, "ab", "ab"}, {pruner, name, 0, "XY", "ab"}, {pruner, name, 5, "X", "ab"}, {pruner, name, 2, "c", "abc"},
		{other, name, 0, "X", "abc"}, {pruner, "../../node.key", 0, "X", "abc"},
	} {
		offer := newOffer(pruner, 3)
		offer.Age = 8 * day
		s.HandleOffer(step.sender, offer)
		reply := s.HandleKeep(step.sender, &wire.KeepLog{Pruner: pruner, ID: getOfferID(offer), Name: step.name, Offset: step.offset}, []byte(step.data))
		content := s.HandleRead(&wire.LogChunk{Log: &api.KeptLog{Pruner: pruner, Sender: pruner, ID: getOfferID(offer)}, Name: name}).Body
		if string(content) != step.expected || (wire.Status(reply.Kind) == wire.StatusOK) != (step.name == name) {
			t.Errorf("after %+v, the status is %q and the file has %q", step, wire.Status(reply.Kind), content)
		}
	}
	if reply := s.HandleRead(&wire.LogChunk{Name: "../reserve"}); wire.Status(reply.Kind) != wire.StatusAbsent {
		t.Errorf("a read outside the log has status %q, expected %q", wire.Status(reply.Kind), wire.StatusAbsent)
	}
	for _, expectedCount := range []int{2, 0} {
		scheduler.RunFor(day + time.Hour)
		if logs, err := s.listKeptLogs(); len(logs) != expectedCount || (account.GetUsedBytes() == emptyBytes) != (expectedCount == 0) {
			t.Errorf("after %v, %d logs take %d bytes (error %v), expected %d logs", scheduler.Now(), len(logs), account.GetUsedBytes()-emptyBytes, err, expectedCount)
		}
	}
}

func TestKeptLogsTakeAFiftiethOfTheCapacity(t *testing.T) {
	const capacityBytes = 100 << 20
	for _, announcedSize := range []int64{1, 100 << 10} {
		s, _ := startKeeper(t, capacityBytes, 0)
		emptyBytes := s.Account.GetUsedBytes()
		for index := range byte(40) {
			sendLog(s, placement.Position{1, index / 2}, placement.Position{2, index}, announcedSize, 100<<10)
		}
		if keptBytes := s.Account.GetUsedBytes() - emptyBytes; keptBytes > capacityBytes/50 || keptBytes < capacityBytes/60 {
			t.Errorf("kept logs take %d bytes, expected just under %d", keptBytes, capacityBytes/50)
		}
	}
}

func TestOneSenderLeavesSpaceForOthers(t *testing.T) {
	s, _ := startKeeper(t, 100<<20, 0)
	for index := range byte(100) {
		sendLog(s, placement.Position{1}, placement.Position{2, index}, 1, 100<<10)
	}
	if status := sendLog(s, placement.Position{3}, placement.Position{3}, 200<<10, 200<<10); status != wire.StatusOK {
		t.Errorf("another sender's log has status %q, expected %q", status, wire.StatusOK)
	}
}

func TestOversizedLogLeavesOnlyItsManifest(t *testing.T) {
	s, _ := startKeeper(t, 100<<20, 0)
	pruner := placement.Position{1}
	offer := newOffer(pruner, 3<<20)
	if status := wire.Status(s.HandleOffer(pruner, offer).Kind); status != wire.StatusFull {
		t.Errorf("the offer has status %q, expected %q", status, wire.StatusFull)
	}
	s.CapacityBytes, offer.FileBytes = 0, 0
	smaller := &wire.OfferLog{Pruner: pruner, Files: newOffer(pruner, 1).Files}
	for _, next := range []*wire.OfferLog{smaller, offer, smaller} {
		s.HandleOffer(pruner, next)
	}
	if logs, err := s.listKeptLogs(); len(logs) != 1 {
		t.Errorf("the node keeps %v (error %v), expected one manifest outside the allowance", logs, err)
	}
	listing, err := wire.Decode[api.PruneLogListing](s.HandleList(&wire.ListLog{Log: &api.KeptLog{Pruner: pruner, Sender: pruner, ID: getOfferID(offer)}}))
	if err != nil || len(listing.Files) > 0 || !slices.Equal(listing.ExpectedFiles, offer.Files) {
		t.Errorf("the listing is %+v (error %v), expected only the manifest %v", listing, err, offer.Files)
	}
}

func TestLeavingMemberAcceptsNoLog(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, 0)
	s.HandleOffer(placement.Position{}, newOffer(placement.Position{}, 2))
	s.GetView().Self.State = identity.StateLeaving
	offered, kept := sendLog(s, placement.Position{}, placement.Position{}, 2, 2), s.HandleKeep(placement.Position{}, &wire.KeepLog{ID: getOfferID(newOffer(placement.Position{}, 2)), Name: testFileName}, []byte("ab"))
	if offered != wire.StatusRefused || wire.Status(kept.Kind) != wire.StatusRefused {
		t.Errorf("the statuses are %q and %q, expected %q", offered, wire.Status(kept.Kind), wire.StatusRefused)
	}
}

func TestLogOfTheMemberAtPositionZeroIsNotTheOwnLog(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, 0)
	sendLog(s, placement.Position{}, placement.Position{}, 2, 2)
	ownNames, _ := s.FS.List(prunelog.Directory)
	if logs, err := s.listKeptLogs(); len(logs) != 1 || len(ownNames) != 0 {
		t.Errorf("the node keeps the logs %v (error %v) and has the own files %q, expected one kept log only", logs, err, ownNames)
	}
}
