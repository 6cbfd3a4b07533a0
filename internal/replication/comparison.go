package replication

import (
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// rangeComparer compares the node's whole range with its groups. That makes each member scan its index, so a periodic comparison
// is skipped if it would repeat an exhaustive one: the view is the same, and no member has stored a record or restarted since.
type rangeComparer struct {
	service *Service
	// standing and versions, unless nil, were read just before the latest comparison, which was exhaustive.
	standing *membership.Standing
	versions map[placement.Position]wire.StoreVersion
}

// compareRange returns true if every cell is complete.
func (c *rangeComparer) compareRange(isPeriodic bool) bool {
	s := c.service
	standing := s.Membership.GetStanding()
	var versions map[placement.Position]wire.StoreVersion
	if isPeriodic {
		versions = s.collectStoreVersions(standing)
	}
	if versions != nil && maps.Equal(versions, c.versions) && standing.View == c.standing.View && slices.Equal(standing.Complete, c.standing.Complete) {
		return true
	}
	partialCount := s.partialSyncCount.Load()
	isComplete := s.syncKeys(standing, standing.Complete)
	if c.standing, c.versions = nil, nil; isComplete && s.partialSyncCount.Load() == partialCount {
		c.standing, c.versions = standing, versions
	}
	return isComplete
}

// collectStoreVersions returns the version of each member of the node's groups, itself included, or nil if one does not reply.
func (s *Service) collectStoreVersions(standing *membership.Standing) map[placement.Position]wire.StoreVersion {
	versions := map[placement.Position]wire.StoreVersion{standing.Self.Position(): s.getStoreVersion()}
	var others []placement.Position
	for cell := range standing.Ring.SplitCells(standing.Complete) {
		for _, position := range cell.Group {
			if position != standing.Self.Position() && !slices.Contains(others, position) {
				others = append(others, position)
			}
		}
	}
	// A shorter timeout would make a distant member count as stalled.
	fanout := s.Client.NewFanout(transport.ClassControl, summaryTimeout)
	fanout.Quorum = len(others)
	for _, member := range standing.GetMembers(others) {
		fanout.Send(member, wire.MethodGetStoreVersion.NewRequest())
	}
	for range others {
		reply, _ := fanout.Receive(stragglerDelay)
		version, _ := rpc.Decode[wire.StoreVersion](reply)
		if version == nil {
			return nil
		}
		versions[reply.Peer.Position()] = *version
	}
	return versions
}

func (s *Service) getStoreVersion() wire.StoreVersion {
	return wire.StoreVersion{Epoch: s.storeEpoch, PutCount: s.Store.putCount.Load()}
}

// HandleGetStoreVersion answers wire.MethodGetStoreVersion. It never blocks.
func (s *Service) HandleGetStoreVersion() transport.Message {
	return wire.Encode(wire.StatusOK, new(s.getStoreVersion()))
}
