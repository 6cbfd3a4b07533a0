package daemon

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// The garbage collector's headroom is the bytes that may be allocated between two collections. Go's default makes it
// equal to the live heap, which is too little for a busy node with a small heap and too much for one with a large index.
// So it follows the allocation rate instead. journal/decisions/daemon-memory.md has the measurements.
const (
	collectionInterval = 30 * time.Second
	// A node that serves clients allocates in bursts, so its headroom takes shrinkDuration to fall. That of an idle node falls at once.
	shrinkDuration        = time.Minute
	maxIdleBytesPerSecond = 128 << 10
	// Only a heap of up to maxKeptHeapBytes keeps its headroom, so that a large member table or index costs no further memory.
	maxKeptHeapBytes = 64 << 20
	// burstDivisor bounds the growth of the headroom by a part of the bytes allocated since the last sample. Objects that outlive a burst,
	// such as hundreds of new connections, keep every span of the heap that it has used.
	burstDivisor = 4
	// In a burst, the headroom of a small heap grows at once to scannedMultiplier times the bytes that each collection scans.
	scannedMultiplier = 4
	minHeadroomBytes  = 2 << 20
	maxHeadroomBytes  = 64 << 20
	// The member table's base is outside the heap. mappedMultiplier times its size, which covers the next base too, counts against maxKeptHeapBytes.
	mappedMultiplier = 2
	// A collection costs in proportion to the bytes with pointers, such as those of connections. The headroom covers up to maxScannedBytes of them.
	maxScannedBytes = 8 << 20
	// liveHeapDivisor keeps the cost of marking a large heap proportional to the bytes allocated.
	liveHeapDivisor = 8
	// runtimeMinHeapBytes is the Go runtime's smallest heap goal at GOGC=100. It scales with GOGC.
	runtimeMinHeapBytes = 4 << 20
	// idleCheckInterval is how long a node allocates little before it returns spare memory to the system.
	// That takes two collections and a page fault for each page that is used again, so it must not follow every gap between requests.
	// After a check that finds none, the next one follows a collection or maxIdleCheckInterval.
	idleCheckInterval    = 15 * time.Second
	maxIdleCheckInterval = 30 * time.Second
	// largeHeapCheckInterval replaces idleCheckInterval above maxKeptHeapBytes.
	largeHeapCheckInterval = 5 * time.Second
	// An idle node's collection usually follows the scrub of a large record, whose buffer it returns after minIdleCheckInterval.
	minIdleCheckInterval = time.Second
	// minRateInterval keeps a collection right after a sample, such as a forced one, from looking like a high allocation rate.
	minRateInterval = 100 * time.Millisecond
	// smallHeapLimitBytes starts a collection while GOGC is that of a heap below maxHeadroomBytes.
	smallHeapLimitBytes = 512 << 20
)

// heapSample is a reading of the runtime's memory metrics, in bytes.
type heapSample struct {
	time                                              time.Time
	allocated, live, roots, retained, scanned, mapped float64
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/scan/total:bytes"},
	}
	metrics.Read(samples)
	get := func(index int) float64 { return float64(samples[index].Value.Uint64()) }
	return heapSample{
		time: time.Now(), allocated: get(0), live: get(1), roots: get(2) + get(3), retained: get(4) + get(5), scanned: get(6),
		mapped: float64(vfs.GetMappedBytes()),
	}
}

// getSlack returns the spare bytes beyond the headroom that are not worth a collection.
func getSlack(current heapSample) float64 {
	return max(minHeadroomBytes, current.live/liveHeapDivisor)
}

func getMinHeadroom(current heapSample) float64 {
	return max(getSlack(current), min(current.scanned, maxScannedBytes))
}

