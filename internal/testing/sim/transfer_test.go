package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const largeRecordSize = 1 << 20

// limitUplinks sends the bodies of each member one after the other at bytesPerSecond, and returns the body bytes that each has sent.
func (f *guardFixture) limitUplinks(bytesPerSecond time.Duration) (sentBytes map[*member]int) {
	sentBytes, busyUntil := map[*member]int{}, map[*member]time.Duration{}
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		if sender, size := f.membersByKey[packet.From], len(packet.Message.Body); size > 0 {
			busyUntil[sender] = max(busyUntil[sender], packet.SentAt) + time.Duration(size)*time.Second/bytesPerSecond
			packet.Delay += busyUntil[sender] - packet.SentAt
			sentBytes[sender] += size
		}
	}})
	return sentBytes
}

// useDistantLinks sets a round trip of 80 ms, and gives the nodes the time to measure it.
func (f *guardFixture) useDistantLinks() {
	f.network.Conditions.Delay = 40 * time.Millisecond
	f.sleep(20 * time.Second)
}

// createLargeRecord returns a record with the same close group as the saved one.
func (f *guardFixture) createLargeRecord() *trackedRecord {
	return f.createRecordOfSize(largeRecordSize)
}

func (f *guardFixture) createRecordOfSize(size int) *trackedRecord {
	data := make([]byte, size)
	for f.operator.FillRandom(data); ; f.operator.FillRandom(data[:8]) {
		item := record.New(data)
		if !slices.ContainsFunc(f.listNearest(item.Key, f.nearest)[:groupSize], func(m *member) bool { return !slices.Contains(f.getGroup(), m) }) {
			return f.trackRecord(item)
		}
	}
}

// measureCall runs call in the process of entry, and returns its duration.
func (f *guardFixture) measureCall(entry *member, call func()) time.Duration {
	startedAt, finished := f.scheduler.Now(), f.operator.NewSignal()
	entry.run.process.Go(func() {
		call()
		finished.Notify()
	})
	f.require(finished.Wait(30*time.Second), "a call through %v has not returned after 30 s", entry)
	return f.scheduler.Now() - startedAt
}

func (f *guardFixture) requireUpload(tracked *trackedRecord) time.Duration {
	return f.measureCall(f.getFarthest(), func() {
		_, err := f.getFarthest().run.node.WriteRecord(tracked.Record)
		f.require(err == nil, "write failed: %v", err)
	})
}

func (f *guardFixture) requireDownload(tracked *trackedRecord) time.Duration {
	return f.measureCall(f.getFarthest(), func() {
		data, err := f.getFarthest().run.node.ReadRecord(tracked.Key, api.AdmitAll)
		f.require(err == nil && bytes.Equal(data, tracked.Data), "read returned %d bytes and error %v, expected the record", len(data), err)
	})
}

func (f *guardFixture) saveLargeRecord() *trackedRecord {
	tracked := f.createLargeRecord()
	f.requireUpload(tracked)
	f.sleep(settleDuration)
	return tracked
}

func (f *guardFixture) waitForCopies(tracked *trackedRecord, timeout time.Duration, holders ...*member) {
	for _, m := range holders {
		isStored := func() bool { return len(m.run.node.ListEntries(record.Span(tracked.Key), 1)) > 0 }
		f.require(f.waitUntil(timeout, 10*time.Millisecond, isStored), "%v lacks the record after %v", m, timeout)
	}
}

// corruptBodies changes every body that one of senders sends for method, and returns the number of those.
func (f *guardFixture) corruptBodies(method wire.Method, senders ...*member) (count *int) {
	count = new(int)
	f.addFilter(method, func(packet *simnet.Packet, sender, _ *member) {
		if len(packet.Message.Body) > 0 && slices.Contains(senders, sender) {
			packet.Message.Body = bytes.Clone(packet.Message.Body)
			packet.Message.Body[0]++
			*count++
		}
	})
	return count
}

