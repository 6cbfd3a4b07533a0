package archive

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// listLocalPaths returns where the file name of the manifest at manifestPath may be: in the bag, the working directory or beside the manifest.
func listLocalPaths(manifestPath, name string) []string {
	return slices.Compact([]string{filepath.Join(manifestPath, name), filepath.Clean(name), filepath.Join(filepath.Dir(manifestPath), name)})
}

// computeBlockKeys returns the keys under which Import stores the first of paths whose SHA-256 is checksum, the root block's first.
// It returns nil if there is no such file, or if it is a single block.
func computeBlockKeys(ctx context.Context, paths []string, checksum record.Key) []record.Key {
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() <= tree.ChunkBytes {
			continue
		}
		var keys []record.Key
		contentHash := sha256.New()
		_, err := tree.Importer{Store: func(id cid.Cid, block record.Record) error {
			if keys = append(keys, block.Key); id.Type() == cid.Raw {
				contentHash.Write(block.Data)
			}
			return ctx.Err()
		}}.Import(ctx, path)
		if err == nil && record.Key(contentHash.Sum(nil)) == checksum {
			slices.Reverse(keys)
			return keys
		}
	}
	return nil
}
