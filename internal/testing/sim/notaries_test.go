package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/health"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const notaryCount = 3

// pruneOnce has a newcomer displace a holder of the saved record. It returns how many deletions that has caused,
// and how many of those are verified once their heads have had the time to reach the notaries.
func (f *guardFixture) pruneOnce() (deletionCount, verifiedCount int64) {
	before, previousCount := f.checkAccusations(), f.counts["deletions"]
	f.joinAtKey()
	hasDeleted := f.waitUntil(2*settleDuration, 100*time.Millisecond, func() bool { return f.counts["deletions"] > previousCount })
	f.require(hasDeleted, "no member has pruned %v after a join", 2*settleDuration)
	f.sleep(2 * f.networkFile.DepartureTimeout())
	after := f.checkAccusations()
	return after.DeletionCount - before.DeletionCount, after.VerifiedGroupCount - before.VerifiedGroupCount
}

func (f *guardFixture) requireVerifiedPruning() {
	deletionCount, verifiedCount := f.pruneOnce()
	f.require(deletionCount > 0 && verifiedCount == deletionCount, "%d of %d deletions are verified", verifiedCount, deletionCount)
}

func (f *guardFixture) spreadStatements(statements ...identity.Statement) {
	requireSuccess(f.publishStatements(f.members[notaryCount], statements...))
	f.sleep(f.networkFile.DepartureTimeout())
}

func (f *guardFixture) revokeNotaries(notaries []*member) {
	var statements []identity.Statement
	for _, m := range notaries {
		statements = append(statements, identity.NewRootIssuer(f.authority).SignStatement(identity.KindNotaryRevocation, m.certificate.PublicKey, 1, nil))
	}
	f.spreadStatements(statements...)
}

// The newcomer is a member for less than the time between two checkpoints. The delays put it at different phases of that interval.
func TestDeletionsForABriefMemberAreVerified(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 800 * time.Millisecond, 1600 * time.Millisecond} {
		runGuardTest(t, "after "+delay.String(), guardMemberCount, func(f *guardFixture) {
			f.sleep(settleDuration + delay)
			newcomer := f.joinAtKey()
			f.require(f.waitUntil(settleDuration, 10*time.Millisecond, func() bool { return f.counts["deletions"] > 0 }), "no member has pruned after a join")
			f.askToLeave([]*member{newcomer})
			f.sleep(settleDuration + 2*f.networkFile.DepartureTimeout())
			report := f.checkAccusations()
			f.require(report.VerifiedGroupCount == report.DeletionCount, "%d of %d deletions are verified", report.VerifiedGroupCount, report.DeletionCount)
		})
	}
}

func TestPruningContinuesWithoutNotaries(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(f *guardFixture, notary *member) (restore func()){
		"power loss": func(f *guardFixture, notary *member) func() {
			f.stopNode(notary, true)
			return func() { f.startNode(notary) }
		},
		"pause": (*guardFixture).pauseNode,
		"partition": func(f *guardFixture, _ *member) func() {
			f.isolateMembers(f.members[:notaryCount])
			return func() { f.isolateMembers(nil) }
		},
		"empty disk": func(f *guardFixture, notary *member) func() {
			f.wipeDisk(notary)
			return func() { f.startNode(notary) }
		},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			var restores []func()
			for _, notary := range f.members[:notaryCount] {
				restores = append(restores, interrupt(f, notary))
			}
			f.waitForEvictions(f.members[notaryCount], f.members[:notaryCount])
			f.sleep(settleDuration)
			_, verifiedCount := f.pruneOnce()
			f.require(verifiedCount == 0, "%d deletions are verified without a notary", verifiedCount)
			for _, restore := range restores {
				restore()
			}
			f.checkConvergence()
			f.sleep(2 * f.networkFile.DepartureTimeout())
			f.requireVerifiedPruning()
		})
	}
}

