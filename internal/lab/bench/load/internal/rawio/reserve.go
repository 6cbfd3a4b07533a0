package rawio

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReserveDescriptors grows the process's table of file descriptors to count entries, as far as its limit allows. Linux otherwise
// doubles the table on demand, and each time blocks every new socket and file for tens of milliseconds. See journal/decisions/wake-ups.md.
func ReserveDescriptors(count int) {
	var limit unix.Rlimit
	file, err := os.Open(os.DevNull)
	if err != nil {
		return // The table then grows on demand.
	}
	defer file.Close()
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		if duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, int(min(uint64(count), limit.Cur))-1); err == nil {
			_ = unix.Close(duplicate)
		}
	}
}
