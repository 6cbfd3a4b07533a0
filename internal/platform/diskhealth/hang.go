package diskhealth

import (
	"fmt"
	"time"
)

const (
	// HangTimeout is how long a modification may run before CheckHung reports it.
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

// MeasureHang returns the age of the oldest running modification, or zero. It never blocks.
func (m *Monitor) MeasureHang() (age time.Duration) {
	now := m.runtime.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, startedAt := range m.startTimes {
		age = max(age, now.Sub(startedAt))
	}
	return age
}

// CheckHung returns an error while a modification has been running for over HangTimeout. It never blocks.
func (m *Monitor) CheckHung() error {
	if age := m.MeasureHang(); age > HangTimeout {
		return fmt.Errorf("a write or fsync has been running for %v, limit %v", age.Round(time.Second), HangTimeout)
	}
	return nil
}

// GetHangTolerance returns the longest hang of another node's disk that the recent and running modifications of this one
// could explain as a common overload. It never blocks.
func (m *Monitor) GetHangTolerance() time.Duration {
	running, now := computeTolerance(m.MeasureHang()), m.runtime.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(running, m.toleratedUntil.Sub(now))
}
