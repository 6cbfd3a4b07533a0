package capacity

import (
	"cmp"
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func runConfig(t testing.TB, nodeCount int, alter func(*Config)) Result {
	t.Helper()
	config := NewConfig(nodeCount)
	alter(&config)
	result, err := Run(t.Context(), config, nil)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual/expected-1) > tolerance {
		t.Errorf("%s = %.4g, expected %.4g within %g%%", name, actual, expected, 100*tolerance)
	}
}

// requireProductionPlacement compares the groups of one ring, and its best gap, with package placement.
func requireProductionPlacement(t *testing.T, m *model, r *ring) {
	t.Helper()
	var positions []placement.Position
	var members []*node
	for _, current := range slices.SortedFunc(slices.Values(r.gaps.positions), func(a, b *position) int { return cmp.Compare(a.point, b.point) }) {
		positions, members = append(positions, toPosition(current.point)), append(members, current.node)
	}
	for index, keys := range r.ranges {
		var group, eligible placement.Group
		for rank, member := range members {
			current := replica{}
			if replicaIndex := keys.findIndex(member); replicaIndex >= 0 {
				current = keys.replicas[replicaIndex]
			}
			if current.isInGroup {
				group = append(group, positions[rank])
			}
			if member.isActive || member.isMember && current.isInReach {
				eligible = append(eligible, positions[rank])
			}
		}
		if expected := placement.NewRingOf(eligible).FindGroup(record.Key(toPosition(keys.point))); !slices.Equal(group, expected) {
			t.Fatalf("at %.0f s range %d has group %v, expected %v", m.now, index, group, expected)
		}
	}
	r.gaps.origin = 0
	heap.Init(&r.gaps)
	if actual, expected := r.choosePoint(placement.NewNeighborTally[*node](len(members), 1)), toPoint(placement.ChoosePosition(positions)); actual != expected {
		t.Fatalf("at %.0f s the next admission is at %016x, expected %016x", m.now, actual, expected)
	}
}

func TestChurnFollowsProductionPlacementAndSettles(t *testing.T) {
	for _, activation := range []Activation{ActivationGradual, ActivationInstant} {
		config := NewConfig(60)
		config.Activation, config.ChurnDuration, config.ReturnShare, config.LinkMegabits, config.MeanRecordBytes = activation, 96*time.Hour, 0.7, 200, 100e3
		config.RingCount, config.StepBytes = 4, 16<<30
		m := newModel(config)
		for eventCount := 0; !m.events.isEmpty(); eventCount++ {
			if m.runNextEvent(); eventCount%51 == 0 {
				requireProductionPlacement(t, m, &m.rings[eventCount%len(m.rings)])
			}
		}
		for index, keys := range slices.Concat(m.rings[0].ranges, m.rings[1].ranges, m.rings[2].ranges, m.rings[3].ranges) {
			if keys.liveCount != quorum.GroupSize || keys.proverCount != quorum.GroupSize {
				t.Fatalf("%s: range %d ends with %d live copies and %d provers, expected 7 and 7", activation, index, keys.liveCount, keys.proverCount)
			}
		}
		if result := m.buildResult(); result.Final.JoiningShare != 0 || result.ReclaimTime.Count == 0 || result.FewestLiveCopies >= quorum.GroupSize {
			t.Errorf("%s: result = %+v, expected lost copies, deletions and no joining node at the end", activation, result)
		}
	}
}

func TestOneJoinMatchesArithmetic(t *testing.T) {
	results := map[Activation]Result{}
	for _, activation := range []Activation{ActivationGradual, ActivationInstant} {
		result := runConfig(t, 100, func(config *Config) {
			config.ChurnDuration, config.JoinCount, config.Activation, config.RingCount, config.StepBytes = 0, 1, activation, 1, 16<<30
		})
		// The new node halves a gap, so its range is 6.5 of the original 7 cells.
		requireNear(t, "transferred bytes", result.TransferredBytes, 6.5*750_000*200e3, 0.04)
		requireNear(t, "reclaimed bytes", result.ReclaimedBytes, result.TransferredBytes, 1e-9)
		requireNear(t, "take-over time", result.TakeOverTime.MaxSeconds, result.TransferredBytes/(linkEfficiency*0.8*100e6/8), 0.01)
		results[activation] = result
	}
	diskRate := 0.8 * computeDiskRate(NewConfig(100))
	// Each step costs one read of its bytes. After an instant activation the nearest neighbors are in 6/7 of the groups, and are spared some.
	requireNear(t, "gradual reclaim time", results[ActivationGradual].ReclaimTime.MaxSeconds, maxFetchedStepBytes/diskRate, 0.25)
	instant := results[ActivationInstant]
	requireNear(t, "instant reclaim time", instant.ReclaimTime.MaxSeconds, 5.0/7*instant.ReclaimedBytes/diskRate, 0.2)
}

