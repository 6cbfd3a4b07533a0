package intake

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
)

func toJobClass(class transport.Class) qos.Class {
	if class == transport.ClassRepair {
		return qos.ClassRepair
	}
	return qos.ClassHandoff
}

// HandleFetch answers wire.MethodFetch.
func (s *Service) HandleFetch(sender *identity.Member, class transport.Class, request *wire.Fetch) transport.Message {
	reply := wire.StatusBusy.NewReply()
	s.Governor.Run(qos.NewPeerFlow(toJobClass(class), sender.Position()), int(min(request.MaxBytes, bulk.MaxBatchBytes)), fetchQueueTimeout, func() {
		reply = s.Stage.HandleFetch(sender.Position(), request)
	})
	return reply
}

// HandlePush answers wire.MethodPush once it has fetched the offered records from sender.
func (s *Service) HandlePush(sender *identity.Member, offered []record.Entry) transport.Message {
	if len(offered) == 0 || record.SumSizes(offered) > bulk.MaxBatchBytes {
		return wire.StatusMalformed.NewReply()
	}
	keys := record.Span(offered[0].Key, offered[len(offered)-1].Key)
	if !s.Membership.GetLocalState().Accepts(keys) {
		return wire.StatusViewMismatch.NewReply()
	}
	s.EndDeferral(keys, "a pruner lacks proofs")
	result, status := s.DownloadEntries(bulk.Job{
		Class: transport.ClassHandoff, Rank: RankSmall, Entries: offered, Lister: sender,
		ListSources: func() (responders, fallbacks []*identity.Member) { return []*identity.Member{sender}, nil },
		IsNeeded: func(key record.Key) bool {
			entry, isStored := s.Store.FindEntry(key)
			return !isStored || entry.Damaged
		},
		CountBytes: func(int) {}, // The sender counts them.
	}, func() bool { return true }) // A push is one batch.
	if status == wire.StatusOK && (result.IsFailed || len(result.Denied) == len(offered)) {
		status = wire.StatusIncomplete
	}
	return status.NewReply()
}
