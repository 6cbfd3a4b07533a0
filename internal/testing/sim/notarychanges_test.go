package sim

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/health"
	"github.com/fenwick-commons/fenwick/internal/server/logkeeper"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// startPruning returns just after the first deletion that a newcomer causes, before its head is due.
func (f *guardFixture) startPruning() {
	f.sleep(settleDuration)
	f.joinAtKey()
	f.require(f.waitUntil(2*settleDuration, 10*time.Millisecond, func() bool { return f.counts["deletions"] > 0 }), "no member has pruned after a join")
	f.sleep(200 * time.Millisecond) // The outcome becomes durable.
}

func (f *guardFixture) requireAllGroupsVerified() {
	f.sleep(2 * f.networkFile.DepartureTimeout())
	report := f.checkAccusations()
	f.require(report.DeletionCount > 0 && report.VerifiedGroupCount == report.DeletionCount, "%d of %d deletions are verified", report.VerifiedGroupCount, report.DeletionCount)
}

func TestCleanStopReportsTheHead(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "without a return", guardMemberCount, func(f *guardFixture) {
		f.dropHoldRequests()
		f.startPruning()
		pruners := f.selectMembers(func(m *member) bool { return len(m.confirmedNonces) > 0 })
		f.require(len(pruners) > 0 && f.checkAccusations().VerifiedGroupCount == 0, "the pruners are %v, expected one whose head no notary has", pruners)
		f.stopCleanly(pruners...)
		f.requireAllGroupsVerified()
	})
}

func (f *guardFixture) dropHoldRequests() {
	f.dropPackets(func(packet *simnet.Packet, _, _ *member) bool { return getMethod(packet) == wire.MethodHoldHead })
}

// crashPruners kills the pruners before their reports, and starts them once their proofs are stale.
func (f *guardFixture) crashPruners() { f.crashPrunersBefore(func([]*member) {}) }

// crashPrunersBefore is crashPruners, and calls step with the pruners just after their crash.
func (f *guardFixture) crashPrunersBefore(step func(pruners []*member)) {
	f.startPruning()
	pruners := f.selectMembers(func(m *member) bool { return len(m.confirmedNonces) > 0 })
	f.require(len(pruners) > 0 && f.checkAccusations().VerifiedGroupCount == 0, "the pruners are %v, expected one whose head no notary has", pruners)
	for _, m := range pruners {
		f.stopNode(m, false)
	}
	step(pruners)
	f.restartAfter(4*f.networkFile.DepartureTimeout(), pruners...)
	f.sleep(2 * f.networkFile.DepartureTimeout())
}

// From 64 members on, a collector holds the head instead of the notaries.
func TestCrashOfAPrunerKeepsGroupsVerified(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{guardMemberCount, 64} {
		runGuardTest(t, fmt.Sprint(memberCount, " members"), memberCount, func(f *guardFixture) {
			f.crashPruners()
			f.requireAllGroupsVerified()
		})
	}
}

func TestHeldHeadSurvivesACleanStopOrALeave(t *testing.T) {
	t.Parallel()
	restart := func(f *guardFixture, holder *member) {
		f.stopCleanly(holder)
		f.startNode(holder)
		f.sleep(300 * time.Millisecond)
	}
	for _, testCase := range []struct {
		name        string
		memberCount int
		stopHolder  func(*guardFixture, *member)
	}{
		{"restart of notaries", guardMemberCount, restart},
		{"restart of collectors", 64, restart},
		{"leave of collectors", 64, func(f *guardFixture, holder *member) { f.askToLeave([]*member{holder}) }},
	} {
		runGuardTest(t, testCase.name, testCase.memberCount, func(f *guardFixture) {
			isHolder := map[*member]bool{}
			f.addFilter(wire.MethodHoldHead, func(packet *simnet.Packet, _, receiver *member) {
				isHolder[receiver] = isHolder[receiver] || packet.Request == nil
			})
			f.crashPrunersBefore(func(pruners []*member) {
				holders := f.selectMembers(func(m *member) bool { return isHolder[m] && !slices.Contains(pruners, m) })
				f.require(len(holders) > 0, "no running member holds a head")
				for _, holder := range holders {
					testCase.stopHolder(f, holder)
				}
			})
			f.requireAllGroupsVerified()
		})
	}
}

func TestFailedHoldIsRepeated(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "lost requests", guardMemberCount, func(f *guardFixture) {
		f.dropAllRequests(wire.MethodHoldHead)
		f.dropAllRequests(wire.MethodRecordHeads)
		f.startPruning()
		f.sleep(f.networkFile.DepartureTimeout() / 5) // All batches of the join have ended.
		f.removeFilters()
		f.dropAllRequests(wire.MethodRecordHeads)
		f.sleep(f.networkFile.DepartureTimeout() * 2 / 5)
		pruners := f.selectMembers(func(m *member) bool { return len(m.confirmedNonces) > 0 })
		f.require(len(pruners) > 0 && f.checkAccusations().VerifiedGroupCount == 0, "the pruners are %v, expected one whose head no notary has", pruners)
		for _, m := range pruners {
			f.stopNode(m, false)
		}
		f.removeFilters()
		f.restartAfter(4*f.networkFile.DepartureTimeout(), pruners...)
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.requireAllGroupsVerified()
	})
}

