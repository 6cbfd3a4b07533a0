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
}

// readManifest returns no files for the node's own log, and for a log that was received without a manifest.
func (s *Service) readManifest(log *api.KeptLog) ([]api.PruneLogFile, error) {
	name := path.Join(getLogDirectory(log), manifestFile)
	content, err := vfs.ReadFile(s.FS, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var decoded manifest
	if err == nil {
		err = json.Unmarshal(content, &decoded)
	}
	if err == nil && decoded.Version != manifestVersion {
		err = fmt.Errorf("version is %d, expected %d", decoded.Version, manifestVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return decoded.Files, nil
}

func encodeManifest(files []api.PruneLogFile) []byte {
	content, _ := json.Marshal(manifest{Version: manifestVersion, Files: files}) // Strings and integers always encode.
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
