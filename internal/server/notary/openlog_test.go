package notary

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

const testTolerance = 10 * time.Minute

var testKey = identity.DeriveKey(identity.Seed{1})

func newOpenLog() *openLog {
	return &openLog{
		encoder:  networklog.NewEncoder(identity.PublicKey{}, testKey, identity.Delegation{}, 1),
		rotateAt: sched.Instant(rotationAge), maxSize: networklog.MaxFileSize,
	}
}

// observeTable is the part of Recorder.updateLog without I/O. It reports whether it has signed a checkpoint.
func (l *openLog) observeTable(elapsed time.Duration, table ...*identity.Member) bool {
	l.recordMembers(slices.Clone(table))
	update, isDue := l.signIfDue(sched.Instant(elapsed), testTolerance, nil)
	l.size += int64(len(update.Content))
	return isDue
}

func TestOnlyChangesOfStateAreRecorded(t *testing.T) {
	active, joining := identity.Member{State: identity.StateActive}, identity.Member{State: identity.StateJoining}
	for name, testCase := range map[string]struct {
		previous, next identity.Member
		isExpected     bool
	}{
		"new address":          {active, active.WithAddresses(nil), false},
		"step of a join":       {joining, identity.Member{State: identity.StateJoining, Sequence: 1}, false},
		"activation":           {joining, identity.Member{State: identity.StateActive, Sequence: 1}, true},
		"eviction":             {active, identity.Member{State: identity.StateActive, Evictions: make([]identity.EvictionVote, 1)}, true},
		"missed eviction":      {active, identity.Member{State: identity.StateActive, Incarnation: 1}, true},
		"missed aborted leave": {active, identity.Member{State: identity.StateActive, Sequence: 3}, true},
	} {
		log := newOpenLog()
		log.observeTable(0, &testCase.previous)
		if actual := log.observeTable(time.Minute, &testCase.next); actual != testCase.isExpected {
			t.Errorf("%s: a checkpoint is due = %t, expected %t", name, actual, testCase.isExpected)
		}
	}
}

func TestEachArrivalIsRecordedOnceBetweenCheckpoints(t *testing.T) {
	newMember := func(firstByte byte, state identity.State) *identity.Member {
		return &identity.Member{Certificate: identity.Certificate{Position: placement.Position{firstByte}}, State: state}
	}
	log, stable := newOpenLog(), newMember(2, identity.StateActive)
	log.observeTable(0, stable, newMember(3, identity.StateLeaving))
	for _, state := range []identity.State{identity.StateLeaving, identity.StateActive, identity.StateLeaving, identity.StateActive, identity.StateDeparted} {
		log.recordArrivals([]*identity.Member{newMember(1, state), stable, newMember(3, state), newMember(4, state)})
	}
	log.recordMembers([]*identity.Member{stable})
	actual := ""
	for content := log.encoder.SignCheckpoint(1).Content; content[4] == 'M'; content = content[binary.BigEndian.Uint32(content):] {
		actual += fmt.Sprintf("%d=%d ", content[5], content[5+len(placement.Position{})])
	}
	if expected := "1=2 3=2 4=2 1=0 3=0 4=0 "; actual != expected {
		t.Errorf("the entries have the members and states %q, expected %q", actual, expected)
	}
}

func TestTakeoversContinueOnlyWithoutAGap(t *testing.T) {
	join := func(sequence uint64, stepCount int) identity.Member {
		return identity.Member{State: identity.StateJoining, Sequence: sequence, Reach: buildReach(stepCount)}
	}
	returned := join(2, 2)
	returned.Incarnation++
	for name, testCase := range map[string]struct {
		next identity.Member
		// expected has the type of each entry, with the state of a member or the number of ranges per ring.
		expected string
	}{
		"step":                 {join(2, 3), "R1"},
		"two steps":            {join(3, 4), "R2"},
		"three records":        {join(4, 3), "M1R3"},
		"smaller reach":        {join(2, 1), "M1R1"},
		"missed eviction":      {returned, "M1R2"},
		"activation":           {identity.Member{State: identity.StateActive, Sequence: 3}, "M2"},
		"possible second join": {identity.Member{State: identity.StateActive, Sequence: 4}, "M1M2"},
	} {
		log, actual := newOpenLog(), ""
		log.observeTable(0, new(join(1, 2)))
		log.recordMembers([]*identity.Member{&testCase.next})
		for content := log.encoder.SignCheckpoint(1).Content; content[4] != 'C'; {
			size := binary.BigEndian.Uint32(content)
			if content[4] == 'M' {
				actual += fmt.Sprint("M", content[size-1])
			} else {
				actual += fmt.Sprint("R", size/8/32)
			}
			content = content[size:]
		}
		if actual != testCase.expected {
			t.Errorf("%s: the entries are %q, expected %q", name, actual, testCase.expected)
		}
	}
}

