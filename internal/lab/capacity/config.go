package capacity

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Activation is when a joining node starts to count in close groups.
type Activation string

const (
	// ActivationGradual takes over each key range as soon as it is copied, as the daemon does.
	ActivationGradual Activation = "gradual"
	// ActivationInstant takes over the whole range once all of it is copied.
	ActivationInstant Activation = "instant"
)

// RepairOrder is the order in which an active node fetches the key ranges that it lacks.
type RepairOrder string

const (
	// RepairFewestCopies fetches the range with the fewest live copies first, as the daemon does.
	RepairFewestCopies RepairOrder = "fewest-copies"
	// RepairOldest fetches ranges in the order in which they became the node's responsibility.
	RepairOldest RepairOrder = "oldest"
)

// Disk is a class of storage device.
type Disk string

// The disk classes. computeDiskRate has their speeds.
const (
	DiskHDD Disk = "hdd"
	DiskSSD Disk = "ssd"
)

const (
	minNodeCount  = 16
	maxNodeCount  = 200_000
	maxRangeCount = 4 << 20
	maxDuration   = 366 * 24 * time.Hour
)

// Config is the input of a simulation.
type Config struct {
	NodeCount       int   `json:"node_count"`
	CapacityBytes   int64 `json:"capacity_bytes"`
	RecordCount     int64 `json:"record_count"`
	MeanRecordBytes int64 `json:"mean_record_bytes"`
	// UploadsPerSecond decides how much a returning node has missed. The archive's size stays constant.
	UploadsPerSecond float64 `json:"uploads_per_second"`

	// LinkMegabits is each node's link speed in each direction, in Mbit/s.
	LinkMegabits float64 `json:"link_megabits"`
	// UplinkMegabits, unless zero, is the speed at which it sends instead.
	UplinkMegabits float64 `json:"uplink_megabits"`
	Disk           Disk    `json:"disk"`
	// BytesPerSeek is what a hard disk reads for proofs and transfers between two seeks.
	BytesPerSeek int64 `json:"bytes_per_seek"`
	// ClientShare is the fraction of every link and disk that reads and writes use.
	ClientShare float64 `json:"client_share"`

	// ChurnDuration is how long nodes come and go. The simulation then runs until all work is done.
	ChurnDuration time.Duration `json:"churn_duration_ns"`
	// ChurnPerHour is the arrivals plus the departures per hour, as a fraction of the online nodes.
	ChurnPerHour float64 `json:"churn_per_hour"`
	// ReturnShare is the fraction of departed nodes that return with their disks. A new node replaces each of the others.
	ReturnShare    float64       `json:"return_share"`
	MedianDowntime time.Duration `json:"median_downtime_ns"`
	// PausedShare is the fraction of the nodes that is paused at any time during churn, each for 1 to 8 minutes.
	PausedShare float64 `json:"paused_share"`
	// JoinCount new nodes join at time zero, and OutageCount nodes go offline then for exactly MedianDowntime.
	JoinCount   int `json:"join_count"`
	OutageCount int `json:"outage_count"`

	// Hour is the real length of an hour of every other duration, here and in the result. Speeds and the upload rate are per real second.
	Hour             time.Duration `json:"hour_ns"`
	DepartureTimeout time.Duration `json:"departure_timeout_ns"`
	RepairOrder      RepairOrder   `json:"repair_order"`
	Activation       Activation    `json:"activation"`
	// RingCount, RepairDelayBytes and SpareBytes are those of the network file. A RepairDelayBytes of zero repairs at once.
	RingCount        int   `json:"ring_count"`
	RepairDelayBytes int64 `json:"repair_delay_bytes"`
	SpareBytes       int64 `json:"spare_bytes"`
	// StepBytes is the size of the model's key ranges. Zero is a 256th of a node's data.
	StepBytes int64 `json:"step_bytes"`

	Seed uint64 `json:"seed"`
}

