package allowance

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// A sample is divided by the number of holders that had its record from the uploader. So the expected weight of a record
// is its charge if the uploader sends one copy, or all at once, and 1 + 1/2 + ... + 1/7 = 2.6 times that at worst.
const (
	// samplesPerAllowance is the expected number of samples of an allowance that is sent as one copy.
	samplesPerAllowance = 64
	maxCopyCount        = 16
	// These are in allowances. A panel counts one reporter for at most 1, so it takes 4 to exceed panelLimit.
	panelLimit  = 3.5
	holderLimit = 1.5
)

// ComputeSampleBytes returns the bytes that one sample stands for. A holder samples a new record with a probability of
// its charge divided by that.
func ComputeSampleBytes(allowanceBytes, chargeBytes int64) int64 {
	return max(allowanceBytes/samplesPerAllowance, chargeBytes)
}

// ComputeListingSampleBytes is ComputeSampleBytes for the records that a neighbor fetches in repairs. It is also the expected
// size of those that only their lister has, until one is sampled. With 12 neighbors on each ring, that is 1.5 allowances in all.
func ComputeListingSampleBytes(allowanceBytes int64, ringCount int, chargeBytes int64) int64 {
	return max(allowanceBytes/int64(8*ringCount), chargeBytes)
}

// Sample is a new record that one holder has reported.
type Sample struct {
	Reporter  placement.Position
	Key       record.Key
	Size      int
	CopyCount int
	SampledAt time.Time
}

// Tally has the samples of one uploader.
type Tally struct {
	AllowanceBytes int64
	// Period is that of the uploader's Window.
	Period  time.Duration
	samples []Sample
}

func (t *Tally) computeWeight(sample Sample) int64 {
	sampleBytes := ComputeSampleBytes(t.AllowanceBytes, ComputeCharge(min(sample.Size, record.MaxSize)))
	return sampleBytes / int64(min(max(sample.CopyCount, 1), maxCopyCount))
}

// AddSample ignores a repeated sample, and one of a reporter that has reached its own limit.
func (t *Tally) AddSample(now time.Time, sample Sample) {
	isRepeated := slices.ContainsFunc(t.samples, func(other Sample) bool {
		return other.Reporter == sample.Reporter && other.Key == sample.Key
	})
	if sample.SampledAt.After(now) {
		sample.SampledAt = now
	}
	if !isRepeated && !t.IsOverAtHolder(now, sample.Reporter) {
		t.samples = append(t.samples, sample)
	}
}

// sumWeights forgets a sample before the uploader's Window does, so that two honest periods never add up.
func (t *Tally) sumWeights(now time.Time) map[placement.Position]int64 {
	t.samples = slices.DeleteFunc(t.samples, func(sample Sample) bool { return now.Sub(sample.SampledAt) >= t.Period-t.Period/slotCount })
	weights := map[placement.Position]int64{}
	for _, sample := range t.samples {
		weights[sample.Reporter] += t.computeWeight(sample)
	}
	return weights
}

// IsEmpty reports whether every sample has expired.
func (t *Tally) IsEmpty(now time.Time) bool { return len(t.sumWeights(now)) == 0 }

// IsOverAtHolder reports whether the samples of holder alone show that the uploader is over its allowance.
func (t *Tally) IsOverAtHolder(now time.Time, holder placement.Position) bool {
	return float64(t.sumWeights(now)[holder]) > holderLimit*float64(t.AllowanceBytes)
}

// IsOverAtPanel reports whether the samples of several holders show that the uploader is over its allowance.
func (t *Tally) IsOverAtPanel(now time.Time) bool {
	var totalBytes int64
	for _, weight := range t.sumWeights(now) {
		totalBytes += min(weight, t.AllowanceBytes)
	}
	return float64(totalBytes) > panelLimit*float64(t.AllowanceBytes)
}
