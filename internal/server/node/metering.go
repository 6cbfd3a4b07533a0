package node

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/metering"
)

func (n *Node) newMetering(fs vfs.FS) *metering.Service {
	return metering.New(metering.Config{
		Runtime: n.runtime, FS: fs, Account: n.account, Client: n.client, Logger: n.config.Logger, Network: n.config.Network,
		Key: n.config.Key, Certificate: n.config.Certificate, ListSummaries: n.membership.ListSummaries, FindMember: n.membership.FindMember,
		GetView:           func() metering.View { return n.membership.GetLocalState().View },
		FindNearestHolder: func(key record.Key) *identity.Member { return n.replication.Reader.FindNearestHolder(key) },
		ListGroup: func(key record.Key) []*identity.Member {
			view := n.membership.GetLocalState().View
			return view.GetMembers(view.Ring.FindGroup(key))
		},
		IsComplete: func(key record.Key) bool {
			keys := record.Span(key)
			return n.membership.GetLocalState().MayVoteAbsent(n.runtime.Now(), keys) && !n.replication.Comparisons.ListShortKeys().Overlaps(keys)
		},
		FindStoredSize: func(key record.Key) (size int, isStored bool) {
			if entries := n.store.AppendEntries(nil, record.Span(key), 1); len(entries) > 0 {
				return int(entries[0].Size), true
			}
			return 0, false
		},
	})
}
