package emulation

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const mountPointVariable = "FENWICK_TEST_MOUNT_POINT"

// writeUntilKilled mounts a disk on which each request takes 100 ms, prints "mounted" or an error, and syncs a file in a loop.
func writeUntilKilled(mountPoint string) error {
	device, err := mountDisk(mountPoint, 256<<20)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(mountPoint, "file"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	if err = device.setLimits(DiskLimits{SeeksPerSecond: 10, BytesPerSecond: 40_000}); err == nil {
		fmt.Println("mounted")
	}
	for err == nil {
		_, err = file.WriteString("content")
	}
	return err
}

func TestKilledProcessLeavesNoBlockedThreadOrMount(t *testing.T) {
	if mountPoint := os.Getenv(mountPointVariable); mountPoint != "" {
		fmt.Println(writeUntilKilled(mountPoint))
		return
	}
	mountPoint := filepath.Join(t.TempDir(), "disk")
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env, command.SysProcAttr = append(os.Environ(), mountPointVariable+"="+mountPoint), &syscall.SysProcAttr{Setpgid: true}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	if line, _ := bufio.NewReader(output).ReadString('\n'); line != "mounted\n" {
		t.Skipf("cannot mount an emulated disk: %s (%v)", line, command.Wait())
	}
	time.Sleep(300 * time.Millisecond)
	if err := syscall.Kill(-command.Process.Pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	exited, timeout := make(chan error, 1), time.After(20*time.Second)
	go func() { exited <- command.Wait() }()
	select {
	case err := <-exited:
		if command.ProcessState.Exited() {
			t.Fatalf("the process ended with %v, expected SIGKILL", err)
		}
	case <-timeout:
		t.Fatalf("process %d has not exited after SIGKILL", command.Process.Pid)
	}
	for {
		if mounts, err := os.ReadFile("/proc/self/mounts"); err == nil && !strings.Contains(string(mounts), mountPoint) {
			return
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-timeout:
			t.Fatalf("%s is still mounted", mountPoint)
		}
	}
}
