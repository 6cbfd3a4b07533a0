package membership

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// signStep returns the record of former that follows its active one by stepCount changes of state.
func (n *testNetwork) signStep(former formerMember, stepCount uint64) *identity.Member {
	next := former.active
	next.State, next.Sequence = identity.StateJoining, next.Sequence+stepCount
	return new(next.Sign(n.file.Authority, former.key))
}

func (n *testNetwork) expectRecord(index int, expected *identity.Member) {
	n.Helper()
	if known := n.services[index].FindMember(expected.Position()); known == nil || identity.CompareMembers(known, expected) != 0 || !slices.Equal(known.Addresses, expected.Addresses) {
		n.Fatalf("member %d has the record %+v, expected sequence %d and the addresses %v", index, known, expected.Sequence, expected.Addresses)
	}
}

// pushChanges returns the status of the reply of member 0.
func (n *testNetwork) pushChanges(sender identity.PublicKey, request wire.Gossip, members ...*identity.Member) (status wire.Status) {
	request.Changes = memberrpc.NewPush(members, true).Changes
	n.processes[0].Go(func() {
		status = wire.Status(n.services[0].HandleRequest(sender, wire.Encode(wire.MethodGossip, &request)).Kind)
	})
	n.scheduler.RunFor(time.Millisecond)
	return status
}

func TestRecordIsSentWholeOnlyIfItsReceiverNeedsThat(t *testing.T) {
	const recordCount = 2 * exchange.MaxUnrequestedCount
	for _, path := range []string{"relay", "pull", "push"} {
		for _, receiver := range []string{"current", "without the member", "with other addresses", "of 216cdb68"} {
			t.Run(path+"/"+receiver, func(t *testing.T) {
				n := startTestNetwork(t, 2)
				var earlier, latest []*identity.Member
				for index := 0; len(latest) < recordCount; index++ {
					former := n.newFormerMember(index)
					if position := former.active.Position(); position.Compare(n.certificates[0].Position) < 0 || position.Compare(n.certificates[1].Position) > 0 {
						continue // Member 0 stays the successor of member 1, and so gets its relays.
					}
					if earlier = append(earlier, n.signStep(former, 1)); receiver == "with other addresses" {
						former.active.Addresses = []string{"/ip4/127.0.0.1/tcp/1"}
					}
					latest = append(latest, n.signStep(former, 2))
				}
				if n.services[1].storeMembers(earlier, originHistory); receiver != "without the member" {
					n.services[0].storeMembers(earlier, originHistory)
				}
				n.services[1].storeMembers(latest, originHistory)
				var wholeCount, changeCount int
				n.links.Intercept = func(packet *simnet.Packet) {
					method := wire.Method(cmp.Or(packet.Request, packet).Message.Kind)
					packet.IsDropped = method == wire.MethodHeartbeat // Heartbeats start exchanges.
					if gossip, err := wire.Decode[wire.Gossip](packet.Message); method != wire.MethodGossip || err != nil {
						return
					} else if packet.To == n.keys[0] {
						wholeCount, changeCount = wholeCount+len(gossip.Members), changeCount+len(gossip.Changes)
					} else if receiver == "of 216cdb68" {
						gossip.AcceptsChanges = false
						packet.Message.Header = wire.Encode(wire.MethodGossip, gossip).Header
					}
				}
				switch path {
				case "relay":
					n.services[1].Relay(latest, true)
				case "pull":
					n.services[0].SyncTable(n.services[1].GetLocalState().Self)
				case "push":
					n.services[1].SyncTable(n.services[0].GetLocalState().Self)
				}
				n.scheduler.RunFor(time.Second)
				for _, member := range latest {
					n.expectRecord(0, member)
				}
				if (wholeCount == 0) != (receiver == "current") || (changeCount == 0) != (receiver == "of 216cdb68") || max(wholeCount, changeCount) != recordCount {
					t.Errorf("%d records arrived as %d whole ones and %d changes", recordCount, wholeCount, changeCount)
				}
			})
		}
	}
}

