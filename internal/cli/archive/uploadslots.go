package archive

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A request is overdue once others have completed overdueFactor times the slots since its start. Those that it found in progress explain 1.
const overdueFactor = 3

// uploadSlots bounds the bytes in transfer. A gateway takes 5 s or more to refuse a record of a stalled group, while the link is idle,
// so an overdue request passes its slots on. As many slots again may be overdue.
type uploadSlots struct {
	capacity int64
	// freeForRetries leaves half of free to the first attempts, however many records are stalled.
	free, freeForRetries *semaphore.Weighted

	mutex sync.Mutex // Protects the fields below.
	// active has the requests that hold slots, oldest first.
	active                       []*slotRequest
	completedCount, overdueCount int64
}

type slotRequest struct {
	slotCount int64
	// overdueAt is a value of uploadSlots.completedCount.
	overdueAt int64
}

func newUploadSlots(capacity int) *uploadSlots {
	return &uploadSlots{capacity: int64(capacity), free: semaphore.NewWeighted(int64(capacity)), freeForRetries: semaphore.NewWeighted(int64(capacity+1) / 2)}
}

// acquireForRetry is acquire for a repeated upload.
func (s *uploadSlots) acquireForRetry(ctx context.Context, slotCount int) (release func(), err error) {
	retrySlotCount := min(int64(slotCount), (s.capacity+1)/2)
	if err := s.freeForRetries.Acquire(ctx, retrySlotCount); err != nil {
		return nil, err
	}
	releaseShared, err := s.acquire(ctx, slotCount)
	if err != nil {
		s.freeForRetries.Release(retrySlotCount)
		return nil, err
	}
	return func() { releaseShared(); s.freeForRetries.Release(retrySlotCount) }, nil
}

// acquire waits for slotCount slots, or all of them if there are fewer. The caller calls release once.
func (s *uploadSlots) acquire(ctx context.Context, slotCount int) (release func(), err error) {
	request := &slotRequest{slotCount: min(int64(slotCount), s.capacity)}
	if err := s.free.Acquire(ctx, request.slotCount); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request.overdueAt, s.active = s.completedCount+overdueFactor*s.capacity, append(s.active, request)
	return func() { s.release(request) }, nil
}

func (s *uploadSlots) release(request *slotRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.active, request); index >= 0 {
		s.active, s.completedCount = slices.Delete(s.active, index, index+1), s.completedCount+request.slotCount
		s.free.Release(request.slotCount)
	} else {
		s.overdueCount -= request.slotCount
	}
	for len(s.active) > 0 && s.completedCount >= s.active[0].overdueAt && s.overdueCount+s.active[0].slotCount <= s.capacity {
		s.overdueCount += s.active[0].slotCount
		s.free.Release(s.active[0].slotCount)
		s.active = s.active[1:]
	}
}
