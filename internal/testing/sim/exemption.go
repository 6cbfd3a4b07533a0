package sim

import "math"

// exemption is a case in which a check does not fail although its plain assertion is false. journal/decisions/simulator.md justifies each.
type exemption string

const (
	exemptForgedReceipt   exemption = "exemption: write quorum with a forged receipt"
	exemptAbsentVote      exemption = "exemption: absent vote after a forged claim"
	exemptNotFound        exemption = "exemption: not found after a forged claim"
	exemptUnscaledDelay   exemption = "exemption: convergence after 30 scaled minutes"
	exemptOrphanRestart   exemption = "exemption: new bootstrap peer for an orphan"
	exemptRevocation      exemption = "exemption: revocation after an alarm"
	exemptEarlierHolders  exemption = "exemption: alarm that counts the departures of an earlier round"
	exemptLostGrantors    exemption = "expected failure: a lost member has outlasted its grantors"
	exemptOldLoss         exemption = "exemption: accepted loss of old departures"
	exemptLostDuplicate   exemption = "exemption: discard of a copy whose duplicate a fault has just destroyed"
	exemptIrreparableCopy exemption = "exemption: damaged last copy of a failed write"
)

// maxExemptionRates has the highest fraction of random scenarios that may use each exemption.
// A regression that an exemption would hide makes it more frequent.
var maxExemptionRates = map[exemption]float64{
	exemptForgedReceipt:   0.02,
	exemptAbsentVote:      0.001,
	exemptNotFound:        0.0002,
	exemptUnscaledDelay:   0.001,
	exemptOrphanRestart:   0.0002,
	exemptRevocation:      0.037,
	exemptEarlierHolders:  0.002,  // A part of exemptRevocation.
	exemptLostGrantors:    0.0065, // The share of aged seeds that failed by it. TestKnownBugLostMemberOutlastsItsGrantors shows the bug.
	exemptOldLoss:         0.045,
	exemptLostDuplicate:   0.0002,
	exemptIrreparableCopy: 0.0002,
}

// computeExemptionCeiling returns how many of seedCount scenarios may use an exemption with maxRate.
// Every commit changes what each seed does, so the ceiling is 4 standard deviations above the mean.
func computeExemptionCeiling(maxRate float64, seedCount int) int {
	mean := maxRate * float64(seedCount)
	return int(math.Ceil(mean + 4*math.Sqrt(mean)))
}

// useExemption counts the run, once, as one that has needed used.
func (s *simulation) useExemption(used exemption) {
	s.logEvent("%s", used)
	s.counts[string(used)] = 1
}
