package comparison

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// A member outside the sample may have missed the write, and have compared before it.
func TestSampleEndsNoPeriodicCheckOfARecentWrite(t *testing.T) {
	for _, hasWrite := range []bool{false, true} {
		runSimulatedTask(t, func(runtime sched.Runtime) {
			records := createNumberedRecords(3)
			s := newStoreService(runtime, records[:2])
			s.agreements.add(record.FullRange, cellVersion{fingerprint: s.summarizeCell(record.FullRange).Fingerprint})
			if hasWrite {
				s.putSorted(records[2:])
			}
			c := &comparison{service: s, cell: placement.Cell{Range: record.FullRange}, ownReport: voting.Report{HasHistory: true}}
			for index := range byte(quorum.GroupSize) {
				c.cell.Group = append(c.cell.Group, placement.Position{index})
			}
			c.groupID = c.cell.Group.ComputeID()
			for _, position := range c.cell.Group[1:voting.SampleSize] {
				answer := &wire.SummaryAnswer{Report: voting.Report{Disk: voting.DiskComplete}, Parts: []wire.Summary{s.summarizeCell(record.FullRange)}}
				c.answers = append(c.answers, sourceAnswer{member: &identity.Member{Certificate: identity.Certificate{Position: position}}, answer: answer})
			}
			c.noteAgreement(true)
			if actual := s.isAgreed(s.TakeAgreements(), record.FullRange, c.groupID); actual == hasWrite {
				t.Errorf("with hasWrite = %t, the cell is agreed: %t", hasWrite, actual)
			}
		})
	}
}
