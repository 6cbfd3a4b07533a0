package membership

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// nodeContext has the identity, the clock, the client and the two locks that all jobs of one node share. It refers to no job.
type nodeContext struct {
	runtime  sched.Runtime
	client   *rpc.Client
	logger   *slog.Logger
	network  *identity.Network
	key      identity.PrivateKey
	position placement.Position
	// processID tells this process from another with the same key.
	processID    uint64
	bootstrap    []*identity.Member
	isDiskFailed func() bool
	features     featureGate
	notaries     NotaryRelay
	hangs        HangMeter

	// updateMutex precedes the other mutexes. It excludes changes to the records of other members.
	updateMutex sync.Mutex
	// mutex protects the state of every job that a LocalState or a State is derived from, so that each of those is consistent.
	mutex sync.RWMutex
}

func newNodeContext(config Config) *nodeContext {
	node := &nodeContext{
		runtime: config.Runtime, client: config.Client, logger: config.Logger, network: config.Network, key: config.Key,
		position: config.Certificate.Position, processID: drawID(config.Runtime), isDiskFailed: config.IsDiskFailed,
		features: newFeatureGate(config), notaries: cmp.Or[NotaryRelay](config.Notaries, noNotaries{}),
		hangs: cmp.Or[HangMeter](config.Hangs, noHangs{}),
	}
	for _, peer := range config.Bootstrap {
		node.bootstrap = append(node.bootstrap, &identity.Member{Certificate: identity.Certificate{PublicKey: peer.PublicKey}, Addresses: peer.Addresses})
	}
	return node
}

// isUnfit reports whether the node cannot vote until it restarts, and so should be replaced in its groups.
func (n *nodeContext) isUnfit() bool { return n.isDiskFailed() || n.features.isOutdated() }

// drawResponsive returns up to count random members of candidates that have not stalled.
func (n *nodeContext) drawResponsive(candidates []*identity.Member, count int) (drawn []*identity.Member) {
	for candidates = slices.Clone(candidates); len(candidates) > 0 && len(drawn) < count; {
		index := sched.DrawInt(n.runtime, len(candidates))
		if !n.client.GetHealth(candidates[index]).IsStalled {
			drawn = append(drawn, candidates[index])
		}
		candidates = slices.Delete(candidates, index, index+1)
	}
	return drawn
}

func (n *nodeContext) pushMembers(targets, members []*identity.Member) {
	for page := range slices.Chunk(members, gossipPageSize) {
		n.sendToAll(n.client.NewFanout(transport.ClassControl, controlTimeout), targets, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: copyMembers(page)}))
	}
}

// sendToAll sends request to the other members among targets, and never blocks. It spaces the handshakes, and the targets beyond
// maxBurstCount, which at once would take every core or the uplink for long enough to delay reads.
func (n *nodeContext) sendToAll(fanout *rpc.Fanout, targets []*identity.Member, request transport.Message) {
	var delay time.Duration
	for index, member := range targets {
		switch {
		case member.Position() == n.position:
		case index < maxBurstCount && n.client.IsConnected(member):
			fanout.Send(member, request)
		default:
			fanout.SendAfter(delay, member, request)
			delay += sendInterval
		}
	}
}

func copyMembers(members []*identity.Member) []identity.Member {
	copies := make([]identity.Member, len(members))
	for index, member := range members {
		copies[index] = *member
	}
	return copies
}

// drawSample returns up to count random elements of candidates, which it reorders.
func drawSample[Element any](runtime sched.Runtime, candidates []Element, count int) []Element {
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
func (n *nodeContext) FetchRecords(peer *identity.Member, positions []placement.Position) (members []identity.Member) {
	for page := range slices.Chunk(positions, membertable.TombstonePageSize) {
		versions, ok := n.requestVersions(peer, page)
		if !ok {
			break
		}
		records, ok := n.requestRecords(peer, versions)
		if !ok {
			break
		}
		members = append(members, records...)
	}
	return members
}

// requestVersions returns the version that peer has for each of positions, which are at most membertable.TombstonePageSize, and whether peer has answered.
func (n *nodeContext) requestVersions(peer *identity.Member, positions []placement.Position) ([]wire.Version, bool) {
	request := wire.Encode(wire.MethodCompareTombstones, &wire.CompareTombstones{Positions: positions})
	reply, _ := rpc.Decode[wire.CompareTombstonesReply](n.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if reply == nil || len(reply.Versions) != len(positions) {
		return nil, false
	}
	return reply.Versions, true
}

// requestRecords returns the unverified records of peer with versions, which are at most gossipPageSize, and whether peer has answered.
func (n *nodeContext) requestRecords(peer *identity.Member, versions []wire.Version) ([]identity.Member, bool) {
	request := wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: versions})
	reply, _ := rpc.Decode[wire.Gossip](n.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if reply == nil || len(reply.Members) > len(versions) {
		return nil, false
	}
	return reply.Members, true
}

var errVoidCertificate = errors.New("the authority has revoked the certificates of the registrar that admitted this node; create a new node, and have it admitted")

// checkNotVoid refuses a record with a void certificate, unless it only ends that certificate's own membership.
// known is the table's record for the position, or nil.
func (n *nodeContext) checkNotVoid(member, known *identity.Member) error {
	replacesAnother := known != nil && known.Certificate != member.Certificate && member.State != identity.StateRevoked
	if (member.IsPresent() || replacesAnother) && n.features.GetSet().IsCertificateVoid(member.Certificate) {
		return errVoidCertificate
	}
	return nil
}