func TestChangesAreVerifiedLikeRecords(t *testing.T) {
	n := startTestNetwork(t, 8)
	former := n.newFormerMember(0)
	known, valid, forged := n.signStep(former, 1), n.signStep(former, 2), n.signStep(former, 3)
	n.services[0].storeMembers([]*identity.Member{known}, originHistory)
	forged.Sequence++
	n.pushChanges(n.keys[1], wire.Gossip{}, forged, fakemember.ForgeEviction(*valid))
	n.pushChanges(deriveTestKey(100).Public(), wire.Gossip{}, valid)
	if status := n.pushChanges(n.keys[1], wire.Gossip{}, slices.Repeat([]*identity.Member{valid}, memberrpc.PageSize+1)...); status != wire.StatusMalformed {
		t.Errorf("more than a page of changes got the status %q, expected %q", status, wire.StatusMalformed)
	}
	n.expectRecord(0, known)
	// The node may have refused the change, or have deferred it.
	if status := n.pushChanges(n.keys[1], wire.Gossip{IsSaveRequired: true}, forged); status != wire.StatusRefused {
		t.Errorf("the request to save a change got the status %q, expected %q", status, wire.StatusRefused)
	}
	n.pushChanges(n.keys[1], wire.Gossip{}, valid)
	n.expectRecord(0, valid)
}

// No reply arrives in the exchange that follows, so only the mismatch can change the table.
func TestGroupRecordsAreVerifiedAndLimited(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.links.Partition(n.keys[:1], n.keys[1:])
	former, absent := n.newFormerMember(0), n.newFormerMember(1)
	known, valid, forged := n.signStep(former, 1), n.signStep(former, 2), n.signStep(former, 3)
	forged.Sequence++
	n.services[0].storeMembers([]*identity.Member{known, &absent.evicted}, originHistory)
	deliverMismatch := func(members ...*identity.Member) {
		message := wire.Encode(wire.StatusViewMismatch, &wire.GroupRecords{Changes: memberrpc.NewPush(members, true).Changes})
		n.services[0].SyncTableOnMismatch(rpc.Reply{Peer: n.services[1].GetLocalState().Self, Message: message})
		n.scheduler.RunFor(10 * time.Millisecond)
	}
	laterTombstone := absent.left
	laterTombstone.Incarnation++
	deliverMismatch(forged, fakemember.ForgeEviction(*valid), new(laterTombstone.Sign(n.file.Authority, absent.key)))
	deliverMismatch(slices.Repeat([]*identity.Member{valid}, wire.MaxGroupRecordCount+1)...)
	n.expectRecord(0, known)
	n.expectRecord(0, &absent.evicted)
	deliverMismatch(valid)
	n.expectRecord(0, valid)
}

// A lagging entry node gets a mismatch from each holder of each of its uploads, in every attempt.
func TestRepeatedMismatchesCarryRecordsOncePerInterval(t *testing.T) {
	n := startTestNetwork(t, 8)
	expectRecords := func(sender int, key record.Key, isExpected bool) {
		t.Helper()
		header, err := wire.Decode[wire.GroupRecords](n.services[0].AddGroupRecords(wire.StatusViewMismatch.NewReply(), n.keys[sender], key))
		if err != nil {
			t.Fatal(err)
		}
		if len(header.Changes) > 0 != isExpected {
			t.Errorf("the reply to member %d has %d records, expected any: %t", sender, len(header.Changes), isExpected)
		}
		if group := n.services[0].GetLocalState().View.Ring.FindGroup(key).ComputeID(); header.Group != group {
			t.Errorf("the reply to member %d has the group %x, expected %x", sender, header.Group, group)
		}
	}
	expectRecords(1, record.Key{1}, true)
	expectRecords(1, record.Key{2}, false)
	n.scheduler.RunFor(exchange.GroupRecordsInterval / 2)
	expectRecords(1, record.Key{1}, false)
	n.scheduler.RunFor(exchange.GroupRecordsInterval / 2)
	expectRecords(1, record.Key{1}, true)
	expectRecords(2, record.Key{1}, true)
}

// startAfterABatch returns a network whose member 0 has just stored a batch, and a former member of that table on each side of its neighborhood.
func startAfterABatch(t *testing.T) (n *testNetwork, distant, nearby formerMember) {
	n = startTestNetwork(t, 100)
	n.links.Partition(n.keys[:1], n.keys[1:])
	for index := 0; distant.active.State == "" || nearby.active.State == ""; index++ {
		if former := n.newFormerMember(index); n.services[0].GetLocalState().IsInNeighborhood(&former.active) {
			nearby = former
		} else {
			distant = former
		}
	}
	n.services[0].storeMembers([]*identity.Member{&distant.active, &nearby.active}, originHistory)
	n.pushChanges(n.keys[1], wire.Gossip{IsRelay: true}, n.signStep(distant, 1))
	n.expectRecord(0, n.signStep(distant, 1))
	return n, distant, nearby
}

