package sched

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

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
