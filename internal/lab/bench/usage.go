package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// ProcessUsage is what processes have consumed since they started, as the kernel counts it.
type ProcessUsage struct {
	CPUSeconds       float64
	DiskReadBytes    float64
	DiskWrittenBytes float64
}

// add returns u plus factor times other.
func (u ProcessUsage) add(other ProcessUsage, factor float64) ProcessUsage {
	return ProcessUsage{u.CPUSeconds + factor*other.CPUSeconds, u.DiskReadBytes + factor*other.DiskReadBytes, u.DiskWrittenBytes + factor*other.DiskWrittenBytes}
}

// ReadProcessUsage sums the usage of the processes with pids. It needs Linux's /proc.
func ReadProcessUsage(pids []int) (total ProcessUsage, err error) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return total, err
		}
		statistics, statisticsError := process.Stat()
		transfers, transfersError := process.IO()
		if err := errors.Join(statisticsError, transfersError); err != nil {
			return total, err
		}
		total = total.add(ProcessUsage{statistics.CPUTime(), float64(transfers.ReadBytes), float64(transfers.WriteBytes)}, 1)
	}
	return total, nil
}

// memoryUsage is in MiB. The proportional size divides shared pages, such as the executable's, among the processes that map them.
// The private size leaves out all pages of files. The locked ones are those of the member table's bases, if the process may lock them.
type memoryUsage struct{ resident, peakResident, proportional, private, locked float64 }

func readMemoryUsage(pid int) (memoryUsage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return memoryUsage{}, err
	}
	status, statusError := process.NewStatus()
	mappings, mappingsError := process.ProcSMapsRollup()
	return memoryUsage{toMebibytes(status.VmRSS), toMebibytes(status.VmHWM), toMebibytes(mappings.Pss), getPrivateMebibytes(status), toMebibytes(status.VmLck)}, errors.Join(statusError, mappingsError)
}

func getPrivateMebibytes(status procfs.ProcStatus) float64 {
	return toMebibytes(status.RssAnon + status.RssShmem)
}

func toMebibytes[Integer int64 | uint64](byteCount Integer) float64 {
	return float64(byteCount) / (1 << 20)
}

// GetOwnCPUSeconds returns the processor time of this process.
func GetOwnCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// walkFiles visits the regular files under directory, and tolerates files that a running node removes meanwhile.
func walkFiles(directory string, visit func(path string, information fs.FileInfo) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		information, err := entry.Info()
		if err == nil {
			err = visit(path, information)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// measureAllocatedBytes returns the size of the blocks that the files under directory occupy.
func measureAllocatedBytes(directory string) (allocatedBytes int64, err error) {
	err = walkFiles(directory, func(_ string, information fs.FileInfo) error {
		allocatedBytes += information.Sys().(*syscall.Stat_t).Blocks * 512
		return nil
	})
	return allocatedBytes, err
}

// measureUnsharedBytes is measureAllocatedBytes without the files that have other hard links.
func measureUnsharedBytes(directory string) (allocatedBytes int64, err error) {
	err = walkFiles(directory, func(_ string, information fs.FileInfo) error {
		if statistics := information.Sys().(*syscall.Stat_t); statistics.Nlink == 1 {
			allocatedBytes += statistics.Blocks * 512
		}
		return nil
	})
	return allocatedBytes, err
}

// ReadProcessSize returns the number of open sockets of the process with pid, and its memory without the pages of files.
func ReadProcessSize(pid int) (socketCount int, privateMebibytes float64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	status, statusErr := process.NewStatus()
	targets, err := process.FileDescriptorTargets()
	for _, target := range targets {
		if strings.HasPrefix(target, "socket:") {
			socketCount++
		}
	}
	return socketCount, getPrivateMebibytes(status), errors.Join(statusErr, err)
}

// CheckProcess returns an error if the process with pid has exited.
func CheckProcess(pid int) error {
	process, err := procfs.NewProc(pid)
	if err == nil {
		if statistics, err := process.Stat(); err == nil && statistics.State != "Z" {
			return nil
		}
	}
	return fmt.Errorf("process %d has exited", pid)
}
