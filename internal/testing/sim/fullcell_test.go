package sim

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// The 8 GiB of large records exist only in the key lists. None fits, so the member never requests one.
func TestFullMemberFetchesSmallRecordAfterManyLargeOnes(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		const largeCount = 2048
		full, small, listCount := f.nearest[0], f.createRecordInGroup(), 0
		f.setCapacity([]*member{full}, 1<<20)
		f.sleep(settleDuration)
		f.dropRequests(wire.MethodWrite, func(_, receiver *member) bool { return receiver == full })
		f.addFilter(wire.MethodList, func(packet *simnet.Packet, _, receiver *member) {
			if packet.Request == nil || receiver != full {
				return
			}
			page := decodeReply[wire.ListReply](f, packet.Message)
			if index, found := record.SearchEntries(page.Entries, small.Key); found {
				large, key := make([]record.Entry, largeCount), small.Key
				for largeIndex := range slices.Backward(large) {
					key, _ = key.Previous()
					large[largeIndex] = record.Entry{Key: key, Size: record.MaxSize}
				}
				page.Entries = slices.Insert(page.Entries, index, large...)
				packet.Message = wire.Encode(wire.StatusOK, page)
				listCount++
			}
		})
		f.callThrough(f.getFarthest(), f.writeRecord, small)
		f.sleep(6 * f.networkFile.DepartureTimeout())
		f.require(small.savedAt != 0 && listCount > 0, "%.8s is not saved, or was in no key list", small.Key)
		f.require(slices.Contains(f.listHolders(small.Key), full), "%v has not fetched a record of %d bytes, which follows %d that do not fit", full, len(small.Data), largeCount)
	})
}

// reflectPosition returns the position that is as far from key as position, on its other side.
func reflectPosition(position placement.Position, key record.Key) (reflected placement.Position) {
	value := new(big.Int).Lsh(new(big.Int).SetBytes(key[:]), 1)
	value.Sub(value, new(big.Int).SetBytes(position[:]))
	value.Mod(value, new(big.Int).Lsh(big.NewInt(1), 8*record.KeySize)).FillBytes(reflected[:])
	return reflected
}

// A newcomer takes a part of the cell from the full member during its comparison. The other part keeps its group.
func TestFullCellIsComparedAgainAfterASplit(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		full, isComparing := f.nearest[groupSize-1], false
		free := fillers["filesystem"](f, full)
		f.writeRefusedRecords(4, full)
		f.sleep(6 * f.networkFile.DepartureTimeout()) // The comparisons that the refused writes have requested end first.
		f.requireAlarm(full, "too full", true)
		f.dropRequests(wire.MethodSummarize, func(sender, _ *member) bool {
			isComparing = isComparing || sender == full
			return sender == full
		})
		free()
		f.sleep(f.networkFile.DepartureTimeout())
		// The retry of a full cell has a jitter of up to a quarter of that.
		f.waitUntil(f.networkFile.DepartureTimeout()/4, 100*time.Millisecond, func() bool { return isComparing })
		f.require(isComparing, "%v has requested no summary", full)
		newcomer := f.impair(f.admitMember(reflectPosition(full.certificate.Position, f.saved.Key)))[0]
		f.startNode(newcomer)
		f.require(f.waitUntil(time.Minute, 10*time.Millisecond, newcomer.isVoting), "newcomer %v does not vote after a minute", newcomer)
		f.removeFilters()
		f.sleep(6 * f.networkFile.DepartureTimeout())
		f.requireAlarm(full, "too full", false)
		f.checkConvergence()
	})
}
