package membertable

import (
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/versiontree"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

func finishCompaction(t *testing.T, table *Table, compaction *Compaction) {
	t.Helper()
	content, err := compaction.EncodeBase()
	base, openErr := memberbase.Open(content, memberbase.ComputeHash(content), nil)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	table.FinishCompaction(compaction, base)
}

// restoreTable returns the table that a start would load from the files of table.
func restoreTable(table *Table) *Table {
	restored := New(0, table.GetBase().GetIndex().GetRingCount())
	restored.AdoptBase(table.GetBase(), 0, time.Time{})
	for _, position := range table.ListRemovedFromBase() {
		restored.RemoveMember(position)
	}
	for _, saved := range table.TakeUnsaved(true) {
		restored.StoreMember(saved.Member, 0, time.Unix(saved.StoredAtUnix, 0))
	}
	return restored
}

func requireEqual(t *testing.T, results map[string][2]any) {
	t.Helper()
	for name, result := range results {
		if !reflect.DeepEqual(result[0], result[1]) {
			t.Fatalf("%s = %+v, expected %+v", name, result[0], result[1])
		}
	}
}

// compareSavedPart compares what a restart keeps.
func compareSavedPart(t *testing.T, table *Table, oracle *oracleTable) {
	t.Helper()
	requireEqual(t, map[string][2]any{
		"WalkMembers":      {slices.Collect(table.TakeSnapshot().WalkMembers(placement.Position{})), oracle.Members},
		"Digests":          {table.Digests, oracle.Digests},
		"CompareMembers":   {*versiontree.AnswerComparison(table, &table.Digests, &wire.CompareMembers{}), oracle.CompareMembers(&wire.CompareMembers{})},
		"tombstone digest": {table.GetTombstoneDigest(), oracle.tombstones.digest},
		"child digests":    {table.ComputeTombstoneDigests(0, 0), oracle.tombstones.computeChildDigests(0, 0)},
		"CountTombstones":  {table.CountTombstones(), len(oracle.tombstoneByVersion)},
		"Export":           {table.Export(), oracle.Export()},
	})
}

// compareMember compares the queries for the position, the key and the version of member, which the tables need not have.
// It compares records by address.
func compareMember(t *testing.T, table *Table, oracle *oracleTable, member *identity.Member) {
	t.Helper()
	position, key, version := member.Position(), member.Certificate.PublicKey, computeOracleVersion(member)
	isKnown := oracle.FindMember(position) != nil
	requireEqual(t, map[string][2]any{
		"FindEntry":            {table.FindEntry(position), oracle.entries[position]},
		"FindMember":           {table.FindMember(position) == oracle.FindMember(position), true},
		"FindVersion":          {table.FindVersion(version) == oracle.FindVersion(version), true},
		"HasVersion":           {table.HasVersion(version), oracle.FindVersion(version) != nil},
		"FindVersionAt":        {table.FindVersionAt(position), computeOracleVersion(oracle.FindMember(position))},
		"FindPublicKey":        {!isKnown || table.TakeSnapshot().FindPublicKey(position) == oracle.FindMember(position).Certificate.PublicKey, true},
		"FindSender":           {table.FindSender(key) == oracle.FindSender(key), true},
		"FindOtherPosition":    {table.FindOtherPosition(key, position) == oracle.FindOtherPosition(key, position), true},
		"IsKeyRevoked":         {table.IsKeyRevoked(key), oracle.IsKeyRevoked(key)},
		"ListRevocations":      {slices.Equal(table.ListRevocations(key), oracle.ListRevocations(key)), true},
		"ListAbsentSuccessors": {!isKnown || slices.Equal(table.ListAbsentSuccessors(position), oracle.ListAbsentSuccessors(position)), true},
		"RevokedRecords":       {table.RevokedRecords[position], oracle.RevokedRecords[position]},
		"superseded":           {table.superseded.current[version], oracle.superseded.current[version]},
		"FirstDepartureAt":     {table.FirstDepartureAt, oracle.FirstDepartureAt},
	})
}

func TestTableMatchesTheOracle(t *testing.T) {
	for seed := range uint64(20) {
		random, ringCount := rand.New(rand.NewPCG(seed, 0)), 1<<(seed%3)
		latest, table, oracle := fakemember.NewOnRings(40, ringCount), New(0, ringCount), new(newOracleTable(0))
		var compaction *Compaction
		for step := 1; step <= 600; step++ {
			index, now, wallTime := random.IntN(len(latest)), sched.Instant(step), time.Unix(int64(step), 0)
			previous, position := latest[index], latest[index].Position()
			switch known, draw := oracle.entries[position], random.IntN(100); {
			case draw < 5 && compaction == nil:
				compaction = table.BeginCompaction()
			case draw < 20 && compaction != nil:
				finishCompaction(t, table, compaction)
				compaction = nil
			case draw < 40 && known != nil && known.Version == 0 && compaction == nil:
				table.RemoveMember(position)
				oracle.removeTombstone(known.Member)
			case draw < 50 && known != nil:
				known.Contact = Contact{LastHeardAt: now, SealedSilence: time.Duration(draw), ProcessID: random.Uint64()}
				table.SetContact(position, known.Contact)
			default:
				latest[index] = fakemember.DrawRecord(random, previous, latest[random.IntN(len(latest))])
				if actual, expected := table.StoreMember(latest[index], now, wallTime), oracle.StoreMember(latest[index], now, wallTime); actual != expected {
					t.Fatalf("seed %d, step %d: StoreMember(%+v) = %v, expected %v", seed, step, latest[index], actual, expected)
				}
			}
			for _, member := range []*identity.Member{previous, latest[index], latest[random.IntN(len(latest))]} {
				compareMember(t, table, oracle, member)
			}
			if step%20 == 0 {
				compareSavedPart(t, table, oracle)
				compareSavedPart(t, restoreTable(table), oracle)
			}
		}
	}
}

func TestSnapshotsAreImmutableAndListTheirChanges(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 0)), New(0, 2)
	latest := fakemember.NewOnRings(600, 2)
	for index := 0; index < len(latest); index += 2 {
		table.StoreMember(latest[index], 0, time.Time{})
	}
	finishCompaction(t, table, table.BeginCompaction())
	indexMembers := func(snapshot Snapshot) map[placement.Position]*identity.Member {
		members := map[placement.Position]*identity.Member{}
		for member := range snapshot.WalkMembers(placement.Position{}) {
			members[member.Position()] = member
		}
		return members
	}
	for range 100 {
		previous := table.TakeSnapshot()
		members := indexMembers(previous)
		for range random.IntN(8) {
			if index := random.IntN(len(latest)); random.IntN(3) == 0 {
				table.RemoveMember(latest[index].Position())
			} else {
				latest[index] = fakemember.DrawRecord(random, latest[index], latest[0])
				table.StoreMember(latest[index], 0, time.Time{})
			}
		}
		if !maps.Equal(indexMembers(previous), members) {
			t.Fatal("a change of the table has changed an earlier snapshot")
		}
		next := table.TakeSnapshot()
		for position, member := range next.WalkChanges(previous) {
			if members[position] == member {
				t.Fatalf("WalkChanges yields position %s, which has not changed", position)
			} else if members[position] = member; member == nil {
				delete(members, position)
			}
		}
		if !maps.Equal(indexMembers(next), members) {
			t.Fatal("the results of WalkChanges do not turn the previous snapshot into the next")
		}
		start := latest[random.IntN(len(latest))].Position()
		successors, predecessors := slices.Collect(next.WalkSuccessors(start)), slices.Collect(next.WalkPredecessors(start))
		all, later := slices.Collect(next.WalkSummaries(placement.Position{})), slices.Collect(next.WalkSummaries(start))
		if slices.Reverse(predecessors); !slices.Equal(successors, append(later, all[:len(all)-len(later)]...)) || !slices.Equal(predecessors, successors) {
			t.Fatalf("the walks around %s differ from a rotation of the ascending records", start)
		}
	}
}

