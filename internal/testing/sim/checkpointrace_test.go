package sim

import (
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/storage/checkpointlog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// A member that is displaced may prune a record between the check of its checkpoint and its summary.
func TestCheckpointIsNotReportedAcrossAChangeOfTheGroup(t *testing.T) {
	t.Parallel()
	for isDisplaced, expected := range map[bool]wire.Status{false: wire.StatusOK, true: wire.StatusBusy} {
		runGuardTest(t, fmt.Sprint("displaced ", isDisplaced), guardMemberCount, func(f *guardFixture) {
			f.evictAndCheckpoint()
			claimant := f.nearest[groupSize-1]
			request := wire.Encode(wire.MethodVerifyCheckpoints, &wire.VerifyCheckpoints{Range: record.Span(f.saved.Key)})
			var waitForReply func() transport.Message
			release := f.blockDisk(claimant, checkpointlog.FileName, func() {
				waitForReply = f.startRequest(f.getFarthest(), claimant, request)
			}, memfs.OperationRead)
			if isDisplaced {
				f.announceState(f.admitAtKey(), identity.StateActive, claimant)
			}
			release()
			actual := wire.Status(waitForReply().Kind)
			f.require(actual == expected, "%v replied %q, expected %q", claimant, actual, expected)
		})
	}
}

// Only the emptied member gets summaries. Each claimant shows one more record after its check than it then lists.
func TestCheckpointCountsOnlyWithTheRecordsOfItsMember(t *testing.T) {
	t.Parallel()
	for _, extraCount := range []int64{0, 1} {
		runGuardTest(t, fmt.Sprint(extraCount, " further records"), 2*groupSize, func(f *guardFixture) {
			f.evictAndCheckpoint()
			group := f.getGroup()
			f.addFilter(wire.MethodVerifyCheckpoints, func(packet *simnet.Packet, _, _ *member) {
				if packet.Request != nil && wire.Status(packet.Message.Kind) == wire.StatusOK {
					reply := decodeReply[wire.VerifiedCheckpoints](f, packet.Message)
					reply.Summary.Count += extraCount
					reply.Summary.Fingerprint[0] += byte(extraCount)
					packet.Message = wire.Encode(wire.StatusOK, reply)
				}
			})
			for _, m := range group[1:] {
				f.limitResponders(wire.MethodSummarize, m)
			}
			f.wipeDisk(group[0])
			f.restartAndSettle(group...)
			f.sleep(f.networkFile.DepartureTimeout())
			isComplete := f.requestSummary(group[0], f.saved.Key).Report.Disk == voting.DiskComplete
			f.require(isComplete == (extraCount == 0), "%v is complete: %t", group[0], isComplete)
		})
	}
}
