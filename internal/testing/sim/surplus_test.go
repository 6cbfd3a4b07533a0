package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestDeferredMemberAcceptsPushesAtOnce(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "query of a pruner", func(f *guardFixture, _, successor *member) {
		isFetching := func() bool {
			query := wire.QueryProver{Group: f.computeGroupID(), Range: record.Span(f.saved.Key)}
			reply := f.callHandler(f.getFarthest(), successor, wire.EncodeList(wire.MethodQueryProver, query))
			return decodeReply[wire.ProverStatus](f, wire.SplitReplies(reply, 1)[0]).Fetching
		}
		f.require(!isFetching(), "%v reports that it is fetching a deferred cell", successor)
		f.limitResponders(wire.MethodSummarize, successor)
		offered := wire.EntryList{{Key: f.saved.Key, Size: guardRecordSize}}
		f.callHandler(f.nearest[0], successor, wire.Encode(wire.MethodPush, &offered))
		f.require(isFetching(), "%v does not report that it is fetching after a push has ended its deferral", successor)
	})
}

func TestRepairEndsWithItsCell(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "return of the evicted member", guardMemberCount, func(f *guardFixture) {
		returner, successor := f.nearest[0], f.nearest[groupSize]
		isDelayed := true
		f.addFilter(wire.MethodList, func(packet *simnet.Packet, sender, _ *member) {
			if isDelayed && sender == successor && packet.Request == nil {
				packet.Delay += 15 * time.Second
			}
		})
		f.stopNode(returner, false)
		f.require(f.waitUntil(time.Minute, 10*time.Millisecond, func() bool { return f.getKnownState(successor, returner) == identity.StateDeparted }), "%v has not been evicted", returner)
		f.sleep(time.Second)
		f.startNode(returner)
		f.require(f.waitUntil(10*time.Second, 10*time.Millisecond, returner.isVoting), "%v does not vote while the repair waits", returner)
		isDelayed = false
		f.sleep(time.Minute)
		fetchedBytes := successor.run.node.GetStatus().Counters.FetchedBytes
		f.require(fetchedBytes == 0, "%v has fetched %d bytes of a cell that it had lost, expected none", successor, fetchedBytes)
	})
}

// displaceFromKey tells m of a newcomer that has taken over key, which is near the saved record, and no other.
func (f *guardFixture) displaceFromKey(m *member, key record.Key) {
	newcomer := f.admitAtKey()
	unsigned := identity.Member{Certificate: newcomer.certificate, Incarnation: 1, Sequence: 1, State: identity.StateJoining, Reach: record.RangeSet{record.Span(key)}}
	f.callHandler(newcomer, m, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{unsigned.Sign(f.authority.Public(), newcomer.key)}}))
	f.require(!m.run.node.GetStatus().Responsibility.Contains(key), "%v has not lost key %.8s", m, key)
}

func TestBatchOfALostCellIsNotStored(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "displacement during the fetch", guardMemberCount, func(f *guardFixture) {
		evicted, successor, isFetching := f.nearest[0], f.nearest[groupSize], false
		for _, method := range []wire.Method{wire.MethodFetch, wire.MethodFetchPart} {
			f.addFilter(method, func(packet *simnet.Packet, _, receiver *member) {
				if receiver == successor && len(packet.Message.Body) > 0 {
					packet.Delay, isFetching = packet.Delay+50*time.Millisecond, true
				}
			})
		}
		f.stopNode(evicted, false)
		f.require(f.waitUntil(time.Minute, time.Millisecond, func() bool { return isFetching }), "%v has not begun its repair", successor)
		f.displaceFromKey(successor, f.saved.Key)
		f.sleep(settleDuration)
		status := successor.run.node.GetStatus()
		f.require(status.Counters.FetchedBytes > 0 && status.PrunedCount+status.RecordCount == 0, "%v has fetched %d bytes and stored %d records, expected some and none",
			successor, status.Counters.FetchedBytes, status.PrunedCount+status.RecordCount)
	})
}

func TestAbandonedRepairCompletesNoKey(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "loss of one key", guardMemberCount, func(f *guardFixture) {
		evicted, successor, isListing := f.nearest[0], f.nearest[groupSize], false
		f.addFilter(wire.MethodList, func(packet *simnet.Packet, sender, _ *member) {
			if sender == successor && packet.Request == nil {
				packet.Delay, isListing = packet.Delay+time.Second, true
			}
		})
		f.stopNode(evicted, false)
		f.setActive(evicted, false)
		f.require(f.waitUntil(time.Minute, 10*time.Millisecond, func() bool { return isListing }), "%v has not begun its repair", successor)
		lostKey, _ := f.saved.Key.Next()
		f.displaceFromKey(successor, lostKey)
		f.require(f.waitUntil(settleDuration, 10*time.Millisecond, func() bool {
			status := wire.Status(f.callHandler(f.getFarthest(), successor, f.buildRead(f.saved.Key)).Kind)
			f.require(status != wire.StatusAbsent, "%v votes absent on the saved record", successor)
			return status == wire.StatusOK
		}), "%v has not fetched the saved record", successor)
	})
}

func TestFullMemberReturnsFromAnEviction(t *testing.T) {
	t.Parallel()
	for name, fill := range fillers {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			full := f.nearest[0]
			for range 12 {
				f.callThrough(f.getFarthest(), f.writeRecord, f.createRecordInGroup())
			}
			free := fill(f, full)
			f.writeRefusedRecords(4, full)
			f.evictMember(full)
			f.startNode(full)
			f.require(f.waitUntil(f.networkFile.DepartureTimeout(), 100*time.Millisecond, full.isVoting), "%v has not become active", full)
			f.checkReportedCopies()
			free()
			f.checkConvergence()
		})
	}
}

func TestNewcomerWithoutSpaceDisplacesNoHolder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "quota", guardMemberCount, func(f *guardFixture) {
		for range 12 {
			f.callThrough(f.getFarthest(), f.writeRecord, f.createRecordInGroup())
		}
		f.networkFile.StandardCapacityBytes = 128 << 10
		newcomer := f.admitAtKey()
		newcomer.capacityBytes = f.networkFile.StandardCapacityBytes
		f.startNode(newcomer)
		f.sleep(2 * f.networkFile.DepartureTimeout())
		status := newcomer.run.node.GetStatus()
		f.require(status.RecordCount > 0 && status.State == identity.StateJoining, "%v is %s with %d records, expected it to be joining with some", newcomer, status.State, status.RecordCount)
	})
}

func TestFailedDiskDeletesNothing(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "failed fsync", guardMemberCount, func(f *guardFixture) {
		pruner := f.displaceHolder()
		f.failStore(pruner)
		f.removeFilters()
		f.sleep(settleDuration)
		status := pruner.run.node.GetStatus()
		f.require(status.PrunedCount == 0 && status.SurplusCount > 0, "%v has logged %d deletions and lists %d surplus records, expected none and some", pruner, status.PrunedCount, status.SurplusCount)
	})
}

// failStore fails one fsync of the store of m, whose disk works again afterwards.
func (f *guardFixture) failStore(m *member) {
	m.disk.isFailing = func(operation memfs.Operation) bool { return operation == memfs.OperationSync }
	for m.disk.failureCount == 0 {
		f.callThrough(f.getFarthest(), f.writeRecord, f.createRecord())
	}
	f.sleep(100 * time.Millisecond)
	m.disk.isFailing = nil
	f.requireAlarm(m, "the disk has failed", true)
}
