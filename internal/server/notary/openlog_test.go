package notary

import (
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
	update, isDue := l.signIfDue(sched.Instant(elapsed), testTolerance)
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
	cache := &Cache{observeCheckpoint: func(proof.NotaryCheckpoint) {}, config: &Config{
		Network:    &identity.Network{Founders: []identity.Member{*presentMembership{}.FindSender(testKey.Public())}},
		Membership: presentMembership{}, GetStatements: func() *identity.StatementSet { return identity.NewStatementSet(nil) },
	}}
	otherKey := identity.DeriveKey(identity.Seed{2})
	sign := func(notary, signer identity.PrivateKey, startedAt, entryCount int64) []proof.NotaryCheckpoint {
		checkpoint := proof.NotaryCheckpoint{Log: proof.NetworkLogID{Notary: notary.Public(), StartedAt: startedAt}, EntryCount: entryCount}
		return []proof.NotaryCheckpoint{checkpoint.Sign(identity.PublicKey{}, signer)}
	}
	expected := sign(testKey, testKey, 2, 5)
	cache.MergeCheckpoints(sign(testKey, testKey, 1, 9))
	cache.MergeCheckpoints(expected)
	for name, received := range map[string][]proof.NotaryCheckpoint{
		"earlier entry": sign(testKey, testKey, 2, 4), "earlier log": sign(testKey, testKey, 1, 10),
		"forged": sign(testKey, otherKey, 3, 1), "no notary": sign(otherKey, otherKey, 3, 1),
	} {
		cache.MergeCheckpoints(received)
		if actual := cache.ListCheckpoints(); !slices.Equal(actual, expected) {
			t.Fatalf("%s: the cache has %v, expected %v", name, actual, expected)
		}
	}
}

// BenchmarkRecordDay records 40,000 members on 32 rings, with 4,000 changes of state an hour, of which each reports a
// head as often as it may.
func BenchmarkRecordDay(b *testing.B) {
	const memberCount, interval = 40_000, testTolerance / 4
	var table []*identity.Member
	for _, position := range placement.SpreadPositions(memberCount) {
		certificate := identity.Certificate{Position: position, RingPrefixes: placement.NewRingPrefixes(make([]uint32, 32))}
		table = append(table, &identity.Member{Certificate: certificate, State: identity.StateActive})
	}
	for b.Loop() {
		log := newOpenLog()
		for step := range int(rotationAge / interval) {
			for index := range int(4000 * interval / time.Hour) {
				changed := *table[index]
				changed.Incarnation++
				table[index] = &changed
			}
			log.observeTable(time.Duration(step)*interval, table...)
			for index := step % 4; index < memberCount; index += 4 {
				log.encoder.AddHead(table[index].Certificate, proof.LogHead{DeletionCount: 1})
			}
		}
		b.ReportMetric(float64(log.size)/1e6, "MB/day")
	}
}
