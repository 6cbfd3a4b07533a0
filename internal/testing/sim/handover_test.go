package sim

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/logkeeper"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// listKeepers returns the remaining members that durably have the file name of a log of pruner, with content unless that is nil.
// The directory must be named after pruner, a sender and the SHA-256 of its manifest.
func (f *guardFixture) listKeepers(pruner *member, name string, content []byte) []*member {
	return slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool {
		durable := m.disk.fs.CloneDurable()
		directories, _ := durable.List(logkeeper.Directory) // A member that keeps no log has no such directory.
		return m.isRetired || !slices.ContainsFunc(directories, func(directory string) bool {
			manifest, manifestErr := vfs.ReadFile(durable, path.Join(logkeeper.Directory, directory, ".manifest"))
			kept, err := vfs.ReadFile(durable, path.Join(logkeeper.Directory, directory, name))
			return manifestErr == nil && err == nil && (content == nil || bytes.Equal(kept, content)) && slices.ContainsFunc(f.members, func(sender *member) bool {
				return directory == fmt.Sprintf("%s-%s-%s", pruner.certificate.Position, sender.certificate.Position, record.ComputeKey(manifest))
			})
		})
	})
}

// requireKeepers returns the 2 members that have all of the log of pruner, which is one file.
func (f *guardFixture) requireKeepers(pruner *member) []*member {
	name := listFiles(pruner.disk.fs.CloneDurable(), prunelog.Directory)[0]
	content, err := vfs.ReadFile(pruner.disk.fs.Clone(), name)
	requireSuccess(err)
	keepers := f.listKeepers(pruner, path.Base(name), content)
	f.require(len(keepers) == 2, "%v keep the log of %v, expected 2 members", keepers, pruner)
	return keepers
}

func (f *guardFixture) requireDeparture(leaver *member, timeout time.Duration, isExpected bool) {
	hasDeparted := f.waitUntil(timeout, 100*time.Millisecond, func() bool { return leaver.isRetired })
	f.require(hasDeparted == isExpected, "%v has departed within %v: %t, expected %t", leaver, timeout, hasDeparted, isExpected)
}

func TestLeaverHandsOverItsLog(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "after an outage", guardMemberCount, func(f *guardFixture) {
		leaver := f.nearest[0]
		f.addFilter(wire.MethodKeepLog, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request == nil {
				packet.Message = wire.MethodKeepLog.NewRequest() // The keeper refuses it, and stores nothing.
			}
		})
		f.askToLeave([]*member{leaver})
		f.requireDeparture(leaver, 20*time.Second, false)
		f.removeFilters()
		f.requireDeparture(leaver, time.Minute, true)
		f.requireKeepers(leaver)
	})
	runGuardTest(t, "after refusals", guardMemberCount, func(f *guardFixture) {
		leaver := f.nearest[0]
		f.limitResponders(wire.MethodOfferLog, leaver)
		f.askToLeave([]*member{leaver})
		f.requireDeparture(leaver, 2*time.Minute, false)
		f.requireAlarm(leaver, "no member has accepted the prune log", true)
		f.removeFilters()
		f.requireDeparture(leaver, time.Minute, true)
		f.requireKeepers(leaver)
	})
	runGuardTest(t, "as a manifest to full members", guardMemberCount, func(f *guardFixture) {
		leaver := f.nearest[0]
		f.replaceReplies(wire.MethodKeepLog, leaver, wire.StatusFull.NewReply())
		f.askToLeave([]*member{leaver})
		f.requireDeparture(leaver, 20*time.Second, true)
		f.require(len(f.listKeepers(leaver, ".manifest", nil)) >= 2, "fewer than 2 members have the manifest of %v", leaver)
	})
	runGuardTest(t, "and its keepers pass it on", guardMemberCount, func(f *guardFixture) {
		pruner := f.nearest[0]
		for leaver, count := pruner, 0; count < 4; count++ {
			f.askToLeave([]*member{leaver})
			f.requireDeparture(leaver, time.Minute, true)
			leaver = f.requireKeepers(pruner)[0]
		}
	})
}
