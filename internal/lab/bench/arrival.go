package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/lab/emulation"
)

const (
	timelineInterval   = 2 * time.Second
	firstProofInterval = 100 * time.Millisecond
	// seeksPerStoredUpload are for the record and for the filesystem's journal.
	seeksPerStoredUpload = 2
)

// arrival is the start of nodes that displace others: newcomers, or a node that returns.
type arrival struct {
	nodes []*node
	// held is where the records were when those nodes last ran, or nil for newcomers.
	held *layout
	// paused and slow, unless nil, are members that do not run or have a fifth of the disk speed meanwhile.
	paused, slow *node
	// untimed are the nodes whose surplus the clock does not wait for.
	untimed []*node
	// observe, unless nil, runs from the start of nodes until its context ends with the measurement.
	observe func(context.Context)
}

// measureArrival starts the nodes under load, and reports on the time until the surplus that they cause is freed.
func (t *testbed) measureArrival(ctx context.Context, event arrival) (*wave, error) {
	var initialCounters []emulation.DiskCounters
	var firstProofSeconds float64
	measured := &wave{
		oldNodes:    slices.DeleteFunc(slices.Clone(t.running), func(current *node) bool { return current == event.paused }),
		memberCount: t.placed.ring.Len() + len(event.nodes),
		isReclaimed: func(current *node, status api.Status) error {
			if slices.Contains(event.untimed, current) {
				return nil
			}
			return checkReclaimed(current, status)
		},
	}
	if err := t.impairPeers(ctx, event, actionPause, actionSlowDisk); err != nil {
		return nil, err
	}
	// An operator is asked before the load begins, or a returner would miss more records the longer the answer takes.
	var startedAt time.Time
	var err error
	if measured.initialStatuses, err = getStatuses(ctx, measured.oldNodes); err == nil && !t.setup.IsEmulated() {
		startedAt, err = t.applyAction(ctx, actionStart, event.nodes...)
	}
	if err != nil {
		return nil, err
	}
	if err := t.measureRequests(ctx, "", func() (_ time.Time, err error) {
		timelineContext, stopTimeline := context.WithCancel(ctx)
		var timeline sync.WaitGroup
		defer timeline.Wait()
		defer stopTimeline()
		measured.startNewcomers = func() ([]*node, time.Time, error) {
			if initialCounters = t.getDiskCounters(); t.setup.IsEmulated() {
				startedAt, err = t.applyAction(ctx, actionStart, event.nodes...)
			} else {
				err = sleep(ctx, time.Until(startedAt))
			}
			timeline.Go(func() { t.printTimeline(timelineContext, measured, event.nodes, startedAt) })
			timeline.Go(func() { firstProofSeconds = measureFirstProof(timelineContext, measured, startedAt) })
			if event.observe != nil {
				timeline.Go(func() { event.observe(timelineContext) })
			}
			return event.nodes, startedAt, err
		}
		if err := t.runWave(ctx, measured); err != nil {
			return startedAt, err
		}
		t.reportDiskWork(measured, initialCounters)
		if len(event.untimed) > 0 {
			_, err = t.waitUntil(ctx, "the surplus behind the slow peers is reclaimed", measured.oldNodes, checkReclaimed)
			t.report.Add("untimed_node_count", float64(len(event.untimed)))
			t.report.AddHeadline("all_reclaimed_seconds", time.Since(startedAt).Seconds())
		}
		if err == nil && t.setup.IsEmulated() {
			t.report.AddViolation(t.checkSpaceReturned(ctx, measured.oldNodes))
		}
		return startedAt, err
	}); err != nil {
		return nil, err
	}
	t.running = append(t.running, event.nodes...)
	t.addEntries(event.nodes...)
	if err := t.impairPeers(ctx, event, actionResume, actionRestoreDisk); err != nil {
		return nil, err
	}
	before := t.placed
	if err := t.waitUntilSettled(ctx); err != nil {
		return nil, err
	}
	diskSeconds, linkSeconds := t.setup.computeRoofline(before, t.placed, event)
	if firstProofSeconds > 0 && firstProofSeconds < measured.totalSeconds { // The roofline leaves this time out.
		t.report.Add("first_proof_seconds", firstProofSeconds)
		t.report.Add("freed_mb_per_second_after_first_proof", measured.activity.prunedBytes/1e6/(measured.totalSeconds-firstProofSeconds))
	}
	t.report.Add("disk_roofline_seconds", diskSeconds)
	t.report.Add("link_roofline_seconds", linkSeconds)
	t.report.AddHeadline("roofline_ratio", measured.totalSeconds/max(diskSeconds, linkSeconds))
	t.report.AddHeadline("freed_mb_per_second", measured.activity.prunedBytes/1e6/measured.totalSeconds)
	return measured, nil
}

