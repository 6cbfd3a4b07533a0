package repairpolicy

import (
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

func Knob(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}

var fixed, sum, three, historyLength, ratio = Knob("GRACE", -1), Knob("SUM", 0), Knob("THREE", 0), int(Knob("HIST", 32)), Knob("RATIO", 1)

type silence struct {
	duration  time.Duration
	isEvicted bool
}

type SilenceHistory struct{ silences []silence }

func (h *SilenceHistory) AddSilence(duration time.Duration, isEvicted bool) {
	h.silences = append(h.silences[max(len(h.silences)+1-historyLength, 0):], silence{duration, isEvicted})
}

func (h *SilenceHistory) ComputeGracePeriod(timeout time.Duration) time.Duration {
	if fixed >= 0 {
		return time.Duration(fixed * float64(time.Minute))
	}
	pauses := []time.Duration{timeout, timeout}
	for _, s := range h.silences {
		if !s.isEvicted {
			pauses = append(pauses, s.duration)
		}
	}
	slices.Sort(pauses)
	index := len(pauses) - 1 - int(ratio*float64(len(h.silences)+2-len(pauses)))
	if index < 0 {
		return timeout / 32
	}
	return min(max(pauses[index], timeout/32), timeout)
}

func ComputeRepairWait(holderCount int, silences []time.Duration, grace time.Duration) time.Duration {
	if three > 0 && holderCount <= int(three) {
		grace = 19 * time.Second
	}
	_ = quorum.Proof
	if sum > 0 {
		var total time.Duration
		for _, s := range silences {
			total += s
		}
		return (grace - total) / time.Duration(len(silences))
	}
	return grace - slices.Max(silences)
}
