package scale

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/prometheus/procfs"
	"github.com/shirou/gopsutil/v4/mem"

	"github.com/fenwick-commons/fenwick/internal/lab/bench"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// machineMeter reads the kernel's counters. It needs Linux's /proc.
type machineMeter struct {
	// diskPath is on the measured disk, or is its device. linkName is a network interface.
	diskPath, linkName string
	previous           map[string]int64
}

// findLink returns the name of the interface that has the address of host.
func findLink(host string) (string, error) {
	addresses, lookupErr := net.LookupIP(host)
	links, listErr := net.Interfaces()
	for _, link := range links {
		assigned, _ := link.Addrs() // An interface without addresses is not the host's.
		if slices.ContainsFunc(assigned, func(address net.Addr) bool {
			network, isIP := address.(*net.IPNet)
			return isIP && slices.ContainsFunc(addresses, func(own net.IP) bool { return network.IP.Equal(own) || own.IsLoopback() && network.Contains(own) })
		}) {
			return link.Name, nil
		}
	}
	return "", errors.Join(fmt.Errorf("no interface has the address of host %q; name one with --link", host), lookupErr, listErr)
}

func (m *machineMeter) readCounters() (counters map[string]int64, hasDisk bool, err error) {
	sample, sampleErr := bench.ReadMachineSample(m.diskPath)
	kernel, kernelErr := procfs.NewDefaultFS()
	if err := errors.Join(sampleErr, kernelErr); err != nil {
		return nil, false, err
	}
	links, err := kernel.NetDev()
	link, hasLink := links[m.linkName]
	if err != nil || !hasLink {
		return nil, false, errors.Join(fmt.Errorf("the kernel has no counters of the interface %q", m.linkName), err)
	}
	cpu, disk := sample.CPU, sample.Device
	return map[string]int64{
		results.BusyMilliseconds: int64(1000 * (cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ)), results.StolenMilliseconds: int64(1000 * cpu.Steal),
		results.IdleMilliseconds: int64(1000 * (cpu.Idle + cpu.Iowait)), results.DriverMilliseconds: int64(1000 * bench.GetOwnCPUSeconds()),
		results.DiskKilobytes:      int64((disk.ReadSectors + disk.WriteSectors) * bench.SectorBytes / 1000),
		results.DiskOperationCount: int64(disk.ReadIOs + disk.WriteIOs), results.DiskBusyMilliseconds: int64(disk.IOsTotalTicks),
		results.SentKilobytes: int64(link.TxBytes / 1000), results.ReceivedKilobytes: int64(link.RxBytes / 1000),
	}, disk.ReadIOs+disk.WriteIOs > 0, nil
}

// addToInterval adds the increases since the last call, and the gauges of the machine and of the node with pid, unless that is zero.
func (m *machineMeter) addToInterval(recorder *recorder, pid int) error {
	counters, _, err := m.readCounters()
	if err != nil {
		return err
	}
	for name, value := range counters {
		recorder.addCount(name, value-m.previous[name])
	}
	m.previous = counters
	if socketCount, privateMebibytes, err := bench.ReadProcessSize(pid); err == nil { // The node may just have been killed.
		recorder.addToGauge(results.SocketCount, int64(socketCount))
		recorder.addToGauge(results.PrivateMebibytes, int64(privateMebibytes))
	}
	memory, err := mem.VirtualMemory()
	if err == nil {
		recorder.addToGauge(results.AvailableMebibytes, int64(memory.Available>>20))
	}
	return err
}
