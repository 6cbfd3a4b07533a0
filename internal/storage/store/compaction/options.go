package compaction

// Options are the options of a store that concern its layout.
type Options struct {
	// ArrivalOrder disables sorting and merging.
	ArrivalOrder bool
	// SegmentBytes is the unit of every size of the layout.
	SegmentBytes int64
}

// getSeekBytes returns the least that reading consecutive keys should transfer per seek.
func (o Options) getSeekBytes() int64 { return o.SegmentBytes / 2 }

// getBurstBytes returns the uploads per IdleTimeout that count as a burst.
func (o Options) getBurstBytes() int64 { return o.SegmentBytes * 3 / 8 }

// getMinSortBytes returns the least amount that is worth sorting.
func (o Options) getMinSortBytes() int64 { return o.SegmentBytes / 8 }

// getMaxUnsortedBytes returns the amount of unsorted small records at which sorting no longer waits for a pause.
func (o Options) getMaxUnsortedBytes() int64 { return 32 * o.SegmentBytes }
