package node

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
)

// handleRequest is the node's transport.Handler.
func (n *Node) handleRequest(senderKey identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
	method := wire.Method(request.Kind)
	if method <= wire.MethodCompareMembers || method == wire.MethodCompareTombstones || method == wire.MethodGetSnapshot ||
		method == wire.MethodConfirmRetirement {
		return n.membership.HandleRequest(senderKey, request)
	} else if method == wire.MethodProbeProcess {
		return n.handleProbeProcess()
	}
	if method == wire.MethodFetchStatements {
		return wire.Handle(request, n.statements.HandleFetch)
	}
	if method == wire.MethodRedeemInvitation {
		return wire.Handle(request, func(header *wire.RedeemInvitation) transport.Message {
			return n.registrar.HandleRedeem(senderKey, header)
		})
	}
	if method == wire.MethodGetFounders {
		server := founderfile.Server{Authority: n.config.Network.Authority, Base: n.config.FoundersBase, IsKeyRevoked: n.membership.IsKeyRevoked}
		return wire.Handle(request, func(header *wire.GetFounders) transport.Message { return server.HandleGetFounders(senderKey, header) })
	}
	sender := n.membership.FindSender(senderKey)
	if sender == nil && n.membership.IsKeyRevoked(senderKey) {
		return n.replication.HandOver.HandleRevokedRequest(senderKey, request)
	} else if sender == nil {
		return wire.StatusUnknownPeer.NewReply()
	}
	switch method {
	case wire.MethodEvict, wire.MethodReserveExit, wire.MethodExcludeLeases, wire.MethodConfirmSilence, wire.MethodGetMissedRemovals:
		return n.membership.HandleRequest(senderKey, request)
	case wire.MethodAnnounceStatements:
		return wire.Handle(request, func(header *wire.AnnounceStatements) transport.Message {
			return n.statements.HandleAnnounce(sender, header)
		})
	case wire.MethodWrite:
		return wire.Handle(request, func(header *wire.Write) transport.Message {
			return n.metering.Holder.MeterWrite(sender, header, len(request.Body), func() transport.Message {
				return n.membership.AddGroupRecords(n.replication.Writer.HandleWrite(sender, header, request.Body), senderKey, header.Key)
			})
		})
	case wire.MethodWriteBatch:
		return wire.Handle(request, func(header *wire.WriteBatch) transport.Message {
			return n.metering.Holder.MeterBatch(sender, header, func() transport.Message {
				return n.replication.Replica.HandleWriteBatch(sender, header, request.Body)
			})
		})
	case wire.MethodReadBatch:
		return wire.HandleWithTimeout(request, n.replication.Replica.HandleReadBatch)
	case wire.MethodProveCopies:
		return wire.Handle(request, func(header *wire.ProveCopies) transport.Message { return n.prune.HandleProveCopies(sender, header) })
	case wire.MethodWritePart:
		return wire.Handle(request, func(header *wire.WritePart) transport.Message {
			return n.replication.Relay.HandleWritePart(header, request)
		})
	case wire.MethodGatherPart:
		return wire.HandleWithTimeout(request, n.replication.Relay.HandleGatherPart)
	case wire.MethodRead:
		return wire.Handle(request, func(header *wire.Read) transport.Message {
			return n.membership.AddGroupRecords(n.replication.Replica.HandleRead(header, request.Timeout), senderKey, header.Key)
		})
	case wire.MethodCollectMisses:
		return wire.Handle(request, n.replication.Reader.HandleCollectMisses)
	case wire.MethodSignMiss:
		return wire.HandleWithTimeout(request, n.replication.Replica.HandleSignMiss)
	case wire.MethodReadFirstPart:
		return wire.HandleWithTimeout(request, n.replication.Replica.HandleReadFirstPart)
	case wire.MethodReadPart:
		return wire.HandleWithTimeout(request, n.replication.Replica.HandleReadPart)
	case wire.MethodDigestParts:
		return wire.HandleWithTimeout(request, n.replication.Replica.HandleDigestParts)
	case wire.MethodSummarize:
		return wire.Handle(request, func(header *wire.Summarize) transport.Message {
			return n.replication.Summaries.HandleSummarize(sender, header)
		})
	case wire.MethodVerifyCheckpoints:
		return wire.Handle(request, n.replication.Summaries.HandleVerifyCheckpoints)
	case wire.MethodListUncoveredKeys:
		return wire.Handle(request, n.snapshotter.HandleListUncoveredKeys)
	case wire.MethodList:
		return wire.Handle(request, n.replication.Summaries.HandleList)
	case wire.MethodFetch:
		return wire.Handle(request, func(header *wire.Fetch) transport.Message {
			return n.replication.Intake.HandleFetch(sender, class, header)
		})
	case wire.MethodFetchPart:
		return wire.Handle(request, func(header *wire.FetchPart) transport.Message {
			return n.replication.Stage.HandlePart(sender.Position(), header)
		})
	case wire.MethodReleaseBatch:
		return wire.Handle(request, func(id *wire.BatchID) transport.Message {
			return n.replication.Stage.HandleRelease(sender.Position(), *id)
		})
	case wire.MethodReadClock:
		return n.replication.Stage.HandleReadClock()
	case wire.MethodPush:
		return wire.Handle(request, func(offered *wire.EntryList) transport.Message {
			return n.metering.Holder.MeterPush(sender, *offered, func() transport.Message { return n.replication.Intake.HandlePush(sender, *offered) })
		})
	case wire.MethodFindCopies, wire.MethodReportSample, wire.MethodShareVerdict, wire.MethodAnnounceExcess, wire.MethodListExcesses:
		return n.metering.HandleRequest(request)
	case wire.MethodQueryProver:
		return wire.HandleList(request, func(queries []wire.QueryProver) (replies []transport.Message) {
			for _, query := range queries {
				if query.IsBlocked {
					n.replication.Replica.NoteBlockedPruner(sender, query.Range.First)
				}
				replies = append(replies, n.prune.HandleQueryProver(sender, &query))
			}
			return replies
		})
	case wire.MethodAwaitProver:
		return wire.Handle(request, func(header *wire.AwaitProver) transport.Message {
			if header.IsValid() {
				for _, cell := range header.Cells {
					n.replication.Replica.NoteBlockedPruner(sender, cell.Range.First)
				}
			}
			return n.prune.HandleAwaitProver(sender, header)
		})
	case wire.MethodChallenge:
		return wire.HandleList(request, func(items []wire.Challenge) []transport.Message { return n.prune.HandleChallenges(sender, items) })
	case wire.MethodAttest:
		return wire.Handle(request, n.signer.HandleAttest)
	case wire.MethodCountersign:
		return wire.Handle(request, n.signer.HandleCountersign)
	case wire.MethodHintRepair:
		return wire.Handle(request, n.replication.Summaries.HandleHintRepair)
	}
	return n.handleOperatorRequest(sender, request)
}
