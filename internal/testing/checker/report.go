package checker

import (
	"fmt"
	"strings"
)

// maxExampleCount is the most violations that a verdict spells out.
const maxExampleCount = 12

// promise is an index into Report.Verdicts.
type promise int

const (
	promiseDurableWrite promise = iota
	promiseReadable
	promiseExactRead
	promiseProvedDeletion
	promiseLoggedDeletion
	promiseReclaimed
	promiseCatchUp
	promiseCount
)

var promiseTitles = [promiseCount]string{
	"writes are on 5 of 7 disks before the acknowledgement",
	"saved records are readable with at most 2 of 7 down",
	"reads return the exact bytes or an explicit error",
	"deletions have 6 of 7 fresh proofs",
	"deletions are in a valid log",
	"surplus is reclaimed within 30 minutes",
	"returning nodes catch up before they vote",
}

// Verdict is the result for one promise.
type Verdict struct {
	Promise string `json:"promise"`
	Title   string `json:"title"`
	// CheckCount is the number of facts that could have violated the promise. If it is zero, the run did not exercise the promise.
	CheckCount int `json:"check_count"`
	// UnjudgedCount is the number of further facts that the history can neither confirm nor refute.
	UnjudgedCount  int      `json:"unjudged_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

// isInconclusive reports whether most of the facts about the promise could not be judged.
func (v Verdict) isInconclusive() bool { return v.UnjudgedCount > v.CheckCount }

// Report is the result of judging a history.
type Report struct {
	Seed      uint64                `json:"seed"`
	Verdicts  [promiseCount]Verdict `json:"verdicts"`
	Incidents []Incident            `json:"incidents,omitempty"`
	// Notes are figures about the run. They decide nothing.
	Notes []string `json:"notes"`
}

func newReport(history *History) *Report {
	report := &Report{Seed: history.Header.Seed, Incidents: history.Incidents}
	for index, title := range promiseTitles {
		report.Verdicts[index] = Verdict{Promise: fmt.Sprintf("P%d", index+1), Title: title}
	}
	return report
}

// countCheck counts one check of a promise and returns isViolated, so that the caller describes only violations.
func (r *Report) countCheck(checked promise, isViolated bool) bool {
	r.Verdicts[checked].CheckCount++
	return isViolated
}

func (r *Report) countUnjudged(skipped promise) { r.Verdicts[skipped].UnjudgedCount++ }

func (r *Report) addViolation(violated promise, format string, arguments ...any) {
	verdict := &r.Verdicts[violated]
	if verdict.ViolationCount++; len(verdict.Examples) < maxExampleCount {
		verdict.Examples = append(verdict.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) addNote(format string, arguments ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...))
}

// IsPassed reports whether something was checked, with no violation, no inconclusive verdict and no incident.
func (r *Report) IsPassed() bool {
	checkCount := 0
	for _, verdict := range r.Verdicts {
		if verdict.ViolationCount > 0 || verdict.isInconclusive() {
			return false
		}
		checkCount += verdict.CheckCount
	}
	return checkCount > 0 && len(r.Incidents) == 0
}

// String formats the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	for _, verdict := range r.Verdicts {
		result := "held"
		if verdict.ViolationCount > 0 {
			result = "VIOLATED"
		} else if verdict.isInconclusive() {
			result = "UNJUDGED"
		} else if verdict.CheckCount == 0 {
			result = "untested"
		}
		fmt.Fprintf(&text, "%s %-8s  %-54s %8d checks, %d violations", verdict.Promise, result, verdict.Title, verdict.CheckCount, verdict.ViolationCount)
		if verdict.UnjudgedCount > 0 {
			fmt.Fprintf(&text, ", %d unjudged", verdict.UnjudgedCount)
		}
		text.WriteString("\n")
		for _, example := range verdict.Examples {
			fmt.Fprintf(&text, "     %s\n", example)
		}
	}
	for _, incident := range r.Incidents {
		fmt.Fprintf(&text, "INCIDENT at %s: %s\n", formatTime(incident.Time), incident.Text)
	}
	fmt.Fprintf(&text, "seed %d\n%s\n", r.Seed, strings.Join(r.Notes, "\n"))
	return text.String()
}
