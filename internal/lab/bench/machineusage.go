package bench

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// SectorBytes is the unit of /proc/diskstats, whatever the device's sector size.
const SectorBytes = 512

// MachineSample has the kernel's counters for the whole machine, including processes outside the benchmark.
type MachineSample struct {
	takenAt time.Time
	// Device is zero if the filesystem has no single block device, as with btrfs or an overlay.
	Device blockdevice.IOStats
	CPU    procfs.CPUStat
}

// ReadMachineSample samples the processors, and the block device that holds directory, or that it names. It needs Linux's /proc.
func ReadMachineSample(directory string) (MachineSample, error) {
	processes, processesError := procfs.NewDefaultFS()
	blocks, blocksError := blockdevice.NewDefaultFS()
	var information unix.Stat_t
	if err := errors.Join(processesError, blocksError, unix.Stat(directory, &information)); err != nil {
		return MachineSample{}, err
	}
	statistics, statisticsError := processes.Stat()
	devices, devicesError := blocks.ProcDiskstats()
	sample, number := MachineSample{takenAt: time.Now(), CPU: statistics.CPUTotal}, uint64(information.Dev) //nolint:unconvert // Dev is int32 on macOS.
	if information.Mode&unix.S_IFMT == unix.S_IFBLK {
		number = uint64(information.Rdev) //nolint:unconvert // So is Rdev.
	}
	if index := slices.IndexFunc(devices, func(device blockdevice.Diskstats) bool {
		return device.MajorNumber == unix.Major(number) && device.MinorNumber == unix.Minor(number)
	}); index >= 0 {
		sample.Device = devices[index].IOStats
	}
	return sample, errors.Join(statisticsError, devicesError)
}

// computeFigures returns the machine's rates and mean latencies between earlier and s.
func (s MachineSample) computeFigures(earlier MachineSample) []Figure {
	seconds, before, after := s.takenAt.Sub(earlier.takenAt).Seconds(), earlier.Device, s.Device
	computeRate := func(before, after uint64) float64 { return float64(after-before) / seconds }
	computeMean := func(ticks, count uint64) float64 { return float64(ticks) / float64(max(count, 1)) }
	cpuSeconds := max(sumCPUSeconds(s.CPU)-sumCPUSeconds(earlier.CPU), 0.01) // The counters advance in steps of 0.01.
	return []Figure{
		{"device_read_mb_per_second", computeRate(before.ReadSectors, after.ReadSectors) * SectorBytes / 1e6},
		{"device_write_mb_per_second", computeRate(before.WriteSectors, after.WriteSectors) * SectorBytes / 1e6},
		{"device_reads_per_second", computeRate(before.ReadIOs, after.ReadIOs)},
		{"device_writes_per_second", computeRate(before.WriteIOs, after.WriteIOs)},
		{"device_discards_per_second", computeRate(before.DiscardIOs, after.DiscardIOs)},
		{"device_write_ms", computeMean(after.WriteTicks-before.WriteTicks, after.WriteIOs-before.WriteIOs)},
		{"device_flush_ms", computeMean(after.TimeSpentFlushing-before.TimeSpentFlushing, after.FlushRequestsCompleted-before.FlushRequestsCompleted)},
		{"device_busy_percent", computeRate(before.IOsTotalTicks, after.IOsTotalTicks) / 10},
		{"cpu_idle_percent", 100 * (s.CPU.Idle + s.CPU.Iowait - earlier.CPU.Idle - earlier.CPU.Iowait) / cpuSeconds},
		{"cpu_steal_percent", 100 * (s.CPU.Steal - earlier.CPU.Steal) / cpuSeconds},
	}
}

func sumCPUSeconds(cpu procfs.CPUStat) float64 {
	return cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
}

// measureMachine reports the machine's figures while phase runs, with names that start with prefix.
func (s *session) measureMachine(prefix string, phase func() error) error {
	before, beforeError := ReadMachineSample(s.directory)
	if err := errors.Join(beforeError, phase()); err != nil {
		return err
	}
	after, err := ReadMachineSample(s.directory)
	if err != nil {
		return err
	}
	for _, figure := range after.computeFigures(before) {
		s.report.Add(prefix+figure.Name, figure.Value)
	}
	return nil
}
