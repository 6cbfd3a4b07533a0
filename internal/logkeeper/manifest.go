package logkeeper

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

const (
	// manifestFile, in a kept log's directory, is durable before any byte of the files that it lists.
	manifestFile    = ".manifest"
	manifestVersion = 1
	// maxManifestFileCount is 128 GiB of full files, or 44 years of daily ones.
	maxManifestFileCount = 1 << 14
)

// manifest is the files that a pruner had when it left.
type manifest struct {
	Version int                `json:"version"`
	Files   []api.PruneLogFile `json:"files"`
	// MissingCount is the number of deletions that the pruner had counted, and that those files lacked.
	MissingCount int64 `json:"missing_count,omitempty"`
}

// describeLog returns the manifest of a kept log. That of the node's own log has no files.
func (s *Service) describeLog(log *api.KeptLog) (manifest, error) {
	if log != nil {
		return s.readManifest(log)
	}
	missingCount, err := s.CountMissingDeletions()
	return manifest{MissingCount: missingCount}, err
}

// readManifest returns no files for a log that was received without a manifest.
func (s *Service) readManifest(log *api.KeptLog) (manifest, error) {
	name := path.Join(getLogDirectory(log), manifestFile)
	content, err := vfs.ReadFile(s.FS, name)
	if errors.Is(err, fs.ErrNotExist) {
		return manifest{}, nil
	}
	var decoded manifest
	if err == nil {
		err = json.Unmarshal(content, &decoded)
	}
	if err == nil && decoded.Version != manifestVersion {
		err = fmt.Errorf("version is %d, expected %d", decoded.Version, manifestVersion)
	}
	if err != nil {
		return manifest{}, fmt.Errorf("read %s: %w", name, err)
	}
	return decoded, nil
}

func encodeManifest(files []api.PruneLogFile, missingCount int64) []byte {
	content, _ := json.Marshal(manifest{Version: manifestVersion, Files: files, MissingCount: missingCount}) // Strings and integers always encode.
	return content
}

// mergeFiles returns each name of first and second once, with its greatest size, in ascending order.
func mergeFiles(first, second []api.PruneLogFile) (merged []api.PruneLogFile) {
	all := slices.Concat(first, second)
	slices.SortFunc(all, func(a, b api.PruneLogFile) int { return strings.Compare(a.Name, b.Name) })
	for _, file := range all {
		if last := len(merged) - 1; last >= 0 && merged[last].Name == file.Name {
			merged[last].Size = max(merged[last].Size, file.Size)
		} else {
			merged = append(merged, file)
		}
	}
	return merged
}

// sumBlockBytes returns the space that files take.
func sumBlockBytes(files []api.PruneLogFile) (totalBytes int64) {
	for _, file := range files {
		totalBytes += vfs.RoundUp(file.Size)
	}
	return totalBytes
}
