package logaudit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// ErrIncomplete reports that a leaver has handed over only a part of its log.
var ErrIncomplete = errors.New("the log was not handed over completely")

// ErrNoManifest reports that the kept copies of a log cannot show where it ends.
var ErrNoManifest = errors.New("the log was handed over by an earlier version, without a manifest, so its copies may be incomplete; " +
	"verify the prune-log directory on the disk of the node")

var errNoLastLeave = fmt.Errorf("%w: the node has left, and no member that answered keeps the log of its last leave", ErrDiscarded)

const (
	// memberConcurrency is the number of members that FetchAll asks at a time. A stalled one takes a slot for 25 s.
	memberConcurrency = 256
	// downloadConcurrency of them send a file at a time, which a gateway relays without refusals.
	downloadConcurrency = 32
)

// maxListingRoundCount ends the requests of FetchAll if the gateway's table grows during each round of them.
const maxListingRoundCount = 8

// evictedTimeout is the time that an evicted member has to answer.
const evictedTimeout = 10 * time.Second

// Census counts the nodes of a call of FetchAll.
type Census struct {
	// MemberCount is the present and the evicted members that have answered, and LeaverCount the others whose logs members keep.
	MemberCount, LeaverCount int
	// NotaryCount is the notaries that attest now, and whose logs the mirror has.
	NotaryCount int
	// AbsentCount is the departed members whose logs no member keeps: they were evicted or handed over none, or the copies have expired or are lost.
	AbsentCount int
	// Outdated has the nodes that were evicted, revoked or dropped by a recovery and did not answer, and whose logs are in the mirror or are kept from an earlier leave.
	// Their later deletions are only on their disks.
	Outdated []placement.Position
	// Unconfirmed has the nodes that were not asked, because the gateway lacks them and too few members have their evictions.
	Unconfirmed []placement.Position
}

// checkMissingCount returns ErrDiscarded if the log of the node at position lacks more of the deletions that it has counted than the auditor has accepted.
func (m *Mirror) checkMissingCount(position placement.Position, missingCount int64) error {
	if missingCount > m.AcceptedLosses[position].MissingCount {
		return fmt.Errorf("%w: it lacks %d deletions that the node has counted%s", ErrDiscarded, missingCount, prunelog.DescribeCountAcceptance(position, missingCount))
	}
	m.addResult(FetchResult{AcceptedLossCount: max(0, missingCount)})
	return nil
}

// CheckNodeLog returns an error if the node at position reports that it cannot read its log, or that the log lacks deletions.
// The list of files that Fetch uses shows neither.
func (m *Mirror) CheckNodeLog(ctx context.Context, gateway *client.Client, position placement.Position) error {
	listing, err := gateway.ListMemberPruneLog(ctx, client.PruneLogAddress{Member: position})
	if err = cmp.Or(err, m.checkMissingCount(position, listing.MissingCount)); err != nil {
		return fmt.Errorf("node %s: %w", position, err)
	}
	return nil
}