// computeHeadroom returns the headroom in bytes for the allocation rate between two samples, and the GOGC value that gives it.
func computeHeadroom(previous, current heapSample, previousHeadroom float64) (headroom float64, percent int) {
	bytesPerSecond := (current.allocated - previous.allocated) / max(current.time.Sub(previous.time), minRateInterval).Seconds()
	maxKeptHeadroom := maxKeptHeapBytes - current.live - mappedMultiplier*current.mapped
	burstHeadroom := min(scannedMultiplier*current.scanned, maxKeptHeadroom)
	grownHeadroom := previousHeadroom + (current.allocated-previous.allocated)/burstDivisor
	headroom = min(bytesPerSecond*collectionInterval.Seconds(), max(burstHeadroom, grownHeadroom))
	if bytesPerSecond > maxIdleBytesPerSecond {
		keptHeadroom := previousHeadroom * (1 - current.time.Sub(previous.time).Seconds()/shrinkDuration.Seconds())
		headroom = max(headroom, min(keptHeadroom, maxKeptHeadroom))
	}
	headroom = max(min(headroom, maxHeadroomBytes), getMinHeadroom(current))
	return headroom, int(100 * headroom / max(current.live+current.roots, runtimeMinHeapBytes))
}

func selectIdleCheckInterval(current heapSample) time.Duration {
	if current.live > maxKeptHeapBytes {
		return largeHeapCheckInterval
	}
	return idleCheckInterval
}

// selectMemoryLimit returns the runtime's memory limit for the GOGC value percent. The next sample can come a collection late,
// and a small heap's percent, applied to the live bytes of a burst, would then allow gigabytes.
func selectMemoryLimit(percent int, configuredBytes int64) int64 {
	if percent > 100 {
		return min(configuredBytes, smallHeapLimitBytes)
	}
	return configuredBytes
}

// startCollectorTuning adapts GOGC after every collection for the life of the process, unless the environment sets it.
func startCollectorTuning() {
	if os.Getenv("GOGC") != "" {
		return
	}
	collected := make(chan struct{}, 1)
	notifyAfterCollections(collected)
	configuredLimit := debug.SetMemoryLimit(-1) // A negative limit changes nothing.
	appliedLimit := configuredLimit
	go func() {
		previous, headroom, appliedPercent := readHeapSample(), float64(minHeadroomBytes), 100
		// Pooled buffers count as live, so spare memory is measured from the lowest live heap since it was last returned.
		for checkInterval, lowestLive := idleCheckInterval, math.Inf(1); ; {
			isIdle := false
			select {
			case <-collected:
			case <-time.After(checkInterval):
				isIdle = true
			}
			current := readHeapSample()
			var percent int
			headroom, percent = computeHeadroom(previous, current, headroom)
			previous, lowestLive = current, min(lowestLive, current.live)
			// SetGCPercent stops the world, so small changes are not applied.
			if 4*percent > 5*appliedPercent || 5*percent < 4*appliedPercent {
				debug.SetGCPercent(percent)
				appliedPercent = percent
			}
			if limit := selectMemoryLimit(appliedPercent, configuredLimit); limit != appliedLimit {
				debug.SetMemoryLimit(limit)
				appliedLimit = limit
			}
			isIdle = isIdle && headroom == getMinHeadroom(current)
			switch {
			case isIdle && current.retained > lowestLive+headroom+getSlack(current):
				runtime.GC() // Pooled buffers survive one collection.
				debug.FreeOSMemory()
				checkInterval, lowestLive = selectIdleCheckInterval(current), math.Inf(1)
			case isIdle:
				checkInterval = maxIdleCheckInterval
			case checkInterval == maxIdleCheckInterval:
				checkInterval = minIdleCheckInterval
			default:
				checkInterval = selectIdleCheckInterval(current)
			}
		}
	}()
}

// notifyAfterCollections sends on collected, without blocking, after each garbage collection.
func notifyAfterCollections(collected chan<- struct{}) {
	// The sentinel holds a pointer so that the runtime does not batch it with other small objects.
	runtime.AddCleanup(new(*byte), func(collected chan<- struct{}) {
		select {
		case collected <- struct{}{}:
		default:
		}
		notifyAfterCollections(collected)
	}, collected)
}
