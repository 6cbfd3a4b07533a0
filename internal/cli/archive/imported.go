package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// importNote explains a checksum that is not a record, to a user who has named no tree.
const importNote = `note: "fenwick import" stores a file above 256 KiB as blocks, which its checksum cannot find; ` +
	"check its CID, or pass that as --cid"

var errOtherContent = errors.New("the imported file does not have the manifest's checksum")

// importedTree has the files of a manifest that Import has stored as blocks. Check and Restore both find them
// through it, so that a check passes only what a restore with the same arguments can write.
type importedTree struct {
	fetch tree.Fetch
	root  cid.Cid
}

// openImportedTree resolves source, "CID" or "CID/PATH". It returns nil if source is empty.
func openImportedTree(ctx context.Context, gateway *client.Client, source string) (*importedTree, error) {
	if source == "" {
		return nil, nil
	}
	entry, err := resolveSource(ctx, gateway, source)
	if err != nil {
		return nil, fmt.Errorf("--cid: %w", err)
	}
	return &importedTree{newCachedFetch(newLimitedSource(gateway).Fetch), entry.CID}, nil
}

// cachedBlockCount blocks below the size of a chunk take at most 64 MiB.
const cachedBlockCount = 256

// newCachedFetch keeps the latest blocks that are smaller than a chunk, because the lookup of each file starts at the root.
func newCachedFetch(fetch tree.Fetch) tree.Fetch {
	cache, _ := lru.New[client.Key, []byte](cachedBlockCount) // It fails only for a size below 1.
	return func(ctx context.Context, key client.Key) ([]byte, error) {
		if data, isCached := cache.Get(key); isCached {
			return data, nil
		}
		data, err := fetch(ctx, key)
		if err == nil && len(data) < tree.ChunkBytes {
			cache.Add(key, data)
		}
		return data, err
	}
}

// useFile calls use with the file at each suffix of name that the tree has, longest first, until one succeeds: a manifest's names may
// start with the imported path. use returns errOtherContent for a wrong file. Any other failure takes precedence, because that may be the right one.
func (t *importedTree) useFile(ctx context.Context, name string, use func(tree.Entry) error) error {
	var failure, mismatch error
	names := strings.Split(path.Clean("/"+name), "/")[1:]
	for index := range len(names) + 1 {
		entry, err := tree.Resolve(ctx, t.fetch, t.root, names[index:]...)
		if errors.Is(err, tree.ErrNoEntry) || err == nil && entry.Kind != tree.KindFile {
			continue
		}
		if err == nil {
			err = use(entry)
		}
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errOtherContent):
			mismatch = cmp.Or(mismatch, err)
		case failure == nil || errors.Is(failure, client.ErrNotFound): // "Missing" must hold for every candidate.
			failure = err
		}
	}
	return cmp.Or(failure, mismatch, fmt.Errorf("%w: the checksum is not a record, and %s has no file %q", tree.ErrNoEntry, t.root, name))
}

// copyVerified writes the content of file to destination, and then fails unless it has checksum.
func copyVerified(ctx context.Context, destination io.Writer, file tree.Entry, checksum client.Key) error {
	digest := sha256.New()
	if err := file.CopyTo(ctx, io.MultiWriter(destination, digest)); err != nil {
		return err
	}
	if actual := client.Key(digest.Sum(nil)); actual != checksum {
		return fmt.Errorf("%w: its SHA-256 is %s", errOtherContent, actual)
	}
	return nil
}

// listBlockKeys returns the blocks of the file name, which must have checksum. It downloads the file to verify that,
// unless one of localPaths has that checksum and the same blocks.
func (t *importedTree) listBlockKeys(ctx context.Context, name string, checksum client.Key, localPaths []string) (keys []client.Key, err error) {
	getLocalKeys := sync.OnceValue(func() []client.Key { return computeBlockKeys(ctx, localPaths, checksum) })
	err = t.useFile(ctx, name, func(file tree.Entry) error {
		err := tree.Source{Fetch: t.fetch}.WalkBlocks(ctx, file.CID, name, func(blocks tree.Blocks) error {
			keys = blocks.Keys
			return blocks.Err
		})
		if err != nil {
			return err
		}
		if localKeys := getLocalKeys(); localKeys != nil && localKeys[0] == keys[0] {
			return nil
		}
		return copyVerified(ctx, io.Discard, file, checksum)
	})
	return keys, err
}