// NewConfig returns the target network of 40,000 nodes, with its records and uploads scaled to nodeCount nodes.
func NewConfig(nodeCount int) Config {
	return Config{
		NodeCount: nodeCount, CapacityBytes: 2e12, RecordCount: 750_000 * int64(nodeCount), MeanRecordBytes: 200e3, UploadsPerSecond: 0.375 * float64(nodeCount),
		LinkMegabits: 100, Disk: DiskHDD, BytesPerSeek: measuredBytesPerSeek, ClientShare: 0.2,
		ChurnDuration: 30 * 24 * time.Hour, ChurnPerHour: 0.05, ReturnShare: 0.9, MedianDowntime: DefaultMedianDowntime,
		Hour: time.Hour, DepartureTimeout: 10 * time.Minute, RepairOrder: RepairFewestCopies, Activation: ActivationGradual,
		RingCount: placement.DefaultRingCount, RepairDelayBytes: identity.DefaultRepairDelayBytes, Seed: 1,
	}
}

func (c Config) computeArchiveBytes() float64 {
	return float64(c.RecordCount) * float64(c.MeanRecordBytes)
}

func (c Config) computeRangeCount() float64 {
	const rangesPerNode = 256
	rangeCount := float64(c.NodeCount) * rangesPerNode / quorum.GroupSize
	if c.StepBytes > 0 {
		rangeCount = c.computeArchiveBytes() / float64(c.StepBytes)
	}
	return math.Ceil(rangeCount/float64(c.RingCount)) * float64(c.RingCount)
}

func checkRange[T ~int | ~int64 | ~float64](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, low, high)
}

func checkChoice[T ~string](name string, value, first, second T) error {
	if value == first || value == second {
		return nil
	}
	return fmt.Errorf("%s is %q, expected %q or %q", name, value, first, second)
}

// Validate returns an error that names every parameter that is out of range.
func (c Config) Validate() error {
	err := errors.Join(
		checkRange("node count", c.NodeCount, minNodeCount, maxNodeCount),
		checkRange("capacity in bytes", c.CapacityBytes, 1, math.MaxInt64),
		checkRange("record count", c.RecordCount, 1, math.MaxInt64),
		checkRange("mean record size in bytes", c.MeanRecordBytes, 1, record.MaxSize),
		checkRange("upload rate per second", c.UploadsPerSecond, 0, 1e9),
		checkRange("link speed in Mbit/s", c.LinkMegabits, 0.1, 1e6),
		checkRange("uplink speed in Mbit/s", cmp.Or(c.UplinkMegabits, 1), 0.1, 1e6),
		checkChoice("disk", c.Disk, DiskHDD, DiskSSD),
		checkRange("client share", c.ClientShare, 0, 0.99),
		checkRange("duration", c.ChurnDuration, 0, maxDuration),
		checkRange("churn per hour, as a fraction,", c.ChurnPerHour, 0, 2),
		checkRange("return share", c.ReturnShare, 0, 1),
		checkRange("paused share", c.PausedShare, 0, 0.5),
		checkRange("hour", c.Hour, time.Second, time.Hour),
		checkRange("median downtime", c.MedianDowntime, time.Second, maxDuration),
		checkRange("join count", c.JoinCount, 0, max(c.NodeCount, 0)),
		checkRange("outage count", c.OutageCount, 0, max(c.NodeCount/2, 0)),
		checkRange("departure timeout", c.DepartureTimeout, time.Second, maxDuration),
		checkChoice("repair order", c.RepairOrder, RepairFewestCopies, RepairOldest),
		checkChoice("activation", c.Activation, ActivationGradual, ActivationInstant),
		checkRange("step size in bytes", c.StepBytes, 0, math.MaxInt64),
		checkRange("repair delay in bytes", c.RepairDelayBytes, 0, math.MaxInt64),
		checkRange("spare bytes", c.SpareBytes, 0, math.MaxInt64),
		checkRange("bytes per seek", c.BytesPerSeek, 1, math.MaxInt64),
		placement.CheckRingCount(c.RingCount),
	)
	if err != nil {
		return err
	}
	// With less than one range per node, some nodes would be in no group.
	return errors.Join(
		checkRange("archive size / step size", c.computeRangeCount(), float64(c.NodeCount), maxRangeCount),
		checkRange("size of 7 copies / total capacity", quorum.GroupSize*c.computeArchiveBytes()/float64(c.NodeCount)/float64(c.CapacityBytes), 0, 0.95),
	)
}
