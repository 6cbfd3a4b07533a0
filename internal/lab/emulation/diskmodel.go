package emulation

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxQueueDelay is the wait after which the oldest request interrupts a sequential transfer.
	maxQueueDelay = 100 * time.Millisecond
	// maxIdleCredit is the idle time for which a drive reads ahead into its own buffer. It also absorbs the lateness of timers.
	maxIdleCredit = 2 * time.Millisecond
)

type diskRequest struct {
	offset, length int64
	isWrite        bool
	queuedAt       time.Time
	done           chan struct{}
}

// diskModel serves one request at a time, and charges a seek for each that does not continue the previous one.
type diskModel struct {
	mutex     sync.Mutex // protects the fields below
	limits    DiskLimits
	counters  DiskCounters
	queue     []*diskRequest // oldest first
	isServing bool
	// headOffset and busyUntil are the end of the latest request.
	headOffset int64
	busyUntil  time.Time
}

func (m *diskModel) setLimits(limits DiskLimits) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.limits = limits
}

func (m *diskModel) getCounters() DiskCounters {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counters
}

// submitRequest returns a channel that is closed when the disk has served the request.
func (m *diskModel) submitRequest(offset int64, length int, isWrite bool) <-chan struct{} {
	request := &diskRequest{offset, int64(length), isWrite, time.Now(), make(chan struct{})}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.queue = append(m.queue, request); !m.isServing {
		m.isServing = true
		go m.serveQueue()
	}
	return request.done
}

func (m *diskModel) serveQueue() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.queue) > 0 {
		request := m.startNextRequest()
		endsAt := m.busyUntil
		m.mutex.Unlock()
		time.Sleep(time.Until(endsAt))
		close(request.done)
		m.mutex.Lock()
	}
	m.isServing = false
}

// startNextRequest removes a request from the queue, which is not empty, and advances the head and busyUntil to its end.
func (m *diskModel) startNextRequest() *diskRequest {
	index := m.chooseRequest()
	request := m.queue[index]
	m.queue = slices.Delete(m.queue, index, index+1)
	byteCount, seekCount := &m.counters.ReadBytes, &m.counters.ReadSeekCount
	if request.isWrite {
		byteCount, seekCount = &m.counters.WrittenBytes, &m.counters.WriteSeekCount
	}
	gapBytes := request.offset - m.headOffset
	*byteCount, m.headOffset = *byteCount+request.length, request.offset+request.length
	if m.limits.BytesPerSecond == 0 {
		return request
	}
	// A short gap passes under the head faster than a seek.
	positioningTime, startsAt := computeDuration(float64(gapBytes), m.limits.BytesPerSecond), request.queuedAt.Add(-maxIdleCredit)
	if seekTime := computeDuration(1, m.limits.SeeksPerSecond); gapBytes < 0 || positioningTime > seekTime {
		positioningTime, startsAt = seekTime, request.queuedAt
		*seekCount++
	}
	if startsAt.After(m.busyUntil) {
		m.busyUntil = startsAt
	}
	serviceTime := positioningTime + computeDuration(float64(request.length), m.limits.BytesPerSecond)
	m.busyUntil, m.counters.BusyTime = m.busyUntil.Add(serviceTime), m.counters.BusyTime+serviceTime
	return request
}

// chooseRequest returns the index of the request at the head, unless the oldest one has waited for maxQueueDelay.
// Otherwise it returns the start of the oldest request's run of adjacent requests, which may have arrived in any order.
func (m *diskModel) chooseRequest() (chosen int) {
	index := slices.IndexFunc(m.queue, func(request *diskRequest) bool { return request.offset == m.headOffset })
	if index >= 0 && m.busyUntil.Sub(m.queue[0].queuedAt) < maxQueueDelay {
		return index
	}
	for {
		index = slices.IndexFunc(m.queue, func(request *diskRequest) bool { return request.offset+request.length == m.queue[chosen].offset })
		if index < 0 || index == chosen {
			return chosen
		}
		chosen = index
	}
}
