package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestCatchUpNeedsThreeCompleteSources(t *testing.T) {
	t.Parallel()
	for sourceCount, isExpected := range map[int]bool{2: false, 3: true} {
		runGuardTest(t, fmt.Sprint(sourceCount, " sources"), guardMemberCount, func(f *guardFixture) {
			voter := f.nearest[0]
			f.limitResponders(wire.MethodSummarize, voter, f.nearest[1:][:sourceCount]...)
			f.restartAndSettle(voter)
			f.requireVote(voter, isExpected, allVotes...)
		})
		runGuardTest(t, fmt.Sprint(sourceCount, " sources after a lapse"), guardMemberCount, func(f *guardFixture) {
			voter := f.nearest[0]
			f.limitResponders(wire.MethodSummarize, voter, f.nearest[1:][:sourceCount]...)
			f.expireLease(voter)()
			f.requireVote(voter, isExpected, allVotes...)
		})
	}
}

// Any of the restarted members could have a restored disk, so none votes absent while a member of the group is silent.
func TestCatchUpAmongRestartedMembersNeedsFive(t *testing.T) {
	t.Parallel()
	for memberCount, isExpected := range map[int]bool{4: false, 5: true} {
		runGuardTest(t, fmt.Sprint(memberCount, " members"), guardMemberCount, func(f *guardFixture) {
			restarted := f.nearest[:memberCount]
			for _, m := range restarted {
				f.limitResponders(wire.MethodSummarize, m, restarted...)
			}
			f.restartAndSettle(restarted...)
			f.requireVote(restarted[0], isExpected, receiptVote, proofVote)
			f.requireVote(restarted[0], false, absentVote)
		})
	}
}

// A whole group that has restarted may have forgotten that a silent newcomer has taken the cell over.
func TestSilentNewcomerPreventsAbsentVote(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "restarted group", guardMemberCount, func(f *guardFixture) {
		voter, newcomer := f.nearest[0], f.admitAtKey()
		f.announceState(newcomer, identity.StateJoining, f.nearest...)
		f.sleep(f.networkFile.LeaseDuration())
		f.restartAndSettle(f.getGroup()...)
		f.requireVote(voter, true, receiptVote)
		f.requireVote(voter, false, absentVote)
		f.sleep(3 * f.networkFile.DepartureTimeout())
		f.require(f.getKnownState(voter, newcomer) == identity.StateDeparted, "%v has not been evicted", newcomer)
		f.requireVote(voter, false, absentVote)
		f.revokeMembers([]*member{newcomer})
		f.sleep(settleDuration)
		f.requireVote(voter, true, absentVote)
	})
}

func TestDisplacedMemberIsReportedAcrossARestart(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "join", guardMemberCount, func(f *guardFixture) {
		source, displaced := f.nearest[0], f.nearest[groupSize-1]
		f.limitResponders(wire.MethodSummarize, source)
		f.joinAtKey()
		f.sleep(settleDuration)
		f.restartAndSettle(source)
		named := f.requestSummary(source, f.saved.Key).Report.FormerHolders
		f.require(len(named) == 1 && named[0].Tenure.Position == displaced.certificate.Position, "the former holders are %v, expected %v", named, displaced)
		f.removeFilters()
		f.sleep(settleDuration)
		named = f.requestSummary(source, f.saved.Key).Report.FormerHolders
		f.require(len(named) == 0, "the former holders are %v after a comparison, expected none", named)
	})
}

// Members outside the group go on naming a former holder after the group has resolved it.
func TestResolvedHolderIsNotAdoptedFromNearbyMembers(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "leave", guardMemberCount, func(f *guardFixture) {
		f.announceState(f.nearest[0], identity.StateLeaving, f.nearest...)
		f.sleep(settleDuration)
		voter, outsider := f.nearest[0], f.nearest[groupSize]
		f.restartAndSettle(f.getGroup()...)
		f.requireVote(voter, true, receiptVote)
		f.requireVote(voter, false, absentVote)
		f.require(len(f.requestSummary(outsider, f.saved.Key).Report.FormerHolders) == 1, "%v does not name the leaver", outsider)
		named := f.requestSummary(voter, f.saved.Key).Report.FormerHolders
		f.require(len(named) == 0, "the former holders of %v are %v, expected none", voter, named)
	})
}

