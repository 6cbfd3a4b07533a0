package emulation

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// Host is an emulated machine. It has no limits until SetHardware.
type Host struct {
	namespace *os.File
	port      *port
	disk      *disk
}

// AddHost creates a host whose disk of diskBytes is mounted on the new directory mountPoint. Calls must not overlap.
func (n *Network) AddHost(mountPoint string, diskBytes int64) (host *Host, err error) {
	host = &Host{}
	if host.disk, err = mountDisk(mountPoint, diskBytes); err != nil {
		return nil, err
	}
	if err := runOnOwnThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		if host.namespace, err = os.Open("/proc/thread-self/ns/net"); err == nil {
			host.port, err = n.addPort()
		}
		return err
	}); err != nil {
		return nil, errors.Join(err, host.disk.unmount())
	}
	return host, nil
}

// GetAddress returns the host's IPv4 address.
func (h *Host) GetAddress() netip.Addr { return h.port.address }

// GetDiskCounters returns the work of the host's disk so far.
func (h *Host) GetDiskCounters() (DiskCounters, error) { return h.disk.getCounters() }

// RunCommand runs a program on the host, and returns its output.
func (h *Host) RunCommand(name string, arguments ...string) (output string, err error) {
	err = h.runInNamespace(func() (err error) {
		output, err = runCommand(name, arguments...)
		return err
	})
	return output, err
}

func (h *Host) runInNamespace(action func() error) error {
	return runOnOwnThread(func() error {
		if err := unix.Setns(int(h.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return action()
	})
}

// SetHardware changes the host's limits. Open TCP connections keep their windows and round-trip estimates.
func (h *Host) SetHardware(hardware Hardware) error {
	if err := h.disk.setLimits(hardware.Disk); err != nil {
		return err
	}
	h.port.limits.Store(&hardware.Link)
	mtu := limitedMTU
	if hardware.Link == (LinkLimits{}) {
		mtu = unlimitedMTU
	}
	return h.runInNamespace(func() error {
		return runCommandLines(fmt.Sprintf("ip link set %s mtu %d", deviceName, mtu), "ip tcp_metrics flush all")
	})
}

// Close discards the host and the content of its disk. Its processes must have ended.
func (h *Host) Close() error {
	return errors.Join(h.port.close(), h.namespace.Close(), h.disk.unmount())
}
