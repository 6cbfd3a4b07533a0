package logaudit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// notaryConcurrency is the number of notaries that FetchAll reads at a time.
const notaryConcurrency = 3

// laggingNotaryDelay times the number of rounds so far is the wait for a departure to reach the notaries.
const laggingNotaryDelay = 250 * time.Millisecond

// fetchNetworkLogs copies the network logs of the notaries among members, and returns the notaries that attest now and whose logs it has copied.
// It must precede the fetch of the prune logs, which then have every recorded head.
func (m *Mirror) fetchNetworkLogs(
	ctx context.Context, gateway *client.Client, members []*listedMember,
) (running []identity.PublicKey, failures []error) {
	notaries := slices.DeleteFunc(slices.Clone(members), func(member *listedMember) bool { return len(member.listOwnNetworkLogs()) == 0 })
	// The first listings made the members report their heads, so only a second one has them all. The notaries are
	// listed together, or one could witness a checkpoint that follows the listing of another.
	failures = make([]error, len(notaries))
	var listers sync.WaitGroup
	for index, notary := range notaries {
		listers.Go(func() {
			listing, err := gateway.ListMemberPruneLog(ctx, client.PruneLogAddress{Member: notary.Position})
			notary.listing.NetworkLogs, notary.listing.IsNotaryStopped, failures[index] = listing.NetworkLogs, listing.IsNotaryStopped, err
			if err == nil {
				notary.listing.UnknownMembers = listing.UnknownMembers
			}
		})
	}
	listers.Wait()
	var group errgroup.Group
	group.SetLimit(notaryConcurrency)
	for index, notary := range notaries {
		group.Go(func() error {
			failureCount := 0
			for _, file := range slices.Backward(notary.listOwnNetworkLogs()) {
				if err := m.fetchNetworkLog(ctx, gateway, notary.Position, file); err != nil {
					failures[index], failureCount = errors.Join(failures[index], fmt.Errorf("%s: %w", file.Name, err)), failureCount+1
				}
				if failureCount == maxDownloadFailureCount {
					break
				}
			}
			return nil
		})
	}
	_ = group.Wait() // The tasks return no error.
	for index, notary := range notaries {
		if failures[index] != nil {
			failures[index] = fmt.Errorf("notary %s: %w", notary.Position, failures[index])
		} else if isPresent(notary.Member) && !notary.listing.IsNotaryStopped && len(notary.listOwnNetworkLogs()) > 0 {
			running = append(running, notary.PublicKey)
		}
	}
	return running, slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

// listOwnNetworkLogs returns the listed network logs of which l is the notary, oldest first. It chooses the names, so only well-formed ones become paths.
// A listing ends with kept copies, which after a rejoin can be of the node's own logs. The node serves the first file of each name.
func (l *listedMember) listOwnNetworkLogs() []client.PruneLogFile {
	files := slices.DeleteFunc(slices.Clone(l.listing.NetworkLogs), func(file client.PruneLogFile) bool {
		id, isValid := networklog.ParseFileName(file.Name)
		return !isValid || id.Notary != l.PublicKey
	})
	slices.SortStableFunc(files, func(a, b client.PruneLogFile) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(files, func(a, b client.PruneLogFile) bool { return a.Name == b.Name })
}

// saveRunningNotaries replaces prunelog.FetchTimeFile and prunelog.RunningNotariesFile.
func (m *Mirror) saveRunningNotaries(keys []identity.PublicKey) error {
	if err := renameio.WriteFile(filepath.Join(m.directory, prunelog.FetchTimeFile), fmt.Appendln(nil, time.Now().Unix()), 0o644); err != nil {
		return err
	}
	var content []byte
	for _, key := range keys {
		content = fmt.Appendln(content, key)
	}
	return renameio.WriteFile(filepath.Join(m.directory, prunelog.RunningNotariesFile), content, 0o644)
}

// listLaggingDepartures returns the evicted or revoked nodes among members that have not answered, and that are present at the end of the
// mirror's latest log of one of notaries. A verification would require their logs.
func (m *Mirror) listLaggingDepartures(members []*listedMember, notaries []identity.PublicKey) (lagging []placement.Position, _ error) {
	isSilent := map[placement.Position]bool{}
	for _, member := range members {
		if isExcluded(member.Member) && !member.hasAnswered {
			isSilent[member.Position] = true
		}
	}
	for _, member := range members {
		files := member.listOwnNetworkLogs()
		if len(isSilent) == 0 || len(files) == 0 || !slices.Contains(notaries, member.PublicKey) {
			continue
		}
		content, err := os.ReadFile(filepath.Join(m.directory, files[len(files)-1].Name))
		if err != nil {
			return nil, err
		}
		for position, state := range maps.Collect(networklog.WalkStates(content)) {
			if isSilent[position] && state != networklog.StateAbsent {
				lagging = append(lagging, position)
			}
		}
	}
	slices.SortFunc(lagging, placement.Position.Compare)
	return slices.Compact(lagging), nil
}

// synchronizeNetworkLogs fetches the notaries' logs, and then lists the members that have joined or returned since earlier.
// It repeats that while the logs lack a departure that the gateway has. It returns the members and the running notaries.
func (m *Mirror) synchronizeNetworkLogs(
	ctx context.Context, gateway *client.Client, earlier []*listedMember, report func(error),
) (members []*listedMember, notaries []identity.PublicKey, err error) {
	for round := 1; ; round++ {
		notaries, failures := m.fetchNetworkLogs(ctx, gateway, earlier)
		if members = earlier; len(notaries)+len(failures) > 0 {
			if members, err = collectListings(ctx, gateway, earlier, report); err != nil {
				return nil, nil, err
			}
		}
		lagging, err := m.listLaggingDepartures(members, notaries)
		if err == nil && len(failures) == 0 && len(lagging) > 0 && round < maxListingRoundCount {
			select {
			case <-time.After(time.Duration(round) * laggingNotaryDelay):
			case <-ctx.Done():
			}
			earlier = members
			continue
		}
		for _, failure := range failures {
			report(failure)
		}
		for _, position := range lagging {
			report(fmt.Errorf("node %s: it was evicted or revoked, but a notary still has it as a member; repeat the command", position))
		}
		return members, notaries, err
	}
}

// memberObservations has the last observation of each member in the mirror's network logs, when it was opened and now.
type memberObservations struct {
	earlier, latest map[placement.Position]networklog.Observation
}

// hasReturned reports whether the member at position has been joining or active since its last observation of an earlier fetch.
func (o memberObservations) hasReturned(position placement.Position) bool {
	earlier, wasObserved := o.earlier[position]
	return wasObserved && !earlier.Date.IsZero() && o.latest[position].CountedAt.After(earlier.Date)
}

func (m *Mirror) readObservations() (memberObservations, error) {
	entries, err := os.ReadDir(m.directory)
	if err != nil {
		return memberObservations{}, err
	}
	observations := memberObservations{map[placement.Position]networklog.Observation{}, map[placement.Position]networklog.Observation{}}
	for _, entry := range entries {
		if _, isValid := networklog.ParseFileName(entry.Name()); !isValid {
			continue
		}
		content, err := os.ReadFile(filepath.Join(m.directory, entry.Name()))
		if err != nil {
			return memberObservations{}, err
		}
		networklog.MergeObservations(observations.earlier, content[:min(int64(len(content)), m.earlierNetworkLogSizes[entry.Name()])])
		networklog.MergeObservations(observations.latest, content)
	}
	return observations, nil
}

// fetchNetworkLog downloads the bytes of listed that the mirror lacks. If they do not continue its copy, it keeps that,
// saves the other version beside it, and returns ErrRewritten.
func (m *Mirror) fetchNetworkLog(ctx context.Context, gateway *client.Client, notary placement.Position, listed client.PruneLogFile) error {
	path := filepath.Join(m.directory, listed.Name)
	if info, err := os.Stat(path); err == nil && info.Size() == listed.Size {
		m.addResult(FetchResult{UnchangedCount: 1})
		return nil
	}
	local, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	local, _ = networklog.TrimUnsigned(local) // A damaged copy is replaced.
	// extendCopy returns prefix with the rest of the listed bytes, and the signed part of that.
	extendCopy := func(prefix []byte) (content, signed []byte, err error) {
		download := limitedBuffer{content: slices.Clip(prefix), maxSize: networklog.MaxFileSize}
		if err := gateway.DownloadNetworkLog(ctx, notary, listed.Name, int64(len(prefix)), &download); err != nil {
			return nil, nil, err
		}
		m.addResult(FetchResult{DownloadedCount: 1, DownloadedBytes: int64(len(download.content) - len(prefix))})
		content = download.content[:min(int64(len(download.content)), max(0, listed.Size))] // Later bytes may not be durable.
		signed, _ = networklog.TrimUnsigned(content)
		return content, signed, nil
	}
	content, signed, err := extendCopy(local)
	if err == nil && len(signed) <= len(local) && len(local) > 0 {
		content, signed, err = extendCopy(nil)
	}
	if err != nil {
		return err
	}
	if bytes.HasPrefix(signed, local) {
		return renameio.WriteFile(path, content, 0o644)
	}
	return saveConflictingNetworkLog(path, content, len(local))
}

// saveConflictingNetworkLog saves content beside the file path, which has localSize signed bytes, and returns ErrRewritten.
func saveConflictingNetworkLog(path string, content []byte, localSize int) error {
	conflictPath := fmt.Sprintf("%s%s%.16s%s", path, conflictInfix, record.ComputeKey(content[:min(len(content), localSize)]), networklog.Extension)
	return errors.Join(fmt.Errorf("%w: another version was saved as %s", ErrRewritten, conflictPath), renameio.WriteFile(conflictPath, content, 0o644))
}
