package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/stripe"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// journal/large-records.md has the measurements behind these constants.
const (
	// A part has minPartSize at distantRoundTrip. A connection's rate is inversely proportional to its round trip, and so is the part size.
	minPartSize      = 32 << 10
	maxPartSize      = 256 << 10
	distantRoundTrip = 60 * time.Millisecond
	downloadWindow   = 4
	// A holder is worth its seek for minStripePartCount parts, and a handshake as well for minDialPartCount.
	minStripePartCount = 3
	minDialPartCount   = 6
	// minDownlinkBytes takes 13 s at 20 Mbit/s.
	minDownlinkBytes = 32 << 20
	// admissionTimeout is the time within which a transfer must be expected to end. It leaves a margin to requestTimeout.
	admissionTimeout = 18 * time.Second
)

// choosePartSize returns the size of a part, and the bytes that one connection carries in the same time as a distant one carries minPartSize.
func (s *Service) choosePartSize() (partSize, scaledSize int) {
	if s.Options.PartBytes > 0 {
		return s.Options.PartBytes, s.Options.PartBytes
	}
	factor := int(distantRoundTrip / max(s.Client.GetBaseRoundTrip(), 100*time.Microsecond))
	scaledSize = minPartSize * max(factor, 1)
	return min(scaledSize, maxPartSize), scaledSize
}

// getWholeSizeLimit returns the size of the largest record that is transferred in one message.
func (s *Service) getWholeSizeLimit() int {
	partSize, _ := s.choosePartSize()
	return min(2*partSize, smallRecordSize)
}

// download is a large record as it was assembled, and the source of each part.
type download struct {
	*stripe.Assembly
	sources []*identity.Member
}

// downloadRecord transfers the record of which holder claims to have size bytes. It returns true once r.data or r.refusal is set.
func (r *readAttempt) downloadRecord(holder *identity.Member, size int) bool {
	s := r.service
	if r.refusal = r.admit(size); r.refusal != nil {
		return true
	}
	link, err := s.downlink.Reserve(size, admissionTimeout-s.Runtime.Now().Sub(r.startedAt))
	if err != nil {
		r.refusal = fmt.Errorf("read record %s: %w: %w", r.key, api.ErrBusy, err)
		return true
	}
	defer link.Release()
	deadline := r.startedAt.Add(requestTimeout)
	if r.corruptParts == nil {
		others, connectedCount := s.rankMembers(slices.DeleteFunc(listOtherMembers(r.view, r.group), func(member *identity.Member) bool {
			return member.Position() == holder.Position() || s.Client.GetHealth(member).IsSuspect
		}))
		_, scaledSize := s.choosePartSize()
		width := min(1+(size-1)/(minStripePartCount*scaledSize), max(1+connectedCount, size/(minDialPartCount*scaledSize)))
		if r.verifyDownload(r.downloadParts(slices.Insert(others, 0, holder), width, size, deadline, link)) {
			return true
		}
	}
	if r.corruptParts == nil {
		return false
	}
	// Any source may have sent the wrong part, so each holder is now tried alone. Two that are slow on purpose leave time for a third.
	now := s.Runtime.Now()
	return r.verifyDownload(r.downloadParts([]*identity.Member{holder}, 1, size, now.Add(deadline.Sub(now)/(quorum.MaxMissing+1)), link))
}

func (r *readAttempt) downloadParts(peers []*identity.Member, width, size int, deadline sched.Instant, link *stripe.Reservation) download {
	s := r.service
	partSize, _ := s.choosePartSize()
	layout := stripe.Layout{Size: size, PartSize: partSize}
	result := download{stripe.NewAssembly(layout), make([]*identity.Member, layout.CountParts())}
	hasOtherSize := map[*identity.Member]bool{}
	transfer := stripe.Transfer{
		Runtime: s.Runtime, Client: s.Client, Class: transport.ClassRead, Deadline: deadline,
		Peers: peers, PartCount: layout.CountParts(), Width: width, Window: downloadWindow,
		BuildRequest: func(partIndex int) transport.Message {
			start, end := layout.GetBounds(partIndex)
			return wire.Encode(wire.MethodReadPart, &wire.ReadPart{Key: r.key, Size: uint32(size), Offset: uint32(start), Length: uint32(end - start), LastResort: r.isLastResort})
		},
		HandleReply: func(partIndex int, reply rpc.Reply) stripe.Outcome {
			if reply.GetStatus() == wire.StatusOK && result.AddPart(partIndex, reply.Body) {
				if link.AddProgress(len(reply.Body)); result.sources[partIndex] == nil {
					result.sources[partIndex] = reply.Peer
				}
				return stripe.PartDone
			}
			if reply.GetStatus() == wire.StatusRefused {
				if hasOtherSize[reply.Peer] = true; len(hasOtherSize) > quorum.MaxMissing {
					return stripe.TransferFailed
				}
			}
			return stripe.PeerFailed
		},
	}
	transfer.Run()
	return result
}

// receivedPart identifies the bytes that source sent for a range of a record.
type receivedPart struct {
	source     *identity.Member
	start, end int
	digest     record.Key
}

// verifyDownload sets r.data and returns true if result is the record. If it is complete but wrong, it sets r.corruptParts.
func (r *readAttempt) verifyDownload(result download) bool {
	data := result.GetData()
	if data == nil {
		return false
	}
	if record.ComputeKey(data) == r.key {
		r.data = data
		r.reportWrongSources()
		return true
	}
	for index, source := range result.sources {
		start, end := result.GetBounds(index)
		r.corruptParts = append(r.corruptParts, receivedPart{source, start, end, record.ComputeKey(data[start:end])})
	}
	return false
}

// reportWrongSources avoids the members whose parts differ from r.data, and has them verify their copies, which a read of a part does not.
func (r *readAttempt) reportWrongSources() {
	var reported []*identity.Member
	for _, part := range r.corruptParts {
		if !slices.Contains(reported, part.source) && (part.end > len(r.data) || record.ComputeKey(r.data[part.start:part.end]) != part.digest) {
			reported = append(reported, part.source)
			r.service.Client.MarkSuspect(part.source)
			r.service.Client.Send(part.source, transport.ClassRead, wire.Encode(wire.MethodVerifyCopy, &r.key), requestTimeout, func(rpc.Reply) {})
		}
	}
}