func TestOneCheckpointFollowsTheLastChange(t *testing.T) {
	log := newOpenLog()
	var actual []time.Duration
	for elapsed := time.Duration(0); elapsed <= time.Hour; elapsed += time.Minute {
		if log.observeTable(elapsed) {
			actual = append(actual, elapsed)
		}
	}
	if expected := []time.Duration{0, testTolerance}; !slices.Equal(actual, expected) {
		t.Errorf("the checkpoints have the times %v, expected %v", actual, expected)
	}
	if limit := sched.Instant(time.Hour + testTolerance); !log.canContinue(limit, testTolerance) || log.canContinue(limit+1, testTolerance) {
		t.Error("expected the log to survive an interruption of exactly the tolerance")
	}
}

type presentMembership struct{ Membership }

func (presentMembership) FindSender(key identity.PublicKey) *identity.Member {
	return &identity.Member{Certificate: identity.Certificate{PublicKey: key}, State: identity.StateActive}
}

func TestCacheKeepsTheLatestGenuineCheckpoint(t *testing.T) {
	cache := &Cache{observeCheckpoint: func(proof.NotaryCheckpoint) {}, config: newTestConfig()}
	otherKey := identity.DeriveKey(identity.Seed{2})
	sign := func(notary, signer identity.PrivateKey, startedAt, entryCount int64) []proof.NotaryCheckpoint {
		checkpoint := proof.NotaryCheckpoint{Log: proof.NetworkLogID{Notary: notary.Public(), StartedAt: startedAt}, EntryCount: entryCount}
		return []proof.NotaryCheckpoint{checkpoint.Sign(identity.PublicKey{}, signer)}
	}
	expected := sign(testKey, testKey, 2, 5)
	cache.adoptCheckpoints(sign(testKey, testKey, 1, 9))
	cache.adoptCheckpoints(expected)
	for name, received := range map[string][]proof.NotaryCheckpoint{
		"earlier entry": sign(testKey, testKey, 2, 4), "earlier log": sign(testKey, testKey, 1, 10),
		"forged": sign(testKey, otherKey, 3, 1), "no notary": sign(otherKey, otherKey, 3, 1),
	} {
		cache.adoptCheckpoints(received)
		if actual := cache.ListCheckpoints(); !slices.Equal(actual, expected) {
			t.Fatalf("%s: the cache has %v, expected %v", name, actual, expected)
		}
	}
}

func TestCheckpointAfterAGapWaitsForTheTable(t *testing.T) {
	adopted := make(chan proof.NotaryCheckpoint, 3)
	cache := &Cache{config: newTestConfig(), observeCheckpoint: func(checkpoint proof.NotaryCheckpoint) { adopted <- checkpoint }}
	sign := func(logTime time.Duration) []proof.NotaryCheckpoint {
		checkpoint := proof.NotaryCheckpoint{Log: proof.NetworkLogID{Notary: testKey.Public(), StartedAt: 1}, EntryCount: int64(logTime), Time: logTime}
		return []proof.NotaryCheckpoint{checkpoint.Sign(identity.PublicKey{}, testKey)}
	}
	synchronized := sched.System{}.NewSignal()
	syncTable := func() bool { return synchronized.Wait(sched.Forever) }
	cache.MergeCheckpoints(sign(time.Hour), nil)
	cache.MergeCheckpoints(sign(time.Hour+testTolerance/2), syncTable)
	expected := sign(time.Hour + testTolerance + 1)
	cache.MergeCheckpoints(expected, syncTable)
	if len(adopted) != 2 {
		t.Fatalf("the cache adopted %d checkpoints before the exchange of tables, expected all but the last of 3", len(adopted))
	}
	synchronized.Notify()
	if _, _, actual := <-adopted, <-adopted, <-adopted; actual != expected[0] {
		t.Errorf("the cache adopted %v after the exchange, expected %v", actual, expected[0])
	}
}
