package diskhealth

import (
	"errors"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

func getCPUNanoseconds() int64 {
	var usage syscall.Rusage
	requireNoError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkChecks measures each check on the filesystem of the temporary directory.
func BenchmarkChecks(b *testing.B) {
	filesystem, err := vfs.NewOS(b.TempDir())
	requireNoError(err)
	monitor := Wrap(sched.System{}, filesystem)
	account, err := quota.Open(monitor, 1<<30)
	requireNoError(errors.Join(err, monitor.MakeDirectory("store"), monitor.EnableProbe("store/probe", account)))
	file, err := monitor.Create("store/file")
	requireNoError(err)
	for name, check := range map[string]func() error{
		"path":  func() error { return monitor.VerifyPath("store/file") },
		"size":  file.(*monitoredFile).verifySize,
		"probe": func() error { return monitor.Confirm(monitor.TakeTicket()) },
	} {
		b.Run(name, func(b *testing.B) {
			start := getCPUNanoseconds()
			for b.Loop() {
				requireNoError(check())
			}
			b.ReportMetric(float64(getCPUNanoseconds()-start)/float64(b.N), "cpu-ns/op")
		})
	}
}