// delayReadReplies lets the members in first answer a wire.MethodRead before all others.
func (f *guardFixture) delayReadReplies(first ...*member) {
	f.addFilter(wire.MethodRead, func(packet *simnet.Packet, sender, _ *member) {
		if packet.Request != nil && !slices.Contains(first, sender) {
			packet.Delay += time.Second
		}
	})
}

func TestLargeRead(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "is transferred once on slow uplinks", guardMemberCount, func(f *guardFixture) {
		tracked, totalBytes := f.saveLargeRecord(), 0
		sentBytes := f.limitUplinks(500_000)
		f.requireDownload(tracked)
		f.sleep(settleDuration)
		for _, byteCount := range sentBytes {
			totalBytes += byteCount
		}
		f.require(totalBytes == largeRecordSize, "holders sent %d bytes for a record of %d", totalBytes, largeRecordSize)
	})
	runGuardTest(t, "uses every distant holder", guardMemberCount, func(f *guardFixture) {
		tracked := f.saveLargeRecord()
		f.useDistantLinks()
		sentBytes := f.limitUplinks(700_000)
		elapsed := f.requireDownload(tracked)
		f.require(len(sentBytes) == groupSize && elapsed < 500*time.Millisecond, "%d holders took %v, and one alone takes 1.6 s", len(sentBytes), elapsed)
	})
	runGuardTest(t, "requests first parts with the size, and only once", guardMemberCount, func(f *guardFixture) {
		tracked, partCounts := f.saveLargeRecord(), map[wire.Method]int{}
		f.useDistantLinks()
		for _, method := range []wire.Method{wire.MethodReadFirstPart, wire.MethodReadPart} {
			f.addFilter(method, func(packet *simnet.Packet, _, _ *member) { partCounts[method] += min(len(packet.Message.Body), 1) })
		}
		f.requireDownload(tracked)
		f.require(partCounts[wire.MethodReadFirstPart] == 6 && partCounts[wire.MethodReadPart] == 73, "parts by method are %v, expected 6 first parts and 73 others", partCounts)
	})
	runGuardTest(t, "survives wrong first parts", guardMemberCount, func(f *guardFixture) {
		tracked := f.saveLargeRecord()
		f.useDistantLinks()
		count := f.corruptBodies(wire.MethodReadFirstPart, f.nearest[:2]...)
		f.requireDownload(tracked)
		f.require(*count > 0, "no first part was altered")
	})
	runGuardTest(t, "is refused before its transfer", guardMemberCount, func(f *guardFixture) {
		tracked := f.saveLargeRecord()
		sentBytes := f.limitUplinks(500_000)
		for _, entry := range []*member{f.getFarthest(), f.nearest[0]} {
			f.measureCall(entry, func() {
				var announcedSize int
				_, err := entry.run.node.ReadRecord(tracked.Key, func(size int) error { announcedSize = size; return api.ErrBusy })
				f.require(errors.Is(err, api.ErrBusy) && announcedSize == largeRecordSize && len(sentBytes) == 0, "error %v for size %d after transfers %v", err, announcedSize, sentBytes)
			})
		}
	})
	runGuardTest(t, "survives two holders that pause during it", guardMemberCount, func(f *guardFixture) {
		tracked := f.saveLargeRecord()
		f.useDistantLinks()
		f.scheduler.After(100*time.Millisecond, func() { f.pauseNode(f.nearest[0]); f.pauseNode(f.nearest[1]) })
		elapsed := f.requireDownload(tracked)
		f.require(elapsed < time.Second, "read took %v", elapsed)
	})
	runGuardTest(t, "survives and then avoids two holders of wrong parts", guardMemberCount, func(f *guardFixture) {
		first, second := f.saveLargeRecord(), f.saveLargeRecord()
		f.useDistantLinks()
		count := f.corruptBodies(wire.MethodReadPart, f.nearest[:2]...)
		f.requireDownload(first)
		firstCount := *count
		f.requireDownload(second)
		f.require(firstCount > 0 && *count == firstCount, "the first read got %d wrong parts and the second %d", firstCount, *count-firstCount)
	})
	runGuardTest(t, "transfers only the wrong parts again, despite false digests", guardMemberCount, func(f *guardFixture) {
		tracked, totalBytes := f.saveLargeRecord(), 0
		f.useDistantLinks()
		sentBytes := f.limitUplinks(40_000) // One holder alone needs longer than a request may take.
		partCount, listCount := f.corruptBodies(wire.MethodReadPart, f.nearest[0]), f.corruptBodies(wire.MethodDigestParts, f.nearest[1])
		f.addFilter(wire.MethodDigestParts, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request != nil && sender != f.nearest[1] {
				packet.Delay += 2 * time.Second
			}
		})
		f.requireDownload(tracked)
		for _, byteCount := range sentBytes {
			totalBytes += byteCount
		}
		f.require(*partCount > 0 && *listCount > 0 && totalBytes < largeRecordSize*7/4, "%d wrong parts and %d false lists took %d bytes", *partCount, *listCount, totalBytes)
	})
	runGuardTest(t, "survives a wrong size", guardMemberCount, func(f *guardFixture) {
		tracked := f.saveLargeRecord()
		f.replaceReplies(wire.MethodRead, f.getFarthest(), wire.Encode(wire.StatusTooLarge, new(wire.RecordSize(largeRecordSize-1))), f.nearest[1:]...)
		f.delayReadReplies(f.nearest[0])
		f.requireDownload(tracked)
	})
}

