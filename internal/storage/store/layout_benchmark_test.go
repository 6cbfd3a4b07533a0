package store

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"
)

var benchmarkStoreGigabytes = flag.Float64("store-gb", 8, "size of the store for BenchmarkLayout, in GB")

// BenchmarkLayout counts a hard disk's work for a store of full-size records.
func BenchmarkLayout(b *testing.B) {
	for _, ringCount := range []int{1, 32} {
		for _, interval := range []time.Duration{burstInterval, trickleInterval} {
			for _, canPunchHoles := range []bool{true, false} {
				b.Run(fmt.Sprintf("rings=%d/burst=%t/holes=%t", ringCount, interval == burstInterval, canPunchHoles), func(b *testing.B) {
					for b.Loop() {
						w := newWorkload(int64(*benchmarkStoreGigabytes*1e9), ringCount, canPunchHoles)
						w.run(func() { reportLayout(b, w, interval) })
					}
				})
			}
		}
	}
}

func reportLayout(b *testing.B, w *workload, interval time.Duration) {
	// A store that grows by a trickle is proved 25 times during its second half.
	const stepCount = 50
	var proofs phaseResult
	worstBytesPerSeek := math.Inf(1)
	for step := 1; step <= stepCount; step++ {
		if w.upload(w.storeBytes/stepCount, interval); step == stepCount {
			w.waitUntilSettled()
		} else if interval == burstInterval || step <= stepCount/2 {
			continue
		}
		result := w.prove()
		worstBytesPerSeek = min(worstBytesPerSeek, result.getBytesPerSeek())
		proofs.seekCount, proofs.readBytes, proofs.recordBytes = proofs.seekCount+result.seekCount, proofs.readBytes+result.readBytes, proofs.recordBytes+result.recordBytes
	}
	uploads := phaseResult{diskCounts: w.fs.subtract(proofs.diskCounts), recordBytes: w.store.GetStats().RecordBytes}
	b.ReportMetric(uploads.getWrittenRatio(), "upload-written/B")
	b.ReportMetric(float64(uploads.seekCount)/float64(w.store.GetStats().RecordCount), "upload-seeks/record")
	b.ReportMetric(float64(w.fs.allocatedBytes)/float64(uploads.recordBytes), "allocated/B")
	b.ReportMetric(proofs.getBytesPerSeek()/1e6, "proof-MB/seek")
	b.ReportMetric(worstBytesPerSeek/1e6, "proof-worst-MB/seek")
	b.ReportMetric(float64(proofs.recordBytes)/1e6/proofs.getSeconds(), "proof-MB/s")

	returned := w.release(w.gainSlot())
	b.ReportMetric(returned.getCompactedRatio(), "return-copied/B")
	b.ReportMetric(returned.getSeconds(), "return-free-s")
	b.ReportMetric(float64(len(w.fs.files)), "files")
	b.ReportMetric(w.release(w.selectSlots(sharedRingCount, 1, 2)).getCompactedRatio(), "join-copied/B")
	w.waitUntilSettled()
	b.ReportMetric(w.restart().getSeconds(), "open-s")
}

// BenchmarkSteppedJoin counts what a store without holes copies while a newcomer takes a range over in 8 steps.
func BenchmarkSteppedJoin(b *testing.B) {
	for _, ringCount := range []int{1, 32} {
		for _, interval := range []time.Duration{burstInterval, trickleInterval} {
			for _, isAnnounced := range []bool{false, true} {
				b.Run(fmt.Sprintf("rings=%d/burst=%t/announced=%t", ringCount, interval == burstInterval, isAnnounced), func(b *testing.B) {
					for b.Loop() {
						w := newWorkload(int64(*benchmarkStoreGigabytes*1e9), ringCount, false)
						w.run(func() {
							w.upload(w.storeBytes, interval)
							w.waitUntilSettled()
							b.ReportMetric(w.releaseInSteps(8, isAnnounced).getCompactedRatio(), "join-copied/B")
						})
					}
				})
			}
		}
	}
}
