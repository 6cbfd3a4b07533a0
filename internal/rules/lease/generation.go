package lease

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// GenerationStart is what a node knows about the generation before its own, when a round would give it a lease.
// A member ends its lease in that generation, durably, before it answers in the new one.
type GenerationStart struct {
	// UnansweredCount counts the admitted members that have neither signed a record in the generation nor been declared lost.
	UnansweredCount int
	// HasStarted reports that the node has held a lease in the generation, or that the round has the support of members that do.
	HasStarted bool
	// AssumesStopped is identity.SnapshotBody.AssumesStopped.
	AssumesStopped bool
	// Elapsed is the time for which this process has been in the generation.
	Elapsed time.Duration
}

// ExcludesEarlierGeneration reports whether the node may take a lease, because no earlier generation can acknowledge a write
// or answer "not found" any more. Both need quorum.Write members.
// The authority's declaration covers only members that are cut off. The others learn of the generation from a heartbeat.
func (s GenerationStart) ExcludesEarlierGeneration(leaseDuration time.Duration) bool {
	return s.HasStarted || s.UnansweredCount < quorum.Write || s.AssumesStopped && s.Elapsed >= leaseDuration
}
