package replication

import (
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// runExtentUpdates keeps the extent in the node's record current, from the first view that needs one.
func (c *Config) runExtentUpdates() {
	var examined *membership.View
	var dueAt sched.Instant
	changed, timeout := c.Membership.Subscribe(), sched.Forever
	for ; ; changed.Wait(timeout) {
		view := c.Membership.GetLocalState().View
		if !view.NeedsExtent() || view == examined && c.Runtime.Now() < dueAt {
			continue
		}
		timeout = c.Network.LeaseDuration() // Pruning changes no view.
		examined, dueAt = view, c.Runtime.Now().Add(timeout)
		content := voting.StoreContent{Retained: view.Retained, HasUnreadableData: c.Store.HasUnreadableData() || c.Store.GetFailure() != nil}
		content.HasKeys = func(keys record.Range) bool {
			count, _ := c.Store.CountRange(keys)
			return count > 0
		}
		if extent := voting.SelectExtent(view.Self, content); extent != view.Self.GetExtent() {
			c.Membership.SetExtent(view.Self, extent)
		}
	}
}