// The dropped requests stand for a crash between the fsync of the outcome and their transmission.
func TestKnownBugCrashBeforeAHeadIsHeldLeavesGroupsUnverified(t *testing.T) {
	t.Parallel()
	runKnownBugScript(t, "crashed-pruner-leaves-groups-unverified", guardMemberCount, time.Minute, func(f *guardFixture) error {
		f.dropHoldRequests()
		f.crashPruners()
		f.sleep(2 * f.networkFile.DepartureTimeout())
		report := f.checkAccusations()
		f.require(report.DeletionCount > 0, "the logs have no deletion")
		if report.VerifiedGroupCount < report.DeletionCount {
			return fmt.Errorf("%d of %d deletions are verified", report.VerifiedGroupCount, report.DeletionCount)
		}
		return nil
	})
}

func TestReportedHeadIsNotForwardedAgain(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{guardMemberCount, 64} {
		runGuardTest(t, fmt.Sprint(memberCount, " members"), memberCount, func(f *guardFixture) {
			requestCounts := map[wire.Method]int{}
			f.dropPackets(func(packet *simnet.Packet, _, _ *member) bool {
				if packet.Request == nil {
					requestCounts[getMethod(packet)]++
				}
				return false
			})
			f.startPruning()
			f.sleep(f.networkFile.DepartureTimeout())
			reportCount := requestCounts[wire.MethodRecordHeads]
			f.sleep(3 * f.networkFile.DepartureTimeout())
			f.require(requestCounts[wire.MethodHoldHead] > 0 && reportCount > 0 && requestCounts[wire.MethodRecordHeads] == reportCount,
				"the requests are %v, expected a held head and only the %d reports of the first departure timeout", requestCounts, reportCount)
		})
	}
}

func TestRollingRestartOfNotariesKeepsGroupsVerified(t *testing.T) {
	t.Parallel()
	// A notary that holds the head records it before it stops. Otherwise only its next log has the head.
	for name, prepare := range map[string]func(*guardFixture){"before the head": func(*guardFixture) {}, "without a held head": (*guardFixture).dropHoldRequests} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			prepare(f)
			f.startPruning()
			for _, notary := range f.members[:notaryCount] {
				f.stopCleanly(notary)
				f.startNode(notary)
				f.sleep(300 * time.Millisecond)
			}
			f.requireAllGroupsVerified()
		})
	}
}

// evictDuringNotaryOutage stops a notary, and evicts a member. listStates returns that member's states in the notary's later logs,
// and the number of those logs. A snapshot can remove the tombstone before the next checkpoint, and auditors would take an active entry for a return.
func (f *guardFixture) evictDuringNotaryOutage() (notary, evicted *member, listStates func() ([]networklog.State, int)) {
	notary, evicted = f.members[0], f.members[guardMemberCount/2]
	f.stopCleanly(notary)
	f.stopNode(evicted, false)
	f.sleep(3 * f.networkFile.DepartureTimeout())
	f.require(f.getKnownState(f.members[1], evicted) == identity.StateDeparted, "%v is not evicted", evicted)
	earlierPaths := listFiles(notary.disk.fs.CloneDurable(), networklog.Directory)
	return notary, evicted, func() (states []networklog.State, logCount int) {
		durable := notary.disk.fs.CloneDurable()
		for _, name := range listFiles(durable, networklog.Directory) {
			if slices.Contains(earlierPaths, name) {
				continue
			}
			logCount++
			content, _ := vfs.ReadFile(durable, name)
			for position, state := range networklog.WalkStates(content) {
				if position == evicted.certificate.Position {
					states = append(states, state)
				}
			}
		}
		return states, logCount
	}
}

func (f *guardFixture) requireLoggedStates(listStates func() ([]networklog.State, int), expected ...networklog.State) {
	f.sleep(f.networkFile.DepartureTimeout())
	states, logCount := listStates()
	f.require(logCount > 0 && slices.Equal(states, expected), "%d new logs have the states %v for the evicted member, expected a log with %v", logCount, states, expected)
}

func (m *member) hasProblem(code api.ProblemCode) bool {
	return slices.ContainsFunc(m.run.node.GetStatus().Problems, func(problem api.Problem) bool { return problem.Code == code })
}