// FetchAll is Fetch, through gateway, for every present member, for the recently evicted ones that answer, and for every leaver whose log a member keeps.
// It passes each error that concerns one node to reportFailure, one call at a time, and continues.
func (m *Mirror) FetchAll(ctx context.Context, gateway *client.Client, reportFailure func(error)) (Census, error) {
	var mutex sync.Mutex
	report := func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() == nil {
			reportFailure(err)
		}
	}
	members, err := collectListings(ctx, gateway, nil, report)
	if err != nil {
		return Census{}, err
	}
	if err := m.saveRunningNotaries(nil); err != nil { // Until the fetch ends, the network logs are ahead of the prune logs.
		return Census{}, err
	}
	m.fetchKeptNetworkLogs(ctx, gateway, members, report)
	members, notaries, err := m.synchronizeNetworkLogs(ctx, gateway, members, report)
	if err != nil {
		return Census{}, err
	}
	copies, census := findCopies(members, report)
	census.Unconfirmed = checkUnknownMembers(members, report)
	census.NotaryCount = len(notaries)
	readObservations := sync.OnceValue(func() memberObservations {
		observations, err := m.readObservations()
		if err != nil {
			report(err)
		}
		return observations
	})
	listed, positions := map[placement.Position]*client.Member{}, slices.AppendSeq(slices.Collect(maps.Keys(copies)), maps.Keys(m.earlierPaths))
	positions = slices.AppendSeq(positions, maps.Keys(m.markers))
	for index := range members {
		listed[members[index].Position] = &members[index].Member
		if err := m.checkMissingCount(members[index].Position, members[index].listing.MissingCount); err != nil {
			report(fmt.Errorf("node %s: %w", members[index].Position, err))
		}
	}
	slices.SortFunc(positions, placement.Position.Compare)
	generation := findGeneration(members)
	var retired, unfetched []placement.Position // protected by mutex
	var group errgroup.Group
	group.SetLimit(memberConcurrency)
	for _, position := range slices.Compact(positions) {
		earlier := m.getMarker(position)
		if listed[position] == nil && earlier.kind != markerPending && readObservations().hasReturned(position) {
			earlier.kind = markerPending // The marker is of an earlier departure.
		}
		node := newAuditedNode(listed[position], earlier, copies[position])
		switch {
		case node.hasOwnCopy():
		case node.marker.kind == markerExcluded:
			census.Outdated = append(census.Outdated, position)
		case len(node.copies) > 0:
			census.LeaverCount++
		}
		group.Go(func() error {
			remote := &assembledLog{gateway: gateway, mirror: m, node: node, maxIncarnation: math.MaxUint64}
			next, err := m.fetchNode(ctx, remote)
			if errors.Is(err, errNoLastLeave) && !node.isListed && isExcludedByLogs(readObservations().latest[position], earlier, generation) {
				remote.node.hasLeft, remote.node.marker.kind = false, markerExcluded
				next, err = m.fetchNode(ctx, &assembledLog{gateway: gateway, mirror: m, node: remote.node, maxIncarnation: math.MaxUint64})
				mutex.Lock()
				retired = append(retired, position)
				mutex.Unlock()
			}
			if err != nil {
				report(node.describeFailure(err))
			}
			if node.isListed && isPresent(*listed[position]) && (!node.hasOwnCopy() || isUnanswered(err)) {
				mutex.Lock()
				unfetched = append(unfetched, position)
				mutex.Unlock()
			}
			if err := m.saveMarker(next); err != nil {
				report(err)
			}
			return ctx.Err()
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return census, err
	}
	census.Outdated = slices.SortedFunc(slices.Values(append(census.Outdated, retired...)), placement.Position.Compare)
	if err := m.saveUnfetched(unfetched); err != nil {
		return census, err
	}
	return census, m.saveRunningNotaries(notaries)
}

// saveUnfetched replaces prunelog.UnfetchedFile, or removes it if positions is empty.
func (m *Mirror) saveUnfetched(positions []placement.Position) error {
	path := filepath.Join(m.directory, prunelog.UnfetchedFile)
	if len(positions) == 0 {
		return os.RemoveAll(path)
	}
	var content []byte
	for _, position := range slices.SortedFunc(slices.Values(positions), placement.Position.Compare) {
		content = fmt.Appendln(content, position)
	}
	return renameio.WriteFile(path, content, 0o644)
}

// findGeneration returns the lowest generation of the present ones of members, or 0.
func findGeneration(members []*listedMember) identity.Generation {
	var incarnations []uint64
	for _, member := range members {
		if isPresent(member.Member) {
			incarnations = append(incarnations, member.Incarnation)
		}
	}
	if len(incarnations) == 0 {
		return 0
	}
	return identity.ExtractGeneration(slices.Min(incarnations))
}

// isExcludedByLogs reports whether an unlisted node with the marker earlier has departed without a leave, in a network of generation.
// A recovery drops the records of the silent members, so no notary records their evictions.
func isExcludedByLogs(latest networklog.Observation, earlier marker, generation identity.Generation) bool {
	return latest.IsEviction || latest.IsLastCounted() && identity.ExtractGeneration(earlier.incarnation) < generation
}

// auditedNode is a node whose log is in the mirror or on a member.
type auditedNode struct {
	// marker is the node's state before its log is fetched.
	marker marker
	// isListed is set if the gateway has the node's record, and hasLeft if a final copy of its log must exist or have existed.
	isListed, hasLeft bool
	// copies has the node's own log last, if the node has answered.
	copies []client.PruneLogAddress
}

// newAuditedNode combines the gateway's record of a node, or nil, with the mirror's marker. A node without a record has departed,
// and counts as a leaver unless an earlier fetch saw its eviction or revocation, or FetchAll finds that in the network logs.
func newAuditedNode(member *client.Member, earlier marker, copies []client.PruneLogAddress) auditedNode {
	if member == nil {
		return auditedNode{marker: earlier, hasLeft: earlier.kind != markerExcluded, copies: copies}
	}
	node := auditedNode{marker: marker{markerPending, member.Position, member.Incarnation}, isListed: true, copies: copies}
	if isExcluded(*member) {
		node.marker.kind = markerExcluded
	} else if node.hasLeft = member.State == client.StateDeparted; node.hasLeft && earlier.kind == markerFinal && earlier.incarnation == member.Incarnation {
		node.marker = earlier
	}
	return node
}

func (n auditedNode) hasOwnCopy() bool {
	return len(n.copies) > 0 && n.copies[len(n.copies)-1].Kept == nil
}

// describeFailure adds the node and the origins of its copies to err.
func (n auditedNode) describeFailure(err error) error {
	err = fmt.Errorf("node %s: %w", n.marker.position, err)
	if !n.isListed && n.hasLeft {
		err = fmt.Errorf("%w; the gateway no longer lists the node, which may have been evicted instead, but no network log records that", err)
	}
	for _, address := range n.copies {
		if address.Kept != nil {
			err = fmt.Errorf("%w; a copy came from %.12s, which has it from %.12s", err, address.Member, address.Kept.Sender)
		}
	}
	return err
}

// fetchNode fetches the copies of remote, and returns the next marker of its node.
func (m *Mirror) fetchNode(ctx context.Context, remote *assembledLog) (next marker, err error) {
	node := remote.node
	next = node.marker
	if node.isListed {
		remote.maxIncarnation = next.incarnation
	}
	if len(node.copies) > 0 {
		err = m.fetchFiles(ctx, next.position, remote)
		err = errors.Join(err, remote.listErr, remote.checkVersions(ctx))
	}
	if remote.isListed && !node.hasOwnCopy() && !remote.lastLeave.hasIncarnation {
		if next.kind == markerFinal { // An earlier version accepted such copies.
			next.kind = markerPending
		}
		return next, errors.Join(err, ErrNoManifest)
	}
	switch {
	case !node.hasLeft:
	case remote.hasLastLeave():
		if next.incarnation = max(next.incarnation, remote.lastLeave.incarnation); err == nil {
			next.kind = markerFinal
		} else if next.incarnation > node.marker.incarnation {
			next.kind = markerPending
		}
	case remote.hasUnlistedCopy: // err has that failure, and the copy may be the last one.
	case next.kind != markerFinal:
		err = errors.Join(err, errNoLastLeave)
	}
	return next, err
}

// isExcluded reports whether member was evicted or revoked, and so handed over no log when it departed.
func isExcluded(member client.Member) bool {
	return member.State == client.StateRevoked || member.EvictedSecondsAgo != nil
}

// selectRecentlyEvicted returns the members that were evicted within prunelog.MinRetention, which exceeds the time between two audits,
// and at least the last prunelog.MaxEvictedCount. One may still run, with a failed disk or too little space to return.
func selectRecentlyEvicted(members []client.Member) map[placement.Position]bool {
	evicted := slices.DeleteFunc(slices.Clone(members), func(member client.Member) bool { return member.EvictedSecondsAgo == nil })
	slices.SortFunc(evicted, func(a, b client.Member) int { return cmp.Compare(*a.EvictedSecondsAgo, *b.EvictedSecondsAgo) })
	selected := map[placement.Position]bool{}
	for index, member := range evicted {
		selected[member.Position] = index < prunelog.MaxEvictedCount || *member.EvictedSecondsAgo < int64(prunelog.MinRetention.Seconds())
	}
	return selected
}

// isUnanswered reports whether err is a timeout, or the gateway's report that it got no reply from a member.
func isUnanswered(err error) bool {
	statusErr, hasStatus := errors.AsType[*client.StatusError](err)
	return errors.Is(err, context.DeadlineExceeded) || hasStatus && statusErr.StatusCode == http.StatusServiceUnavailable
}

func isPresent(member client.Member) bool {
	return member.State != client.StateDeparted && member.State != client.StateRevoked
}

// listedMember is the gateway's record of a node, with the listing of its own log if it has answered.
type listedMember struct {
	client.Member
	listing client.PruneLogListing
	// isLate is set if the gateway's first list lacked this incarnation.
	hasAnswered, isLate bool
}

// coversIncarnation reports whether the audit needs no further request to a node that is present in incarnation. The receiver is nil for an unlisted node.
func (l *listedMember) coversIncarnation(incarnation uint64) bool {
	return l != nil && (isPresent(l.Member) || l.Incarnation >= incarnation)
}

// collectListings returns the gateway's members with their listings, in ascending order of position.
// A listing can add members to the gateway's table, so it repeats until the table has no new one. It continues from earlier, a previous result.
func collectListings(ctx context.Context, gateway *client.Client, earlier []*listedMember, report func(error)) ([]*listedMember, error) {
	listed := map[placement.Position]*listedMember{}
	for _, member := range earlier {
		listed[member.Position] = member
	}
	for round := 0; ; round++ {
		table, err := gateway.ListMembers(ctx)
		if err != nil {
			return nil, err
		}
		added := slices.DeleteFunc(table, func(member client.Member) bool { return listed[member.Position].coversIncarnation(member.Incarnation) })
		added = append(added, listConfirmedEvictions(listed, added)...)
		if len(added) == 0 {
			break
		} else if round == maxListingRoundCount {
			report(fmt.Errorf("the gateway lists %d further nodes after %d rounds of requests; repeat the command", len(added), round))
			break
		}
		for _, member := range requestListings(ctx, gateway, added, report) {
			listed[member.Position], member.isLate = member, round > 0 || earlier != nil
		}
	}
	return slices.SortedFunc(maps.Values(listed), func(a, b *listedMember) int { return a.Position.Compare(b.Position) }), nil
}

// listConfirmedEvictions returns the nodes that listed and added lack, and that quorum.Intersecting listings name as evicted.
func listConfirmedEvictions(listed map[placement.Position]*listedMember, added []client.Member) (evicted []client.Member) {
	isAdded, listingCounts := map[placement.Position]bool{}, map[client.MemberID]int{}
	for _, member := range added {
		isAdded[member.Position] = true
	}
	for _, member := range listed {
		isCounted := map[client.MemberID]bool{}
		for _, id := range member.listing.UnknownMembers {
			if !id.IsEvicted || isCounted[id] || isAdded[id.Position] || listed[id.Position].coversIncarnation(id.Incarnation) {
				continue
			}
			isCounted[id] = true
			if listingCounts[id]++; listingCounts[id] == quorum.Intersecting {
				isAdded[id.Position] = true
				evicted = append(evicted, client.Member{Position: id.Position, State: client.StateDeparted, Incarnation: id.Incarnation, EvictedSecondsAgo: new(int64)})
			}
		}
	}
	return evicted
}

// checkUnknownMembers reports each node that a listing names and members lacks. It instead returns the evicted ones that fewer than
// quorum.Intersecting listings name: such an eviction may be false, or the others forgot it under an earlier version.
func checkUnknownMembers(members []*listedMember, report func(error)) (unconfirmed []placement.Position) {
	listed := map[placement.Position]*listedMember{}
	for _, member := range members {
		listed[member.Position] = member
	}
	isReported, listingCounts := map[placement.Position]bool{}, map[placement.Position]int{}
	for _, member := range members {
		for _, id := range member.listing.UnknownMembers {
			if !listed[id.Position].coversIncarnation(id.Incarnation) && !isReported[id.Position] {
				if listingCounts[id.Position]++; id.IsEvicted && listingCounts[id.Position] < quorum.Intersecting {
					continue
				}
				isReported[id.Position] = true
				delete(listingCounts, id.Position)
				report(fmt.Errorf("node %s: the gateway does not list it, but %.12s does; repeat the command once the gateway has caught up, or use another gateway", id.Position, member.Position))
			}
		}
	}
	return slices.SortedFunc(maps.Keys(listingCounts), placement.Position.Compare)
}

// requestListings asks each of members that is present or recently evicted which logs it has.
func requestListings(ctx context.Context, gateway *client.Client, members []client.Member, report func(error)) []*listedMember {
	listed, isRecentlyEvicted := make([]*listedMember, len(members)), selectRecentlyEvicted(members)
	var group errgroup.Group
	group.SetLimit(memberConcurrency)
	for index, member := range members {
		listed[index] = &listedMember{Member: member}
		if !isPresent(member) && !isRecentlyEvicted[member.Position] {
			continue
		}
		group.Go(func() error {
			ctx, cancel := ctx, func() {}
			if !isPresent(member) {
				ctx, cancel = context.WithTimeout(ctx, evictedTimeout)
			}
			defer cancel()
			listing, err := gateway.ListMemberPruneLog(ctx, client.PruneLogAddress{Member: member.Position})
			listed[index].listing, listed[index].hasAnswered = listing, err == nil
			if !isPresent(member) && isUnanswered(err) {
				return nil
			}
			if err != nil {
				report(fmt.Errorf("node %s: %w", member.Position, err))
			}
			return nil
		})
	}
	_ = group.Wait() // The tasks return no error.
	return listed
}

// findCopies returns the addresses of the logs that members have, by pruner. A present member that did not answer has an entry without addresses.
func findCopies(members []*listedMember, report func(error)) (map[placement.Position][]client.PruneLogAddress, Census) {
	copies, census := map[placement.Position][]client.PruneLogAddress{}, Census{}
	for _, member := range members {
		for _, kept := range member.listing.Kept {
			copies[kept.Pruner] = append(copies[kept.Pruner], client.PruneLogAddress{Member: member.Position, Kept: &kept})
		}
	}
	for _, member := range members {
		switch position := member.Position; {
		case member.hasAnswered:
			copies[position] = append(copies[position], client.PruneLogAddress{Member: position})
			census.MemberCount++
		case isPresent(member.Member): // A copy from an earlier leave would look like a shortened log.
			copies[position] = nil
		case copies[position] != nil:
		case member.isLate && !isExcluded(member.Member):
			report(fmt.Errorf("node %s: it may have left after its keepers were asked; repeat the command", position))
		default:
			census.AbsentCount++
		}
	}
	return copies, census
}
