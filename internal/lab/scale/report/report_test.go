package report

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// fixture is a valid run of 100 s on one host. Node 10 joins after 20 s, and node i of the 10 founders has freed its surplus 5 * (i + 1) s later.
type fixture struct {
	network            Network
	run, verify, audit *results.File
	interval           *results.Interval
	files              []*results.File
}

func newFixture() *fixture {
	f := &fixture{network: Network{Roster: devnet.Roster{Hosts: []string{"alpha"}, FounderCount: 10, SpareCount: 1, Hour: 2 * time.Minute}}}
	f.interval = &results.Interval{End: 100, Counts: map[string]int64{
		results.BusyMilliseconds: 30, results.StolenMilliseconds: 10, results.IdleMilliseconds: 60, results.PrunedBytes: 100e6, results.FetchedBytes: 50e6,
	}}
	for index, position := range placement.SpreadPositions(11) {
		f.network.Nodes = append(f.network.Nodes, devnet.Node{Position: position, RingPositions: placement.NewRingPositions(position, "")})
		if index < 10 {
			// The poll is 2 s after the end, and 4 s after the previous poll.
			f.addTransitions(results.NewTransition(index, 0, 0, 0), results.NewTransition(index, results.StateSurplus, 22, 0), results.NewTransition(index, 0, float64(27+5*index), 4))
		}
	}
	f.addTransitions(results.NewTransition(10, results.StateDown, 0, 0), results.NewTransition(10, results.StateStarting, 20, 0), results.NewTransition(10, 0, 23, 0))
	for window := range 10 {
		f.interval.Requests = append(f.interval.Requests, &results.Requests{Kind: results.KindRead, Window: window, Latencies: results.Histogram{16: 200}})
	}
	newFile := func(command results.Command) *results.File {
		header := results.Header{Command: command, Host: "alpha", Network: results.ComputeNetworkID(""), CreatedAt: time.Unix(int64(len(f.files)), 0)}
		f.files = append(f.files, &results.File{Header: header, Outcome: &results.Outcome{}})
		return f.files[len(f.files)-1]
	}
	f.run, f.verify, f.audit = newFile(results.CommandRun), newFile(results.CommandVerify), newFile(results.CommandAudit)
	f.run.Plan = results.Plan{Duration: 100 * time.Second, ReadRate: 20, Events: []results.Event{{Kind: results.EventJoin, At: 20 * time.Second, Count: 1}}}
	f.run.EventNodes, f.run.Intervals = [][]int{{10}}, []*results.Interval{f.interval}
	f.audit.Outcome.Saved.IDs, f.audit.Outcome.Held = []uint64{1, 2}, results.KeySample{Level: 1, IDs: slices.Repeat([]uint64{2}, 7)}
	return f
}

func (f *fixture) addTransitions(transitions ...results.Transition) {
	f.interval.Transitions = append(f.interval.Transitions, transitions...)
}

// addFailedRead fails a read of the key of node 4 after 90 s, while pausedNodes are paused.
func (f *fixture) addFailedRead(pausedNodes ...int) {
	f.interval.Requests[9].Latencies.AddRequest(0, true)
	f.interval.Failures = []results.Failure{{Kind: results.KindRead, Key: [32]byte(f.network.Nodes[4].Position), Start: 90, End: 91}}
	for _, index := range pausedNodes {
		f.addTransitions(results.NewTransition(index, results.StatePaused, 85, 0))
	}
}

// addHost adds a machine with the same requests and no nodes, and returns its run.
func (f *fixture) addHost() *results.File {
	added := new(*f.run)
	added.Host, added.EventNodes, added.Intervals = "beta", [][]int{nil}, []*results.Interval{{End: 100, Requests: f.interval.Requests}}
	f.network.Roster.Hosts, f.files = append(f.network.Roster.Hosts, added.Host), append(f.files, added)
	return added
}

func (f *fixture) writeReport() (string, error) {
	var text strings.Builder
	err := Write(&text, f.network, f.files, Limits{DiskBytesPerSecond: 100e6, MaxReadLatency: time.Second})
	return text.String(), err
}

func TestReportTimesThePhasesOfAJoin(t *testing.T) {
	f := newFixture()
	f.addFailedRead(1, 4, 7)
	text, err := f.writeReport()
	for _, expected := range []string{
		"| Arrivals active | 1 | 3; 3; 3 | 0 |", "| **Surplus freed** | 10 | 25; 45; 50 | 0 |", "of the links, s | 6.4; - |",
		"From 20 to 65 s: computing; withheld; disks; links, % | 30; 10; 0; - |", "| node-9 on alpha, after 50 s |", "1 key in 2: of 1 saved records, 0 have under 7", "\nvalid\n",
	} {
		if err != nil || !strings.Contains(text, expected) {
			t.Fatalf("got the error %v, expected %q in:\n%s", err, expected, text)
		}
	}
}