func TestLargeWrite(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "leaves the entry node once", guardMemberCount, func(f *guardFixture) {
		f.useDistantLinks()
		tracked, sentBytes := f.createLargeRecord(), f.limitUplinks(2_500_000)
		f.requireUpload(tracked)
		f.waitForCopies(tracked, time.Second, f.getGroup()...)
		f.require(len(sentBytes) == guardMemberCount, "%d members sent parts, expected the group and its neighbors", len(sentBytes))
		for m, byteCount := range sentBytes {
			f.require(byteCount <= largeRecordSize*5/4, "%v sent %d bytes for a record of %d", m, byteCount, largeRecordSize)
		}
	})
	runGuardTest(t, "passes two paused relays, which get the record later", guardMemberCount, func(f *guardFixture) {
		f.useDistantLinks()
		tracked, sentBytes := f.createLargeRecord(), f.limitUplinks(12_500_000)
		resumeFirst, resumeSecond := f.pauseNode(f.nearest[0]), f.pauseNode(f.nearest[1])
		elapsed := f.requireUpload(tracked)
		f.require(elapsed < 2*time.Second && sentBytes[f.getFarthest()] < 2*largeRecordSize, "write took %v and %d bytes", elapsed, sentBytes[f.getFarthest()])
		resumeFirst()
		resumeSecond()
		f.waitForCopies(tracked, settleDuration, f.getGroup()...)
	})
	runGuardTest(t, "reaches a member that no relay reaches", guardMemberCount, func(f *guardFixture) {
		tracked, sentBytes := f.createLargeRecord(), f.limitUplinks(12_500_000)
		f.dropAllRequests(wire.MethodFetch)
		f.dropRequests(wire.MethodWritePart, func(sender, receiver *member) bool { return receiver == f.nearest[0] && sender != f.getFarthest() })
		f.requireUpload(tracked)
		f.waitForCopies(tracked, time.Second, f.getGroup()...)
		f.require(sentBytes[f.getFarthest()] < 2*largeRecordSize, "the entry node sent %d bytes", sentBytes[f.getFarthest()])
	})
	runGuardTest(t, "survives relays that change their parts", guardMemberCount, func(f *guardFixture) {
		f.useDistantLinks()
		tracked, count := f.createLargeRecord(), f.corruptBodies(wire.MethodWritePart, f.nearest[:2]...)
		f.requireUpload(tracked)
		f.require(*count > 0, "no part was changed")
		f.requireDownload(tracked)
	})
	runGuardTest(t, "hints a member that could not assemble it", guardMemberCount, func(f *guardFixture) {
		tracked, isHinted := f.createLargeRecord(), false
		f.dropRequests(wire.MethodWritePart, func(sender, receiver *member) bool { return receiver == f.nearest[0] && sender != f.getFarthest() })
		f.limitResponders(wire.MethodGatherPart, f.nearest[0])
		f.addFilter(wire.MethodHintRepair, func(_ *simnet.Packet, sender, receiver *member) {
			isHinted = isHinted || sender == f.getFarthest() && receiver == f.nearest[0]
		})
		f.requireUpload(tracked)
		f.waitForCopies(tracked, settleDuration, f.getGroup()...)
		f.require(isHinted, "%v got no hint", f.nearest[0])
	})
	runGuardTest(t, "reaches a joining member", guardMemberCount, func(f *guardFixture) {
		tracked := f.createLargeRecord()
		f.dropAllRequests(wire.MethodSummarize)
		joiner := f.impair(f.admitMember(placement.Position(tracked.Key)))[0]
		f.startNode(joiner)
		f.sleep(settleDuration)
		f.require(f.getKnownState(f.getFarthest(), joiner) == identity.StateJoining, "%v is not joining", joiner)
		f.requireUpload(tracked)
		f.waitForCopies(tracked, 100*time.Millisecond, joiner)
	})
	runGuardTest(t, "is saved or refused quickly in a burst", guardMemberCount, func(f *guardFixture) {
		const uploadCount = 12
		f.useDistantLinks()
		f.limitUplinks(400_000)
		entry, savedCount, startedAt := f.getFarthest(), 0, f.scheduler.Now()
		f.measureCall(entry, func() {
			tasks := sched.NewTaskGroup(entry.run.process, uploadCount)
			for range uploadCount {
				tasks.Go(func() {
					_, err := entry.run.node.WriteRecord(f.createLargeRecord().Record)
					elapsed := f.scheduler.Now() - startedAt
					f.require(err == nil || errors.Is(err, api.ErrBusy) && elapsed < 8*time.Second, "write failed after %v: %v", elapsed, err)
					if err == nil {
						savedCount++
					}
				})
			}
			tasks.Wait()
		})
		f.require(savedCount >= 5 && savedCount < uploadCount, "%d of %d uploads were saved, and the link carries 9 in 25 s", savedCount, uploadCount)
	})
	runGuardTest(t, "outlasts a change of view during its transfer", guardMemberCount, func(f *guardFixture) {
		f.useDistantLinks()
		tracked, entry, sentBytes := f.createLargeRecord(), f.getFarthest(), f.limitUplinks(1_000_000)
		// Only the entry node keeps the old view, for longer than the retries of an unavailable group.
		f.dropGossip()
		f.scheduler.After(6*time.Second, f.removeFilters)
		f.announceState(f.nearest[0], identity.StateDeparted, f.nearest[1:len(f.nearest)-1]...)
		f.requireUpload(tracked)
		f.require(sentBytes[entry] < 2*largeRecordSize, "the entry node sent %d bytes", sentBytes[entry])
	})
}

func TestNotFoundDoesNotWaitForPausedMember(t *testing.T) {
	t.Parallel()
	for name, pausedCount := range map[string]int{"one paused": 1, "two paused": 2} {
		runGuardTest(t, name, 9, func(f *guardFixture) {
			missing, entry := f.createRecordInGroup(), f.getFarthest()
			for range 2 {
				var resumes []func()
				for _, m := range f.nearest[:pausedCount] {
					resumes = append(resumes, f.pauseNode(m))
				}
				for index := range 30 {
					elapsed := f.measureCall(entry, func() {
						_, err := entry.run.node.ReadRecord(missing.Key, api.AdmitAll)
						f.require(errors.Is(err, api.ErrNotFound), "read returned %v, expected not found", err)
					})
					limit := 100 * time.Millisecond
					if pausedCount > 1 && index == 0 {
						limit = 500 * time.Millisecond // Two silent members may be the honest holders, until they count as stalled.
					}
					f.require(elapsed <= limit, "read %d took %v, expected at most %v", index, elapsed, limit)
					f.sleep(50 * time.Millisecond)
				}
				for _, resume := range resumes {
					resume()
				}
				f.sleep(100 * time.Millisecond)
			}
		})
	}
}
