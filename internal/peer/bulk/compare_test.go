package bulk

import (
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"testing"
	"time"
)

func TestCompareWindows(t *testing.T) {
	run := func(name string, f *fixture, rate int, delay func() time.Duration) {
		a := f.scheduler.Now()
		f.requireComplete(map[bool]int{true: 12, false: 1}[name[0] == 'd'], time.Hour)
		t.Log(name, float64(record.SumSizes(f.entries))/float64(rate)/(f.scheduler.Now()-a).Seconds(), delay())
	}
	for _, rate := range []int{testLinkRate / 5, testLinkRate} {
		f := newFixture(t, 7, repeatSize(6000, 20*rate/6000)...)
		f.downlink.bytesPerSecond = rate
		run("downlink", f, rate, f.downlink.getSettledDelay)
	}
	f, total := newFixture(t, 4, repeatSize(6000, 1500)...), 0
	for i, h := range f.sources {
		h.uplink.bytesPerSecond = testLinkRate * (i + 1) / 10
		total += h.uplink.bytesPerSecond
	}
	run("uplinks", f, total, func() (d time.Duration) {
		for _, h := range f.sources {
			d = max(d, h.uplink.getSettledDelay())
		}
		return
	})
	f = newFixture(t, 7, repeatSize(6000, 1000)...)
	f.scheduler.After(time.Second, func() { f.requestDelay = testRoundTrip })
	run("reverse", f, testLinkRate, f.downlink.getSettledDelay)
}
