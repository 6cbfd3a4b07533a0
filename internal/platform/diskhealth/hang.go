package diskhealth

import (
	"container/list"
	"fmt"
	"time"
)

const (
	// HangTimeout is how long an operation may run before CheckHung reports it.
	HangTimeout = 20 * time.Second
	// On a starved device that many nodes share, one modification can take toleranceFactor times as long as another.
	// So a disk whose modifications take under 1.25 s tolerates no hang. See journal/bugs/starved-disk-ends-leases.md.
	toleranceFactor = 16
	// maxTolerance bounds the effect of a modification during which the process was paused.
	maxTolerance = 10 * time.Minute
)

func computeTolerance(duration time.Duration) time.Duration {
	return min(toleranceFactor*duration, maxTolerance)
}

// beginRead starts to time a read, and returns the argument of endRead.
func (m *Monitor) beginRead() *list.Element {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runningReads.Len() == 0 {
		m.firstReadAt = m.getRunTime()
	}
	return m.runningReads.PushBack(nil)
}

func (m *Monitor) endRead(read *list.Element) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if read == m.runningReads.Front() && read.Next() != nil {
		m.firstReadAt = m.getRunTime()
	}
	m.runningReads.Remove(read)
}

// MeasureHang returns the age of the oldest running operation, or zero. A read ages only once all earlier reads have ended,
// because clients can fill the queue of a working disk. It never blocks.
func (m *Monitor) MeasureHang() (age time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getRunTime()
	if m.runningReads.Len() > 0 {
		age = now.Sub(m.firstReadAt)
	}
	for _, startedAt := range m.startTimes {
		age = max(age, now.Sub(startedAt))
	}
	return age
}

// CheckHung returns an error while MeasureHang exceeds HangTimeout. It never blocks.
func (m *Monitor) CheckHung() error {
	if age := m.MeasureHang(); age > HangTimeout {
		return fmt.Errorf("a read, write or fsync has been running for %v, limit %v", age.Round(time.Second), HangTimeout)
	}
	return nil
}

// GetHangTolerance returns the longest hang of another node's disk that the recent and running modifications of this one
// could explain as a common overload. It never blocks.
func (m *Monitor) GetHangTolerance() time.Duration {
	running := computeTolerance(m.MeasureHang())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(running, m.toleratedUntil.Sub(m.getRunTime()))
}
