package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// findMissingSegments records a loss for each cataloged segment that has no file and should have one.
func (c *Catalog) findMissingSegments(log logContent) {
	missing := maps.Clone(log.catalog)
	for _, current := range c.segments {
		delete(missing, current.salt)
	}
	for owner, entry := range missing {
		if entry.hasLostEntries(nil, log.getExplainedData(owner)) {
			c.addLoss(fmt.Sprintf("%s/%016x.* is missing", directoryName, owner))
		}
	}
}

func (c *Catalog) addLoss(description string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.losses, c.isLossPending = append(c.losses, description), true
}

// ListLosses describes each file that Open found missing, truncated or unreadable. The store may then lack acknowledged
// records without knowing their keys. Every Open reports some loss again until AcknowledgeLosses has taken effect.
func (c *Catalog) ListLosses() []string { return slices.Sorted(slices.Values(c.losses)) }

// AcknowledgeLosses has the lost files dropped from the catalog in the background. The caller must have recorded
// durably that the store is incomplete. A file that is put back later is indexed by the next Open.
func (c *Catalog) AcknowledgeLosses() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isLossPending, c.isCheckpointDue = false, c.isCheckpointDue || c.isLossPending
	c.signals.Reclaim.Notify()
}

// listMissingData returns the losses other than mere read errors. It must precede the background tasks.
func (c *Catalog) listMissingData() []string {
	return slices.DeleteFunc(c.ListLosses(), func(loss string) bool {
		return slices.ContainsFunc(c.segments, func(current *segment) bool {
			return len(current.unreadable) > 0 && len(current.truncated.gaps.lost) == 0 && strings.HasPrefix(loss, current.name)
		})
	})
}
