package notary

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// manualRuntime starts no task, and has the time now.
type manualRuntime struct {
	sched.System
	now sched.Instant
}

func (*manualRuntime) Go(func())            {}
func (r *manualRuntime) Now() sched.Instant { return r.now }

// holdLostHead returns a collector that holds a head with 100 deletions, and a function that signs further heads of its member.
func holdLostHead() (*Collector, *manualRuntime, func(deletionCount int64) *proof.SignedHead) {
	config, runtime := newTestConfig(), &manualRuntime{}
	config.Runtime = runtime
	collector := &Collector{config: config, held: map[identity.PublicKey]*heldHead{}}
	signHead := func(deletionCount int64) *proof.SignedHead {
		return new(proof.SignHead(identity.PublicKey{}, testKey, proof.LogHead{DeletionCount: deletionCount}, 0))
	}
	collector.HandleHold(presentMembership{}.FindSender(testKey.Public()), signHead(100))
	return collector, runtime, signHead
}

// A notary dates a head by its arrival, so a late one would follow the auditor's acceptance of the loss.
func TestReportsOfANewChainPostponeALostHeadOnce(t *testing.T) {
	collector, runtime, signHead := holdLostHead()
	for deletionCount := range int64(10) {
		runtime.now = runtime.now.Add(testTolerance)
		collector.releaseHead(*signHead(deletionCount + 1))
	}
	if actual, expected := collector.held[testKey.Public()].dueAt.Sub(0), testTolerance+collector.config.getHoldDuration(); actual != expected {
		t.Errorf("the held head is due after %v, expected %v", actual, expected)
	}
}

func TestHeadOfANewChainIsHeldAndTheLostOneForwarded(t *testing.T) {
	collector, _, signHead := holdLostHead()
	for range 2 {
		collector.HandleHold(presentMembership{}.FindSender(testKey.Public()), signHead(1))
	}
	if held := collector.held[testKey.Public()]; held.signed != *signHead(1) || held.isReported {
		t.Errorf("the collector holds %+v, expected the unreported head with 1 deletion", held)
	}
	if batch := collector.open; batch == nil || len(batch.heads) != 1 || batch.heads[0].request.Head != *signHead(100) {
		t.Errorf("the open batch is %+v, expected only the head with 100 deletions", batch)
	}
}
