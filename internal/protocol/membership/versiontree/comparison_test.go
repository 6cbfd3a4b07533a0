package versiontree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// testTable has versions without records.
type testTable struct {
	buckets  [wire.BucketCount][]wire.Version
	digests  [wire.BucketCount]wire.Version
	replaced map[wire.Version]bool
}

func newTestTable(lists ...[]wire.Version) *testTable {
	table := &testTable{replaced: map[wire.Version]bool{}}
	for _, version := range slices.Concat(lists...) {
		table.addVersion(version)
	}
	return table
}

func (t *testTable) addVersion(version wire.Version) {
	t.buckets[version%wire.BucketCount] = append(t.buckets[version%wire.BucketCount], version)
	t.digests[version%wire.BucketCount] ^= version
}

func (t *testTable) replaceVersion(version, successor wire.Version) {
	bucket := &t.buckets[version%wire.BucketCount]
	*bucket = slices.DeleteFunc(*bucket, func(other wire.Version) bool { return other == version })
	t.digests[version%wire.BucketCount] ^= version
	t.replaced[version] = true
	t.addVersion(successor)
}

func (t *testTable) GetDigests() [wire.BucketCount]wire.Version { return t.digests }

func (t *testTable) AppendVersions(versions []wire.Version, bucket uint8) []wire.Version {
	return append(versions, t.buckets[bucket]...)
}

func (t *testTable) FindSuccessor(version wire.Version) *identity.Member {
	if t.replaced[version] {
		return &identity.Member{}
	}
	return nil
}

func drawVersions(random *rand.Rand, count int) []wire.Version {
	versions := make([]wire.Version, count)
	for index := range versions {
		versions[index] = wire.Version(random.Uint64())
	}
	return versions
}

// testPeer answers through the codec, and counts the traffic.
type testPeer struct {
	table *testTable
	// isReleased makes it ignore the fields that 216cdb68 lacks. afterReply, unless nil, follows each reply.
	isReleased              bool
	afterReply              func()
	requestCount, byteCount int
}

func (p *testPeer) call(request *wire.CompareMembers) *wire.CompareMembersReply {
	message := wire.Encode(wire.MethodCompareMembers, request)
	decoded, _ := wire.Decode[wire.CompareMembers](message)
	if p.isReleased {
		decoded = &wire.CompareMembers{Digests: decoded.Digests}
	}
	replyMessage := wire.Encode(wire.StatusOK, AnswerComparison(p.table, &p.table.digests, decoded))
	p.requestCount, p.byteCount = p.requestCount+1, p.byteCount+len(message.Header)+len(replyMessage.Header)
	if p.afterReply != nil {
		p.afterReply()
	}
	reply, _ := wire.Decode[wire.CompareMembersReply](replyMessage)
	return reply
}

func expectPeerVersions(t *testing.T, difference Difference, expected []wire.Version) {
	t.Helper()
	if index := slices.IndexFunc(expected, func(version wire.Version) bool { return !difference.PeerVersions[version] }); index >= 0 {
		t.Fatalf("the difference lacks the peer's version at index %d of %d", index, len(expected))
	}
}

func TestCompareFindsTheDifferenceWithProportionalTraffic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, testCase := range []struct{ sharedCount, ownCount, peerCount, maxByteCount, maxRequestCount int }{
		{0, 0, 0, 300, 1},
		{20, 3, 3, 600, 1},
		{40_000, 0, 0, 1300, 1},
		{40_000, 0, 1, 1300, 1},
		{40_000, 1, 1, 1400, 1},
		{40_000, 30, 30, 6000, 3},
		{40_000, 300, 300, 40_000, 4},
		{40_000, 4000, 4000, 500_000, 4},
		{0, 0, 40_000, 365_000, 1},
		{0, 40_000, 0, 2000, 1},
		{100, 0, 40_000, 400_000, 4},
		{0, 40_000, 40_000, 500_000, 3},
	} {
		shared, ownOnly, peerOnly := drawVersions(random, testCase.sharedCount), drawVersions(random, testCase.ownCount), drawVersions(random, testCase.peerCount)
		for _, isReleased := range []bool{false, true} {
			peer := testPeer{table: newTestTable(shared, peerOnly), isReleased: isReleased}
			difference, ok := Compare(newTestTable(shared, ownOnly), peer.call)
			t.Logf("%+v, isReleased = %t: %d bytes in %d requests", testCase, isReleased, peer.byteCount, peer.requestCount)
			if !ok || !slices.Equal(slices.Sorted(slices.Values(difference.OwnVersions)), slices.Sorted(slices.Values(ownOnly))) {
				t.Fatalf("%+v: Compare returned %t with %d own versions", testCase, ok, len(difference.OwnVersions))
			}
			expectPeerVersions(t, difference, peerOnly)
			if !isReleased && (peer.byteCount > testCase.maxByteCount || peer.requestCount > testCase.maxRequestCount) {
				t.Errorf("%+v: the comparison took %d bytes in %d requests", testCase, peer.byteCount, peer.requestCount)
			}
		}
	}
}

