package checker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	sampleInterval     = time.Second
	inventoryInterval  = 5 * time.Second
	returnPollInterval = 20 * time.Millisecond
)

// observer records what running nodes report: whether they vote and which keys they hold.
type observer struct {
	client   gatewayClient
	roster   *roster
	recorder *recorder
	// detectReturns treats a refused connection as a restart. It is for histories that have no fault timeline.
	detectReturns bool
	// allowsDeferral excuses the ranges that a returned node reports as deferred. hasSeenDeferral is set once any node has reported one.
	allowsDeferral  bool
	hasSeenDeferral atomic.Bool
	// isStaggered spreads the polls of a wide cluster evenly over time. inventoryInterval applies if it exceeds the default.
	isStaggered       bool
	inventoryInterval time.Duration
}

// observation is the observer's state for one node. Its mutex is held for the length of a poll.
type observation struct {
	mutex       sync.Mutex
	keys        map[Hash]bool
	inventoryAt time.Time
	refusedAt   time.Time
	// delay precedes each poll.
	delay time.Duration
}

func (o *observer) newObservation() *observation {
	if !o.isStaggered {
		return &observation{}
	}
	return &observation{delay: rand.N(sampleInterval * 3 / 4), inventoryAt: time.Now().Add(-rand.N(o.getInventoryInterval()))}
}

func (o *observer) getInventoryInterval() time.Duration {
	return max(o.inventoryInterval, inventoryInterval)
}

// pollNodes samples every gateway of the roster until stop is closed.
func (o *observer) pollNodes(ctx context.Context, stop <-chan struct{}) {
	observations := map[Hash]*observation{}
	var polls sync.WaitGroup
	defer polls.Wait()
	for {
		for _, target := range o.roster.listGateways() {
			if observations[target.position] == nil {
				observations[target.position] = o.newObservation()
			}
			if state := observations[target.position]; state.mutex.TryLock() {
				polls.Go(func() {
					defer state.mutex.Unlock()
					time.Sleep(state.delay)
					o.pollNode(ctx, target, state)
				})
			}
		}
		select {
		case <-stop:
			return
		case <-time.After(sampleInterval):
		}
	}
}

func (o *observer) pollNode(ctx context.Context, target gateway, state *observation) {
	start := time.Now()
	status, err := o.client.fetchStatus(ctx, target.url)
	if o.detectReturns && errors.Is(err, syscall.ECONNREFUSED) {
		state.refusedAt = start
	}
	if len(status.Deferred) > 0 {
		o.hasSeenDeferral.Store(true)
	}
	isVoting := err == nil && status.Position == target.position && status.Voting
	if err != nil {
		status.Reason = err.Error()
	}
	o.recorder.appendEvent(event{Sample: &Sample{Time: start, Node: target.position, Voting: isVoting, Reason: status.Reason}})
	if isVoting && !state.refusedAt.IsZero() && o.recordReturn(ctx, target, state.refusedAt) {
		state.refusedAt = time.Time{}
	}
	if err != nil || time.Since(state.inventoryAt) < o.getInventoryInterval() {
		return
	}
	if inventory, err := o.client.fetchInventory(ctx, target, SourceGateway); err == nil {
		previous := state.keys
		state.keys, state.inventoryAt = makeSet(inventory.Keys), inventory.End
		if inventory.Keys = slices.DeleteFunc(inventory.Keys, func(key Hash) bool { return previous[key] }); len(inventory.Keys) > 0 {
			o.recorder.appendEvent(event{Inventory: &inventory})
		}
	}
}

// recordReturn records the keys of a node that has just reported that it votes, and reports whether it could.
func (o *observer) recordReturn(ctx context.Context, target gateway, returnedAt time.Time) bool {
	var status nodeStatus
	if o.allowsDeferral {
		status, _ = o.client.fetchStatus(ctx, target.url) // Without a status, no range is excused.
	}
	inventory, err := o.client.fetchInventory(ctx, target, SourceReturn)
	if err == nil {
		inventory.ReturnedAt, inventory.Deferred = returnedAt, status.Deferred
		o.recorder.appendEvent(event{Inventory: &inventory})
	}
	return err == nil
}

// waitUntilVoting reports whether target voted before ctx ended.
func (o *observer) waitUntilVoting(ctx context.Context, target gateway) bool {
	for {
		if status, err := o.client.fetchStatus(ctx, target.url); err == nil && status.Voting {
			return true
		}
		if sleepContext(ctx, returnPollInterval) != nil {
			return false
		}
	}
}

func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