func TestEachFaultMakesTheRunVoid(t *testing.T) {
	for expected, change := range map[string]func(*fixture){
		"no results from 1 hosts, such as beta": func(f *fixture) { f.network.Roster.Hosts = []string{"alpha", "beta"} },
		"unfinished on 1 hosts":                 func(f *fixture) { f.run.Outcome = nil },
		"not measured":                          func(f *fixture) { f.interval.Start = 11 },
		"flags or the preloaded records differ": func(f *fixture) { f.files = append(f.files, new(*f.run)); f.files[3].Plan.Seed++ },
		"first: wrong answer":                   func(f *fixture) { f.interval.Violations = []string{"wrong answer"} },
		"2 running members were evicted":        func(f *fixture) { f.interval.Counts[results.RunningEvictionCount] = 2 },
		"surplus not freed":                     func(f *fixture) { f.addTransitions(results.NewTransition(0, results.StateSurplus, 90, 0)) },
		"before its join":                       func(f *fixture) { f.interval.End = 19 },
		"worst read p99 of 10 s is 1024 ms":     func(f *fixture) { f.interval.Requests[3].Latencies[160] = 3 },
		"only 1800 of":                          func(f *fixture) { f.interval.Requests = f.interval.Requests[1:] },
		"1 reads have failed with at most 2":    func(f *fixture) { f.addFailedRead(1, 4, 8) },
		`no current result of "scale verify"`:   func(f *fixture) { f.run.CreatedAt = f.verify.CreatedAt.Add(time.Millisecond) },
		"only 0 records were read back, expected at least 3": func(f *fixture) {
			f.interval.Requests = append(f.interval.Requests, &results.Requests{Kind: results.KindUpload, Latencies: results.Histogram{16: 3}})
		},
		"audit on alpha: invalid log":            func(f *fixture) { f.audit.Outcome.Violations = []string{"invalid log"} },
		"1 of 1 sampled records lack a replica":  func(f *fixture) { f.audit.Outcome.Held.IDs = f.audit.Outcome.Held.IDs[1:] },
		"1 of 1 sampled records have a surplus":  func(f *fixture) { f.audit.Outcome.Held.IDs = append(f.audit.Outcome.Held.IDs, 2) },
		"no request was judged":                  func(f *fixture) { f.run.LosesEntries = true },
		"could not miss a log entry":             func(f *fixture) { f.run.Preload.RecordCount = 1 },
		"not measured on 1 hosts, such as beta":  func(f *fixture) { f.addHost().Intervals[0].End = 80 },
		"not measured on 1 hosts, such as alpha": func(f *fixture) { f.addHost(); f.run.LosesEntries, f.interval.End = true, 80 },
		"worst read p99 of 10 s is 2048 ms":      func(f *fixture) { f.addHost().Intervals[0].End, f.interval.Requests[9].Latencies[176] = 90, 3 },
		"2 of 3 requests of the kind 404 have failed": func(f *fixture) {
			f.interval.Requests = append(f.interval.Requests, &results.Requests{Kind: results.KindMissing, Latencies: results.Histogram{16: 1, 999: 2}})
		},
		"with at most 2 of their group down; at 90 s": func(f *fixture) { // Node 3 has been evicted by then.
			f.addTransitions(results.NewTransition(3, results.StateDown, 50, 0))
			f.addFailedRead(4, 5)
		},
		"verify on alpha got a wrong answer": func(f *fixture) {
			f.files = append(f.files, new(*f.verify))
			f.files[3].CreatedAt, f.verify.Outcome = time.Unix(9, 0), &results.Outcome{HasWrongAnswer: true}
		},
	} {
		f := newFixture()
		change(f)
		if text, err := f.writeReport(); !errors.Is(err, ErrVoid) || !strings.Contains(text, expected) {
			t.Errorf("got the error %v, expected a void run with %q", err, expected)
		}
	}
}

func TestAMemberThatHasJustStoppedExplainsAFailedRead(t *testing.T) {
	f := newFixture()
	f.addTransitions(results.NewTransition(3, results.StateDown, 70, 0))
	f.addFailedRead(4, 5)
	if _, err := f.writeReport(); err != nil {
		t.Error(err)
	}
}

func TestANewProcessOfTheDriverEndsNoEpisode(t *testing.T) {
	transitions := history{
		results.NewTransition(0, results.StateSurplus, 1, 0), results.NewTransition(0, results.StateSilent, 2, 0),
		results.NewTransition(0, results.StateSilent|results.StatePaused, 3, 0),
	}
	if episodes := transitions.listEpisodes(results.StateSurplus); len(episodes) != 1 || !math.IsInf(episodes[0].end, 1) {
		t.Errorf("got the episodes %v, expected one without an end", episodes)
	}
}

func TestResumedNodesAreNoPartOfARepair(t *testing.T) {
	f := newFixture()
	f.run.Plan.Events, f.run.EventNodes = []results.Event{{Kind: results.EventLoss, At: 10 * time.Second, Duration: 80 * time.Second}}, [][]int{nil}
	f.addTransitions(results.NewTransition(0, results.StateUnsynchronized, 40, 0), results.NewTransition(0, 0, 45, 0))
	f.addTransitions(results.NewTransition(1, results.StatePaused, 70, 0), results.NewTransition(1, results.StateUnsynchronized, 80, 0), results.NewTransition(1, 0, 82, 0))
	text, _ := f.writeReport()
	for _, expected := range []string{"| **Others synchronized again** | 1 | 35; 35; 35 |", "| **Surplus freed** | 0 | not observed |"} {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
}