func TestRestoredNotaryForksNoLog(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "only notary", guardMemberCount, func(f *guardFixture) {
		notary := f.members[0]
		f.revokeNotaries(f.members[1:notaryCount])
		snapshot := notary.disk.fs.CloneDurable()
		f.requireVerifiedPruning()
		f.restoreSnapshot(notary, snapshot)
		f.startNode(notary)
		f.checkConvergence()
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.requireVerifiedPruning()
	})
}

func TestDelegatedNotaryReplacesTheFounders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "without a restart", guardMemberCount, func(f *guardFixture) {
		f.revokeNotaries(f.members[:notaryCount])
		_, verifiedCount := f.pruneOnce()
		f.require(verifiedCount == 0, "revoked notaries have verified %d deletions", verifiedCount)
		delegation := identity.Delegation{Role: identity.RoleNotary, PublicKey: f.members[notaryCount+1].certificate.PublicKey}
		f.spreadStatements(delegation.Sign(f.authority).ToStatement())
		f.requireVerifiedPruning()
	})
}

func TestIdleNetworkHasNoNotaryTraffic(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "after a deletion", guardMemberCount, func(f *guardFixture) {
		headCount, checkpointCount := 0, 0
		f.dropPackets(func(packet *simnet.Packet, _, _ *member) bool {
			if getMethod(packet) == wire.MethodRecordHeads && packet.Request == nil {
				headCount++
			} else if reply, err := wire.Decode[wire.HeartbeatReply](packet.Message); getMethod(packet) == wire.MethodHeartbeat && err == nil {
				checkpointCount += len(reply.NotaryCheckpoints)
			}
			return false
		})
		deletionCount, _ := f.pruneOnce()
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.require(headCount > 0 && headCount <= notaryCount*int(deletionCount) && checkpointCount > 0,
			"%d deletions caused %d reports and %d relayed checkpoints", deletionCount, headCount, checkpointCount)
		headCount, checkpointCount = 0, 0
		f.sleep(4 * f.networkFile.DepartureTimeout())
		f.require(headCount+checkpointCount == 0, "idle members sent %d heads and %d checkpoints", headCount, checkpointCount)
	})
}

// The only notary accepts the head, and loses power before its next checkpoint.
func TestWithheldLogFailsAFirstAudit(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "after a crash of the notary", guardMemberCount, func(f *guardFixture) {
		pruner := f.nearest[groupSize-1]
		others := slices.Clone(f.members[:notaryCount])
		index := slices.IndexFunc(others, func(m *member) bool { return m != pruner })
		notary := others[index]
		f.revokeNotaries(slices.Delete(others, index, index+1))
		isAccepted := false
		f.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
			isAccepted = isAccepted || getMethod(packet) == wire.MethodRecordHeads && sender == notary && receiver == pruner
			return false
		})
		f.joinAtKey()
		f.require(f.waitUntil(time.Minute, 5*time.Millisecond, func() bool { return isAccepted }), "%v has reported no head", pruner)
		f.sleep(5 * time.Millisecond)
		f.stopNode(notary, true)
		f.startNode(notary)
		f.sleep(3 * f.networkFile.DepartureTimeout())
		f.require(len(f.verifyAllLogs().Problems) == 0 && len(listFiles(notary.disk.fs.CloneDurable(), networklog.Directory)) == 2,
			"the audit has the problems %v, expected none and two logs of %v among %v", f.verifyAllLogs().Problems, notary,
			listFiles(notary.disk.fs.CloneDurable(), networklog.Directory))
		pruner.disk.hasDamagedLog = true // verifyAllLogs leaves it out.
		problems := f.verifyAllLogs().Problems
		f.require(slices.ContainsFunc(problems, func(problem prunelog.Problem) bool {
			return strings.Contains(problem.Reason, pruner.certificate.Position.String())
		}), "the audit has the problems %v, expected the log of %v", problems, pruner)
	})
}

