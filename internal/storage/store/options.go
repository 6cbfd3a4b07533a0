package store

import (
	"cmp"
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	defaultSegmentBytes = 8 << 20
	minSegmentBytes     = 16 << 10
	maxSegmentBytes     = 64 << 20
	defaultMaxOpenFiles = 256
)

// Options tunes a Store. The zero value is the default.
type Options struct {
	// ArrivalOrder never sorts or merges, so a node that never prunes writes each byte once. It is off because a proof
	// then takes a seek per record. Turn it on only for comparisons: see journal/decisions/sequential-layout.md.
	ArrivalOrder bool `toml:"arrival_order"`
	// SegmentBytes is the amount of small records at which an arrival segment is sealed, 8 MiB by default.
	// The other sizes of the layout scale with it.
	SegmentBytes int64 `toml:"segment_bytes"`
	// MaxOpenFiles is the most idle segment files kept open for reading, 256 by default.
	MaxOpenFiles int `toml:"max_open_files"`
	// SyncEnds, which is true by default, has the loss of a record from the last 10 s before a power loss reported. It costs
	// a second fsync before each receipt. Turn it off only for comparisons: see journal/bugs/k14-torn-tail-hides-loss.md.
	SyncEnds *bool `toml:"sync_ends"`
	// IgnoreUploadLatency keeps hand-off writes, proof reads and holes from waiting for small uploads. Where many nodes share a saturated device,
	// that shortens the pruning of a join wave by up to a tenth. It is off because it doubles the median latency of uploads meanwhile.
	// Turn it on if freeing space is more urgent than uploads: see journal/decisions/wave-timeline.md.
	IgnoreUploadLatency bool `toml:"ignore_upload_latency"`
	// MinGeneration is an earlier result of GetGeneration. A store that has not continued from it reports a loss.
	MinGeneration uint64 `toml:"-"`
}

func (o Options) applyDefaults() (Options, error) {
	o.SegmentBytes, o.MaxOpenFiles = cmp.Or(o.SegmentBytes, defaultSegmentBytes), cmp.Or(o.MaxOpenFiles, defaultMaxOpenFiles)
	o.SyncEnds = cmp.Or(o.SyncEnds, new(true))
	if o.SegmentBytes < minSegmentBytes || o.SegmentBytes > maxSegmentBytes {
		return o, fmt.Errorf("store option segment_bytes is %d, expected %d to %d", o.SegmentBytes, minSegmentBytes, maxSegmentBytes)
	}
	if o.MaxOpenFiles < 0 {
		return o, fmt.Errorf("store option max_open_files is %d, expected a positive value", o.MaxOpenFiles)
	}
	return o, nil
}

// getMinBulkBytes returns the smallest batch that is written to a bulk segment.
func (o Options) getMinBulkBytes() int64 { return o.SegmentBytes / 128 }

// getPrefillBytes returns the most zeros that follow the entries of an open segment of small uploads.
func (o Options) getPrefillBytes() int64 { return max(o.SegmentBytes/128, segment.EdgeBytes) }
