package metering

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// copyReport sums the answers of the members that were asked for one record.
type copyReport struct {
	isStored    bool
	answerCount int
	// hasCompleteAnswer reports that a member which has fetched the record's range lacks it.
	hasCompleteAnswer bool
}

// askNearestHolders asks one member of each group, which needs at most one handshake for a record.
func (e *Entry) askNearestHolders(keys []record.Key) map[record.Key]copyReport {
	return e.findCopies(keys, queryTimeout, 1, func(key record.Key) []*identity.Member {
		if holder := e.config.FindNearestHolder(key); holder != nil {
			return []*identity.Member{holder}
		}
		return nil
	})
}

// askGroups asks every member of each group. Any write quorum of them includes a holder of a saved record.
func (e *Entry) askGroups(keys []record.Key) map[record.Key]copyReport {
	return e.findCopies(keys, requestTimeout, quorum.Write, e.config.ListGroup)
}

// findCopies asks the members from listHolders, until each key has a copy or requiredCount answers.
func (e *Entry) findCopies(
	keys []record.Key, timeout time.Duration, requiredCount int, listHolders func(record.Key) []*identity.Member,
) map[record.Key]copyReport {
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), record.Key.Compare))
	var holders []*identity.Member
	keysByHolder := map[*identity.Member]wire.KeyList{}
	for _, key := range keys {
		for _, holder := range listHolders(key) {
			if keysByHolder[holder] == nil {
				holders = append(holders, holder)
			}
			keysByHolder[holder] = append(keysByHolder[holder], key)
		}
	}
	if len(holders) == 0 {
		return nil
	}
	fanout, reports := e.config.Client.NewFanout(transport.ClassControl, timeout), map[record.Key]copyReport{}
	for _, holder := range holders {
		fanout.Send(holder, wire.Encode(wire.MethodFindCopies, new(keysByHolder[holder])))
	}
	for slices.ContainsFunc(keys, func(key record.Key) bool { return !reports[key].isStored && reports[key].answerCount < requiredCount }) {
		reply, ok := fanout.ReceiveUnlessStalled(timeout)
		if !ok {
			break
		}
		if sources, _ := rpc.Decode[[]wire.CopySource](reply); sources != nil && len(*sources) == len(keysByHolder[reply.Peer]) {
			for index, key := range keysByHolder[reply.Peer] {
				report, source := reports[key], (*sources)[index]
				reports[key] = copyReport{report.isStored || source.IsStored, report.answerCount + 1, report.hasCompleteAnswer || !source.IsIncomplete}
			}
		}
	}
	return reports
}
