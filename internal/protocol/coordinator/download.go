package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// journal/decisions/large-records.md has the measurements behind these constants.
const (
	downloadWindow = 4
	// A holder is worth its seek for minStripePartCount parts, and a handshake as well for minDialPartCount.
	minStripePartCount = 3
	minDialPartCount   = 6
	// A single distant connection is limited by its slow start, so a further holder is worth both for minSlowStartPartCount parts.
	minSlowStartPartCount = 2
	// Above minBalancedBacklog, the holders' queues matter more than their round trips.
	minBalancedBacklog = time.Second
	// initialDownlinkBytes takes 13 s at 4 Mbit/s, which may be all that the holders have left for this node.
	initialDownlinkBytes = 6 << 20
	// Below minParallelDownlinkRate, in bytes per second, parallel connections only overflow the link's queue, and their parts are repeated.
	minParallelDownlinkRate = 600_000
	// admissionTimeout is the time within which a transfer must be expected to end. It leaves a margin to RequestTimeout.
	admissionTimeout = 18 * time.Second
)

// download is a large record as it was assembled, and the source of each part.
type download struct {
	*stripe.Assembly
	sources []*identity.Member
	// digests, unless nil, has the SHA-256 that each part must have, one after the other.
	digests []byte
}

func newDownload(layout stripe.Layout) download {
	return download{Assembly: stripe.NewAssembly(layout), sources: make([]*identity.Member, layout.CountParts())}
}

// addPart returns false if part has the wrong length or digest.
func (d download) addPart(partIndex int, part []byte, source *identity.Member) bool {
	if d.digests != nil && record.ComputeKey(part) != record.Key(d.digests[partIndex*record.KeySize:]) || !d.AddPart(partIndex, part) {
		return false
	}
	if d.sources[partIndex] == nil {
		d.sources[partIndex] = source
	}
	return true
}

// downloadRecord transfers the record of which holder claims to have size bytes. It returns true once r.data or r.refusal is set.
func (r *readAttempt) downloadRecord(holder *identity.Member, size int) bool {
	s := r.service
	if r.refusal = r.admit(size); r.refusal != nil {
		return true
	}
	ticket, err := s.downlink.AdmitTransfer(size, r.startedAt.Add(admissionTimeout))
	if err != nil {
		r.refusal = fmt.Errorf("read record %s: %w: %w", r.key, api.ErrBusy, err)
		return true
	}
	defer ticket.Close()
	others, connectedCount := s.RankMembers(slices.DeleteFunc(listOtherMembers(r.view, r.group), func(member *identity.Member) bool {
		return member.Position() == holder.Position() || s.Client.GetHealth(member).IsSuspect
	}))
	plan := s.planReadParts(r.view)
	width := min(1+(size-1)/(minStripePartCount*plan.scaledSize), max(1+connectedCount, size/(minDialPartCount*plan.scaledSize)))
	if plan.windowFactor == slowStartWindowFactor {
		width = max(width, size/(minSlowStartPartCount*plan.scaledSize))
	}
	others = moveToEnd(others, r.fanout.ListPending())
	peers, result := slices.Insert(others, 0, holder), newDownload(stripe.Layout{Size: size, PartSize: limitPartSize(plan.partSize, s.downlink)})
	if s.downlink.GetState().BacklogDelay > minBalancedBacklog {
		s.sortByPendingParts(peers)
	} else if r.early != nil && r.early.peers[0] == holder {
		peers = r.early.peers
	}
	deadline := r.startedAt.Add(RequestTimeout)
	if r.downloadParts(result, peers, width, deadline, ticket) {
		return r.verifyDownload(result) || r.replaceWrongParts(result, peers, ticket)
	}
	if s.Runtime.Now() >= deadline && slices.ContainsFunc(result.sources, func(source *identity.Member) bool { return source != nil }) || s.downlink.GetState().IsSaturated {
		r.isDownloadLate = true
	}
	return false
}

// moveToEnd returns members with those of unanswered last. Such a holder is likelier to be paused or busy than its ranking shows.
func moveToEnd(members, unanswered []*identity.Member) []*identity.Member {
	isUnanswered := func(member *identity.Member) bool { return slices.Contains(unanswered, member) }
	last := slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return !isUnanswered(member) })
	return append(slices.DeleteFunc(members, isUnanswered), last...)
}

