package tree

import (
	"context"
	"fmt"
	"sync"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// walkAheadCount is the number of a directory's entries whose blocks are fetched concurrently.
const walkAheadCount = 16

// Blocks lists the records that make up one file, directory or symbolic link. A directory's do not include its entries'.
type Blocks struct {
	Path string
	// Keys starts with the key of the root block, and has no key twice.
	Keys []record.Key
	// Err, unless nil, is why Keys or the directory's entries are incomplete.
	Err error
}

// WalkBlocks visits the entry id, which is labelled path, and every entry below it, in ascending order of name, except one without any record.
// It reads only blocks that can have links, and continues after an entry that is unreadable.
func (s Source) WalkBlocks(ctx context.Context, id cid.Cid, path string, visit func(Blocks) error) error {
	s, stop := s.startPrefetcher(ctx, id, nil, prefetchOptions{isRecursive: true})
	defer stop()
	fetch := func(ctx context.Context, key record.Key) ([]byte, error) {
		return s.fetchWithCodec(ctx, key, cid.DagProtobuf)
	}
	return walkEntry(ctx, fetch, collectBlocks(ctx, fetch, id, path), 0, visit)
}

// collectedEntry has the blocks of an entry and, for a directory, its links.
type collectedEntry struct {
	Blocks
	id    cid.Cid
	links []Link
}

func collectBlocks(ctx context.Context, fetch Fetch, id cid.Cid, path string) collectedEntry {
	if key, err := ExtractKey(id); err == nil && id.Type() == cid.Raw {
		return collectedEntry{Blocks: Blocks{Path: path, Keys: []record.Key{key}}, id: id}
	}
	collector := &keyCollector{fetch: fetch, isListed: map[record.Key]bool{}}
	links, err := collector.collectEntry(ctx, id, 0)
	return collectedEntry{Blocks{Path: path, Keys: collector.keys, Err: err}, id, links}
}

func walkEntry(ctx context.Context, fetch Fetch, entry collectedEntry, depth int, visit func(Blocks) error) error {
	switch {
	case depth > maxDepth:
		return newDepthError(entry.id)
	case len(entry.Keys) > 0:
		if err := visit(entry.Blocks); err != nil {
			return err
		}
	case entry.Err != nil:
		return fmt.Errorf("%q: %w", entry.Path, entry.Err)
	}
	return visitInOrder(func(link Link) bool { return link.CID.Type() == cid.Raw }, entry.links, walkAheadCount,
		func(link Link) collectedEntry { return collectBlocks(ctx, fetch, link.CID, entry.Path+"/"+link.Name) },
		func(_ Link, child collectedEntry) error { return walkEntry(ctx, fetch, child, depth+1, visit) })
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
	if _, isInline := GetInlineBlock(id); !isInline {
		if key, err := ExtractKey(id); err != nil || !c.addKey(key) {
			return nil, err
		}
	}
	switch {
	case id.Type() == cid.Raw:
		return nil, nil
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
