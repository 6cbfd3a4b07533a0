package health

import (
	"math"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// rateWindow spans several steps of a take-over, each of which advances a return at once.
	rateWindow        = 5 * time.Minute
	minSampleInterval = time.Second
	// minStallDuration is the least time without progress after which an activity has no rate.
	minStallDuration = 10 * time.Second
)

// Work is the state of an activity at one instant.
type Work struct {
	Activity                  api.Activity
	DoneBytes, RemainingBytes int64
	// IsCounter reports that DoneBytes also counts the bytes of earlier activities.
	IsCounter bool
	// IsBlocked reports that the latest attempt has failed for all of RemainingBytes.
	IsBlocked bool
}

type workSample struct {
	at sched.Instant
	Work
}

// Meter derives the rate of one activity at a time. The zero value is ready.
type Meter struct {
	previous workSample
	// samples has the current activity's samples within rateWindow, and the last one before.
	samples   []workSample
	baseBytes int64
}

// Update adds a sample, and returns the progress of work unless nothing of it remains.
func (m *Meter) Update(now sched.Instant, work Work) []api.Progress {
	current, previous := workSample{now, work}, m.previous
	if m.previous = current; work.RemainingBytes <= 0 {
		return nil
	}
	if previous.RemainingBytes <= 0 || previous.Activity != work.Activity {
		m.samples, m.baseBytes = []workSample{current}, 0
		if work.IsCounter && previous.IsCounter {
			m.samples[0] = previous
		}
		if work.IsCounter {
			m.baseBytes = m.samples[0].DoneBytes
		}
	}
	if now.Sub(m.samples[len(m.samples)-1].at) >= minSampleInterval {
		m.samples = append(m.samples, current)
	}
	for len(m.samples) > 1 && now.Sub(m.samples[1].at) >= rateWindow {
		m.samples = m.samples[1:]
	}
	progress := api.Progress{Activity: work.Activity, DoneBytes: work.DoneBytes - m.baseBytes}
	progress.TotalBytes = progress.DoneBytes + work.RemainingBytes
	if oldest := m.samples[0]; now > oldest.at && work.DoneBytes > oldest.DoneBytes {
		rate := float64(work.DoneBytes-oldest.DoneBytes) / now.Sub(oldest.at).Seconds()
		if secondsLeft := float64(work.RemainingBytes) / rate; !m.isStalled(current, secondsLeft) {
			progress.BytesPerSecond, progress.SecondsLeft = int64(math.Ceil(rate)), int64(math.Ceil(secondsLeft))
		}
	}
	return []api.Progress{progress}
}

// isStalled reports whether the activity has not advanced for longer than secondsLeft, or than twice its longest recent pause.
// A blocked activity is stalled as soon as it stops advancing.
func (m *Meter) isStalled(current workSample, secondsLeft float64) bool {
	advanced, longestPause := m.samples[0], time.Duration(0)
	for _, sample := range m.samples {
		if sample.DoneBytes > advanced.DoneBytes {
			advanced, longestPause = sample, max(longestPause, sample.at.Sub(advanced.at))
		}
	}
	pause := current.at.Sub(advanced.at)
	isOverdue := pause > minStallDuration && (pause > 2*longestPause || pause.Seconds() > secondsLeft)
	return current.DoneBytes <= advanced.DoneBytes && (isOverdue || current.IsBlocked && pause > minSampleInterval)
}
