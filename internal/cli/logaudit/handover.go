package logaudit

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// handOver is the files that a leaver has announced in one manifest, which are all of chain.
type handOver struct {
	chain prunelog.ChainID
	rank  leaveRank
	files []client.PruneLogFile
	// last is the one of files with the greatest index.
	last client.PruneLogFile
}

// newHandOver returns false unless the manifest with rank and files shows the end of exactly one chain.
func newHandOver(rank leaveRank, files []client.PruneLogFile) (_ handOver, isValid bool) {
	result, lastIndex := handOver{rank: rank, files: files}, uint32(0)
	for index, file := range files {
		id, isValid := prunelog.ParseFileName(file.Name)
		if !isValid || index > 0 && id.Chain != result.chain {
			return handOver{}, false
		}
		if id.Index >= lastIndex {
			result.chain, result.last, lastIndex = id.Chain, file, id.Index
		}
	}
	return result, rank.hasIncarnation && len(files) > 0
}

// listEarlierChainFiles returns, for each chain of handOvers that latest lacks, the files of its last leave.
func listEarlierChainFiles(handOvers []handOver, latest []client.PruneLogFile) (files []client.PruneLogFile) {
	isLatest := map[prunelog.ChainID]bool{}
	for _, file := range latest {
		id, _ := prunelog.ParseFileName(file.Name)
		isLatest[id.Chain] = true
	}
	for _, current := range handOvers {
		isLater := func(other handOver) bool { return other.chain == current.chain && current.rank.isBefore(other.rank) }
		if !isLatest[current.chain] && !slices.ContainsFunc(handOvers, isLater) {
			files = append(files, current.files...)
		}
	}
	return files
}

// saveHandOverMarkers may precede the downloads, because a marker applies only to a file with the announced digest.
func (m *Mirror) saveHandOverMarkers(handOvers []handOver) (err error) {
	for _, current := range handOvers {
		err = errors.Join(err, os.WriteFile(filepath.Join(m.directory, prunelog.FormatHandOverMarker(current.last.Digest)), nil, 0o644))
	}
	return err
}