func TestWithheldNetworkLogFailsAFirstAudit(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "whole log", guardMemberCount, func(f *guardFixture) {
		f.requireVerifiedPruning()
		notary := f.members[0]
		f.stopNode(notary, false)
		for _, name := range listFiles(notary.disk.fs.CloneDurable(), networklog.Directory) {
			notary.disk.fs.LoseFile(name)
		}
		notary.disk.isReplaced = true
		f.startNode(notary)
		f.sleep(f.networkFile.DepartureTimeout())
		problems, expected := f.verifyAllLogs().Problems, "notary "+notary.certificate.Position.String()+" has withheld a network log"
		f.require(len(problems) == 1 && strings.HasPrefix(problems[0].Reason, expected), "the problems are %v, expected %q", problems, expected)
	})
}

func TestCollectorsPassHeadsOn(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "the first is silent", 64, func(f *guardFixture) {
		var silent *member
		var relayingCount, directCount int
		f.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
			if packet.Request != nil {
				return false
			}
			if request, err := wire.Decode[wire.RecordHeads](packet.Message); getMethod(packet) == wire.MethodRecordHeads && err == nil {
				if request.Heads[0].Member == sender.certificate.PublicKey {
					directCount++
				} else {
					relayingCount++
				}
			}
			if getMethod(packet) == wire.MethodRelayHead && silent == nil {
				silent = receiver
				return true
			}
			return getMethod(packet) == wire.MethodHoldHead // The collector that misses the report would also forward the head that it holds.
		})
		f.requireVerifiedPruning()
		f.require(silent != nil && relayingCount == notaryCount && directCount == 0,
			"the notaries got %d requests from collectors and %d from the pruner, expected %d and 0", relayingCount, directCount, notaryCount)
	})
}

// A prover that has just been reconnected has no recent checkpoint until its next heartbeat.
func TestProversCiteTheCheckpointsOfThePruner(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "two provers get none", guardMemberCount, func(f *guardFixture) {
		uninformed := slices.DeleteFunc(slices.Clone(f.nearest[:groupSize-1]), func(m *member) bool { return m.index < notaryCount })[:2]
		f.dropPackets(func(packet *simnet.Packet, _, receiver *member) bool {
			reply, err := wire.Decode[wire.HeartbeatReply](packet.Message)
			if getMethod(packet) == wire.MethodHeartbeat && packet.Request != nil && err == nil && slices.Contains(uninformed, receiver) {
				reply.NotaryCheckpoints = nil
				packet.Message = wire.Encode(wire.Status(packet.Message.Kind), reply)
			}
			return false
		})
		f.sleep(4 * f.networkFile.DepartureTimeout())
		f.requireVerifiedPruning()
	})
}

// Each start begins a log of one block. The notary attests while those take under 7/8 of their 10 blocks.
func TestSmallNotaryKeepsRecentLogs(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "restarts", guardMemberCount, func(f *guardFixture) {
		const capacityBytes = 20 * 10 * vfs.BlockSize
		notary := f.members[0]
		requireState := func(expectedLogCount int, isStopExpected bool) {
			f.sleep(2 * f.networkFile.DepartureTimeout())
			logCount, problems := len(listFiles(notary.disk.fs.CloneDurable(), networklog.Directory)), notary.run.node.GetStatus().Problems
			isStopped := slices.ContainsFunc(problems, func(problem api.Problem) bool { return problem.Code == health.CodeNotaryStopped })
			f.require(logCount == expectedLogCount && isStopped == isStopExpected,
				"%v has %d logs and the problems %v, expected %d logs and a stop: %t", notary, logCount, problems, expectedLogCount, isStopExpected)
		}
		for startCount := 2; startCount <= 11; startCount++ {
			f.setCapacity([]*member{notary}, capacityBytes)
			requireState(min(startCount, 9), startCount > 9)
		}
		f.requireVerifiedPruning()
		for range 2 { // Only the first of the logs that date an audit fits.
			notary.run.process.StepWallClock(25 * time.Hour)
			requireState(10, true)
		}
		f.checkAccusations()
		f.setCapacity([]*member{notary}, 2*capacityBytes)
		requireState(11, false)
		f.requireVerifiedPruning()
	})
}
