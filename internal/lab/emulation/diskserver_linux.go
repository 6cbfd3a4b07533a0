package emulation

import (
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// diskServerVariable makes the program run as the disk server, on the socket that is its standard input.
const diskServerVariable = "FENWICK_EMULATION_DISK_SERVER"

// DiskServer has the devices of all disks. It is exported for net/rpc.
//
// It runs in a process that never accesses their filesystems. A killed process keeps /dev/fuse open until its last thread exits,
// so a thread that waited for its own process's device would block forever. See journal/bugs/emulator-deadlock.md.
type DiskServer struct {
	devices sync.Map // of *device, by mount point
}

// DiskRequest is the argument of each method of DiskServer.
type DiskRequest struct {
	MountPoint, ImagePath string
	Limits                DiskLimits
}

func init() {
	if os.Getenv(diskServerVariable) == "" {
		return
	}
	if err := new(DiskServer).serveParent(); err != nil {
		fmt.Fprintln(os.Stderr, "disk server:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// connectDiskServer starts the disk server once. It exits after this process.
var connectDiskServer = sync.OnceValues(func() (*rpc.Client, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	clientSocket, serverSocket := os.NewFile(uintptr(descriptors[0]), "client"), os.NewFile(uintptr(descriptors[1]), "server")
	defer serverSocket.Close()
	command := exec.Command("/proc/self/exe")
	command.Env, command.Stdin, command.Stderr = append(os.Environ(), diskServerVariable+"=1"), serverSocket, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // A signal to this process's group must not end the disks before they are unmounted.
	if err := command.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the disk server: %w", err), clientSocket.Close())
	}
	return rpc.NewClient(clientSocket), nil
})

// serveParent returns after the parent has exited, and the disks that it left have been unmounted.
func (s *DiskServer) serveParent() (err error) {
	if err := rpc.Register(s); err != nil {
		return err
	}
	rpc.ServeConn(os.Stdin)
	for mountPoint, remaining := range s.devices.Range {
		remaining.(*device).model.setLimits(DiskLimits{})
		_, unmountError := runCommand("umount", "--lazy", mountPoint.(string)) // An unmount writes to the device, so it needs another process.
		err = errors.Join(err, unmountError)
	}
	return err
}

// MountDevice mounts a device with the content of request.ImagePath.
func (s *DiskServer) MountDevice(request DiskRequest, _ *DiskCounters) error {
	mounted, err := mountDevice(request.ImagePath, request.MountPoint)
	if err == nil {
		s.devices.Store(request.MountPoint, mounted)
	}
	return err
}

// SetLimits applies request.Limits.
func (s *DiskServer) SetLimits(request DiskRequest, _ *DiskCounters) error {
	found, err := s.findDevice(request.MountPoint)
	if err == nil {
		found.model.setLimits(request.Limits)
	}
	return err
}

// GetCounters sets counters to the work of the device.
func (s *DiskServer) GetCounters(request DiskRequest, counters *DiskCounters) error {
	found, err := s.findDevice(request.MountPoint)
	if err == nil {
		*counters = found.model.getCounters()
	}
	return err
}

// RemoveDevice discards the content of a device that is no longer mounted.
func (s *DiskServer) RemoveDevice(request DiskRequest, _ *DiskCounters) error {
	found, err := s.findDevice(request.MountPoint)
	if err != nil {
		return err
	}
	s.devices.Delete(request.MountPoint)
	return found.image.Close()
}

func (s *DiskServer) findDevice(mountPoint string) (*device, error) {
	if found, exists := s.devices.Load(mountPoint); exists {
		return found.(*device), nil
	}
	return nil, fmt.Errorf("no device is mounted on %s", mountPoint)
}