func TestDistantChangesShareABatch(t *testing.T) {
	n, distant, nearby := startAfterABatch(t)
	for stepCount := range uint64(5) {
		n.pushChanges(n.keys[1], wire.Gossip{IsRelay: true}, n.signStep(distant, 2+stepCount))
	}
	n.pushChanges(n.keys[1], wire.Gossip{IsRelay: true}, n.signStep(nearby, 1))
	n.expectRecord(0, n.signStep(nearby, 1))
	n.expectRecord(0, n.signStep(distant, 1))
	before := n.services[0].views.tableVersion
	n.scheduler.RunFor(n.services[0].views.getViewInterval())
	if n.expectRecord(0, n.signStep(distant, 6)); n.services[0].views.tableVersion != before+1 {
		t.Errorf("5 steps took %d changes of the table, expected 1", n.services[0].views.tableVersion-before)
	}
}

func TestForgedChangeHidesNoValidOneInItsBatch(t *testing.T) {
	n, distant, _ := startAfterABatch(t)
	valid, forged := n.signStep(distant, 2), n.signStep(distant, 3)
	forged.Sequence++
	n.pushChanges(n.keys[1], wire.Gossip{IsRelay: true}, forged, valid)
	n.scheduler.RunFor(n.services[0].views.getViewInterval())
	n.expectRecord(0, valid)
}

// A forged change can have the signature, and so the ID, of a valid record.
func TestForgedChangeRefusesOffersOnlyBriefly(t *testing.T) {
	n, distant, _ := startAfterABatch(t)
	forged := n.signStep(distant, 2)
	offered := []wire.Version{membertable.ComputeRecordID(forged)}
	forged.Sequence++
	n.pushChanges(n.keys[1], wire.Gossip{IsRelay: true}, forged)
	for _, expectedCount := range []int{0, 1} {
		if requested := n.services[0].Spreader.AcceptOffers(offered); len(requested) != expectedCount {
			t.Errorf("the node requests %d records, expected %d", len(requested), expectedCount)
		}
		n.scheduler.RunFor(memberrpc.Timeout + time.Second)
	}
}

func TestFullBatchDefersNoFurtherChange(t *testing.T) {
	n, distant, _ := startAfterABatch(t)
	large := n.signStep(distant, 2)
	large.Extension = make([]byte, 1<<20)
	deferredCount := 0
	for range 8 {
		deferredCount += 1 - len(n.services[0].DeferDistant([]identity.Member{*large}))
	}
	if deferredCount != 3 {
		t.Errorf("the batch has %d records of over 1 MiB, expected 3", deferredCount)
	}
}

// The buckets have about 20 versions each, so the exchange descends.
func TestExchangeOfLargeTablesTakesBytesForTheDifferenceOnly(t *testing.T) {
	n := startTestNetwork(t, 2)
	var shared []*identity.Member
	var latest [2][]*identity.Member
	for index := range 2500 {
		former := n.newFormerMember(index)
		if shared = append(shared, n.signStep(former, 1)); index < 20 {
			latest[index%2] = append(latest[index%2], n.signStep(former, 2))
		}
	}
	slices.SortFunc(shared, membertable.ComparePositions)
	for index, service := range n.services {
		service.storeMembers(shared, originHistory)
		service.storeMembers(latest[index], originHistory)
	}
	byteCount := 0
	n.links.Intercept = func(packet *simnet.Packet) {
		method := wire.Method(cmp.Or(packet.Request, packet).Message.Kind)
		if packet.IsDropped = method == wire.MethodHeartbeat; method == wire.MethodCompareMembers {
			byteCount += len(packet.Message.Header)
		}
	}
	n.services[0].SyncTable(n.services[1].GetLocalState().Self)
	n.scheduler.RunFor(time.Second)
	for _, member := range slices.Concat(latest[:]...) {
		n.expectRecord(0, member)
		n.expectRecord(1, member)
	}
	if byteCount > 3500 {
		t.Errorf("the comparison took %d bytes, expected at most 3500", byteCount)
	}
}

func TestRequestedExchangesAreSpacedAndTheLastOneRuns(t *testing.T) {
	n := startTestNetwork(t, 12)
	var asked []identity.PublicKey
	n.links.Intercept = func(packet *simnet.Packet) {
		if packet.Request == nil && wire.Method(packet.Message.Kind) == wire.MethodCompareMembers {
			asked = append(asked, packet.To)
		}
	}
	for _, other := range n.services[1:] {
		n.services[0].RequestSync(other.GetLocalState().Self)
		n.scheduler.RunFor(time.Millisecond)
	}
	if n.scheduler.RunFor(time.Second); !slices.Equal(asked, []identity.PublicKey{n.keys[1], n.keys[11]}) {
		t.Errorf("11 requests started exchanges with %v, expected the first and the last peer", asked)
	}
}