func TestReturnWithDisk(t *testing.T) {
	runOutage := func(downtime time.Duration, alter func(*Config)) Result {
		return runConfig(t, 100, func(config *Config) {
			config.ChurnDuration, config.OutageCount, config.MedianDowntime = 0, 1, downtime
			alter(config)
		})
	}
	if short := runOutage(9*time.Minute, func(*Config) {}); short.TransferredBytes != 0 || short.FewestLiveCopies != 6 {
		t.Errorf("an outage below the departure timeout moves %g bytes and leaves %d copies, expected 0 and 6", short.TransferredBytes, short.FewestLiveCopies)
	}
	missedShare := 3600 * 15_000 / 30e9
	deferred := runOutage(time.Hour, func(*Config) {})
	if requireNear(t, "transferred bytes within the repair delay", deferred.TransferredBytes, missedShare*7*750_000*200e3, 0.1); deferred.ReclaimedBytes != 0 {
		t.Errorf("an outage within the repair delay leaves %g bytes of surplus, expected 0", deferred.ReclaimedBytes)
	}
	spread, single := runOutage(12*time.Hour, func(*Config) {}), runOutage(12*time.Hour, func(config *Config) { config.RingCount = 1 })
	requireNear(t, "transferred bytes", spread.TransferredBytes, spread.ReclaimedBytes*(1+12*missedShare), 1e-3)
	if spread.ReturnTime.Count != 1 || spread.ReturnTime.LateShare != 0 || single.ReturnTime.MaxSeconds < 2*3600 {
		t.Errorf("a return takes %v with 32 rings and %v with 1, expected under 30 min and over 2 h", spread.ReturnTime, single.ReturnTime)
	}
}

func TestReturnAfterAWeekIsReclaimedBeforeItsCatchUp(t *testing.T) {
	result := runConfig(t, 500, func(config *Config) {
		config.ChurnDuration, config.OutageCount, config.MedianDowntime = 0, 1, 7*24*time.Hour
	})
	if result.ReturnTime.Count != 1 || result.ReturnTime.LateShare != 0 {
		t.Errorf("the return takes %v, expected under 30 min", result.ReturnTime)
	}
}

func TestPausesCauseFewTransfers(t *testing.T) {
	runPauses := func(share float64) Result {
		return runConfig(t, 100, func(config *Config) {
			config.ChurnDuration, config.PausedShare, config.ReturnShare = 96*time.Hour, share, 1
		})
	}
	if quiet, paused := runPauses(0), runPauses(0.05); paused.TransferMegabits > 1.3*quiet.TransferMegabits || paused.Final.SurplusBytes != 0 {
		t.Errorf("pauses raise the transfers from %.1f to %.1f Mbit/s and leave %g bytes of surplus, expected a factor of at most 1.3 and none",
			quiet.TransferMegabits, paused.TransferMegabits, paused.Final.SurplusBytes)
	}
}

func TestSpareCopiesSaveTransfersWithinTheirLimits(t *testing.T) {
	runSpares := func(spareBytes, capacityBytes int64) Result {
		return runConfig(t, 100, func(config *Config) {
			config.ChurnDuration, config.SpareBytes, config.CapacityBytes = 96*time.Hour, spareBytes, capacityBytes
		})
	}
	plain, spare, tight := runSpares(0, 2e12), runSpares(100e9, 2e12), runSpares(1e12, 1.25e12)
	if spare.TransferMegabits > 0.85*plain.TransferMegabits || spare.Final.SpareBytes > 100e9 || spare.Final.SurplusBytes != 0 {
		t.Errorf("spare copies change the transfers from %.1f to %.1f Mbit/s and end with %+v, expected 15%% less, at most 100 GB and no surplus",
			plain.TransferMegabits, spare.TransferMegabits, spare.Final)
	}
	if tight.Final.SpareBytes == 0 || tight.Final.MeanFill > maxUploadFill {
		t.Errorf("small disks end with %+v, expected spare copies and room for uploads", tight.Final)
	}
}

func TestUplinkLimitsAJoin(t *testing.T) {
	runUplink := func(megabits float64) seconds {
		return runConfig(t, 100, func(config *Config) {
			config.ChurnDuration, config.JoinCount, config.UplinkMegabits = 0, 1, megabits
		}).TakeOverTime.MaxSeconds
	}
	// A range has 7 sources.
	requireNear(t, "take-over time at 25 Mbit/s", runUplink(25), runUplink(0), 0.01)
	requireNear(t, "take-over time at 5 Mbit/s", runUplink(5), runUplink(0)*100/(7*5), 0.05)
}