func TestAbsentVoteDoesNotOutlastItsLease(t *testing.T) {
	t.Parallel()
	for _, shouldLapse := range []bool{false, true} {
		runGuardTest(t, fmt.Sprint("lapse ", shouldLapse), guardMemberCount, func(f *guardFixture) {
			voter, request := f.nearest[0], f.buildRead(f.createRecordInGroup().Key)
			var waitForReply func() transport.Message
			release := f.blockDisk(voter, storeDirectory, func() { waitForReply = f.startRequest(f.getFarthest(), voter, request) }, memfs.OperationStat)
			if shouldLapse {
				f.expireLease(voter)()
			}
			release()
			f.requireVoteInReply(waitForReply(), !shouldLapse, absentVote)
		})
	}
}

// The sources are complete although they lack a record, which only a member that does not answer voter lists.
func TestSourcesWithAnUnfetchableKeyDoNotCompleteACell(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "silent lister", guardMemberCount, func(f *guardFixture) {
		voter, lister, listed := f.nearest[0], f.nearest[1], f.createRecordInGroup()
		for _, m := range f.getGroup() {
			f.replaceReplies(wire.MethodFetch, m, wire.StatusOK.NewReply())
		}
		f.callHandler(f.getFarthest(), lister, f.buildWrite(listed.Record))
		f.sleep(3 * f.networkFile.DepartureTimeout())
		f.limitResponders(wire.MethodSummarize, voter, f.nearest[2:]...)
		f.restartAndSettle(voter)
		f.requireVote(voter, true, receiptVote)
		f.requireVoteInReply(f.callHandler(f.getFarthest(), voter, f.buildRead(listed.Key)), false, absentVote)
	})
}

// A source in the old view could still give a receipt in the old group after its summary.
func TestSourcesCountOnlyInTheSameView(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "departure", guardMemberCount, func(f *guardFixture) {
		departed, successor := f.nearest[0], f.nearest[groupSize]
		f.dropGossip()
		f.announceState(departed, identity.StateDeparted, successor)
		f.sleep(settleDuration)
		f.requireVote(successor, false, absentVote)
		f.announceState(departed, identity.StateDeparted, f.nearest...)
		f.sleep(settleDuration)
		f.requireVote(successor, true, absentVote)
	})
}

func TestMissedRecordIsNotVotedAbsent(t *testing.T) {
	t.Parallel()
	// Each function keeps voter from obtaining a record that the summaries of its sources include.
	for name, obstruct := range map[string]func(f *guardFixture, voter *member){
		"list is shorter than the summary": func(f *guardFixture, voter *member) {
			f.addFilter(wire.MethodList, func(packet *simnet.Packet, _, receiver *member) {
				if packet.Request != nil && receiver == voter {
					packet.Message = wire.Encode(wire.StatusOK, &wire.ListReply{DiskEpoch: decodeReply[wire.ListReply](f, packet.Message).DiskEpoch})
				}
			})
		},
		"list fails":  func(f *guardFixture, voter *member) { f.limitResponders(wire.MethodList, voter) },
		"fetch fails": func(f *guardFixture, voter *member) { f.limitResponders(wire.MethodFetch, voter) },
		"fetch returns nothing": func(f *guardFixture, voter *member) {
			f.replaceReplies(wire.MethodFetch, voter, wire.StatusOK.NewReply())
		},
		"disk is full": func(_ *guardFixture, voter *member) { voter.disk.fs.SetLimit(voter.disk.fs.GetAllocatedBytes()) },
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			voter, missed := f.nearest[0], f.createRecordInGroup()
			f.stopNode(voter, false)
			f.callThrough(f.getFarthest(), f.writeRecord, missed)
			f.sleep(time.Second)
			obstruct(f, voter)
			f.restartAndSettle(voter)
			f.require(!voter.disk.keys[missed.Key], "%v has fetched the record", voter)
			f.requireVoteInReply(f.callHandler(f.getFarthest(), voter, f.buildRead(missed.Key)), false, absentVote)
			answer := f.requestSummary(voter, missed.Key)
			f.require(answer.Report.Disk != voting.DiskComplete || slices.Contains(answer.Unfetchable, missed.Key), "%v lacks the record, but reports its range as complete", voter)
			f.removeFilters()
			voter.disk.fs.SetLimit(math.MaxInt64)
			f.checkConvergence()
		})
	}
}

