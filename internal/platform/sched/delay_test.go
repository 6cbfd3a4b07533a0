package sched

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDelayExcludesTheInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		if delay := (System{}).MeasureDelay(time.Second); delay != 0 || time.Since(startedAt) != time.Second {
			t.Errorf("measured a delay of %v in %v on a fake clock, expected 0 in 1s", delay, time.Since(startedAt))
		}
	})
}
