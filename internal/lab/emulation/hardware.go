// Package emulation gives unmodified processes on one Linux machine the hard disks and links of home machines. It needs root.
//
// Each Host has a network namespace, whose packets cross a switch in this process, and an ext4 filesystem on a loop device,
// whose requests a child process serves through FUSE. TCP, the journal, readahead and fragmentation are therefore the kernel's own.
package emulation

import "time"

// Hardware is the limits of one host.
type Hardware struct {
	Disk DiskLimits
	Link LinkLimits
}

// DiskLimits describe a hard disk. The zero value is a disk without limits.
type DiskLimits struct {
	SeeksPerSecond, BytesPerSecond float64
	// CacheBytes bounds the page cache, which is emptied whenever the disk has transferred that much.
	CacheBytes int64
}

// LinkLimits describe a host's link to other hosts. The zero value is a link without limits.
type LinkLimits struct {
	UplinkBytesPerSecond, DownlinkBytesPerSecond float64
	RoundTrip                                    time.Duration
	// LossFraction is of the packets in each direction.
	LossFraction float64
}

// DiskCounters are the work of a disk since its creation. Seeks are counted only under limits.
type DiskCounters struct {
	ReadBytes, WrittenBytes       int64
	ReadSeekCount, WriteSeekCount int64
	BusyTime                      time.Duration
}

// Add returns c plus sign times other.
func (c DiskCounters) Add(other DiskCounters, sign int64) DiskCounters {
	return DiskCounters{
		c.ReadBytes + sign*other.ReadBytes, c.WrittenBytes + sign*other.WrittenBytes,
		c.ReadSeekCount + sign*other.ReadSeekCount, c.WriteSeekCount + sign*other.WriteSeekCount, c.BusyTime + time.Duration(sign)*other.BusyTime,
	}
}

// computeDuration returns the time that amount takes at ratePerSecond.
func computeDuration(amount, ratePerSecond float64) time.Duration {
	return time.Duration(amount / ratePerSecond * float64(time.Second))
}
