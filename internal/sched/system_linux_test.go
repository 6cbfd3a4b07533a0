package sched

import (
	"bytes"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestParseRunnableCount(t *testing.T) {
	for load, expected := range map[string]int{"0.20 0.18 0.12 3/80 11206\n": 3, "8200.00 1.00 1.00 1234/9000 7\n": 1234, "": 0, "0.20 0.18": 0} {
		if actual := parseRunnableCount([]byte(load)); actual != expected {
			t.Errorf("parseRunnableCount(%q) = %d, expected %d", load, actual, expected)
		}
	}
	if load, err := os.ReadFile("/proc/loadavg"); err != nil || !bytes.Contains(load, []byte("/")) {
		t.Errorf("/proc/loadavg has %q with error %v, expected a count of runnable threads", load, err)
	}
}

func TestRunPreemptiblyKeepsPriorityAndRestoresSlice(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, because its priority cannot be raised again.
	if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19); err != nil {
		t.Fatal(err)
	}
	getAttributes := func() unix.SchedAttr {
		attributes, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Skipf("sched_getattr is unavailable: %v", err)
		}
		return *attributes
	}
	var during unix.SchedAttr
	before := getAttributes()
	System{}.RunPreemptibly(func() { during = getAttributes() })
	expected := before
	if before.Runtime != 0 { // Older kernels report no slice.
		expected.Runtime = uint64(preemptibleSlice)
	}
	if after := getAttributes(); during != expected || after != before {
		t.Errorf("attributes are %+v during the work and %+v after it, expected %+v and %+v", during, after, expected, before)
	}
}
