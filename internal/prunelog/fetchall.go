package prunelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/placement"
)

// ErrIncomplete reports that a leaver has handed over only a part of its log.
var ErrIncomplete = errors.New("the log was not handed over completely")

// finalMarkerFormat names an empty file, by position and incarnation, which shows that the mirror has all of a leaver's log.
// The expiry of the kept copies is then no loss.
const finalMarkerFormat = ".final-%s-%d"

// memberConcurrency is the number of members that FetchAll reads at a time.
const memberConcurrency = 32

// FetchAll asks at most maxEvictedCount evicted members, because each one that has stopped can cost evictedTimeout.
const (
	maxEvictedCount = 256
	evictedTimeout  = 10 * time.Second
)

// Census counts the nodes of a call of FetchAll.
type Census struct {
	// MemberCount is the present and the evicted members that have answered, and LeaverCount the others whose logs members keep.
	MemberCount, LeaverCount int
	// AbsentCount is the departed members whose logs no member keeps: they were evicted or deleted nothing, or the copies have expired or are lost.
	AbsentCount int
	// Outdated has the evicted or revoked nodes whose logs members keep from an earlier leave, and the revoked ones in the mirror. Their later deletions are only on their disks.
	Outdated []placement.Position
}

// checkMissingCount returns ErrDiscarded if a log lacks deletions that its node has counted.
func checkMissingCount(missingCount int64) error {
	if missingCount > 0 {
		return fmt.Errorf("%w: it lacks %d deletions that the node has counted", ErrDiscarded, missingCount)
	}
	return nil
}

// FetchAll is Fetch, through gateway, for every present member, for the recently evicted ones that answer, and for every leaver whose log a member keeps.
// It passes each error that concerns one node to reportFailure, one call at a time, and continues.
func (m *Mirror) FetchAll(ctx context.Context, gateway *client.Client, reportFailure func(error)) (Census, error) {
	members, err := gateway.ListMembers(ctx)
	if err != nil {
		return Census{}, err
	}
	var mutex sync.Mutex
	report := func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() == nil {
			reportFailure(err)
		}
	}
	copies, census := findCopies(ctx, gateway, members, report)
	isCurrent, markerPaths := map[placement.Position]bool{}, map[placement.Position]string{}
	for _, member := range members {
		position := member.Position
		if member.State == client.StateRevoked && copies[position] == nil && m.earlierPaths[position] != nil {
			census.Outdated = append(census.Outdated, position) // The revocation hides whether it had left, and handed a log over.
		}
		if isCurrent[position] = !isExcluded(member); member.State != client.StateDeparted || isExcluded(member) {
			continue
		}
		markerPaths[position] = filepath.Join(m.directory, fmt.Sprintf(finalMarkerFormat, position, member.Incarnation))
		if _, err := os.Stat(markerPaths[position]); err != nil && copies[position] == nil && m.earlierPaths[position] != nil {
			report(fmt.Errorf("node %s: %w: it has left since the last fetch, and no member that answered keeps its log", position, ErrDiscarded))
		}
	}
	var group errgroup.Group
	group.SetLimit(memberConcurrency)
	for pruner, addresses := range copies {
		group.Go(func() error {
			remote := &networkLog{gateway: gateway, copies: addresses, earlierPaths: m.earlierPaths[pruner], mayBeOutdated: !isCurrent[pruner] && addresses[len(addresses)-1].Kept != nil}
			err := m.Fetch(ctx, pruner, remote)
			if remote.missingErr != nil {
				err = errors.Join(err, fmt.Errorf("node %s: %w", pruner, remote.missingErr))
			}
			if path := markerPaths[pruner]; err == nil && path != "" {
				err = os.WriteFile(path, nil, 0o644)
			}
			if err != nil {
				for _, address := range addresses {
					if address.Member != pruner {
						err = fmt.Errorf("%w; a copy came from %.12s, which has it from %.12s", err, address.Member, address.Kept.Sender)
					}
				}
				report(err)
			}
			return ctx.Err()
		})
	}
	return census, cmp.Or(group.Wait(), ctx.Err())
}

// isExcluded reports whether member was evicted or revoked, and so handed over no log when it departed.
func isExcluded(member client.Member) bool {
	return member.State == client.StateRevoked || member.EvictedSecondsAgo != nil
}

// selectRecentlyEvicted returns the maxEvictedCount members that were evicted last. One may still run, with a failed disk or too little space to return.
func selectRecentlyEvicted(members []client.Member) map[placement.Position]bool {
	evicted := slices.DeleteFunc(slices.Clone(members), func(member client.Member) bool { return member.EvictedSecondsAgo == nil })
	slices.SortFunc(evicted, func(a, b client.Member) int { return cmp.Compare(*a.EvictedSecondsAgo, *b.EvictedSecondsAgo) })
	selected := map[placement.Position]bool{}
	for _, member := range evicted[:min(len(evicted), maxEvictedCount)] {
		selected[member.Position] = true
	}
	return selected
}

// findCopies asks each present or recently evicted member which logs it has, and returns their addresses by pruner.
func findCopies(ctx context.Context, gateway *client.Client, members []client.Member, report func(error)) (map[placement.Position][]client.PruneLogAddress, Census) {
	isPresent := func(member client.Member) bool {
		return member.State != client.StateDeparted && member.State != client.StateRevoked
	}
	keptLogs, hasAnswered := make([][]client.KeptLog, len(members)), make([]bool, len(members))
	isRecentlyEvicted := selectRecentlyEvicted(members)
	var group errgroup.Group
	group.SetLimit(memberConcurrency)
	for index, member := range members {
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
			keptLogs[index], hasAnswered[index] = listing.Kept, err == nil
			if !isPresent(member) && err != nil {
				return nil
			}
			if err = cmp.Or(err, checkMissingCount(listing.MissingCount)); err != nil {
				report(fmt.Errorf("node %s: %w", member.Position, err))
			}
			return nil
		})
	}
	_ = group.Wait() // The tasks return no error.

	copies, census := map[placement.Position][]client.PruneLogAddress{}, Census{}
	for index, member := range members {
		for _, kept := range keptLogs[index] {
			copies[kept.Pruner] = append(copies[kept.Pruner], client.PruneLogAddress{Member: member.Position, Kept: &kept})
		}
	}
	for index, member := range members {
		switch position := member.Position; {
		case hasAnswered[index]:
			copies[position] = append(copies[position], client.PruneLogAddress{Member: position})
			census.MemberCount++
		case isPresent(member): // A copy from an earlier leave would look like a shortened log.
			delete(copies, position)
		case copies[position] == nil:
			census.AbsentCount++
		case isExcluded(member):
			census.Outdated = append(census.Outdated, position)
		}
	}
	census.LeaverCount = len(copies) - census.MemberCount - len(census.Outdated)
	return copies, census
}