func TestHourScalesOnlyTheUnitOfALoneReturn(t *testing.T) {
	runHour := func(hour time.Duration) float64 {
		return hour.Hours() * runConfig(t, 100, func(config *Config) {
			config.ChurnDuration, config.OutageCount, config.MedianDowntime = 0, 1, 24*time.Hour
			config.Hour, config.RecordCount, config.UploadsPerSecond = hour, 500_000, 0
		}).ReturnTime.MaxSeconds
	}
	requireNear(t, "real seconds with an hour of 1m", runHour(time.Minute), runHour(time.Hour), 0.05)
}

func TestJoinsFinishUnderChurnWithManyRings(t *testing.T) {
	result := runConfig(t, 200, func(config *Config) { config.ChurnDuration = 120 * time.Hour })
	if result.HasCollapsed || result.Mean.JoiningShare > 0.4 {
		t.Errorf("collapsed %t with %.2f of the nodes joining, expected no collapse and at most 0.4", result.HasCollapsed, result.Mean.JoiningShare)
	}
}

func TestPermanentChurnMovesTwoDisksPerDeparture(t *testing.T) {
	result := runConfig(t, 300, func(config *Config) {
		config.ChurnDuration, config.ChurnPerHour, config.ReturnShare, config.LinkMegabits, config.Disk = 400*time.Hour, 0.01, 0, 1000, DiskSSD
		config.RingCount, config.RepairDelayBytes = 1, 0
	})
	// Each departure is repaired and then handed off to its replacement, which sometimes arrives before the repair has finished.
	upperBound := 2 * 0.005 * 7 * 750_000 * 200e3 * 8 / 1e6 / 3600
	requireNear(t, "bandwidth", result.TransferMegabits, 0.9*upperBound, 0.2)
}

func TestSlowLinksCollapse(t *testing.T) {
	result := runConfig(t, 100, func(config *Config) { config.LinkMegabits, config.ReturnShare = 5, 0 })
	var text strings.Builder
	if err := result.WriteText(&text); err != nil || !result.HasCollapsed || !strings.Contains(text.String(), "cannot sustain") {
		t.Errorf("WriteText() = %q, %v, expected a collapse", text.String(), err)
	}
}

func TestSeedDeterminesResult(t *testing.T) {
	runSeed := func(seed uint64) Result {
		return runConfig(t, 100, func(config *Config) { config.ChurnDuration, config.Seed = 48*time.Hour, seed })
	}
	if first := runSeed(1); !reflect.DeepEqual(first, runSeed(1)) || first.TransferredBytes == runSeed(2).TransferredBytes {
		t.Error("expected equal results for equal seeds and different ones for different seeds")
	}
}

func TestRunRefusesInvalidConfig(t *testing.T) {
	for expected, alter := range map[string]func(*Config){
		"node count is 0":           func(config *Config) { config.NodeCount = 0 },
		"link speed in Mbit/s is N": func(config *Config) { config.LinkMegabits = math.NaN() },
		`disk is "tape"`:            func(config *Config) { config.Disk = "tape" },
		"fraction, is 5":            func(config *Config) { config.ChurnPerHour = 5 },
		"archive size / step size":  func(config *Config) { config.StepBytes = 1 },
		"7 copies / total capacity": func(config *Config) { config.MeanRecordBytes = 1 << 20 },
	} {
		config := NewConfig(100)
		alter(&config)
		if _, err := Run(t.Context(), config, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run() = %v, expected %q", err, expected)
		}
	}
}

func TestRunStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := Run(ctx, NewConfig(50), func(time.Duration) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Errorf("Run() = %v, expected context.Canceled", err)
	}
}

func BenchmarkRun(b *testing.B) {
	for b.Loop() {
		runConfig(b, 4000, func(config *Config) { config.ChurnDuration = 120 * time.Hour })
	}
}

// BenchmarkPlacement times, at the target size, the functions that the model avoids calling for every event.
func BenchmarkPlacement(b *testing.B) {
	positions := placement.SpreadPositions(40_000)
	for name, run := range map[string]func(){
		"NewRingOf":      func() { placement.NewRingOf(positions) },
		"ChoosePosition": func() { placement.ChoosePosition(positions) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}

func toPosition(point uint64) (position placement.Position) {
	binary.BigEndian.PutUint64(position[:], point)
	return position
}
