package sim

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/logkeeper"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestRestoredPruneLogDoesNotAgeKeptLogs(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "after a run without it", guardMemberCount, func(f *guardFixture) {
		keeper, pruner := f.nearest[groupSize-1], f.getFarthest()
		f.sleep(5 * time.Minute)
		f.joinAtKey() // The keeper logs a deletion, with its uptime.
		f.sleep(30 * time.Second)
		f.stopNode(keeper, false)
		name := listFiles(keeper.disk.fs, prunelog.Directory)[0]
		backup, err := vfs.ReadFile(keeper.disk.fs, name)
		requireSuccess(err)
		keeper.disk.fs.LoseFile(name)
		f.startNode(keeper)
		f.sleep(settleDuration)

		receivedAt := f.operator.Now()
		reply := f.callHandler(pruner, keeper, wire.Encode(wire.MethodOfferLog, &wire.OfferLog{Pruner: pruner.certificate.Position, Incarnation: new(uint64(1))}))
		f.require(wire.Status(reply.Kind) == wire.StatusOK, "the offer has status %q", wire.Status(reply.Kind))
		f.stopNode(keeper, false)
		requireSuccess(vfs.ReplaceFile(keeper.disk.fs, name, backup))
		f.startNode(keeper)
		f.sleep(settleDuration)

		age := time.Duration(-1)
		f.addFilter(wire.MethodOfferLog, func(packet *simnet.Packet, _, _ *member) {
			if offer, err := wire.Decode[wire.OfferLog](packet.Message); err == nil && offer.Pruner == pruner.certificate.Position {
				age = offer.Age
			}
		})
		f.askToLeave([]*member{keeper})
		f.requireDeparture(keeper, time.Minute, true)
		elapsed := f.operator.Now().Sub(receivedAt)
		f.require(age >= 0 && age <= elapsed, "%v passed the copy on with the age %v, expected 0 to %v", keeper, age, elapsed)
	})
}

func TestLeaverReportsAnUnreadableKeptLog(t *testing.T) {
	t.Parallel()
	// Each case has the suffix of the paths that cannot be opened or listed.
	for name, suffix := range map[string]string{"directory": logkeeper.Directory, "manifest": ".manifest", "file": ".log", "control": ".absent"} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			pruner := f.nearest[0]
			f.askToLeave([]*member{pruner})
			f.requireDeparture(pruner, time.Minute, true)
			keeper := f.requireKeepers(pruner)[0]
			keeper.disk.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
				if operation != memfs.OperationStat && strings.HasPrefix(name, logkeeper.Directory) && strings.HasSuffix(name, suffix) {
					return syscall.EACCES
				}
				return nil
			})
			running := keeper.run.node
			f.askToLeave([]*member{keeper})
			var alarms []string
			f.addFilter(wire.MethodGossip, func(_ *simnet.Packet, sender, _ *member) {
				if sender == keeper { // Its last message announces the departure.
					alarms = running.GetStatus().Alarms
				}
			})
			f.requireDeparture(keeper, 3*time.Minute, true)
			keeper.disk.fs.SetInterceptor(nil)
			hasAlarm := slices.ContainsFunc(alarms, func(alarm string) bool { return strings.Contains(alarm, "keep the directory "+logkeeper.Directory) })
			f.require(hasAlarm == (name != "control"), "%v departed with the alarms %q", keeper, alarms)
		})
	}
}

// A copy that another user has restored may be read-only, and its age is saved every hour.
func TestReadOnlyKeptLogDoesNotFailTheDisk(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "at the expiry pass", groupSize, func(f *guardFixture) {
		keeper, pruner, deniedCount := f.nearest[0], f.nearest[1], 0
		f.callHandler(pruner, keeper, wire.Encode(wire.MethodOfferLog, &wire.OfferLog{Pruner: pruner.certificate.Position}))
		keeper.disk.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation != memfs.OperationCreate || !strings.HasPrefix(name, logkeeper.Directory) {
				return nil
			}
			deniedCount++
			return syscall.EACCES
		})
		f.sleep(time.Hour + settleDuration)
		f.require(deniedCount > 0 && keeper.isVoting(), "%v votes: %t after %d denied writes, expected true after at least 1", keeper, keeper.isVoting(), deniedCount)
	})
}
