package sim

import (
	"strings"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestUnsavedMemberTableRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{syscall.ENOSPC, syscall.ENOENT} {
		runGuardTest(t, cause.Error(), guardMemberCount, func(f *guardFixture) {
			m := f.nearest[0]
			m.disk.fs.SetInterceptor(func(_ memfs.Operation, name string) error {
				if strings.HasPrefix(name, "membership/") {
					return cause
				}
				return nil
			})
			var err error
			f.measureCall(m, func() { err = m.run.node.SaveState() })
			f.require(err != nil, "SaveState succeeded, expected %v", cause)
			health := m.run.node.GetStatus().Health
			f.require(health == api.HealthCritical, "health is %s, expected %s", health, api.HealthCritical)
			f.requireAlarm(m, "cannot save its member table", true)
			f.attachDisk(m)
			f.sleep(2 * f.networkFile.LeaseDuration())
			f.requireAlarm(m, "cannot save its member table", false)
		})
	}
}
