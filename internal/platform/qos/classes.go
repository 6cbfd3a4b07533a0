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
	// WorkQuery is a request for summaries.
	WorkQuery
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

// classPolicy is how the work of one class waits. With the zero value it never does.
type classPolicy struct {
	// maxYield bounds the wait for credit in lane.
	maxYield time.Duration
	lane     laneIndex
}

var policies = [workClassCount]classPolicy{
	WorkHandler:  {maxYield: maxUrgentWait, lane: laneService},
	WorkExchange: {maxYield: maxUrgentWait},
	WorkPush:     {maxYield: maxStartWait},
	WorkDial:     {maxYield: maxStartWait},
	WorkQuery:    {maxYield: maxStartWait},
}
