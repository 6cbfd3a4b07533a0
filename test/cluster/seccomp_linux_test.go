package cluster_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// expandSystemCalls replaces systemd's group names by their system calls.
func expandSystemCalls(t *testing.T, names []string) (expanded []string) {
	for _, name := range names {
		if !strings.HasPrefix(name, "@") {
			expanded = append(expanded, name)
			continue
		}
		output, err := exec.Command("systemd-analyze", "syscall-filter", name).Output()
		if errors.Is(err, exec.ErrNotFound) {
			t.Skip("needs systemd-analyze on PATH")
		}
		requireNoError(t, err)
		expanded = append(expanded, expandSystemCalls(t, strings.Fields(regexp.MustCompile(`#.*`).ReplaceAllString(string(output), ""))[1:])...)
	}
	return expanded
}

// buildFilter applies action to those of names that this architecture has, and defaultAction to all other system calls.
func buildFilter(t *testing.T, names []string, action, defaultAction seccomp.Action) []bpf.RawInstruction {
	architecture, err := arch.GetInfo("")
	requireNoError(t, err)
	names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool {
		_, isKnown := architecture.SyscallNames[name]
		return !isKnown
	})
	instructions, err := (&seccomp.Policy{DefaultAction: defaultAction, Syscalls: []seccomp.SyscallGroup{{Names: names, Action: action}}}).Assemble()
	requireNoError(t, err)
	filter, err := bpf.Assemble(instructions)
	requireNoError(t, err)
	return filter
}

// restartFiltered restarts node under filter, which it inherits from a thread of this process. supervise gets the filter's notification descriptor.
func (c *testCluster) restartFiltered(node devnet.Node, filter []bpf.RawInstruction, supervise func(listener *os.File)) *exec.Cmd {
	requireNoError(c.t, c.Kill(node.Name))
	process := exec.CommandContext(c.t.Context(), binaryPath, "node", "--data-dir", node.DataDirectory)
	process.Stderr = c.t.Output()
	// The Go runtime otherwise rereads its control group's files, and glibc reads the processor count in a new thread.
	// A filter cannot tell those files from the ones on the node's disk.
	process.Env = append(os.Environ(), "GODEBUG=updatemaxprocs=0", "MALLOC_ARENA_MAX=8")
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine.
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: (*unix.SockFilter)(unsafe.Pointer(&filter[0]))}
		err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
		if errno != 0 {
			started <- errors.Join(errors.ErrUnsupported, err, errno)
			return
		}
		go supervise(os.NewFile(listener, "seccomp listener"))
		started <- process.Start()
	}()
	err := <-started
	if errors.Is(err, errors.ErrUnsupported) {
		c.t.Skipf("install a seccomp filter: %v", err)
	}
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = process.Wait() })
	return process
}

func TestNodeRunsUnderSystemCallFilterOfUnit(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../../deploy/fenwick.service")
	requireNoError(t, err)
	var allowed []string
	for _, match := range regexp.MustCompile(`(?m)^SystemCallFilter=(.*)$`).FindAllStringSubmatch(string(unit), -1) {
		if strings.HasPrefix(match[1], "~") {
			t.Fatalf("%q is a deny list, which this test does not apply", match[0])
		}
		allowed = append(allowed, expandSystemCalls(t, strings.Fields(match[1]))...)
	}
	cluster := startCluster(t, 8, "5m")
	nodes := cluster.listNodes()
	process := cluster.restartFiltered(nodes[0], buildFilter(t, allowed, seccomp.ActionAllow, seccomp.ActionKillProcess), func(listener *os.File) { listener.Close() })
	waitForPlacement(t, nil, nodes)
	records := append(generateRecords(1, 50), record.New(make([]byte, record.MaxSize)))
	writeRecords(t, nodes[0], records)
	waitForPlacement(t, listKeys(records), nodes)
	for _, node := range append(nodes, nodes[0]) {
		readRecords(t, node, records)
	}
	// A leave has the node audit, log, delete and free every record.
	runCommand(t, "leave", "--gateway", nodes[0].Gateway)
	requireNoError(t, process.Wait())
}

// diskGate suspends the file system calls of a process while it is closed, as a hung disk does.
type diskGate struct {
	mutex        sync.Mutex // is held while the gate is closed
	hasSuspended atomic.Bool
}

func (g *diskGate) superviseCalls(listener *os.File) {
	defer listener.Close()
	for {
		events := []unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); errors.Is(err, syscall.EINTR) {
			continue
		} else if err != nil || events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var notification [10]uint64 // struct seccomp_notif, which starts with its ID
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener.Fd(), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notification))); errno != 0 {
			continue // A signal has interrupted the call.
		}
		if !g.mutex.TryLock() {
			g.hasSuspended.Store(true)
			g.mutex.Lock()
		}
		response := struct { // struct seccomp_notif_resp
			id, _    uint64
			_, flags uint32
		}{id: notification[0], flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener.Fd(), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
		g.mutex.Unlock()
	}
}

func TestHeartbeatsAndStatusContinueWithHungDisk(t *testing.T) {
	t.Parallel()
	const leaseDuration = 5 * time.Second
	cluster := startCluster(t, 7, "1m")
	nodes, records := cluster.listNodes(), generateRecords(1, 30)
	fileCalls := strings.Fields("openat newfstatat statx statfs fstatfs getdents64 pread64 preadv2 pwrite64 pwritev fsync fdatasync fallocate ftruncate renameat unlinkat")
	var gate diskGate
	cluster.restartFiltered(nodes[0], buildFilter(t, fileCalls, seccomp.ActionUserNotify, seccomp.ActionAllow), gate.superviseCalls)
	waitForPlacement(t, nil, nodes)
	writeRecords(t, nodes[0], records)
	waitForPlacement(t, listKeys(records), nodes)
	readRecords(t, nodes[0], records[:1])

	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	connection := connectClient(t, nodes[0])
	for _, item := range records {
		go func() { _, _ = connection.Get(t.Context(), item.Key) }()
	}
	writeRecords(t, nodes[1], generateRecords(2, 30))
	readRecords(t, nodes[1], records)
	time.Sleep(leaseDuration) // Any lease that the node holds afterwards stems from heartbeats during the hang.

	// A garbage collection stops every thread that the Go runtime believes to be running.
	response, err := (&http.Client{Timeout: waitTimeout}).Get(nodes[0].Profiler + "/debug/pprof/heap?gc=1&debug=1")
	requireNoError(t, err)
	response.Body.Close()
	waitUntil(t, func() error {
		status, err := connection.GetStatus(createContext(t))
		if err == nil && (!status.Voting || !gate.hasSuspended.Load()) {
			return fmt.Errorf("voting = %v (%s) and a suspended call = %v, expected both", status.Voting, status.NotVotingReason, gate.hasSuspended.Load())
		}
		return err
	})
}