func TestReturningNotaryLogsNoEvictedMemberAsActive(t *testing.T) {
	t.Parallel()
	const absent = networklog.StateAbsent
	runGuardTest(t, "eviction during the outage", guardMemberCount, func(f *guardFixture) {
		notary, _, listStates := f.evictDuringNotaryOutage()
		f.startNode(notary)
		f.requireLoggedStates(listStates, absent, absent)
	})
	runGuardTest(t, "no tables", guardMemberCount, func(f *guardFixture) {
		notary, _, listStates := f.evictDuringNotaryOutage()
		f.dropAllRequests(wire.MethodCompareMembers)
		f.dropAllRequests(wire.MethodCompareTombstones)
		f.startNode(notary)
		f.sleep(f.networkFile.DepartureTimeout())
		states, _ := listStates()
		f.require(len(states) == 0, "a notary without tables has logged the states %v for the evicted member, expected none", states)
		f.require(notary.hasProblem(health.CodeNotaryStopped), "%v does not report that it attests nothing", notary)
		f.removeFilters()
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireLoggedStates(listStates, absent, absent)
		f.require(!notary.hasProblem(health.CodeNotaryStopped), "%v still reports that it attests nothing", notary)
	})
	runGuardTest(t, "retirement during the outage", guardMemberCount, func(f *guardFixture) {
		notary, evicted, listStates := f.evictDuringNotaryOutage()
		f.requireSnapshot()
		f.requireSnapshot()
		f.sleep(settleDuration)
		f.require(!f.members[1].knows(evicted), "%v is not retired", evicted)
		f.addFilter(wire.MethodConfirmRetirement, func(packet *simnet.Packet, _, _ *member) { // The poll for that member is inconclusive.
			if request, err := wire.Decode[wire.ConfirmRetirement](packet.Message); packet.Request == nil && err == nil {
				for index, tenure := range request.Tenures {
					if tenure.Position == evicted.certificate.Position {
						request.Tenures[index].Position = f.members[1].certificate.Position
					}
				}
				packet.Message = wire.Encode(wire.MethodConfirmRetirement, request)
			}
		})
		f.startNode(notary)
		f.requireLoggedStates(listStates)
		f.removeFilters()
	})
}

// The member's digests differ from all others, so that the notary's copy of the tables never ends.
func TestOneMemberCannotSilenceANotary(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "withheld table", guardMemberCount, func(f *guardFixture) {
		notary, _, listStates := f.evictDuringNotaryOutage()
		withholder := f.members[notaryCount]
		f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, sender, _ *member) {
			if reply, err := wire.Decode[wire.HeartbeatReply](packet.Message); packet.Request != nil && sender == withholder && err == nil {
				reply.TableDigest++
				packet.Message = wire.Encode(wire.StatusOK, reply)
			}
		})
		f.dropRequests(wire.MethodCompareMembers, func(_, receiver *member) bool { return receiver == withholder })
		f.startNode(notary)
		f.requireLoggedStates(listStates, networklog.StateAbsent, networklog.StateAbsent)
		f.removeFilters()
	})
}

// An absent entry without a cause can be a leave, and would fail the fetch.
func TestNotaryLogsNoDepartureOfAMemberLostInARecovery(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "running notary", guardMemberCount, func(f *guardFixture) {
		notary, lost := f.members[0], f.members[guardMemberCount/2]
		f.sleep(f.networkFile.DepartureTimeout())
		f.stopNode(lost, false)
		f.recoverWithLedger(notary, f.members, authority.RecoveryOptions{IsForced: true})
		f.sleep(3 * f.networkFile.DepartureTimeout())
		f.require(!notary.knows(lost), "%v still has a record of %v", notary, lost)
		durable, observations := notary.disk.fs.CloneDurable(), map[placement.Position]networklog.Observation{}
		for _, name := range listFiles(durable, networklog.Directory) {
			content, _ := vfs.ReadFile(durable, name)
			networklog.MergeObservations(observations, content)
		}
		observation := observations[lost.certificate.Position]
		f.require(observation.IsLastCounted(), "the logs have %+v for %v, expected only an active entry", observation, lost)
		f.require(observations[notary.certificate.Position].Date.After(observation.Date), "%v has recorded nothing since the recovery", notary)
	})
}

func TestNetworkWithoutANotaryIsNotHealthy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "revoked roles", guardMemberCount, func(f *guardFixture) {
		for index, notary := range f.members[:notaryCount] {
			f.revokeNotaries([]*member{notary})
			problems := f.members[notaryCount].run.node.GetStatus().Problems
			isWarned := slices.ContainsFunc(problems, func(problem api.Problem) bool { return problem.Code == health.CodeNoNotary })
			f.require(isWarned == (index == notaryCount-1), "after %d revocations the problems are %v", index+1, problems)
		}
	})
}

func TestLeavingNotaryHandsItsLogsOver(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "two keepers", guardMemberCount, func(f *guardFixture) {
		f.sleep(settleDuration)
		notary, others := f.members[0], f.members[1:]
		f.askToLeave([]*member{notary})
		f.checkConvergence()
		paths := listFiles(notary.disk.fs.CloneDurable(), networklog.Directory)
		f.require(len(paths) > 0, "%v has no network log", notary)
		for _, name := range paths {
			expected, _ := vfs.ReadFile(notary.disk.fs.CloneDurable(), name)
			copyCount := 0
			for _, keeper := range others {
				durable := keeper.disk.fs.CloneDurable()
				directories, _ := durable.List(logkeeper.Directory) // A member that keeps no log has no such directory.
				for _, directory := range directories {
					if kept, err := vfs.ReadFile(durable, path.Join(logkeeper.Directory, directory, path.Base(name))); err == nil && bytes.Equal(kept, expected) {
						copyCount++
					}
				}
			}
			f.require(copyCount == 2, "%s has %d whole copies, expected 2", name, copyCount)
		}
	})
}
