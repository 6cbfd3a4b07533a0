// Package tree maps files of any size and directories to records, as UnixFS. Each block is one record, whose key is
// the SHA-256 digest in the block's CID.
//
// Anyone can store any block, so the readers treat names, sizes and shapes as untrusted input.
package tree

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ipfs/boxo/ipld/merkledag"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/core/blocklinks"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var (
	// ErrInvalid reports a CID or a block that is malformed, unsupported or past a limit.
	ErrInvalid = blocklinks.ErrInvalid
	// ErrNoEntry reports a path that a tree does not contain.
	ErrNoEntry = errors.New("no such entry")
)

// minBlockCost is the least that a block takes from an allowance, for the memory of its decoded form.
const minBlockCost = 512

// fetchConcurrency is the number of blocks that a File reads ahead.
const fetchConcurrency = 10

// MaxListingFetchCount bounds the concurrent fetches of Entry.ListLinks. boxo calls GetMany from 32 goroutines.
const MaxListingFetchCount = 32 * fetchConcurrency

// Fetch returns the hash-verified bytes of a record. It must be safe for concurrent use.
type Fetch func(context.Context, record.Key) ([]byte, error)

// ParsePath splits "CID" or "CID/a/b", which may start with "/ipfs/", into the CID and the names.
func ParsePath(path string) (cid.Cid, []string, error) {
	rootText, rest, _ := strings.Cut(strings.TrimPrefix(path, "/ipfs/"), "/")
	root, err := cid.Decode(rootText)
	if err != nil {
		return cid.Undef, nil, fmt.Errorf("%w: %.100q is not a CID: %w", ErrInvalid, rootText, err)
	}
	return root, strings.FieldsFunc(rest, func(character rune) bool { return character == '/' }), nil
}

// ExtractKey is blocklinks.ExtractKey.
func ExtractKey(id cid.Cid) (record.Key, error) { return blocklinks.ExtractKey(id) }

// GetInlineBlock is blocklinks.GetInlineBlock.
func GetInlineBlock(id cid.Cid) (data []byte, isInline bool) { return blocklinks.GetInlineBlock(id) }

func (s Source) fetchBlock(ctx context.Context, id cid.Cid) ([]byte, error) {
	if s.CheckBlock != nil {
		if err := s.CheckBlock(id); err != nil {
			return nil, err
		}
	}
	if data, isInline := GetInlineBlock(id); isInline {
		return data, nil
	}
	key, err := ExtractKey(id)
	if err != nil {
		return nil, err
	}
	data, err := s.fetchWithCodec(ctx, key, id.Type())
	if err != nil {
		return nil, fmt.Errorf("read block %s: %w", id, err)
	}
	return data, nil
}

// blockService adapts records to boxo's ipld.DAGService. A reader sets source, and the importer sets store.
type blockService struct {
	source Source
	store  func(cid.Cid, record.Record) error
	// allowance is the number of bytes that Get may still fetch.
	allowance atomic.Int64
	maxBytes  int64
	// isListing also charges blocks without links, because GetMany queues any number of them.
	isListing bool

	mutex        sync.Mutex // Protects decodedBytes, which is what the service holds of source.Budget.
	decodedBytes int
}

// newBlockReader returns a service that fails once it has fetched maxBytes more than its caller has added to allowance.
func newBlockReader(source Source, maxBytes int64) *blockService {
	service := &blockService{source: source, maxBytes: maxBytes}
	service.allowance.Store(maxBytes)
	return service
}

func (s *blockService) Get(ctx context.Context, id cid.Cid) (ipld.Node, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if s.allowance.Load() <= 0 {
		return nil, fmt.Errorf("%w: reading it needs more than %d bytes of blocks in memory", ErrInvalid, s.maxBytes)
	}
	data, err := s.source.fetchBlock(ctx, id)
	if err == nil && s.source.observeBlock != nil {
		err = s.source.observeBlock(id, data)
	}
	if err != nil {
		return nil, err
	}
	s.allowance.Add(-getBlockCost(len(data)))
	if err := s.reserveDecoded(id, data); err != nil {
		return nil, fmt.Errorf("decode block %s: %w", id, err)
	}
	node, err := decodeBlock(id, data)
	if err == nil && id.Type() == cid.DagProtobuf {
		err = checkBlockSizeCount(data) // boxo decodes the metadata of the nodes that it gets.
	}
	if err != nil {
		return nil, fmt.Errorf("%w: decode block %s: %w", ErrInvalid, id, err)
	}
	return node, nil
}

// decodeBlock returns a block of any codec but dag-pb as a node without links.
func decodeBlock(id cid.Cid, data []byte) (ipld.Node, error) {
	block, err := blocks.NewBlockWithCid(data, id)
	switch {
	case err != nil:
		return nil, err
	case id.Type() == cid.DagProtobuf:
		defer startScan(data)()
		return merkledag.DecodeProtobufBlock(block)
	}
	return &merkledag.RawNode{Block: block}, nil
}

// GetMany fetches the blocks concurrently, at most fetchConcurrency at a time.
func (s *blockService) GetMany(ctx context.Context, ids []cid.Cid) <-chan *ipld.NodeOption {
	results := make(chan *ipld.NodeOption, len(ids))
	go func() {
		defer close(results)
		var group errgroup.Group
		group.SetLimit(fetchConcurrency)
		for _, id := range ids {
			group.Go(func() error {
				node, err := s.Get(ctx, id)
				results <- &ipld.NodeOption{Node: node, Err: err}
				return nil
			})
		}
		_ = group.Wait()
	}()
	return results
}

func (s *blockService) Add(_ context.Context, node ipld.Node) error {
	key, err := ExtractKey(node.Cid())
	if err != nil {
		return err
	}
	return s.store(node.Cid(), record.Record{Key: key, Data: node.RawData()})
}

func (s *blockService) AddMany(ctx context.Context, nodes []ipld.Node) error {
	for _, node := range nodes {
		if err := s.Add(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

// Remove and RemoveMany fail, because records are permanent.
func (*blockService) Remove(context.Context, cid.Cid) error       { return errors.ErrUnsupported }
func (*blockService) RemoveMany(context.Context, []cid.Cid) error { return errors.ErrUnsupported }
