package prune

import (
	"maps"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// minLatencyLifetime is added to twice a latency to give its lifetime. A slow member is not challenged, so no new sample would correct it.
const minLatencyLifetime = time.Second

// latencyTable has the time that each member took for its latest challenge without a survey.
type latencyTable map[placement.Position]latencySample

type latencySample struct {
	latency   time.Duration
	expiresAt sched.Instant
}

// addSamples records the latencies of the members that were challenged.
func (t latencyTable) addSamples(now sched.Instant, provers []*prover) {
	for _, current := range provers {
		if current.latency > 0 {
			t[current.member.Position()] = latencySample{current.latency, now.Add(minLatencyLifetime + 2*current.latency)}
		}
	}
}

func (t latencyTable) removeExpired(now sched.Instant) {
	maps.DeleteFunc(t, func(_ placement.Position, sample latencySample) bool { return now >= sample.expiresAt })
}

// predictSurvey fills in target as if every member had reported its latest latency. Those without one come first, in random order.
func (t latencyTable) predictSurvey(runtime sched.Runtime, target *survey) {
	for _, current := range target.provers {
		delay := t[current.member.Position()].latency + time.Duration(sched.DrawInt(runtime, int(time.Millisecond)))
		current.status = &wire.ProverStatus{Delay: delay, BytesPerSecond: assumedBytesPerSecond}
	}
	target.predictedAt, target.local.status = runtime.Now(), &wire.ProverStatus{BytesPerSecond: assumedBytesPerSecond}
	target.roundTrip = target.getQuorumTime((*prover).getDelay)
}
