package bench

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

func TestMachineFiguresAreDifferencesOfSamples(t *testing.T) {
	earlier := MachineSample{
		takenAt: time.Unix(100, 0), CPU: procfs.CPUStat{User: 50, Idle: 50},
		Device: blockdevice.IOStats{WriteIOs: 10, WriteSectors: 1000, WriteTicks: 10, IOsTotalTicks: 500},
	}
	later := MachineSample{
		takenAt: time.Unix(102, 0), CPU: procfs.CPUStat{User: 55, Idle: 51, Iowait: 1, Steal: 1},
		Device: blockdevice.IOStats{WriteIOs: 110, WriteSectors: 1_001_000, WriteTicks: 310, IOsTotalTicks: 2000, FlushRequestsCompleted: 4, TimeSpentFlushing: 20},
	}
	report := Report{Figures: later.computeFigures(earlier)}
	for name, expected := range map[string]float64{
		"device_read_mb_per_second": 0, "device_write_mb_per_second": 256, "device_writes_per_second": 50, "device_write_ms": 3,
		"device_flush_ms": 5, "device_busy_percent": 75, "cpu_idle_percent": 25, "cpu_steal_percent": 12.5,
	} {
		if value := report.GetFigure(name); value != expected {
			t.Errorf("%s is %v, expected %v", name, value, expected)
		}
	}
}

func TestTimelineHasAHeaderAndARowPerSample(t *testing.T) {
	path, idle := filepath.Join(t.TempDir(), "timeline.csv"), &cluster{session: &session{directory: t.TempDir()}}
	requireError(t, idle.recordTimeline(t.Context(), path, func() error { return sleep(t.Context(), 4*sampleInterval) }), "")
	file, err := os.Open(path)
	requireError(t, err, "")
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) < 2 || rows[0][0] != "seconds" || !slices.Contains(rows[0], "device_busy_percent") {
		t.Errorf("the timeline is %v with error %v, expected a header and at least one row", rows, err)
	}
}