// impairPeers applies the two actions to the paused and the slow member of event, if it has those.
func (t *testbed) impairPeers(ctx context.Context, event arrival, processAction, diskAction machineAction) error {
	if event.paused == nil {
		return nil
	} else if processAction == actionPause {
		t.workload.Entries.Remove(event.paused.gateway)
	} else {
		defer t.addEntries(event.paused)
	}
	return errors.Join(t.changeMachines(ctx, diskAction, event.slow), t.changeMachines(ctx, processAction, event.paused))
}

// measureFirstProof returns the seconds from startedAt until an old node has read for a proof, or 0 if ctx ends first.
func measureFirstProof(ctx context.Context, measured *wave, startedAt time.Time) float64 {
	for sleep(ctx, firstProofInterval) == nil {
		statuses, err := getStatuses(ctx, measured.oldNodes)
		if err == nil && sumActivity(measured.initialStatuses, statuses).provedBytes > 0 {
			return time.Since(startedAt).Seconds()
		}
	}
	return 0
}

// printTimeline prints the progress of an arrival until ctx is done. Nodes that do not answer count as zero.
func (t *testbed) printTimeline(ctx context.Context, measured *wave, started []*node, startedAt time.Time) {
	for sleep(ctx, timelineInterval) == nil {
		oldStatuses, _ := getStatuses(ctx, measured.oldNodes)
		if newStatuses, _ := getStatuses(ctx, started); ctx.Err() == nil {
			total := sumActivity(measured.initialStatuses, oldStatuses)
			t.printProgress("after %.1f s: %s, %.0f MB fetched, %.0f surplus records, %.0f MB proved, %.0f MB freed, %.0f of %.0f audits failed", time.Since(startedAt).Seconds(),
				newStatuses[0].State, sumActivity(nil, newStatuses).movedBytes/1e6, total.surplusCount, total.provedBytes/1e6, total.prunedBytes/1e6, total.failedAuditCount, total.auditCount)
		}
	}
}

// reportDiskWork includes the work for the foreground load.
func (t *testbed) reportDiskWork(measured *wave, initialCounters []emulation.DiskCounters) {
	work := measured.activity
	var compactedBytes, batchReadBytes int64
	for index, initial := range measured.initialStatuses {
		compactedBytes += measured.finalStatuses[index].Counters.CompactedBytes - initial.Counters.CompactedBytes
		batchReadBytes -= initial.Counters.BatchReadBytes
	}
	for _, final := range measured.finalStatuses {
		batchReadBytes += final.Counters.BatchReadBytes
	}
	t.report.Add("background_bytes_read_per_byte_freed", float64(batchReadBytes)/work.prunedBytes)
	t.report.Add("bytes_compacted_per_byte_freed", float64(compactedBytes)/work.prunedBytes)
	// This leaves out the first write of each upload, but not its sorting.
	old := sumActivity(measured.initialStatuses, measured.finalStatuses[:len(measured.oldNodes)])
	t.report.Add("bytes_written_per_byte_freed", (old.storeWrittenBytes-old.storedBytes-old.prunedBytes)/work.prunedBytes)
	t.report.Add("bytes_proved_per_byte_freed", work.provedBytes/work.prunedBytes)
	t.report.Add("store_bytes_read_per_byte_freed", work.storeReadBytes/work.prunedBytes)
	if initialCounters == nil {
		return
	}
	var total emulation.DiskCounters
	var longestBusyTime time.Duration
	for index, counters := range t.getDiskCounters() {
		counters = counters.Add(initialCounters[index], -1)
		total, longestBusyTime = total.Add(counters, 1), max(longestBusyTime, counters.BusyTime)
	}
	t.report.Add("bytes_read_per_byte_freed", float64(total.ReadBytes)/work.prunedBytes)
	t.report.Add("read_seek_count", float64(total.ReadSeekCount))
	t.report.Add("write_seek_count", float64(total.WriteSeekCount))
	t.report.Add("mean_disk_busy_fraction", total.BusyTime.Seconds()/measured.totalSeconds/float64(len(initialCounters)))
	t.report.Add("highest_disk_busy_fraction", longestBusyTime.Seconds()/measured.totalSeconds)
	t.report.AddHeadline("read_mb_per_seek", float64(total.ReadBytes)/1e6/float64(total.ReadSeekCount))
}

