package daemon

import (
	"runtime"
	"testing"
	"time"
)

func TestComputeHeadroom(t *testing.T) {
	const mebibyte = 1 << 20
	for _, testCase := range []struct {
		name                                   string
		live, bytesPerSecond, expectedHeadroom float64
		expectedPercent                        int
	}{
		{"idle with a small heap", 2 * mebibyte, 1000, 2 * mebibyte, 50},
		{"busy with a small heap", 8 * mebibyte, 1000 * mebibyte, 64 * mebibyte, 800},
		{"moderate load", 8 * mebibyte, 2 * mebibyte, 60 * mebibyte, 750},
		{"light load with many connections", 20 * mebibyte, 0.5 * mebibyte, 15 * mebibyte, 75},
		{"idle with a large index", 256 * mebibyte, 0, 32 * mebibyte, 12},
		{"busy with a large index", 256 * mebibyte, 1000 * mebibyte, 64 * mebibyte, 25},
	} {
		current := heapSample{time: time.Time{}.Add(shrinkDuration), allocated: testCase.bytesPerSecond * shrinkDuration.Seconds(), live: testCase.live}
		if headroom, percent := computeHeadroom(heapSample{}, current, maxHeadroomBytes); headroom != testCase.expectedHeadroom || percent != testCase.expectedPercent {
			t.Errorf("%s: headroom %.0f and GOGC %d, expected %.0f and %d", testCase.name, headroom, percent, testCase.expectedHeadroom, testCase.expectedPercent)
		}
	}
}

func TestHeadroomGrowsWithTheBytesOfABurst(t *testing.T) {
	burst := heapSample{time: time.Time{}.Add(time.Millisecond), allocated: 8 << 20, live: 8 << 20}
	if headroom, _ := computeHeadroom(heapSample{}, burst, minHeadroomBytes); headroom != 4<<20 {
		t.Errorf("headroom is %.0f bytes after a burst of 8 MiB, expected 4 MiB", headroom)
	}
}

func TestBurstHeadroomFollowsTheScannedBytes(t *testing.T) {
	for live, expected := range map[float64]float64{8 << 20: 24 << 20, 48 << 20: 16 << 20, 80 << 20: 10 << 20} {
		burst := heapSample{time: time.Time{}.Add(time.Millisecond), allocated: 8 << 20, live: live, scanned: 6 << 20}
		if headroom, _ := computeHeadroom(heapSample{}, burst, minHeadroomBytes); headroom != expected {
			t.Errorf("headroom is %.0f bytes after a burst with %.0f live bytes, expected %.0f", headroom, live, expected)
		}
	}
}

func TestHeadroomOutlastsAPauseBetweenBursts(t *testing.T) {
	const elapsed = shrinkDuration / 8
	for bytesPerSecond, expected := range map[float64]float64{2 * maxIdleBytesPerSecond: 28 << 20, 1000: minHeadroomBytes} {
		current := heapSample{time: time.Time{}.Add(elapsed), allocated: bytesPerSecond * elapsed.Seconds(), live: 8 << 20}
		if headroom, _ := computeHeadroom(heapSample{}, current, 32<<20); headroom != expected {
			t.Errorf("a headroom of 32 MiB became %.0f bytes at %.0f bytes/s, expected %.0f", headroom, bytesPerSecond, expected)
		}
	}
}

func TestLargeHeapKeepsNoHeadroom(t *testing.T) {
	current := heapSample{time: time.Time{}.Add(time.Second), allocated: 2 * maxIdleBytesPerSecond, live: 80 << 20}
	if headroom, _ := computeHeadroom(heapSample{}, current, maxHeadroomBytes); headroom != 10<<20 {
		t.Errorf("headroom is %.0f bytes with a live heap of 80 MiB, expected 10 MiB", headroom)
	}
}

func TestMappedBytesReduceTheHeadroomOfABurst(t *testing.T) {
	burst := heapSample{time: time.Time{}.Add(time.Millisecond), allocated: 8 << 20, live: 8 << 20, scanned: 6 << 20, mapped: 20 << 20}
	if headroom, _ := computeHeadroom(heapSample{}, burst, minHeadroomBytes); headroom != 16<<20 {
		t.Errorf("headroom is %.0f bytes after a burst with 20 MiB mapped, expected 16 MiB", headroom)
	}
}

func TestNotifyAfterCollectionsRepeats(t *testing.T) {
	collected := make(chan struct{}, 1)
	notifyAfterCollections(collected)
	for notificationCount, collectionCount := 0, 0; notificationCount < 3; collectionCount++ {
		if collectionCount == 1000 {
			t.Fatalf("%d notifications after %d collections, expected 3", notificationCount, collectionCount)
		}
		runtime.GC()
		select {
		case <-collected:
			notificationCount++
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func TestIdleHeadroomCoversTheScannedBytes(t *testing.T) {
	for scanned, expected := range map[float64]float64{1 << 20: minHeadroomBytes, 6 << 20: 6 << 20, 12 << 20: maxScannedBytes} {
		idle := heapSample{time: time.Time{}.Add(time.Second), live: 12 << 20, scanned: scanned}
		if headroom, _ := computeHeadroom(heapSample{}, idle, maxHeadroomBytes); headroom != expected {
			t.Errorf("headroom is %.0f bytes with %.0f scanned bytes, expected %.0f", headroom, scanned, expected)
		}
	}
}

func TestSmallHeapHasAMemoryLimit(t *testing.T) {
	const configuredBytes = 1 << 40
	for _, liveBytes := range []float64{1 << 20, 20 << 20, 2 * maxHeadroomBytes, smallHeapLimitBytes} {
		_, percent := computeHeadroom(heapSample{}, heapSample{allocated: 1 << 30, live: liveBytes}, maxHeadroomBytes)
		if limit := selectMemoryLimit(percent, configuredBytes); (limit == smallHeapLimitBytes) != (liveBytes < maxHeadroomBytes) {
			t.Errorf("%.0f live bytes have GOGC=%d and a limit of %d bytes, expected a limit only below %d", liveBytes, percent, limit, maxHeadroomBytes)
		}
	}
	if limit := selectMemoryLimit(1000, 1<<20); limit != 1<<20 {
		t.Errorf("the limit is %d bytes, expected the lower configured one", limit)
	}
}
