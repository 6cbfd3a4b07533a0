package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

var (
	firstSeed       = flag.Uint64("sim.first", 1, "first seed")
	seedCount       = flag.Uint64("sim.count", 0, "number of seeds; the default is 300, or 8 with -short")
	maxFailureCount = flag.Int("sim.failures", 10, "number of failed seeds after which to stop")
	selectedCheck   = flag.String("sim.check", "", "name of the only check whose failures count towards -sim.failures")
	ringCount       = flag.Int("sim.rings", 0, "ring count of every seed; by default it depends on the seed")
	founderCount    = flag.Int("sim.founders", 0, "founder count of every seed; by default it depends on the seed")
	departureCount  = flag.Int("sim.departures", 0, "old departures of every seed; by default only TestAgedSeeds has any")
	replaySeed      = flag.Uint64("sim.seed", 0, "seed that TestReplay runs with a log")
	usesBatches     = flag.Bool("sim.batches", false, "make the clients of every seed use batches")
	logMessages     = flag.Bool("sim.messages", false, "add every message to the log of TestReplay")
)

var forcedFaults []string

func init() {
	flag.Func("sim.fault", "name of a fault to add to every round; may be repeated", func(name string) error {
		forcedFaults = append(forcedFaults, name)
		return nil
	})
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // The live heap of most seeds is a few megabytes.
	debug.SetMemoryLimit(16 << 30)
	m.Run()
}

func getSeedCount() uint64 {
	if testing.Short() {
		return cmp.Or(*seedCount, 8)
	}
	return cmp.Or(*seedCount, 300)
}

func getOptions() Options {
	return Options{ForcedFaults: forcedFaults, RingCount: *ringCount, FounderCount: *founderCount, OldDepartureCount: *departureCount, UsesBatches: *usesBatches}
}

func TestSeeds(t *testing.T) { runSeeds(t, getSeedCount(), getOptions()) }

// TestDefaultRingCount runs the first seeds on the ring count of a new network. Each costs about 8 seeds of TestSeeds.
func TestDefaultRingCount(t *testing.T) {
	runSeeds(t, max(getSeedCount()/20, 1), Options{ForcedFaults: forcedFaults, RingCount: 32})
}

// TestWideSeeds reaches the rules of large networks: deferred views above 42 members, and activations without a survey above 200.
func TestWideSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("a seed takes about 10 s")
	}
	options := getOptions()
	options.FounderCount = cmp.Or(options.FounderCount, 210)
	runSeeds(t, cmp.Or(*seedCount, 4), options)
}

// TestAgedSeeds starts with thousands of old departures, most of them retired, and signs snapshots during the faults.
func TestAgedSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("a seed takes about 10 s")
	}
	options := getOptions()
	options.OldDepartureCount = cmp.Or(options.OldDepartureCount, 2000)
	runSeeds(t, cmp.Or(*seedCount, 4), options)
}

func runSeeds(t *testing.T, count uint64, options Options) {
	var (
		nextIndex   atomic.Uint64
		workers     sync.WaitGroup
		mutex       sync.Mutex // protects totals and exemptSeeds
		exemptSeeds = map[exemption][]uint64{}
		totals      = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < count; index = nextIndex.Add(1) - 1 {
				result := Run(*firstSeed+index, options)
				mutex.Lock()
				for name, count := range result.Counts {
					totals[name] += count
				}
				totals["sum of trace hashes"] += int(result.TraceHash >> 40)
				for used := range maxExemptionRates {
					if result.Counts[string(used)] > 0 {
						exemptSeeds[used] = append(exemptSeeds[used], *firstSeed+index)
						t.Logf("seed %d: %s", *firstSeed+index, used)
					}
				}
				if totals["seeds"]++; result.Violation != nil {
					t.Errorf("seed %d: %v", *firstSeed+index, result.Violation)
					if *selectedCheck == "" || result.Violation.Check == Check(*selectedCheck) {
						totals["failed seeds"]++
					}
					if totals["failed seeds"] >= *maxFailureCount {
						nextIndex.Store(count)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	if len(forcedFaults) == 0 {
		for used, maxRate := range maxExemptionRates {
			if ceiling := computeExemptionCeiling(maxRate, totals["seeds"]); len(exemptSeeds[used]) > ceiling {
				t.Errorf("check of the ceiling failed: seeds %v used the %s, expected at most %d", exemptSeeds[used], used, ceiling)
			}
		}
	}
	if t.Failed() {
		t.Logf("replay a seed with: go test ./internal/testing/sim -v -run TestReplay -sim.rings %d -sim.founders %d -sim.departures %d -sim.seed SEED",
			options.RingCount, options.FounderCount, options.OldDepartureCount)
	} else if seeds := exemptSeeds[exemptLostGrantors]; len(seeds) > 0 {
		knownbug.Expect(t, "lost-members-stay-active", fmt.Errorf("seeds %v converged only after a revocation, and passed every other check", seeds))
	}
}

func TestReplay(t *testing.T) {
	if *replaySeed == 0 {
		t.Skip("-sim.seed is not set")
	}
	options := getOptions()
	options.Log, options.LogMessages = os.Stdout, *logMessages
	if result := Run(*replaySeed, options); result.Violation != nil {
		t.Error(result.Violation)
	}
}
