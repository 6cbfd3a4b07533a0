package emulation

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// isolationVariable is set in the environment of a process that Isolate has restarted.
const isolationVariable = "FENWICK_EMULATION_ISOLATED"

// Isolate restarts the program in a new network namespace, unless it has done so already. No emulated packet can then leave the machine.
func Isolate() error {
	if os.Getenv(isolationVariable) != "" {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return runOnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("emulated hardware needs root: create a network namespace: %w", err)
		}
		return syscall.Exec(executable, os.Args, append(os.Environ(), isolationVariable+"=1"))
	})
}

// AddLoopbackAddress makes address local to the network namespace of Isolate.
func AddLoopbackAddress(address netip.Addr) error {
	if os.Getenv(isolationVariable) == "" {
		return errors.New("a further loopback address needs a network namespace of its own: call Isolate first")
	}
	return runCommandLines("ip link set lo up", fmt.Sprintf("ip address add %s dev lo", address))
}

// runOnOwnThread calls action on a thread that ends afterwards, so action may change the thread's namespaces.
func runOnOwnThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- action()
	}()
	return <-result
}

// runCommand returns the output of a program without surrounding white space.
func runCommand(name string, arguments ...string) (string, error) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	text := strings.TrimSpace(string(output))
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, text)
	}
	return text, nil
}

// runCommandLines splits each line at spaces and runs it, up to the first failure.
func runCommandLines(lines ...string) error {
	for _, line := range lines {
		words := strings.Fields(line)
		if _, err := runCommand(words[0], words[1:]...); err != nil {
			return err
		}
	}
	return nil
}

// AdoptOrphans makes this process the parent of the daemons that its commands leave, so that it can read their exit statuses.
func AdoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }
