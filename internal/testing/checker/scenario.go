package checker

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2"
)

// Duration is a time.Duration that a scenario file gives as text, such as "1m30s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// The values of FaultSpec.Select.
const (
	selectSpread   = "spread"   // random nodes, such that no close group has more than 2 nodes with a fault
	selectRandom   = "random"   // random nodes
	selectAdjacent = "adjacent" // the nodes nearest to a key
	selectFounders = "founders" // random founders
	selectNotaries = "notaries" // random ones of the first three founders
	selectAll      = "all"
)

// FaultSpec schedules one fault.
type FaultSpec struct {
	// At counts from the end of the preload. A fault waits until enough nodes have recovered from earlier ones.
	At     Duration `toml:"at"`
	Kind   string   `toml:"kind"`
	Select string   `toml:"select"`
	// Near is the key for "adjacent", as a fraction of the key space. It is random if nil.
	Near     *float64 `toml:"near"`
	Count    int      `toml:"count"`
	Duration Duration `toml:"duration"`
	// Repeat is how often "kill" and "pause" are applied, with Duration between the repetitions too.
	Repeat int `toml:"repeat"`
	// Every, unless zero, schedules the fault again at that interval, with a new selection, up to the time Until.
	Every Duration `toml:"every"`
	Until Duration `toml:"until"`
	// Permanent leaves the disk of "fill-disk" full until the end of the run.
	Permanent bool `toml:"permanent"`
}

// RandomFaults draws faults from the seed.
type RandomFaults struct {
	Duration Duration `toml:"duration"`
	MeanGap  Duration `toml:"mean_gap"`
	// Kinds restricts the draw. If it is empty, every kind that this machine permits is drawn.
	Kinds []string `toml:"kinds"`
}

// Scenario describes one run on a local cluster.
type Scenario struct {
	Seed      uint64   `toml:"seed"`
	NodeCount int      `toml:"node_count"`
	Hour      Duration `toml:"hour"`
	// RingCount zero selects the default of the product.
	RingCount int `toml:"ring_count"`
	// Capacity is a quota that the preload must exhaust on the founders. Nodes that join later have the default quota.
	Capacity string       `toml:"capacity"`
	Load     Load         `toml:"load"`
	Faults   []FaultSpec  `toml:"faults"`
	Random   RandomFaults `toml:"random"`
	// RepairDelayBytes is a size that must make some node defer a repair.
	RepairDelayBytes string `toml:"repair_delay_bytes"`
	// FullSize selects records with a mean of 195 kB instead of 4 kB.
	FullSize bool `toml:"full_size"`
	// PreviousBinary is the fenwick binary that runs until the fault "upgrade", if the scenario has one.
	PreviousBinary string `toml:"-"`
}

// A full-size record has 45 times the mean size, so one in fullSizeCountDivisor gives fullSizeByteFactor times the bytes.
const (
	fullSizeCountDivisor = 9
	fullSizeByteFactor   = 5
)

// ScaleToFullSize switches a scenario of small records to fewer full-size ones. Its faults, timing and read rate stay.
func (s *Scenario) ScaleToFullSize() error {
	if s.FullSize {
		return nil
	}
	s.FullSize = true
	for _, count := range []*int{&s.Load.PreloadCount, &s.Load.WritesPerSecond} {
		*count = (*count + fullSizeCountDivisor - 1) / fullSizeCountDivisor
	}
	for _, size := range []*string{&s.Capacity, &s.RepairDelayBytes} {
		if *size == "" {
			continue
		}
		byteCount, err := humanize.ParseBytes(*size)
		if err != nil {
			return fmt.Errorf("parse size %q: %w", *size, err)
		}
		*size = fmt.Sprintf("%dB", byteCount*fullSizeByteFactor)
	}
	return nil
}

// NewScenario returns the defaults: a small cluster under load, with no fault.
func NewScenario() Scenario {
	return Scenario{
		Seed: 1, NodeCount: 12, Hour: Duration{time.Minute},
		Load:   Load{PreloadCount: 1000, WritesPerSecond: 30, ReadsPerSecond: 100},
		Random: RandomFaults{MeanGap: Duration{3 * time.Second}},
	}
}

// ReadScenario reads a TOML file over the defaults.
func ReadScenario(path string) (Scenario, error) {
	scenario := NewScenario()
	text, err := os.ReadFile(path)
	if err != nil {
		return scenario, err
	}
	err = toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF")))).DisallowUnknownFields().Decode(&scenario)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		err = errors.New(unknown.String())
	}
	if err == nil {
		scenario.Faults = expandSeries(scenario.Faults)
		err = scenario.validateFields()
	}
	if err != nil {
		return scenario, fmt.Errorf("read scenario %s: %w", path, err)
	}
	return scenario, nil
}

func (s Scenario) validateFields() error {
	if s.NodeCount < groupSize || s.Hour.Duration <= 0 || s.Random.MeanGap.Duration <= 0 {
		return fmt.Errorf("node_count is %d, hour %v and mean_gap %v; expected at least %d nodes and positive durations", s.NodeCount, s.Hour, s.Random.MeanGap, groupSize)
	}
	for index, spec := range s.Faults {
		selections := []string{selectSpread, selectRandom, selectAdjacent, selectFounders, selectNotaries, selectAll}
		if spec.Select != "" && !slices.Contains(selections, spec.Select) {
			return fmt.Errorf("fault %d: select is %q, expected one of %q", index+1, spec.Select, selections)
		}
		if spec.Near != nil && !(*spec.Near >= 0 && *spec.Near < 1) {
			return fmt.Errorf("fault %d: near is %v, expected at least 0 and less than 1", index+1, *spec.Near)
		}
	}
	for _, name := range s.Random.Kinds {
		if kind, isKnown := faultKinds[name]; isKnown && kind.weight == 0 {
			return fmt.Errorf("random.kinds has %q, which can only be scheduled in faults", name)
		}
	}
	for _, name := range s.listKinds() {
		if _, isKnown := faultKinds[name]; !isKnown {
			return fmt.Errorf("fault kind is %q, expected one of %q", name, slices.Sorted(maps.Keys(faultKinds)))
		}
	}
	return nil
}

// listKinds returns the fault kinds that the scenario names.
func (s Scenario) listKinds() []string {
	names := slices.Clone(s.Random.Kinds)
	for _, spec := range s.Faults {
		names = append(names, spec.Kind)
	}
	return names
}

// drawFaults returns the random faults of the scenario. Their durations lie on both sides of the lease and the departure timeout.
// Only faults that destroy no data may take more than 2 nodes of a group.
func (s Scenario) drawFaults(canMount bool) (specs []FaultSpec) {
	var names []string
	for _, name := range slices.Sorted(maps.Keys(faultKinds)) {
		if kind := faultKinds[name]; slices.Contains(s.Random.Kinds, name) || len(s.Random.Kinds) == 0 && (canMount || !kind.needsVolume) {
			names = append(names, slices.Repeat([]string{name}, kind.weight)...)
		}
	}
	random := rand.New(rand.NewPCG(s.Seed, 2))
	departureTimeout := Header{Hour: s.Hour.Duration}.getDepartureTimeout()
	for at := time.Duration(0); at < s.Random.Duration.Duration; at += time.Duration((0.5 + random.Float64()) * float64(s.Random.MeanGap.Duration)) {
		spec := FaultSpec{At: Duration{at}, Kind: names[random.IntN(len(names))]}
		spec.Duration.Duration = time.Duration(2 * random.Float64() * float64(departureTimeout))
		switch percentile := random.IntN(100); {
		case spec.Kind == "partition" && percentile < 15:
			spec.Select, spec.Count = selectRandom, s.NodeCount/2
		case spec.Kind == "partition" && percentile < 60, (spec.Kind == "kill" || spec.Kind == "pause") && percentile < 8:
			spec.Select, spec.Count = selectAdjacent, 3+random.IntN(min(8, s.NodeCount/4))
		case spec.Kind == "join" && percentile < 20:
			spec.Select, spec.Count = selectAdjacent, 3
		case spec.Kind == "kill" && percentile < 25:
			spec.Repeat, spec.Duration.Duration = 5, spec.Duration.Duration/20
		case spec.Kind == "kill" || spec.Kind == "pause" || spec.Kind == "partition":
			spec.Count = 1 + random.IntN(2+s.NodeCount/50)
		}
		specs = append(specs, spec)
	}
	return specs
}
