package qos

import "time"

// WorkClass selects the policy by which a Scheduler admits a piece of work.
type WorkClass int

// The classes of work.
const (
	// WorkForeground never waits. It is right for clients' requests, leases, evictions, and the parts of a transfer, whose timing measures the link.
	WorkForeground WorkClass = iota
	// WorkHandler is the answer to a peer's background request.
	WorkHandler
	// WorkExchange is gossip, and each request of a table exchange or a listing.
	WorkExchange
	// WorkPush is a request that offers records to a member that lacks them.
	WorkPush
	// WorkDial is a connection that no request needs yet.
	WorkDial
	// WorkQuery is a request for summaries. The longer it waits, the more queries share it.
	WorkQuery
	// WorkComparison is the comparison of one cell. A change of the view has every node ask about hundreds of cells at once. Without a limit,
	// heartbeats wait behind those requests, leases lapse, and each lapse needs hundreds of further comparisons.
	WorkComparison
	// A cell that differs holds a slot of a transfer class, which bounds the lists in memory. The classes are separate, so that no copy of hours
	// delays a catch-up or a record at risk. WorkSmallTransfer is for a cell that lacks few records.
	WorkSmallTransfer
	// WorkUrgentTransfer is for a cell that the node cannot vote in, or that has few copies.
	WorkUrgentTransfer
	// WorkBulkTransfer is for any other cell.
	WorkBulkTransfer
	workClassCount
)

// The longest waits for the processor's budget, after which work runs regardless.
const (
	// maxStartWait is for work that only a deadline of minutes depends on.
	maxStartWait = 3 * time.Second
	// maxUrgentWait is for work that a lease, a client or a peer's timeout may depend on. It precedes the work that can wait longer.
	maxUrgentWait = 250 * time.Millisecond
	maxJobWait    = time.Second
)

// maxCellCount covers all cells of a node on 32 rings.
const maxCellCount = 512

// classPolicy is how the work of one class waits. With the zero value it never does.
type classPolicy struct {
	// maxYield bounds the wait for credit in lane.
	maxYield time.Duration
	lane     laneIndex
	// slotCount bounds the running work that Scheduler.Admit has admitted.
	slotCount int
	// overloadSlotCount, unless zero, replaces slotCount during an overload.
	overloadSlotCount int
	// scarceSlotCount, unless zero, is the least to which a long scheduling delay reduces the slots.
	scarceSlotCount int
	// maxSlotDuration, unless zero, bounds the time for which work counts, so that a long transfer or a slow member delays no other for longer.
	maxSlotDuration time.Duration
	// isBatched refills the slots only once half of them are free, because only work that starts together shares its requests.
	isBatched bool
	// isAdaptive makes slotCount the least of an adaptiveLimit.
	isAdaptive bool
}

var policies = [workClassCount]classPolicy{
	WorkHandler:  {maxYield: maxUrgentWait, lane: laneService},
	WorkExchange: {maxYield: maxUrgentWait},
	WorkPush:     {maxYield: maxStartWait},
	WorkDial:     {maxYield: maxStartWait},
	WorkQuery:    {maxYield: maxStartWait, slotCount: 4, isAdaptive: true, scarceSlotCount: 2},

	// 64 are few enough to finish before the next change of the view, and enough to share requests.
	WorkComparison:     {slotCount: maxCellCount, overloadSlotCount: 64, scarceSlotCount: 16, maxSlotDuration: 4 * time.Second, isBatched: true},
	WorkSmallTransfer:  {slotCount: maxCellCount},
	WorkUrgentTransfer: {slotCount: 12},
	WorkBulkTransfer:   {slotCount: 12},
}
