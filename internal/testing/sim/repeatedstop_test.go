package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// activateNewcomer starts newcomer, and returns once it is active in its own view.
func (f *guardFixture) activateNewcomer(newcomer *member) {
	f.startNode(newcomer)
	f.setActive(newcomer, true)
	f.require(f.waitUntil(time.Minute, time.Millisecond, func() bool {
		return newcomer.isServing() && f.getKnownState(newcomer, newcomer) == identity.StateActive
	}), "%v has not become active", newcomer)
}

func TestCleanRestartAfterAJoinRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{groupSize + 1, 12, 16} {
		runGuardTest(t, fmt.Sprintf("%d members", memberCount), memberCount, func(f *guardFixture) {
			missing, newcomer := f.nearest[0], f.admitAtKey()
			f.activateNewcomer(newcomer)
			f.sleep(300 * time.Millisecond)
			f.stopCleanly(f.members...)
			f.destroyMember(missing)
			f.restartAfter(0, append(f.nearest[1:], newcomer)...)
			f.requireDecidedRead(missing)
		})
	}
}

// 5 of 12 members get no lease.
func TestCleanRestartAfterEarlyStartsRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for _, startCount := range []int{1, 5} {
		runGuardTest(t, fmt.Sprintf("%d early starts", startCount), 12, func(f *guardFixture) {
			missing, early := f.nearest[0], f.nearest[1:6]
			f.stopCleanly(f.nearest...)
			f.destroyMember(missing)
			for range startCount {
				f.restartAfter(0, early...)
				f.sleep(f.networkFile.LeaseDuration())
				f.stopCleanly(early...)
			}
			f.restartAfter(0, f.nearest[1:]...)
			f.requireDecidedRead(missing)
		})
	}
}

// At most one member is down besides the destroyed one. The restarts are 1.5 or 2 scaled minutes apart.
func TestRollingRestartDoesNotPreventAnEviction(t *testing.T) {
	t.Parallel()
	for memberCount, interval := range map[int]time.Duration{12: 2 * time.Minute, 17: 90 * time.Second} {
		runGuardTest(t, fmt.Sprintf("%d members", memberCount), memberCount, func(f *guardFixture) {
			err := f.restartUntilEviction(f.networkFile.Scale(interval))
			f.require(err == nil, "%v", err)
		})
	}
}

// restartUntilEviction destroys a member, and restarts one of the others in each interval. It returns an error if P7's deadline passes.
func (f *guardFixture) restartUntilEviction(interval time.Duration) error {
	destroyed, others := f.nearest[0], f.nearest[1:]
	f.destroyMember(destroyed)
	for index := range int(3 * f.networkFile.DepartureTimeout() / interval) {
		restarted := others[index%len(others)]
		f.stopCleanly(restarted)
		f.startNode(restarted)
		if f.sleep(interval); f.getKnownState(restarted, destroyed) == identity.StateDeparted {
			return nil
		}
	}
	return fmt.Errorf("%v is active after 3 departure timeouts with a restart every %v, expected an eviction", destroyed, interval)
}

// Over a third of the panel has started within each lease duration.
func TestKnownBugFastRollingRestartsPreventAnEviction(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "rolling-restart-prevents-an-eviction", 12, func(f *guardFixture) error {
		return f.restartUntilEviction(f.networkFile.DepartureTimeout() / 10)
	})
}

// The witnesses of the stopped members forget them when the panels grow.
func TestKnownBugJoinDuringACleanStopRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "clean-restart-raises-a-loss-alarm", 16, func(f *guardFixture) error {
		missing, stopped := f.nearest[0], f.nearest[1:5]
		f.stopCleanly(stopped...)
		f.activateNewcomer(f.admitMember(f.drawPositionNear(f.getFarthest().certificate.Position)))
		f.sleep(time.Second)
		f.destroyMember(missing)
		f.restartAfter(0, stopped...)
		return f.describeUndecidedRead(missing)
	})
}

func TestSealedSilenceCountsOnlyForTheLatestDisk(t *testing.T) {
	t.Parallel()
	runTest := func(name string, script func(f *guardFixture, subject, signer *member, heartbeat transport.Message)) {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			subject, signer := f.nearest[0], f.nearest[1]
			heartbeat := f.captureHeartbeat(subject)
			f.stopUntilEvictable(subject)
			script(f, subject, signer, heartbeat)
		})
	}
	// requireVoteAfter requires that signer refuses until duration has passed, and signs a little later.
	requireVoteAfter := func(f *guardFixture, subject, signer *member, duration time.Duration) {
		f.sleep(duration - 100*time.Millisecond)
		f.requireEvictionVote(signer, subject, false)
		f.sleep(time.Second)
		f.requireEvictionVote(signer, subject, true)
	}
	runTest("clean restart", func(f *guardFixture, subject, signer *member, _ transport.Message) {
		f.stopCleanly(signer)
		f.startNode(signer)
		requireVoteAfter(f, subject, signer, f.networkFile.LeaseDuration()*106/100)
	})
	runTest("heartbeat after the restart", func(f *guardFixture, subject, signer *member, heartbeat transport.Message) {
		f.stopCleanly(signer)
		f.startNode(signer)
		f.sleep(settleDuration)
		f.requireGrant(signer, subject, heartbeat, true)
		requireVoteAfter(f, subject, signer, f.networkFile.DepartureTimeout())
	})
	runTest("backup from before a grant", func(f *guardFixture, subject, signer *member, heartbeat transport.Message) {
		backups := f.backUpAtCleanStop([]*member{signer})
		f.sleep(settleDuration)
		f.requireGrant(signer, subject, heartbeat, true)
		f.restoreSnapshot(signer, backups[0])
		f.startNode(signer)
		requireVoteAfter(f, subject, signer, f.networkFile.DepartureTimeout())
	})
}
