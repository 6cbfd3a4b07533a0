package comparison

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestOnlyAnInactiveMemberPassesItsDeadlineOn(t *testing.T) {
	const lifetime = 30 * time.Minute
	first, second := memberRange{placement.Position{1}, record.FullRange}, memberRange{placement.Position{2}, record.FullRange}
	var table deadlineTable
	table.exchangeDeadline(first, 0, time.Hour, lifetime, func(placement.Position) bool { return true })
	for _, step := range []struct {
		elapsed       time.Duration
		isFirstActive bool
		expected      time.Duration
	}{
		{10 * time.Minute, true, 4 * time.Hour},
		{20 * time.Minute, false, 40 * time.Minute},
		{lifetime, false, 4 * time.Hour},
	} {
		isActive := func(position placement.Position) bool { return position == second.position || step.isFirstActive }
		if actual := table.exchangeDeadline(second, sched.Instant(0).Add(step.elapsed), 4*time.Hour, lifetime, isActive); actual != step.expected {
			t.Errorf("%+v: the inherited delay is %v", step, actual)
		}
	}
}
