package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// saveLargeRecord writes a record of several blocks.
func (s *simulation) saveLargeRecord() *trackedRecord {
	data := make([]byte, 20000)
	s.operator.FillRandom(data)
	tracked := s.trackRecord(record.New(data))
	s.callThrough(s.members[0], s.writeRecord, tracked)
	s.sleep(time.Second)
	return tracked
}

func TestUnconfirmedNewcomerIsNotSynchronized(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(8), time.Minute)
		s.dropPackets(func(packet *simnet.Packet, _, _ *member) bool {
			gossip, err := wire.Decode[wire.Gossip](packet.Message)
			return getMethod(packet) == wire.MethodGossip && err == nil && gossip.IsSaveRequired
		})
		newcomer := s.admitMember(s.drawBytes())
		s.startNode(newcomer)
		s.sleep(5 * time.Second)
		if status := newcomer.run.node.GetStatus(); !status.Voting || status.Synchronized {
			s.fail(checkScript, "voting = %v and synchronized = %v, expected true and false", status.Voting, status.Synchronized)
		}
		s.round.filters = nil
		s.checkConvergence()
	})
}

// A record whose fsync has failed is not in the index, but may be on the disk.
func TestLeaverWithFailedDiskDoesNotDepart(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(8), time.Hour)
		leaver := s.members[1]
		leaver.disk.isFailing = func(operation memfs.Operation) bool { return operation == memfs.OperationSync }
		s.callThrough(s.members[0], s.writeRecord, s.createRecordNear(s.members[:groupSize]))
		s.sleep(time.Second)
		leaver.disk.isFailing = nil
		s.askToLeave([]*member{leaver})
		if s.sleep(10 * time.Second); leaver.isRetired {
			s.fail(checkScript, "%v has departed with a failed disk", leaver)
			return
		}
		s.restartMembers([]*member{leaver})
		s.checkConvergence()
	})
}

func TestLeaverWithUnreadableDataDepartsAfterAnHour(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(8), time.Hour)
		leaver, isSegment := s.listHolders(s.saveLargeRecord().Key)[0], false
		names := listFiles(leaver.disk.fs.CloneDurable(), storeDirectory)
		leaver.disk.trigger = func(_ memfs.Operation, name string) {
			isSegment = strings.HasSuffix(name, ".arrival") && slices.Contains(names, name)
		}
		leaver.disk.isFailing = func(operation memfs.Operation) bool { return isSegment && operation == memfs.OperationRead }
		s.restartMembers([]*member{leaver})
		s.askToLeave([]*member{leaver})
		if s.sleep(59 * time.Minute); leaver.isRetired {
			s.fail(checkScript, "%v has departed while its read errors may be transient", leaver)
		} else if !s.waitUntil(time.Hour, time.Second, func() bool { return leaver.isRetired }) {
			s.fail(checkScript, "%v has not departed after 2 hours of read errors", leaver)
		}
	})
}

func TestLeaverFreesItsSpaceDurably(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(8), time.Minute)
		tracked := s.saveLargeRecord()
		leaver := s.listHolders(tracked.Key)[0]
		s.askToLeave([]*member{leaver})
		s.checkConvergence()
		durable := leaver.disk.fs.CloneDurable()
		for _, name := range listFiles(durable, storeDirectory) {
			if content, _ := vfs.ReadFile(durable, name); bytes.Contains(content, tracked.Data) {
				s.fail(checkScript, "after a power loss, %s of the departed %v has the deleted record", name, leaver)
			}
		}
	})
}

// The periodic comparison is 20 minutes away, and every repair hint is lost.
func TestNeighborsCompareTheirRangesAfterALeave(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(12), time.Hour)
		holder, tracked := s.members[0], s.createRecordNear(s.members[:groupSize])
		s.dropPackets(func(packet *simnet.Packet, _, _ *member) bool {
			return getMethod(packet) == wire.MethodWrite || getMethod(packet) == wire.MethodHintRepair
		})
		s.callThrough(holder, s.writeRecord, tracked)
		before := s.listHolders(tracked.Key)
		s.askToLeave(s.members[groupSize : groupSize+1])
		s.sleep(10 * time.Second)
		if after := s.listHolders(tracked.Key); !slices.Equal(before, []*member{holder}) || len(after) < 2 {
			s.fail(checkScript, "the record was on %v before the leave and is on %v, expected only %v and then more", before, after, holder)
		}
	})
}

func TestJoinCopiesARecordLargerThanAStepInFewPieces(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(8), time.Minute)
		tracked := s.saveLargeRecord()
		s.tuning.Replication.StepBytes = 1000
		newcomer, pieceCount := s.admitMember(placement.Position(tracked.Key)), 0
		s.dropPackets(func(packet *simnet.Packet, sender, _ *member) bool {
			// Each piece is measured on 3 members first.
			request, err := wire.Decode[wire.Summarize](packet.Message)
			if sender == newcomer && getMethod(packet) == wire.MethodSummarize && err == nil &&
				slices.ContainsFunc(request.Queries, func(query wire.SummaryQuery) bool { return query.PartCount == 0 && query.Range.Contains(tracked.Key) }) {
				pieceCount++
			}
			return false
		})
		s.startNode(newcomer)
		if s.checkConvergence(); pieceCount == 0 || pieceCount > 2*3 {
			s.fail(checkScript, "the newcomer sent %d requests to measure a piece with the record, expected 1 to 6", pieceCount)
		}
	})
}

func TestNewcomerMeasuresAPieceOnMembersThatDoNotKnowItYet(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(100), time.Hour)
		newcomer := s.admitMember(s.drawBytes())
		neighbors := s.listNearest(record.Key(newcomer.certificate.Position), s.members)[1 : 1+groupSize]
		refusalCount, measuredCount, hasTableSource := 0, 0, false
		s.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
			switch isSummary := getMethod(packet) == wire.MethodSummarize; {
			case sender == newcomer && !hasTableSource: // The table arrives by gossip, so its source must not be a neighbor.
				hasTableSource = getMethod(packet) == wire.MethodCompareMembers
				return slices.Contains(neighbors, receiver)
			case !isSummary:
				return getMethod(packet) == wire.MethodGossip && slices.Contains(neighbors, receiver) && refusalCount == 0
			case sender == newcomer && packet.Request == nil:
				if request, err := wire.Decode[wire.Summarize](packet.Message); err == nil && measuredCount == 0 &&
					slices.ContainsFunc(request.Queries, func(query wire.SummaryQuery) bool { return query.PartCount > 0 }) {
					s.fail(checkScript, "the newcomer copies a piece of unknown size after %d refusals", refusalCount)
				}
			case receiver == newcomer && wire.Status(packet.Message.Kind) == wire.StatusUnknownPeer:
				refusalCount++
			case receiver == newcomer:
				measuredCount++
			}
			return false
		})
		s.startNode(newcomer)
		if s.sleep(2 * time.Second); refusalCount == 0 || measuredCount == 0 {
			s.fail(checkScript, "%d refusals and %d summaries, expected both", refusalCount, measuredCount)
		}
	})
}
