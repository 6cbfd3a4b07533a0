package tree

import (
	"context"
	"fmt"
	"sync"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Blocks lists the records that make up one file, directory or symbolic link. A directory's do not include its entries'.
type Blocks struct {
	Path string
	// Keys starts with the key of the root block, and has no key twice.
	Keys []record.Key
	// Err, unless nil, is why Keys or the directory's entries are incomplete.
	Err error
}

// WalkBlocks visits the entry id, which is labelled path, and every entry below it, in ascending order of name.
// It reads only blocks that can have links, and continues after an entry that is unreadable.
func WalkBlocks(ctx context.Context, fetch Fetch, id cid.Cid, path string, visit func(Blocks) error) error {
	return walkEntry(ctx, fetch, id, path, 0, visit)
}

func walkEntry(ctx context.Context, fetch Fetch, id cid.Cid, path string, depth int, visit func(Blocks) error) error {
	if depth > maxDepth {
		return newDepthError(id)
	}
	collector := &keyCollector{fetch: fetch, isListed: map[record.Key]bool{}}
	links, err := collector.collectEntry(ctx, id, 0)
	if len(collector.keys) == 0 {
		return fmt.Errorf("%q: %w", path, err)
	}
	if err := visit(Blocks{Path: path, Keys: collector.keys, Err: err}); err != nil {
		return err
	}
	for _, link := range links {
		if err := walkEntry(ctx, fetch, link.CID, path+"/"+link.Name, depth+1, visit); err != nil {
			return err
		}
	}
	return nil
}

type keyCollector struct {
	fetch    Fetch
	mutex    sync.Mutex // Protects the fields below, because the shards of a directory are read concurrently.
	keys     []record.Key
	isListed map[record.Key]bool
}

func (c *keyCollector) addKey(key record.Key) (isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isNew = !c.isListed[key]; isNew {
		c.keys, c.isListed[key] = append(c.keys, key), true
	}
	return isNew
}

// collectEntry adds the blocks of id, and returns its links if it is a directory.
func (c *keyCollector) collectEntry(ctx context.Context, id cid.Cid, depth int) ([]Link, error) {
	key, err := ExtractKey(id)
	switch {
	case err != nil || !c.addKey(key) || id.Type() == cid.Raw:
		return nil, err
	case depth > maxDepth:
		return nil, newDepthError(id)
	}
	entry, err := Resolve(ctx, func(ctx context.Context, key record.Key) ([]byte, error) {
		c.addKey(key)
		return c.fetch(ctx, key)
	}, id)
	if err != nil {
		return nil, err
	}
	if entry.Kind == KindDirectory {
		return entry.ListLinks(ctx, maxDirectoryBytes)
	}
	for _, link := range entry.node.Links() {
		if _, err := c.collectEntry(ctx, link.Cid, depth+1); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
