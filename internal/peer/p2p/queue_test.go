package p2p

import (
	"math"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func selectLargeLane(class transport.Class) lane { return selectLane(class, transport.MaxBodySize) }

func TestBackloggedLanesShareByClassAndIdleLaneIsNext(t *testing.T) {
	var queue sendQueue
	for class := range transport.ClassCount {
		queue.push(&outgoing{lane: selectLargeLane(class)})
	}
	var chunkCounts [transport.ClassCount]int
	for range 10_000 {
		large := queue.peek(0)
		queue.charge(large.lane, maxChunkSize)
		chunkCounts[large.lane.getClass()]++

		small := &outgoing{lane: selectLane(transport.ClassControl, 100)}
		queue.push(small)
		if queue.lanes[small.lane].startTime == queue.virtualTime {
			if next := queue.peek(0); next != small {
				t.Fatalf("lane %d is next, expected the idle lane %d", next.lane, small.lane)
			}
			queue.charge(small.lane, 100)
		}
		queue.remove(small)
	}
	for class, chunkCount := range chunkCounts {
		if expected := chunkCounts[0] / int(byteCosts[class]); chunkCount < expected-1 || chunkCount > expected+1 {
			t.Errorf("class %d sent %d chunks, expected %d", class, chunkCount, expected)
		}
	}
}

func TestUploadLimiterDividesRateByPriority(t *testing.T) {
	const bytesPerSecond, duration = 1_000_000, 20 * time.Second
	limiter := newUploadLimiter(bytesPerSecond)
	// The least urgent lane asks first.
	lanes := []lane{selectLargeLane(transport.ClassAudit), selectLargeLane(transport.ClassHandoff), selectLargeLane(transport.ClassRead)}
	expectedShares := []float64{1.0 / auditGuaranteeDivisor, 1.0 / guaranteeDivisor, 1 - 1.0/auditGuaranteeDivisor - 1.0/guaranteeDivisor}
	sentBytes := make([]int, len(lanes))
	for now := instant(0); now < duration; now += time.Millisecond {
		for index, l := range lanes {
			for limiter.acquire(now, l, limiter.chunkSize) == 0 {
				sentBytes[index] += limiter.chunkSize
			}
		}
		if now%(100*time.Millisecond) == 0 {
			if delay := limiter.acquire(now, selectLane(transport.ClassRead, 100), 100); delay != 0 {
				t.Fatalf("a small read at %v is delayed by %v, expected 0", now, delay)
			}
		}
	}
	for index, expected := range expectedShares {
		if share := float64(sentBytes[index]) / bytesPerSecond / duration.Seconds(); math.Abs(share-expected) > 0.003 {
			t.Errorf("lane %d got %.4f of the limit, expected %.4f", lanes[index], share, expected)
		}
	}
}
