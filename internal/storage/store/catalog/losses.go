package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
)

// findMissingSegments records a loss for each cataloged segment that has no file and should have one.
func (c *Catalog) findMissingSegments(log LogContent) {
	missing := maps.Clone(log.catalog)
	for _, current := range c.segments {
		delete(missing, current.Salt)
	}
	for owner, entry := range missing {
		if entry.HasLostEntries(nil, log.GetExplainedData(owner)) {
			c.AddLoss(fmt.Sprintf("%s/%016x.* is missing", disk.DirectoryName, owner))
		}
	}
}

// AddLoss adds description to ListLosses. Only a recovery calls it.
func (c *Catalog) AddLoss(description string) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	c.losses, c.isLossPending = append(c.losses, description), true
}

// ListLosses describes each file that Open found missing, truncated or unreadable. The store may then lack acknowledged
// records without knowing their keys. Every Open reports some loss again until AcknowledgeLosses has taken effect.
func (c *Catalog) ListLosses() []string { return slices.Sorted(slices.Values(c.losses)) }

// AcknowledgeLosses has the lost files dropped from the catalog in the background. The caller must have recorded
// durably that the store is incomplete. A file that is put back later is indexed by the next Open.
func (c *Catalog) AcknowledgeLosses() {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	c.isLossPending, c.isCheckpointDue = false, c.isCheckpointDue || c.isLossPending
	c.signals.Reclaim.Notify()
}

// ListMissingData returns the losses other than mere read errors. It must precede the background tasks.
func (c *Catalog) ListMissingData() []string {
	return slices.DeleteFunc(c.ListLosses(), func(loss string) bool {
		return slices.ContainsFunc(c.segments, func(current *Segment) bool {
			return len(current.unreadable) > 0 && len(current.truncated.Gaps.Lost) == 0 && strings.HasPrefix(loss, current.Name)
		})
	})
}