// displaceBriefly takes the cell of the saved record from m, the farthest member of its group, and returns it at once.
func (f *guardFixture) displaceBriefly(m *member) {
	newcomer := f.admitAtKey()
	f.announceState(newcomer, identity.StateActive, m)
	f.announceState(newcomer, identity.StateDeparted, m)
}

func TestRegainedRangeIsReconciledAgain(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "brief displacement", guardMemberCount, func(f *guardFixture) {
		voter := f.nearest[groupSize-1]
		f.limitResponders(wire.MethodSummarize, voter)
		f.displaceBriefly(voter)
		f.requireVote(voter, false, absentVote)
		f.removeFilters()
		f.sleep(settleDuration)
		f.requireVote(voter, true, absentVote)
	})
}

func TestInterruptedReconciliationIsDiscarded(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name       string
		interrupt  func(f *guardFixture, voter *member)
		isExpected bool
	}{
		{"no change", func(*guardFixture, *member) {}, true},
		{"range is lost", (*guardFixture).displaceBriefly, false},
		{"lease lapses", func(f *guardFixture, voter *member) { f.expireLease(voter)() }, false},
	} {
		runGuardTest(t, testCase.name, guardMemberCount, func(f *guardFixture) {
			departed, voter := f.nearest[0], f.nearest[groupSize]
			// The summaries are computed before the interruption, and arrive after it. Later requests fail.
			arrivalTime := f.scheduler.Now() + f.networkFile.LeaseDuration() + settleDuration + time.Second
			f.addFilter(wire.MethodSummarize, func(packet *simnet.Packet, _, receiver *member) {
				if packet.Request != nil && receiver == voter {
					packet.Delay += max(0, arrivalTime-packet.SentAt)
				}
			})
			f.dropGossip()
			f.announceState(departed, identity.StateDeparted, f.nearest...)
			f.sleep(100 * time.Millisecond)
			f.limitResponders(wire.MethodSummarize, voter)
			testCase.interrupt(f, voter)
			f.sleep(arrivalTime + settleDuration - f.scheduler.Now())
			f.requireVote(voter, testCase.isExpected, absentVote)
		})
	}
}

func (f *guardFixture) buildSummarize(key record.Key) transport.Message {
	return wire.Encode(wire.MethodSummarize, &wire.Summarize{Queries: []wire.SummaryQuery{{Range: record.Span(key), Group: f.computeGroupID(), PartCount: 1}}})
}

func (f *guardFixture) requestSummary(source *member, key record.Key) wire.SummaryAnswer {
	return decodeReply[wire.SummarizeReply](f, f.callHandler(f.getFarthest(), source, f.buildSummarize(key))).Answers[0]
}

// The first request races with a write in the old group and with the change of view.
func TestSummaryInNewViewIncludesOldReceipts(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "departure", guardMemberCount, func(f *guardFixture) {
		source, departed, written := f.nearest[0], f.nearest[1], f.createRecordInGroup()
		f.dropAllRequests(wire.MethodSummarize) // The racing request must not wait behind another.
		f.sleep(settleDuration)
		f.requestSummary(source, written.Key)
		oldWrite := f.buildWrite(written.Record)
		f.saved = written // The group after the departure depends on the key.
		f.setActive(departed, false)
		waitForReply := f.startRequest(f.getFarthest(), source, f.buildSummarize(written.Key))
		f.requireVoteInReply(f.callHandler(f.getFarthest(), source, oldWrite), true, receiptVote)
		f.announceState(departed, identity.StateDeparted, source)
		racing, later := decodeReply[wire.SummarizeReply](f, waitForReply()).Answers[0], f.requestSummary(source, written.Key)
		f.require(!racing.Agrees || racing.Parts[0].Count == 1, "racing summary %+v is in the new view, but lacks the record", racing)
		f.require(later.Agrees && later.Parts[0].Count == 1, "later summary is %+v, expected the new view and the record", later)
	})
}

