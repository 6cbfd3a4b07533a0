// Package metering enforces the upload allowances of certificates.
//
// An entry node counts its own new records, and refuses those past its allowance. Against a modified node, holders
// sample its new records and report them to its panel, which announces an excess to every member. Those then refuse the
// node's new records for a period. The package has no task of its own, and sends nothing for a member without an allowance.
//
// Listings limits the records that such a node has its neighbors fetch.
//
// Samples and announcements are only in memory. A push of a record that no nearby member has counts as an upload, and
// the pusher keeps the records that are refused.
package metering

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

const (
	// queryTimeout bounds the requests for which an upload can wait, and requestTimeout the others.
	queryTimeout   = time.Second
	requestTimeout = 5 * time.Second
)

// View is the subset of membership.View that a Service reads.
type View interface {
	ListPanel(subject placement.Position) []*identity.Member
	ListNearby(key record.Key, included []placement.Position) []*identity.Member
}

// Config holds a Service's dependencies. None of the functions may block.
type Config struct {
	Runtime     sched.Runtime
	FS          vfs.FS
	Account     *quota.Account
	Client      *rpc.Client
	Logger      *slog.Logger
	Network     *identity.Network
	Key         identity.PrivateKey
	Certificate identity.Certificate

	GetView       func() View
	ListSummaries func() []identity.Summary
	// FindMember returns the record in any state, or nil.
	FindMember func(placement.Position) *identity.Member
	// FindNearestHolder returns the member of the key's group that is quickest to ask, or nil.
	FindNearestHolder func(record.Key) *identity.Member
	// ListGroup returns the members of the key's group.
	ListGroup func(record.Key) []*identity.Member
	// IsComplete reports whether the node has fetched the range of the key, so that it is expected to have any saved record there.
	IsComplete func(record.Key) bool
	// FindStoredSize looks a record up in the local index.
	FindStoredSize func(record.Key) (size int, isStored bool)
}

func (c *Config) getPeriod() time.Duration { return c.Network.Scale(allowance.Period) }

func (c *Config) newTally(uploader *identity.Member) *allowance.Tally {
	return &allowance.Tally{AllowanceBytes: uploader.Certificate.GetUploadAllowance(), Period: c.getPeriod()}
}

// findSigner returns the member at position, or nil if that is unknown or revoked.
func (c *Config) findSigner(position placement.Position) *identity.Member {
	if member := c.FindMember(position); member != nil && member.State != identity.StateRevoked {
		return member
	}
	return nil
}

// buildMessage returns the signed bytes of a statement about uploader.
func (c *Config) buildMessage(domain string, uploader placement.Position, key record.Key, values ...int64) []byte {
	message := slices.Concat([]byte(domain), c.Network.Authority[:], uploader[:], key[:])
	for _, value := range values {
		message = binary.BigEndian.AppendUint64(message, uint64(value))
	}
	return message
}

// sendToOthers sends request to members, apart from this node, and waits for no reply.
func (c *Config) sendToOthers(members []*identity.Member, request transport.Message) {
	for _, member := range members {
		if member.Position() != c.Certificate.Position {
			c.Client.Send(member, transport.ClassControl, request, requestTimeout, func(rpc.Reply) {})
		}
	}
}

func isLimited(member *identity.Member) bool { return member.Certificate.GetUploadAllowance() > 0 }

// Service is one node's part in all roles.
type Service struct {
	Entry    *Entry
	Holder   *Holder
	Listings *Listings
	panel    *panel
	excesses *excessTable
}

// New returns the service of config.Certificate. It reads a file only if that has an allowance.
func New(config Config) *Service {
	excesses := newExcessTable(&config)
	return &Service{
		Entry: newEntry(&config, excesses), Holder: newHolder(&config, excesses),
		Listings: &Listings{config: &config, expiries: map[placement.Position]sched.Instant{}},
		panel:    &panel{config: &config, excesses: excesses, subjects: map[placement.Position]*subject{}}, excesses: excesses,
	}
}

// IsOverAllowance reports whether the panel of the member at position has announced an excess that has not expired.
func (s *Service) IsOverAllowance(position placement.Position) bool {
	return s.excesses.getRemainingTime(position) > 0
}

// HandleRequest answers the methods from wire.MethodFindCopies to wire.MethodListExcesses.
func (s *Service) HandleRequest(request transport.Message) transport.Message {
	switch wire.Method(request.Kind) {
	case wire.MethodFindCopies:
		return wire.Handle(request, s.Holder.handleFindCopies)
	case wire.MethodReportSample:
		return wire.Handle(request, s.panel.handleSample)
	case wire.MethodShareVerdict:
		return wire.Handle(request, s.panel.handleVerdict)
	case wire.MethodAnnounceExcess:
		return wire.Handle(request, s.excesses.handleAnnouncement)
	case wire.MethodListExcesses:
		return s.excesses.handleList()
	}
	return wire.StatusUnknownMethod.NewReply()
}