func (r *readAttempt) downloadParts(result download, peers []*identity.Member, width int, deadline sched.Instant, ticket *flow.Ticket) bool {
	s, layout := r.service, result.Layout
	plan, hasOtherSize := s.planReadParts(r.view), map[*identity.Member]bool{}
	if link := s.downlink.GetState(); link.IsMeasured && link.BytesPerSecond < minParallelDownlinkRate {
		plan.windowFactor, plan.extraConnectionCount = 1, 0
	}
	transfer := stripe.Transfer{
		Runtime: s.Runtime, Client: s.Client, Class: transport.ClassRead, Deadline: deadline, Link: s.downlink, Congestion: &s.readCongestion,
		Peers: peers, PartCount: layout.CountParts(), Width: width,
		Window: downloadWindow * plan.windowFactor, ExtraConnectionCount: plan.extraConnectionCount, PartInterval: plan.partInterval,
		BuildRequest: func(partIndex int) transport.Message {
			start, end := layout.GetBounds(partIndex)
			s.downloader.YieldDownlink(end - start)
			header := wire.ReadPart{Key: r.key, Size: uint32(layout.Size), Offset: uint32(start), Length: uint32(end - start), LastResort: r.isLastResort}
			request := wire.Encode(wire.MethodReadPart, &header)
			request.OnSlowHandler = ticket.NewHandlerObserver()
			return request
		},
		HandleReply: func(partIndex int, reply rpc.Reply) stripe.Outcome {
			if reply.GetStatus() == wire.StatusOK && result.addPart(partIndex, reply.Body, reply.Peer) {
				ticket.AddPart(len(reply.Body), reply.Elapsed)
				return stripe.PartDone
			}
			if reply.GetStatus() == wire.StatusRefused {
				if hasOtherSize[reply.Peer] = true; len(hasOtherSize) > quorum.MaxMissing {
					return stripe.TransferFailed
				}
			}
			return stripe.PeerFailed
		},
		TakeReplies: func(peer *identity.Member, partIndex int) *sched.Queue[rpc.Reply] {
			return r.early.takeReplies(layout, peer, partIndex)
		},
		IsPartDone: func(partIndex int) bool { return result.sources[partIndex] != nil },
	}
	return transfer.Run()
}

// verifyDownload sets r.data and returns true if result, which is complete, is the record.
func (r *readAttempt) verifyDownload(result download) bool {
	if data := result.GetData(); record.ComputeKey(data) == r.key {
		r.data = data
		return true
	}
	return false
}

// replaceWrongParts asks peers for the digests of their parts, and downloads again the parts of corrupt that differ.
// Digests may be false too, so it tries each distinct list until the record's hash is right.
func (r *readAttempt) replaceWrongParts(corrupt download, peers []*identity.Member, ticket *flow.Ticket) bool {
	s, deadline := r.service, r.startedAt.Add(RequestTimeout)
	fanout := s.Client.NewFanout(transport.ClassRead, RequestTimeout)
	for _, peer := range peers {
		fanout.Send(peer, wire.Encode(wire.MethodDigestParts, &wire.DigestParts{Key: r.key, Size: uint32(corrupt.Size), PartSize: uint32(corrupt.PartSize)}))
	}
	for isTried := map[string]bool{}; ; {
		reply, ok := fanout.ReceiveUnlessStalled(min(firstAttemptTimeout, deadline.Sub(s.Runtime.Now())))
		if !ok {
			return false
		}
		if reply.GetStatus() != wire.StatusOK || len(reply.Body) != corrupt.CountParts()*record.KeySize || isTried[string(reply.Body)] {
			continue
		}
		result := newDownload(corrupt.Layout)
		result.digests, isTried[string(reply.Body)] = reply.Body, true
		var wrongSources []*identity.Member
		for index, source := range corrupt.sources {
			if !result.addPart(index, corrupt.GetPart(index), source) {
				wrongSources = append(wrongSources, source)
			}
		}
		// Two false lists whose parts are slow on purpose leave time for a third.
		now := s.Runtime.Now()
		if r.downloadParts(result, peers, len(peers), now.Add(deadline.Sub(now)/(quorum.MaxMissing+1)), ticket) && r.verifyDownload(result) {
			for _, source := range wrongSources {
				s.Client.MarkSuspect(source)
			}
			return true
		}
	}
}
