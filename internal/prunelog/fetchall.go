package prunelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/placement"
)

// ErrIncomplete reports that a leaver has handed over only a part of its log.
var ErrIncomplete = errors.New("the log was not handed over completely")

// memberConcurrency is the number of members that FetchAll reads at a time.
const memberConcurrency = 32

// Census counts the nodes of a call of FetchAll.
type Census struct {
	// MemberCount is the present members, and LeaverCount the others whose logs members keep.
	MemberCount, LeaverCount int
	// AbsentCount is the departed members whose logs no member keeps: they were evicted, or deleted nothing.
	AbsentCount int
}

// networkLog is one pruner's log, put together from its own files and from the copies that other members keep.
type networkLog struct {
	gateway *client.Client
	// copies has the pruner's own log last, if the pruner is a present member.
	copies        []client.PruneLogAddress
	addressByName map[string]client.PruneLogAddress
	// missingErr is set by ListPruneLogFiles if the copies of a leaver's log together lack a part of it.
	missingErr error
}

// checkComplete returns an error that wraps ErrIncomplete unless served, by name, has every byte of expected.
func checkComplete(served map[string]client.PruneLogFile, expected []client.PruneLogFile) error {
	for _, file := range expected {
		if size := served[file.Name].Size; size < file.Size {
			return fmt.Errorf("%w: the members keep %d of the %d bytes of %q; the rest is only on the disk of the node", ErrIncomplete, size, file.Size, file.Name)
		}
	}
	return nil
}

// ListPruneLogFiles returns the pruner's own version of each file, or else the longest.
func (l *networkLog) ListPruneLogFiles(ctx context.Context) ([]client.PruneLogFile, error) {
	files := map[string]client.PruneLogFile{}
	l.addressByName = map[string]client.PruneLogAddress{}
	var expected []client.PruneLogFile
	for _, address := range l.copies {
		listing, err := l.gateway.ListMemberPruneLog(ctx, address)
		if err != nil {
			return nil, err
		}
		if expected = append(expected, listing.ExpectedFiles...); address.Kept == nil {
			expected = nil // The pruner is a member again, and the files of its leave may have expired.
		}
		for _, file := range listing.Files {
			if address.Kept == nil || file.Size > files[file.Name].Size {
				files[file.Name], l.addressByName[file.Name] = file, address
			}
		}
	}
	l.missingErr = checkComplete(files, expected)
	return slices.SortedFunc(maps.Values(files), func(a, b client.PruneLogFile) int { return cmp.Compare(a.Name, b.Name) }), nil
}

func (l *networkLog) DownloadPruneLogFile(ctx context.Context, name string, destination io.Writer) error {
	return l.gateway.DownloadMemberPruneLogFile(ctx, l.addressByName[name], name, destination)
}

// FetchAll is Fetch, through gateway, for every present member and for every leaver whose log a member keeps.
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
	var group errgroup.Group
	group.SetLimit(memberConcurrency)
	for pruner, addresses := range copies {
		group.Go(func() error {
			remote := &networkLog{gateway: gateway, copies: addresses}
			err := m.Fetch(ctx, pruner, remote)
			if remote.missingErr != nil {
				err = errors.Join(err, fmt.Errorf("node %s: %w", pruner, remote.missingErr))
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

// findCopies asks each present member which logs it has, and returns their addresses by pruner.
func findCopies(ctx context.Context, gateway *client.Client, members []client.Member, report func(error)) (map[placement.Position][]client.PruneLogAddress, Census) {
	isPresent := func(member client.Member) bool {
		return member.State != client.StateDeparted && member.State != client.StateRevoked
	}
	keptLogs, hasAnswered := make([][]client.KeptLog, len(members)), make([]bool, len(members))
	var group errgroup.Group
	group.SetLimit(memberConcurrency)
	for index, member := range members {
		if !isPresent(member) {
			continue
		}
		group.Go(func() error {
			listing, err := gateway.ListMemberPruneLog(ctx, client.PruneLogAddress{Member: member.Position})
			if keptLogs[index], hasAnswered[index] = listing.Kept, err == nil; listing.MissingCount > 0 {
				err = fmt.Errorf("%w: it lacks %d deletions that the node has counted", ErrDiscarded, listing.MissingCount)
			}
			if err != nil {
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
		}
	}
	census.LeaverCount = len(copies) - census.MemberCount
	return copies, census
}