// A replaced record gets a version in another subtree, which the descent may already have found equal.
func TestCompareReportsVersionsThatThePeerReplacesMeanwhile(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		shared, peerOnly := drawVersions(random, 3000), drawVersions(random, 1+random.IntN(200))
		peer, replacedCount := testPeer{table: newTestTable(shared, peerOnly)}, 1+random.IntN(40)
		// A new descent begins at a later table, so the result may have any of the versions that a record has had.
		histories := make([][]wire.Version, len(peerOnly))
		for index, version := range peerOnly {
			histories[index] = []wire.Version{version}
		}
		peer.afterReply = func() {
			for range replacedCount {
				history, successor := &histories[random.IntN(len(histories))], wire.Version(random.Uint64())
				peer.table.replaceVersion((*history)[len(*history)-1], successor)
				*history = append(*history, successor)
			}
		}
		difference, ok := Compare(newTestTable(shared), peer.call)
		for index, history := range histories {
			if !ok || !slices.ContainsFunc(history, func(version wire.Version) bool { return difference.PeerVersions[version] }) {
				t.Fatalf("seed %d: Compare returned %t without a version of record %d", seed, ok, index)
			}
		}
	}
}

func TestCompareEndsAgainstAPeerThatAlwaysDiffers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	table := newTestTable(drawVersions(random, 1000))
	for _, answerCount := range []int{1, maxSubtreeCount} {
		requestCount := 0
		_, ok := Compare(table, func(request *wire.CompareMembers) *wire.CompareMembersReply {
			if requestCount++; requestCount > 19 || len(request.Subtrees) > maxSubtreeCount {
				t.Fatalf("request %d has %d subtrees, expected at most 19 requests of %d", requestCount, len(request.Subtrees), maxSubtreeCount)
			}
			reply := &wire.CompareMembersReply{IsDescending: true}
			subtrees, _ := listSubtrees(request)
			for index := range min(len(subtrees), answerCount) {
				reply.Subtrees = append(reply.Subtrees, wire.SubtreeAnswer{Index: uint16(index), ChildDigests: drawVersions(random, childCount)})
			}
			return reply
		})
		if ok {
			t.Errorf("with %d answers, the comparison has succeeded without a list", answerCount)
		}
	}
}

func TestRepeatedSubtreesAreRefused(t *testing.T) {
	table := newTestTable([]wire.Version{1})
	for name, request := range map[string]wire.CompareMembers{
		"repeated":    {IsDescending: true, BitCount: 10, Subtrees: []wire.Subtree{{Suffix: 1}, {Suffix: 1}}},
		"long suffix": {IsDescending: true, BitCount: 10, Subtrees: []wire.Subtree{{Suffix: 1 << 10}}},
		"few bits":    {IsDescending: true, BitCount: 0, Subtrees: []wire.Subtree{{}}},
		"many bits":   {IsDescending: true, BitCount: 32, Subtrees: []wire.Subtree{{}}},
	} {
		if reply := AnswerComparison(table, &table.digests, &request); reply != nil {
			t.Errorf("%s: the reply is %+v, expected none", name, reply)
		}
	}
}

// FuzzComparison uses its input as a request, and as every reply.
func FuzzComparison(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	versions := drawVersions(random, 3000)
	table, peer := newTestTable(versions), testPeer{table: newTestTable(versions[20:])}
	Compare(table, func(request *wire.CompareMembers) *wire.CompareMembersReply {
		reply := peer.call(request)
		f.Add(wire.Encode(wire.MethodCompareMembers, request).Header)
		f.Add(wire.Encode(wire.StatusOK, reply).Header)
		return reply
	})
	f.Fuzz(func(t *testing.T, header []byte) {
		if request, err := wire.Decode[wire.CompareMembers](transport.Message{Header: header}); err == nil {
			if reply := AnswerComparison(table, &table.digests, request); reply != nil && (len(reply.Versions) > len(versions) || !isValidReply(request, reply)) {
				t.Errorf("the reply has %d of %d versions, or is not valid", len(reply.Versions), len(versions))
			}
		}
		reply, err := wire.Decode[wire.CompareMembersReply](transport.Message{Header: header})
		if err != nil {
			return
		}
		requestCount := 0
		Compare(table, func(request *wire.CompareMembers) *wire.CompareMembersReply {
			if requestCount++; requestCount > 19 || !isValidRequest(request) {
				t.Fatalf("request %d is beyond the limit of 19, or is not valid", requestCount)
			}
			return reply
		})
	})
}

func BenchmarkCompare(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	shared := drawVersions(random, 40_000)
	for _, changeCount := range []int{1, 30, 300, 4000} {
		own, peerTable := newTestTable(shared[changeCount:], drawVersions(random, changeCount)), newTestTable(shared)
		for _, isReleased := range []bool{false, true} {
			b.Run(fmt.Sprintf("changes=%d/lists=%t", changeCount, isReleased), func(b *testing.B) {
				var peer testPeer
				for b.Loop() {
					peer = testPeer{table: peerTable, isReleased: isReleased}
					Compare(own, peer.call)
				}
				b.ReportMetric(float64(peer.byteCount), "bytes")
				b.ReportMetric(float64(peer.requestCount), "requests")
			})
		}
	}
}
