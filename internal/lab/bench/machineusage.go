package bench

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// sectorBytes is the unit of /proc/diskstats, whatever the device's sector size.
const sectorBytes = 512

// machineSample has the kernel's counters for the whole machine, including processes outside the benchmark.
type machineSample struct {
	takenAt time.Time
	// device is zero if the filesystem has no single block device, as with btrfs or an overlay.
	device blockdevice.IOStats
	cpu    procfs.CPUStat
}

// readMachineSample samples the processors, and the block device that holds directory. It needs Linux's /proc.
func readMachineSample(directory string) (machineSample, error) {
	processes, processesError := procfs.NewDefaultFS()
	blocks, blocksError := blockdevice.NewDefaultFS()
	var information unix.Stat_t
	if err := errors.Join(processesError, blocksError, unix.Stat(directory, &information)); err != nil {
		return machineSample{}, err
	}
	statistics, statisticsError := processes.Stat()
	devices, devicesError := blocks.ProcDiskstats()
	sample, number := machineSample{takenAt: time.Now(), cpu: statistics.CPUTotal}, uint64(information.Dev) //nolint:unconvert // Dev is int32 on macOS.
	if index := slices.IndexFunc(devices, func(device blockdevice.Diskstats) bool {
		return device.MajorNumber == unix.Major(number) && device.MinorNumber == unix.Minor(number)
	}); index >= 0 {
		sample.device = devices[index].IOStats
	}
	return sample, errors.Join(statisticsError, devicesError)
}

// computeFigures returns the machine's rates and mean latencies between earlier and s.
func (s machineSample) computeFigures(earlier machineSample) []Figure {
	seconds, before, after := s.takenAt.Sub(earlier.takenAt).Seconds(), earlier.device, s.device
	computeRate := func(before, after uint64) float64 { return float64(after-before) / seconds }
	computeMean := func(ticks, count uint64) float64 { return float64(ticks) / float64(max(count, 1)) }
	cpuSeconds := max(sumCPUSeconds(s.cpu)-sumCPUSeconds(earlier.cpu), 0.01) // The counters advance in steps of 0.01.
	return []Figure{
		{"device_read_mb_per_second", computeRate(before.ReadSectors, after.ReadSectors) * sectorBytes / 1e6},
		{"device_write_mb_per_second", computeRate(before.WriteSectors, after.WriteSectors) * sectorBytes / 1e6},
		{"device_reads_per_second", computeRate(before.ReadIOs, after.ReadIOs)},
		{"device_writes_per_second", computeRate(before.WriteIOs, after.WriteIOs)},
		{"device_discards_per_second", computeRate(before.DiscardIOs, after.DiscardIOs)},
		{"device_write_ms", computeMean(after.WriteTicks-before.WriteTicks, after.WriteIOs-before.WriteIOs)},
		{"device_flush_ms", computeMean(after.TimeSpentFlushing-before.TimeSpentFlushing, after.FlushRequestsCompleted-before.FlushRequestsCompleted)},
		{"device_busy_percent", computeRate(before.IOsTotalTicks, after.IOsTotalTicks) / 10},
		{"cpu_idle_percent", 100 * (s.cpu.Idle + s.cpu.Iowait - earlier.cpu.Idle - earlier.cpu.Iowait) / cpuSeconds},
		{"cpu_steal_percent", 100 * (s.cpu.Steal - earlier.cpu.Steal) / cpuSeconds},
	}
}

func sumCPUSeconds(cpu procfs.CPUStat) float64 {
	return cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
}

// measureMachine reports the machine's figures while phase runs, with names that start with prefix.
func (s *session) measureMachine(prefix string, phase func() error) error {
	before, beforeError := readMachineSample(s.directory)
	if err := errors.Join(beforeError, phase()); err != nil {
		return err
	}
	after, err := readMachineSample(s.directory)
	if err != nil {
		return err
	}
	for _, figure := range after.computeFigures(before) {
		s.report.Add(prefix+figure.Name, figure.Value)
	}
	return nil
}