func TestRecordKeepsItsAddressAcrossCollectionsAndCompactions(t *testing.T) {
	table := New(0, 1)
	for index := range 3 * minSweepCount {
		table.StoreMember(fakemember.NewUnsigned(index, 1), 0, time.Time{})
	}
	finishCompaction(t, table, table.BeginCompaction())
	table = restoreTable(table)
	first, second, former := fakemember.NewUnsigned(0, 1).Position(), fakemember.NewUnsigned(1, 1).Position(), table.TakeSnapshot()
	held := table.FindMember(first)
	finishCompaction(t, table, table.BeginCompaction())
	count := 0
	for range table.TakeSnapshot().WalkMembers(placement.Position{}) {
		if count++; count%(minSweepCount/2) == 0 {
			runtime.GC()
		}
	}
	if table.FindMember(first) != held || table.FindMember(second) != former.FindMember(second) {
		t.Error("two queries have returned different addresses for one record")
	}
	if count := len(table.records.base.interned.byFingerprint); count > 2*minSweepCount {
		t.Errorf("%d records are interned, although 2 are in use", count)
	}
}

func newBaseTable(t *testing.T, count int) *Table {
	table := New(0, 1)
	for index := range count {
		member := fakemember.NewUnsigned(index, 1)
		if index%4 == 3 {
			member.Evictions = make([]identity.EvictionVote, 1)
		}
		table.StoreMember(member, 0, time.Time{})
	}
	finishCompaction(t, table, table.BeginCompaction())
	return restoreTable(table)
}

func TestCopiesOfPresentMembersAreNotInterned(t *testing.T) {
	table := newBaseTable(t, 64)
	table.StoreMember(fakemember.NewUnsigned(0, 2), 0, time.Time{})
	table.StoreMember(fakemember.NewUnsigned(64, 1), 0, time.Time{})
	snapshot, internedCount := table.TakeSnapshot(), len(table.records.base.interned.byFingerprint)
	copies := slices.Collect(snapshot.WalkPresentCopies(placement.Position{}))
	addedCount := len(table.records.base.interned.byFingerprint) - internedCount
	expected := slices.DeleteFunc(slices.Collect(snapshot.WalkMembers(placement.Position{})), func(member *identity.Member) bool { return !member.IsPresent() })
	requireEqual(t, map[string][2]any{"copies": {copies, expected}, "count": {len(copies), 49}, "newly interned": {addedCount, 0}})
}

func TestSavedMemberHasItsDefaultEncoding(t *testing.T) {
	type plain SavedMember
	member := fakemember.NewUnsigned(1, 1)
	member.Evictions, member.Extension, member.Reach = make([]identity.EvictionVote, 2), []byte{1}, record.RangeSet{record.FullRange}
	member.Certificate.RingPrefixes, member.Acknowledgement = placement.SpreadPrefixes(1, 4)[0], new(identity.Acknowledgement)
	for _, saved := range []SavedMember{{Member: member, StoredAtUnix: -1}, {Member: new(identity.Member), StoredAtUnix: 1 << 40}} {
		actual, actualErr := cbor.Marshal(saved)
		expected, expectedErr := cbor.Marshal(plain(saved))
		requireEqual(t, map[string][2]any{"encoding": {actual, expected}, "error": {errors.Join(actualErr, expectedErr), nil}})
	}
}