// computeSpareRates returns the bytes per second of a machine's disk and downlink that the foreground load leaves.
func (f FullSize) computeSpareRates() (diskRate, linkRate float64) {
	hardware, rates, nodeCount := f.getHardware(), f.getRates(), float64(f.countNodes())
	readRate, storeRate := rates.Reads/nodeCount, rates.Uploads*quorum.GroupSize/nodeCount
	foregroundBytes := (readRate + storeRate) * load.MeanFullSize
	seekingFraction := (readRate + seeksPerStoredUpload*storeRate) / hardware.Disk.SeeksPerSecond
	return hardware.Disk.BytesPerSecond*(1-seekingFraction) - foregroundBytes, hardware.Link.DownlinkBytesPerSecond - foregroundBytes
}

// computeRoofline returns the time of the busiest disk and of the busiest downlink in a change from before to after.
// A displaced node reads each of its surplus records, and so do the least busy members that make a proof quorum, all without a seek.
// A member that enters a group receives and writes the record, unless it had the record in event.held.
// An impaired member reads nothing, which leaves its groups no choice. Its own surplus, and groups with both, do not count.
func (f FullSize) computeRoofline(before, after *layout, event arrival) (diskSeconds, linkSeconds float64) {
	held := event.held
	isImpaired := func(member placement.Position) bool {
		return event.paused != nil && (member == event.paused.position || member == event.slow.position)
	}
	diskBytes, linkBytes := map[placement.Position]float64{}, map[placement.Position]float64{}
	type audit struct {
		group placement.Group
		size  float64
	}
	var audits []audit
	for index, entry := range before.entries {
		oldGroup, newGroup, size := before.ring.FindGroup(entry.Key), after.ring.FindGroup(entry.Key), float64(entry.Size)
		for _, member := range newGroup {
			if isHeld := held != nil && index < len(held.entries) && held.ring.FindGroup(entry.Key).Contains(member); !isHeld && !oldGroup.Contains(member) {
				linkBytes[member], diskBytes[member] = linkBytes[member]+size, diskBytes[member]+size
			}
		}
		for _, displaced := range slices.DeleteFunc(oldGroup, newGroup.Contains) {
			provers := slices.DeleteFunc(slices.Clone(newGroup), isImpaired)
			if isImpaired(displaced) || len(provers) < quorum.Proof {
				continue
			}
			if len(provers) > quorum.Proof {
				audits = append(audits, audit{provers, size})
			}
			for _, reader := range append(placement.Group{displaced}, provers...) {
				diskBytes[reader] += size
			}
		}
	}
	for _, current := range audits {
		diskBytes[slices.MaxFunc(current.group, func(a, b placement.Position) int { return cmp.Compare(diskBytes[a], diskBytes[b]) })] -= current.size
	}
	diskRate, linkRate := f.computeSpareRates()
	for member, byteCount := range diskBytes {
		diskSeconds, linkSeconds = max(diskSeconds, byteCount/diskRate), max(linkSeconds, linkBytes[member]/linkRate)
	}
	return diskSeconds, linkSeconds
}
