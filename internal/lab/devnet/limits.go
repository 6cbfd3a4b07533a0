package devnet

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/shirou/gopsutil/v4/mem"
	"golang.org/x/sys/unix"
)

// ErrMachineLimit reports that the machine cannot hold the requested nodes.
var ErrMachineLimit = errors.New("cluster exceeds a limit of this machine")

// Budgets for one idle node. journal/decisions/daemon-memory.md has the measurements.
const (
	memoryBytesPerNode = 20 << 20
	threadsPerNode     = 12
	nodesPerCore       = 100
)

// machineLimit is a resource of which the machine has available units, and each node needs unitsPerNode.
type machineLimit struct {
	name                    string
	available, unitsPerNode uint64
}

// checkMachineLimits returns an error naming each limit that rules out starting nodeCount more nodes.
func checkMachineLimits(nodeCount int) error {
	memory, err := mem.VirtualMemory()
	if err != nil {
		return err
	}
	var processLimit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NPROC, &processLimit); err != nil {
		return err
	}
	var exceeded []string
	for _, limit := range []machineLimit{
		{"available memory in MiB", memory.Available >> 20, memoryBytesPerNode >> 20},
		{"cgroup memory.max in MiB", readLimit("/sys/fs/cgroup/memory.max") >> 20, memoryBytesPerNode >> 20},
		{"CPU in hundredths of a core", uint64(runtime.NumCPU()) * 100, 100 / nodesPerCore},
		{"kernel.pid_max", readLimit("/proc/sys/kernel/pid_max"), threadsPerNode},
		{"kernel.threads-max", readLimit("/proc/sys/kernel/threads-max"), threadsPerNode},
		{"cgroup pids.max", readLimit("/sys/fs/cgroup/pids.max"), threadsPerNode},
		{"RLIMIT_NPROC", processLimit.Cur, threadsPerNode},
	} {
		if maxNodeCount := limit.available / limit.unitsPerNode; uint64(nodeCount) > maxNodeCount {
			exceeded = append(exceeded, fmt.Sprintf("%s is %d, enough for %d nodes at %d each", limit.name, limit.available, maxNodeCount, limit.unitsPerNode))
		}
	}
	if len(exceeded) > 0 {
		return fmt.Errorf("%w: %d nodes requested, but %s", ErrMachineLimit, nodeCount, strings.Join(exceeded, "; "))
	}
	return nil
}

// readLimit returns the integer in a kernel file. A missing file or "max" means no limit.
func readLimit(path string) uint64 {
	content, _ := os.ReadFile(path)
	limit, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64)
	if err != nil {
		return math.MaxUint64
	}
	return limit
}
