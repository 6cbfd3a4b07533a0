package results

// Names in Interval.Counts.
const (
	// These are for all cores of the machine.
	BusyMilliseconds   = "busy_ms"
	StolenMilliseconds = "stolen_ms"
	IdleMilliseconds   = "idle_ms"

	DiskKilobytes        = "disk_kb"
	DiskOperationCount   = "disk_operations"
	DiskBusyMilliseconds = "disk_busy_ms"
	SentKilobytes        = "sent_kb"
	ReceivedKilobytes    = "received_kb"

	NodeMilliseconds   = "node_cpu_ms"
	DriverMilliseconds = "driver_cpu_ms"
	PollCount          = "polls"

	// These are sums over the nodes, each as of its latest poll.
	PrunedBytes      = "pruned_bytes"
	FetchedBytes     = "fetched_bytes"
	ProvedBytes      = "proved_bytes"
	AuditCount       = "audits"
	FailedAuditCount = "failed_audits"
	HandshakeCount   = "handshakes"
	// CallPrefix precedes the name of a method.
	CallPrefix = "call_"

	// ReturnCount is the restarted nodes that had been evicted, and RunningEvictionCount the evictions of running ones.
	ReturnCount          = "returns"
	RunningEvictionCount = "running_evictions"
	// LateRequestCount is the requests that the driver itself has sent over 100 ms late.
	LateRequestCount = "late_requests"
)

// Names in Interval.Gauges.
const (
	// ProcessCount is the nodes that run or are paused.
	ProcessCount       = "processes"
	SurplusBytes       = "surplus_bytes"
	AvailableMebibytes = "available_mib"
	// SocketCount and PrivateMebibytes are those of one random node.
	SocketCount      = "sockets"
	PrivateMebibytes = "private_mib"
	// ProblemPrefix precedes a problem's code. The value is a number of nodes.
	ProblemPrefix = "problem_"
)

// Names in Outcome.Counts.
const (
	RecordCount      = "records"
	RetryCount       = "retries"
	Milliseconds     = "milliseconds"
	NodeCount        = "nodes"
	DeletionCount    = "deletions"
	TrackedCopyCount = "tracked_copies"
)

// State is a set of conditions of a node. The zero value is that of a node with nothing to do.
type State uint16

// The conditions. A paused or silent node keeps the others from its last status.
const (
	StateDown State = 1 << iota
	StatePaused
	// StateSilent means that the latest poll has got no status.
	StateSilent
	StateJoining
	StateNotVoting
	StateUnsynchronized
	// StateSurplus includes deleted bytes that the filesystem does not have back.
	StateSurplus
	// StateBlocked means that a cell's surplus waits for provers.
	StateBlocked

	// StateStarting is that of a process that has given no status yet.
	StateStarting = StateSilent | StateJoining | StateNotVoting | StateUnsynchronized
)

// HasAny reports whether s has any of conditions.
func (s State) HasAny(conditions State) bool { return s&conditions != 0 }

// Transition is a change of a node's State. It is an array, because a large run has millions.
type Transition [4]int32

// NewTransition returns the change that was observed at time, and that has happened up to uncertainty seconds earlier.
func NewTransition(nodeIndex int, state State, time, uncertainty float64) Transition {
	return Transition{int32(nodeIndex), int32(state), int32(time * 10), int32(uncertainty * 10)}
}

// GetNodeIndex returns the number in the node's name.
func (t Transition) GetNodeIndex() int { return int(t[0]) }

// GetState returns the new state.
func (t Transition) GetState() State { return State(t[1]) }

// GetTime returns when the state was observed.
func (t Transition) GetTime() float64 { return float64(t[2]) / 10 }

// EstimateTime returns the middle of the time in which the state has changed.
func (t Transition) EstimateTime() float64 { return t.GetTime() - float64(t[3])/20 }
