package emulation

import (
	"slices"
	"testing"
	"time"
)

func TestDiskModelChargesSeeksAndTransfers(t *testing.T) {
	const megabyte, far = 1_000_000, 1 << 40
	for _, testCase := range []struct {
		name              string
		offsets           []int64
		expectedOffsets   []int64
		expectedSeekCount int64
		expectedTime      time.Duration
	}{
		{"adjacent requests in any order share a seek", []int64{far + 2*megabyte, far, far + megabyte}, []int64{far, far + megabyte, far + 2*megabyte}, 1, 130 * time.Millisecond},
		{"a request behind the head seeks", []int64{far, far - 5*megabyte}, []int64{far, far - 5*megabyte}, 2, 100 * time.Millisecond},
		{"a short gap is passed over", []int64{far, far + 1_100_000}, []int64{far, far + 1_100_000}, 1, 94 * time.Millisecond},
		{
			"an old request interrupts a sequential transfer", []int64{far, 2 * far, far + megabyte, far + 2*megabyte, far + 3*megabyte},
			[]int64{far, far + megabyte, far + 2*megabyte, 2 * far, far + 3*megabyte}, 3, 230 * time.Millisecond,
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			model, queuedAt := diskModel{limits: DiskLimits{SeeksPerSecond: 100, BytesPerSecond: 25 * megabyte}}, time.Unix(1, 0)
			for _, offset := range testCase.offsets {
				model.queue = append(model.queue, &diskRequest{offset: offset, length: megabyte, queuedAt: queuedAt})
			}
			var offsets []int64
			for len(model.queue) > 0 {
				offsets = append(offsets, model.startNextRequest().offset)
			}
			elapsed := model.busyUntil.Sub(queuedAt).Round(time.Microsecond)
			if !slices.Equal(offsets, testCase.expectedOffsets) || model.counters.ReadSeekCount != testCase.expectedSeekCount || elapsed != testCase.expectedTime {
				t.Errorf("served %v with %d seeks in %v, expected %v with %d in %v",
					offsets, model.counters.ReadSeekCount, elapsed, testCase.expectedOffsets, testCase.expectedSeekCount, testCase.expectedTime)
			}
		})
	}
}

func TestLinkQueueSpacesPacketsAndDropsWhenFull(t *testing.T) {
	var queue linkQueue
	arrivesAt, admittedCount := time.Unix(1, 0), 0
	for range 100 {
		if sentAt, isAdmitted := queue.admitPacket(arrivesAt, 1000, 100_000); isAdmitted {
			if admittedCount++; sentAt.Sub(arrivesAt) != time.Duration(admittedCount)*10*time.Millisecond {
				t.Errorf("packet %d is sent after %v, expected 10 ms per packet", admittedCount, sentAt.Sub(arrivesAt))
			}
		}
	}
	if admittedCount != 9 {
		t.Errorf("admitted %d packets, expected the one being sent and a buffer of 8", admittedCount)
	}
	if _, isAdmitted := queue.admitPacket(arrivesAt.Add(10*time.Millisecond), 1000, 100_000); !isAdmitted {
		t.Error("a packet is dropped after the buffer has made room for it")
	}
}
