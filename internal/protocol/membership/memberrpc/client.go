// Package memberrpc has the requests and the pacing that the jobs of package membership share. It keeps no state, and verifies no record.
package memberrpc

import (
	"log/slog"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

const (
	// Timeout is that of a request about members.
	Timeout = 5 * time.Second
	// PageSize bounds each list of a wire.Gossip, and keeps typical records far below the header limit.
	PageSize = 192
	// SampleSize random members spread a record quickly, but miss about 2% of the members. The ring neighbors reach those.
	SampleSize = 4
	// MaxBurstCount connected targets get a request at once, and each other one SendInterval after the previous.
	MaxBurstCount = 64
	SendInterval  = time.Millisecond
)

// Client sends the requests of the node at Position. Its fields never change.
type Client struct {
	*rpc.Client
	Runtime   sched.Runtime
	Logger    *slog.Logger
	Network   *identity.Network
	PublicKey identity.PublicKey
	Position  placement.Position
	// Bootstrap has the configured peers, as records with only a key and addresses.
	Bootstrap []*identity.Member
}

// DrawResponsive returns up to count random members of candidates that have not stalled.
func (c *Client) DrawResponsive(candidates []*identity.Member, count int) (drawn []*identity.Member) {
	for candidates = slices.Clone(candidates); len(candidates) > 0 && len(drawn) < count; {
		index := sched.DrawInt(c.Runtime, len(candidates))
		if !c.GetHealth(candidates[index]).IsStalled {
			drawn = append(drawn, candidates[index])
		}
		candidates = slices.Delete(candidates, index, index+1)
	}
	return drawn
}

// PushMembers sends members to each of targets. It never blocks.
func (c *Client) PushMembers(targets, members []*identity.Member) {
	for page := range slices.Chunk(members, PageSize) {
		c.SendToAll(c.NewFanout(transport.ClassControl, Timeout), targets, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: CopyMembers(page)}))
	}
}

// SendToAll sends request to the other members among targets, and never blocks. It spaces the handshakes, and the targets beyond
// MaxBurstCount, which at once would take every core or the uplink for long enough to delay reads.
func (c *Client) SendToAll(fanout *rpc.Fanout, targets []*identity.Member, request transport.Message) {
	var delay time.Duration
	for index, member := range targets {
		switch {
		case member.Position() == c.Position:
		case index < MaxBurstCount && c.IsConnected(member):
			fanout.Send(member, request)
		default:
			fanout.SendAfter(delay, member, request)
			delay += SendInterval
		}
	}
}

// CopyMembers returns members as the values that a message has.
func CopyMembers(members []*identity.Member) []identity.Member {
	copies := make([]identity.Member, len(members))
	for index, member := range members {
		copies[index] = *member
	}
	return copies
}

// DrawSample returns up to count random elements of candidates, which it reorders.
func DrawSample[Element any](runtime sched.Runtime, candidates []Element, count int) []Element {
	if len(candidates) <= count {
		return candidates
	}
	for index := range count {
		other := index + sched.DrawInt(runtime, len(candidates)-index)
		candidates[index], candidates[other] = candidates[other], candidates[index]
	}
	return candidates[:count]
}

// FetchRecords returns the records that peer has for positions, up to the first failed request. It neither verifies nor stores them.
func (c *Client) FetchRecords(peer *identity.Member, positions []placement.Position) (members []identity.Member) {
	for page := range slices.Chunk(positions, membertable.TombstonePageSize) {
		versions, ok := c.RequestVersions(peer, page)
		if !ok {
			break
		}
		records, ok := c.RequestRecords(peer, versions)
		if !ok {
			break
		}
		members = append(members, records...)
	}
	return members
}

// RequestVersions returns the version that peer has for each of positions, which are at most membertable.TombstonePageSize, and whether peer has answered.
func (c *Client) RequestVersions(peer *identity.Member, positions []placement.Position) ([]wire.Version, bool) {
	request := wire.Encode(wire.MethodCompareTombstones, &wire.CompareTombstones{Positions: positions})
	reply, _ := rpc.Decode[wire.CompareTombstonesReply](c.Call(peer, transport.ClassControl, request, Timeout))
	if reply == nil || len(reply.Versions) != len(positions) {
		return nil, false
	}
	return reply.Versions, true
}

// CallGossip returns the unverified reply of peer to request, or nil.
func (c *Client) CallGossip(peer *identity.Member, request *wire.Gossip) *wire.Gossip {
	reply, _ := rpc.Decode[wire.Gossip](c.Call(peer, transport.ClassControl, wire.Encode(wire.MethodGossip, request), Timeout))
	return reply
}

// RequestRecords returns the unverified records of peer with versions, which are at most PageSize, and whether peer has answered.
func (c *Client) RequestRecords(peer *identity.Member, versions []wire.Version) ([]identity.Member, bool) {
	reply := c.CallGossip(peer, &wire.Gossip{Requested: versions})
	if reply == nil || len(reply.Members) > len(versions) {
		return nil, false
	}
	return reply.Members, true
}

// NewPush returns the request that pushes members, which are at most PageSize, to a peer that acceptsChanges or does not.
func NewPush(members []*identity.Member, acceptsChanges bool) *wire.Gossip {
	push := new(wire.Gossip)
	for _, member := range members {
		push.AddRecord(member, acceptsChanges)
	}
	return push
}

// ExpandChanges returns the unverified records of changes, and the IDs of those for which findMember has no suitable earlier record.
func ExpandChanges(changes []wire.MemberChange, findMember func(placement.Position) *identity.Member) (members []identity.Member, incomplete []wire.Version) {
	for index := range changes {
		if member, isComplete := changes[index].Expand(findMember(changes[index].Position)); isComplete {
			members = append(members, member)
		} else {
			incomplete = append(incomplete, membertable.ComputeRecordID(&member))
		}
	}
	return members, incomplete
}
