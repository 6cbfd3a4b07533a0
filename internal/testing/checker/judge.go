package checker

import (
	"fmt"
	"strings"
	"time"
)

// judge holds the indexes that the checks share.
type judge struct {
	*timeline
	history *History
	report  *Report
	corpus  corpus
	// clockSkew is the most that a time in a prune log may differ from the checker's clock.
	clockSkew time.Duration
	// savedAt is when each record's first acknowledgement arrived.
	savedAt map[Hash]time.Time
	// indexes maps the key of each record that a client sent to its corpus index.
	indexes map[Hash]uint64
	// holdings lists, by node, the evidence that it held records.
	holdings map[Hash][]holding
	// deletions lists, by copy, the audits whose outcome deleted it.
	deletions map[replica][]*Audit
	// interruptions lists, by copy, the times in which a valid intent without an outcome may have deleted it.
	interruptions map[replica][]Interval
}

// replica is one node's copy of one record.
type replica struct{ node, key Hash }

// Judge returns a verdict on each promise. clockSkew bounds the difference between the nodes' clocks and the recorder's.
func Judge(history *History, logs []PruneLog, clockSkew time.Duration) *Report {
	j := &judge{
		timeline: newTimeline(history), history: history, report: newReport(history), corpus: newCorpus(history.Header.Seed, history.Header.FullSize), clockSkew: clockSkew,
		savedAt: map[Hash]time.Time{}, indexes: map[Hash]uint64{}, holdings: map[Hash][]holding{}, deletions: map[replica][]*Audit{},
		interruptions: map[replica][]Interval{},
	}
	j.checkWrites()
	j.checkLogs(logs)
	j.checkExclusion()
	j.addInventoryHoldings()
	j.checkReads()
	j.checkUnwrittenReads()
	j.checkDisks()
	j.checkReturns()
	j.checkEvictions()
	j.checkFinalDisks()
	kindCounts := map[string]int{}
	for _, fault := range history.Faults {
		kindCounts[fault.Kind]++
	}
	statusCounts := map[int]int{}
	for _, operation := range history.Operations {
		statusCounts[operation.Status]++
	}
	j.report.addNote("replies by status (0 is none): %s", formatCounts(statusCounts))
	j.report.addNote("nodes: %d; timeline entries by kind: %s", len(j.nodes), formatCounts(kindCounts))
	return j.report
}

func formatCounts[Key comparable](counts map[Key]int) string {
	return strings.TrimSuffix(strings.TrimPrefix(fmt.Sprint(counts), "map["), "]")
}
