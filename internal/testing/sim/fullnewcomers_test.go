package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const (
	// denseKeyPrefix is the first byte of the keys of saveDenseRecords, and denseRecordCount is their number.
	denseKeyPrefix   = 0x40
	denseRecordCount = 4
	denseRecordSize  = 250_000
	// fullCapacityBytes has room for 3 of them, and a reserve that suffices for the member table.
	fullCapacityBytes = 1_050_000
)

// joinAtOffsets returns count active newcomers. They are firstOffset and more 1/1024 of the ring above the keys with denseKeyPrefix.
func (f *guardFixture) joinAtOffsets(firstOffset, count int, capacityBytes int64) (newcomers []*member) {
	for offset := firstOffset; offset < firstOffset+count; offset++ {
		newcomers = append(newcomers, f.joinAtOffset(offset, capacityBytes))
	}
	f.sleep(settleDuration)
	return newcomers
}

// joinAtOffset starts one newcomer of joinAtOffsets, and returns it once it votes.
func (f *guardFixture) joinAtOffset(offset int, capacityBytes int64) *member {
	m := f.impair(f.admitMember(placement.Position{denseKeyPrefix + 1 + byte(offset/4), byte(offset % 4 << 6)}))[0]
	m.capacityBytes, m.disk.syncLatency = capacityBytes, time.Millisecond
	f.startNode(m)
	f.require(f.waitUntil(time.Minute, 10*time.Millisecond, m.isVoting), "newcomer %v does not vote after a minute", m)
	return m
}

func (f *guardFixture) saveDenseRecords() (records []*trackedRecord) {
	for data := make([]byte, denseRecordSize); len(records) < denseRecordCount; {
		f.operator.FillRandom(data[:8])
		if item := record.New(data); item.Key[0] == denseKeyPrefix {
			tracked := f.trackRecord(record.New(slices.Clone(data)))
			f.callThrough(f.nearest[0], f.writeRecord, tracked)
			f.require(tracked.savedAt != 0, "%.8s is not saved", tracked.Key)
			records = append(records, tracked)
		}
	}
	return records
}

// joinFullWaves has waveCount waves of waveSize full newcomers displace each other, and waits for the expiry of the former holders outside the group.
// It returns the newcomers, and one of records that none of them has.
func (f *guardFixture) joinFullWaves(records []*trackedRecord, waveCount, waveSize int) (newcomers []*member, lacking *trackedRecord) {
	for waveIndex := range waveCount {
		newcomers = append(newcomers, f.joinAtOffsets(2+(waveCount-1-waveIndex)*waveSize, waveSize, fullCapacityBytes)...)
	}
	f.sleep(5 * f.networkFile.DepartureTimeout())
	f.inspectSyncedDisks()
	index := slices.IndexFunc(records, func(tracked *trackedRecord) bool {
		return !slices.ContainsFunc(newcomers, func(m *member) bool { return m.disk.keys[tracked.Key] })
	})
	f.require(index >= 0, "each record is on a newcomer")
	return newcomers, records[index]
}

// omitDistantHolders removes the names of blocked pruners from the replies to reads, which then depend on the former holders.
func (f *guardFixture) omitDistantHolders() {
	for _, method := range []wire.Method{wire.MethodRead, wire.MethodReadFirstPart} {
		f.addFilter(method, func(packet *simnet.Packet, _, _ *member) {
			misses := []wire.Status{wire.StatusAbsent, wire.StatusNotHeld, wire.StatusListed}
			if packet.Request != nil && slices.Contains(misses, wire.Status(packet.Message.Kind)) {
				packet.Message.Body = nil
			}
		})
	}
}

// The holders are no founders, whose exits a newcomer sees when it receives its first table. They end up behind the 14 nearest members.
func TestFullNewcomersPassFormerHoldersOn(t *testing.T) {
	t.Parallel()
	for name, waveSize := range map[string]int{"2 holders stay": groupSize - 2, "no holder stays": groupSize} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			staying := f.joinAtOffsets(0, groupSize-waveSize, defaultCapacityBytes)
			f.joinAtOffsets(24, waveSize, defaultCapacityBytes)
			newcomers, lacking := f.joinFullWaves(f.saveDenseRecords(), 3, waveSize)
			entry := newcomers[len(newcomers)-1]
			for _, m := range staying {
				f.stopNode(m, false)
			}
			f.waitForEvictions(entry, staying)
			f.sleep(2 * f.networkFile.DepartureTimeout())
			f.omitDistantHolders()
			err := f.readThrough(f.getFarthest(), lacking.Key)
			f.require(err == nil, "a saved record is on %v, and its read returned %v", f.listHolders(lacking.Key), err)

			f.setCapacity(newcomers[2*waveSize:], defaultCapacityBytes)
			f.sleep(2 * f.networkFile.DepartureTimeout())
			f.inspectSyncedDisks()
			f.require(entry.disk.keys[lacking.Key], "%v has not fetched %.8s although it has space", entry, lacking.Key)
		})
	}
}

func TestDisplacedFullNewcomerIsUnverified(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		holders := f.joinAtOffsets(24, groupSize, defaultCapacityBytes)
		newcomers, lacking := f.joinFullWaves(f.saveDenseRecords(), 2, groupSize)
		for m, expected := range map[*member]voting.Disk{holders[0]: voting.DiskIntact, newcomers[0]: voting.DiskUnverified} {
			report := f.requestSummary(m, lacking.Key).Report
			f.require(report.Disk == expected && len(report.FormerHolders) == 0,
				"%v reports Disk = %d and %d former holders, expected %d and 0", m, report.Disk, len(report.FormerHolders), expected)
		}
	})
}

// The group names every holder, but the displaced newcomers cannot tell that. See journal/bugs/full-newcomers-forget-holders.md.
func TestKnownBugDisplacedFullNewcomersBesideEvictions(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "displaced-full-newcomers-raise-an-alarm", groupSize, func(f *guardFixture) error {
		evicted := f.joinAtOffsets(0, 2, defaultCapacityBytes)
		f.joinAtOffsets(24, 5, defaultCapacityBytes)
		newcomers, lacking := f.joinFullWaves(f.saveDenseRecords(), 2, 5)
		f.require(!f.hasLossAlarm(), "a possible-loss alarm precedes the evictions")
		for _, m := range evicted {
			f.stopNode(m, false)
		}
		f.waitForEvictions(newcomers[0], evicted)
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.require(f.readThrough(newcomers[0], lacking.Key) == nil, "no running member returns %.8s", lacking.Key)
		if f.hasLossAlarm() {
			return errors.New("a possible-loss alarm stays although only 2 holders are evicted")
		}
		return nil
	})
}
