package prunelog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// RunningNotariesFile, in the directory of an audit of the whole network, has the public key of each notary whose
// current log the last fetch has copied, one per line.
const RunningNotariesFile = ".running-notaries"

// FetchTimeFile, beside RunningNotariesFile, has the time of the last fetch on the auditor's clock, in seconds since the Unix epoch.
const FetchTimeFile = ".fetched-at"

// UnfetchedFile, beside RunningNotariesFile, has the position of each present member whose log the last fetch did not get, one per line.
const UnfetchedFile = ".unfetched"

// readUnfetched returns the positions in the files named UnfetchedFile of the directories among paths.
func readUnfetched(paths []string) (map[placement.Position]bool, error) {
	isUnfetched := map[placement.Position]bool{}
	for _, directory := range paths {
		content, err := os.ReadFile(filepath.Join(directory, UnfetchedFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			return nil, err
		}
		for line := range strings.FieldsSeq(string(content)) {
			if position, err := placement.ParsePosition(line); err == nil { // The file changes no verdict, so damage is no error.
				isUnfetched[position] = true
			}
		}
	}
	return isUnfetched, nil
}

// readFetchTime returns the latest time in the files named FetchTimeFile of the directories among paths, or the zero time if there is none.
func readFetchTime(paths []string) (latest time.Time, _ error) {
	for _, directory := range paths {
		path := filepath.Join(directory, FetchTimeFile)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			continue
		} else if err != nil {
			return time.Time{}, err
		}
		fetchedAt, err := parseUnixSeconds(strings.TrimSpace(string(content)))
		if err != nil {
			return time.Time{}, fmt.Errorf("%s: %w", path, err)
		}
		if fetchedAt.After(latest) {
			latest = fetchedAt
		}
	}
	return latest, nil
}

// notaryList is the content of the files named RunningNotariesFile. path is that of the last, or empty if there is none.
type notaryList struct {
	path string
	keys []identity.PublicKey
}

// readRunningNotaries reads RunningNotariesFile in each of paths that is a directory with one.
func readRunningNotaries(paths []string) (list notaryList, _ error) {
	for _, directory := range paths {
		path := filepath.Join(directory, RunningNotariesFile)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			continue
		} else if err != nil {
			return notaryList{}, err
		}
		list.path = path
		for line := range strings.FieldsSeq(string(content)) {
			var key identity.PublicKey
			if err := key.UnmarshalText([]byte(line)); err != nil {
				return notaryList{}, fmt.Errorf("%s: %w", path, err)
			}
			list.keys = append(list.keys, key)
		}
	}
	return list, nil
}

// latestLog is the log of one notary with the greatest start, and the members that are present at its end.
type latestLog struct {
	*networklog.Outline
	isPresent map[placement.Position]bool
}

// networkState is what the current logs show about the time of an audit. In the zero value no member is present.
type networkState struct {
	isPresent map[placement.Position]bool
	// date is the lower median of the ends of the current logs, so that one wrong clock does not move it.
	date   time.Time
	latest map[identity.PublicKey]latestLog
}

// deriveNetworkState takes the current logs from latest: those of the notaries in running, or all if there is no such list.
func deriveNetworkState(latest map[identity.PublicKey]latestLog, running notaryList) (_ networkState, hasCurrentLog bool) {
	current := slices.DeleteFunc(slices.Collect(maps.Values(latest)), func(log latestLog) bool {
		return running.path != "" && !slices.Contains(running.keys, log.ID.Notary)
	})
	if len(current) == 0 {
		return networkState{}, false
	}
	slices.SortFunc(current, func(a, b latestLog) int { return networklog.CompareEnds(a.Outline, b.Outline) })
	return networkState{isPresent: current[len(current)-1].isPresent, date: current[(len(current)-1)/2].GetEndDate(), latest: latest}, true
}

// isRecent reports whether date, on the clock of notary, is within recentAge of the audit and of the end of that notary's latest log.
func (s networkState) isRecent(notary identity.PublicKey, date time.Time) bool {
	if log, isGiven := s.latest[notary]; isGiven && date.Before(log.GetEndDate().Add(-recentAge)) {
		return false
	}
	return !date.Before(s.date.Add(-recentAge))
}