func TestSummaryReportsSourceState(t *testing.T) {
	t.Parallel()
	type claims struct {
		agrees bool
		disk   voting.Disk
	}
	for _, testCase := range []struct {
		name string
		// prepare runs while source cannot reconcile.
		prepare  func(f *guardFixture, source *member)
		expected claims
	}{
		{"no change", func(*guardFixture, *member) {}, claims{true, voting.DiskComplete}},
		{"restart", func(f *guardFixture, source *member) { f.restartAndSettle(source) }, claims{true, voting.DiskSuspect}},
		{"expired lease", func(f *guardFixture, source *member) { f.expireLease(source) }, claims{true, voting.DiskSuspect}},
		{"renewed lease", func(f *guardFixture, source *member) { f.expireLease(source)() }, claims{true, voting.DiskIntact}},
		{"no first lease", func(f *guardFixture, source *member) {
			f.limitResponders(wire.MethodHeartbeat, source)
			f.restartAndSettle(source)
		}, claims{false, voting.DiskSuspect}},
		{"restored snapshot", func(f *guardFixture, source *member) {
			snapshot := source.disk.fs.CloneDurable()
			f.callThrough(source, f.writeRecord, f.createRecordInGroup())
			f.sleep(2 * f.networkFile.LeaseDuration())
			f.restoreSnapshot(source, snapshot)
			f.restartAndSettle(source)
		}, claims{true, voting.DiskSuspect}},
		// The eviction may have succeeded and been forgotten, in which case source has missed writes.
		{"signed eviction", func(f *guardFixture, source *member) {
			f.dropAllRequests(wire.MethodEvict)
			resume := f.pauseNode(source)
			f.sleep(f.networkFile.DepartureTimeout() + settleDuration)
			for _, signer := range f.nearest[1:] {
				f.requireEvictionVote(signer, source, true)
			}
			resume()
			f.sleep(settleDuration)
		}, claims{true, voting.DiskSuspect}},
	} {
		runGuardTest(t, testCase.name, guardMemberCount, func(f *guardFixture) {
			source := f.nearest[0]
			f.limitResponders(wire.MethodSummarize, source)
			testCase.prepare(f, source)
			reply := f.requestSummary(source, f.saved.Key)
			actual := claims{reply.Agrees, reply.Report.Disk}
			f.require(actual == testCase.expected, "summary claims %+v, expected %+v", actual, testCase.expected)
		})
	}
}

// The restored sources have as many records as in their summaries, and 2 further complete sources have missed the write.
func TestListFromARestoredDiskDoesNotCoverASource(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		leaver, restored, stopped, lacking, voter := f.nearest[0], f.nearest[1:3], f.nearest[3:5], f.nearest[5:groupSize], f.nearest[groupSize]
		createRecord := func() *trackedRecord {
			for {
				if created := f.createRecordInGroup(); f.listNearest(created.Key, f.nearest)[groupSize] == voter {
					return created
				}
			}
		}
		missed, later := createRecord(), createRecord()
		snapshots := []*memfs.FS{restored[0].disk.fs.CloneDurable(), restored[1].disk.fs.CloneDurable()}
		for _, m := range lacking {
			f.limitResponders(wire.MethodSummarize, m)
		}
		for _, m := range f.nearest[:writeQuorum] {
			f.requireVoteInReply(f.callHandler(f.getFarthest(), m, f.buildWrite(missed.Record)), true, receiptVote)
		}
		for _, m := range stopped {
			f.stopNode(m, false)
		}
		f.addFilter(wire.MethodList, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request == nil && sender == voter {
				packet.Delay = time.Second
			}
		})
		f.announceState(leaver, identity.StateLeaving, f.nearest...)
		f.sleep(300 * time.Millisecond)
		f.requireVoteInReply(f.callHandler(f.getFarthest(), lacking[0], f.buildWrite(later.Record)), true, receiptVote)
		for index, m := range restored {
			f.restoreSnapshot(m, snapshots[index])
			f.startNode(m)
		}
		f.sleep(2 * settleDuration)
		f.requireVoteInReply(f.callHandler(f.getFarthest(), voter, f.buildRead(missed.Key)), false, absentVote)
		f.removeFilters()
		f.restartAndSettle(stopped...)
		f.require(f.waitUntil(time.Minute, time.Second, func() bool { return voter.disk.keys[missed.Key] }), "%v lacks %.8s after the return of its holders", voter, missed.Key)
	})
}
