package logkeeper

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// manifestFile, in a kept log's directory, is durable before any byte of the files that it lists.
	manifestFile    = ".manifest"
	manifestVersion = 1
	// maxManifestFileCount is 128 GiB of full files, or 44 years of daily ones.
	maxManifestFileCount = 1 << 14
)

// manifest is the files that a pruner had when it left. It never changes, and its SHA-256 is the ID of each copy.
type manifest struct {
	Version int                `json:"version"`
	Files   []api.PruneLogFile `json:"files"`
	// MissingCount is the number of deletions that the pruner had counted, and that those files lacked.
	MissingCount int64 `json:"missing_count,omitempty"`
	// Incarnation is that in which the pruner left. Older manifests have neither it nor digests.
	Incarnation *uint64 `json:"incarnation,omitempty"`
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
	hasID := log.ID != record.Key{}
	if errors.Is(err, fs.ErrNotExist) {
		if files, listErr := s.listFiles(log); !hasID || len(files) == 0 {
			return manifest{}, listErr
		}
	}
	if err == nil && hasID && record.ComputeKey(content) != log.ID {
		err = errors.New("its SHA-256 differs from the ID of the copy")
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

// encodeManifest returns the manifest of offer, and its SHA-256.
func encodeManifest(offer *wire.OfferLog) (content []byte, id record.Key) {
	// Strings, keys and integers always encode.
	content, _ = json.Marshal(manifest{Version: manifestVersion, Files: append([]api.PruneLogFile{}, offer.Files...), MissingCount: offer.MissingCount, Incarnation: offer.Incarnation})
	return content, record.ComputeKey(content)
}

// computeDigest returns the SHA-256 of the first file.Size bytes of a file of log.
func (s *Service) computeDigest(log *api.KeptLog, file api.PruneLogFile) (record.Key, error) {
	opened, err := s.openLogFile(log, file.Name)
	if err != nil {
		return record.Key{}, err
	}
	defer opened.Close()
	hash := sha256.New()
	if _, err := io.CopyN(hash, io.NewSectionReader(opened, 0, file.Size), file.Size); err != nil {
		return record.Key{}, fmt.Errorf("read %s: %w", file.Name, err)
	}
	return record.Key(hash.Sum(nil)), nil
}

// matchesManifest reports whether log has every file of its manifest with the stated digest.
func (s *Service) matchesManifest(log *api.KeptLog) bool {
	expected, err := s.readManifest(log)
	return err == nil && !slices.ContainsFunc(expected.Files, func(file api.PruneLogFile) bool {
		digest, err := s.computeDigest(log, file)
		return err != nil || digest != file.Digest
	})
}

// includesManifest reports whether offer is from the leave of earlier or a later one, and announces at least its files and missing deletions.
func includesManifest(offer *wire.OfferLog, earlier manifest) bool {
	isOlder := earlier.Incarnation != nil && (offer.Incarnation == nil || *offer.Incarnation < *earlier.Incarnation)
	offered := map[string]api.PruneLogFile{}
	for _, file := range offer.Files {
		offered[file.Name] = file
	}
	return !isOlder && offer.MissingCount >= earlier.MissingCount && !slices.ContainsFunc(earlier.Files, func(file api.PruneLogFile) bool {
		return offered[file.Name] != file && offered[file.Name].Size <= file.Size
	})
}

func containsFile(files []api.PruneLogFile, name string) bool {
	return slices.ContainsFunc(files, func(file api.PruneLogFile) bool { return file.Name == name })
}

// sumBlockBytes returns the space that files take.
func sumBlockBytes(files []api.PruneLogFile) (totalBytes int64) {
	for _, file := range files {
		totalBytes += vfs.RoundUp(file.Size)
	}
	return totalBytes
}
