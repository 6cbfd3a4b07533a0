package tree

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/boxo/ipld/unixfs/hamt"
	unixfspb "github.com/ipfs/boxo/ipld/unixfs/pb"
	"github.com/ipfs/go-bitfield"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	"github.com/spaolacci/murmur3"
	"golang.org/x/sync/errgroup"
)

const (
	// nameHashBytes is the length of the hash of a name, and so the number of levels of shards.
	nameHashBytes = 8
	// minShardLinkBytes is the least that a shard adds to getMinLinkBytes: two entries with a name of 1 byte and a CID of 36.
	minShardLinkBytes = 2 * (1 + 36)
	// shardSampleCount shards are read at a time to find out whether a directory is above shardThresholdSize.
	shardSampleCount = 64
)

// partialDirectory is a directory of which some shards may not have been read. boxo's hamt.Shard has the same format,
// but reads one shard at a time, and cannot compare two directories without listing both.
type partialDirectory struct {
	// links has the entries of the blocks that have been read, in no order.
	links []Link
	// unread has the shards that those blocks link to.
	unread []shardLink
	reader *blockService
}

// shardLink is a link of a shard: to an entry, or to a shard if it has no name.
type shardLink struct {
	Link
	// hashPrefix is the hash of an entry's name, or the bytes with which the hashes of all names in a shard start.
	hashPrefix string
}

func hashName(name string) string {
	return string(binary.BigEndian.AppendUint64(nil, murmur3.Sum64([]byte(name))))
}

// hasImportShardFormat reports whether the block id with metadata is a shard with the parameters of Import.
func hasImportShardFormat(id cid.Cid, metadata *unixfspb.Data) bool {
	return id.Version() == 1 && metadata.GetType() == unixfs.THAMTShard && metadata.GetFanout() == shardLinkCount && metadata.GetHashType() == hamt.HashMurmur3
}

// openDirectory reads no block of a directory in the format of Import, and all blocks of any other.
func (e Entry) openDirectory(ctx context.Context) (*partialDirectory, error) {
	directory := &partialDirectory{reader: newBlockReader(e.source, maxDirectoryBytes)}
	metadata, err := decodeUnixFS(e.CID, e.node.RawData())
	if err != nil {
		return nil, err
	}
	if hasImportShardFormat(e.CID, metadata) {
		links, err := decodeShard(e.node, "")
		directory.addLinks(links)
		return directory, err
	}
	directory.links, err = e.ListLinks(ctx, maxDirectoryBytes)
	return directory, err
}

// decodeShard fails unless a lookup finds each link of the shard node, which is at hashPrefix.
func decodeShard(node ipld.Node, hashPrefix string) ([]shardLink, error) {
	metadata, err := decodeUnixFS(node.Cid(), node.RawData())
	if err != nil {
		return nil, err
	}
	if !hasImportShardFormat(node.Cid(), metadata) || len(hashPrefix) >= nameHashBytes {
		return nil, fmt.Errorf("%w: block %s at level %d of a sharded directory is not a shard of its format", ErrInvalid, node.Cid(), len(hashPrefix))
	}
	var links []shardLink
	usedIndexes, previousIndex := newShardBitfield(), -1
	for _, stored := range node.Links() {
		indexText := stored.Name[:min(shardIndexLength, len(stored.Name))]
		index, err := strconv.ParseUint(indexText, 16, 8)
		link := shardLink{Link{stored.Name[len(indexText):], stored.Cid, stored.Size}, hashPrefix + string([]byte{byte(index)})}
		isValid := err == nil && len(indexText) == shardIndexLength && int(index) > previousIndex
		if link.Name != "" {
			hash := hashName(link.Name)
			isValid, link.hashPrefix = isValid && isValidName(link.Name) && strings.HasPrefix(hash, link.hashPrefix), hash
		}
		if !isValid {
			return nil, fmt.Errorf("%w: shard %s has the invalid, repeated or misplaced name %.300q", ErrInvalid, node.Cid(), stored.Name)
		}
		usedIndexes.SetBit(int(index))
		links, previousIndex = append(links, link), int(index)
	}
	if !bytes.Equal(usedIndexes.Bytes(), bytes.TrimLeft(metadata.Data, "\x00")) {
		return nil, fmt.Errorf("%w: the bitfield of shard %s does not match its links", ErrInvalid, node.Cid())
	}
	return links, nil
}

func newShardBitfield() bitfield.Bitfield { return make(bitfield.Bitfield, shardLinkCount/8) }

func (d *partialDirectory) addLinks(links []shardLink) {
	for _, link := range links {
		if link.Name == "" {
			d.unread = append(d.unread, link)
		} else {
			d.links = append(d.links, link.Link)
		}
	}
}

// readShards concurrently reads the unread shards that isSelected accepts, but none below them. It returns their number.
func (d *partialDirectory) readShards(ctx context.Context, isSelected func(shardLink) bool) (readCount int, err error) {
	var selected, remaining []shardLink
	for _, shard := range d.unread {
		if isSelected(shard) {
			selected = append(selected, shard)
		} else {
			remaining = append(remaining, shard)
		}
	}
	results := make([][]shardLink, len(selected))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(SmallFetchConcurrency)
	for index := 0; index < len(selected) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			node, err := d.reader.Get(ctx, selected[index].CID)
			if err == nil {
				results[index], err = decodeShard(node, selected[index].hashPrefix)
			}
			return err
		})
	}
	interruption := ctx.Err()
	if err := cmp.Or(group.Wait(), interruption); err != nil {
		return 0, err
	}
	d.unread = remaining
	for _, links := range results {
		d.addLinks(links)
	}
	return len(selected), nil
}

// readNames reads the shards that can contain one of names. links then has each of them that exists.
func (d *partialDirectory) readNames(ctx context.Context, names []string) error {
	if len(d.unread) == 0 {
		return nil
	}
	hashes := make([]string, len(names))
	for index, name := range names {
		hashes[index] = hashName(name)
	}
	slices.Sort(hashes)
	for {
		readCount, err := d.readShards(ctx, func(shard shardLink) bool {
			index, _ := slices.BinarySearch(hashes, shard.hashPrefix)
			return index < len(hashes) && strings.HasPrefix(hashes[index], shard.hashPrefix)
		})
		if readCount == 0 {
			return err
		}
	}
}

// getMinLinkBytes is a lower bound of the size that decides whether a directory is sharded. It is exact without unread shards.
func (d *partialDirectory) getMinLinkBytes() int {
	linkBytes := len(d.unread) * minShardLinkBytes
	for _, link := range d.links {
		linkBytes += len(link.Name) + link.CID.ByteLen()
	}
	return linkBytes
}

// readIfUnsharded reads all shards if the directory is too small to be sharded, and otherwise leaves d as it is.
func (d *partialDirectory) readIfUnsharded(ctx context.Context) error {
	sample := partialDirectory{slices.Clip(d.links), d.unread, d.reader}
	for len(sample.unread) > 0 && sample.getMinLinkBytes() <= shardThresholdSize {
		selectedCount := 0
		if _, err := sample.readShards(ctx, func(shardLink) bool { selectedCount++; return selectedCount <= shardSampleCount }); err != nil {
			return err
		}
	}
	if sample.getMinLinkBytes() <= shardThresholdSize {
		*d = sample
	}
	return nil
}

// storeBlocks stores the blocks of the directory, apart from its unread shards, as Kubo builds them. It fails if ListLinks would with maxBytes.
func (d *partialDirectory) storeBlocks(ctx context.Context, service *blockService, maxBytes int64) (ipld.Node, error) {
	if len(d.unread) == 0 && d.getMinLinkBytes() <= shardThresholdSize {
		return storeDirectoryBlock(ctx, service, unixfs.FolderPBData(), d.links)
	}
	if len(d.unread) > 0 {
		maxBytes -= maxBytes / 4 // The size of the unread shards is an estimate.
	}
	links := slices.Clone(d.unread)
	for _, link := range d.links {
		links = append(links, shardLink{link, hashName(link.Name)})
	}
	slices.SortFunc(links, func(a, b shardLink) int { return strings.Compare(a.hashPrefix, b.hashPrefix) })
	node, _, err := storeShard(ctx, service, links, 0, maxBytes)
	return node, err
}

// storeShard stores the shard at level with links, which ascend by hashPrefix, and those below it. It returns the cost of listing it,
// for which it takes each unread shard to be as large as the mean of its stored siblings.
func storeShard(ctx context.Context, service *blockService, links []shardLink, level int, maxBytes int64) (_ ipld.Node, totalBytes int64, _ error) {
	if level == nameHashBytes {
		return nil, 0, fmt.Errorf("the names %q and %q have the same hash, so one directory cannot have both", links[0].Name, links[1].Name)
	}
	var children []Link
	var storedCount, unreadCount int64
	usedIndexes := newShardBitfield()
	for len(links) > 0 {
		index, count := links[0].hashPrefix[level], 1
		for count < len(links) && links[count].hashPrefix[level] == index {
			count++
		}
		child := links[0].Link
		if count > 1 || child.Name == "" && len(links[0].hashPrefix) > level+1 {
			node, childBytes, err := storeShard(ctx, service, links[:count], level+1, maxBytes-totalBytes)
			if err == nil {
				child, err = makeLink("", node)
			}
			if err != nil {
				return nil, 0, err
			}
			storedCount, totalBytes = storedCount+1, totalBytes+childBytes
		} else if child.Name == "" {
			unreadCount++
		}
		child.Name = fmt.Sprintf("%02X%s", index, child.Name)
		usedIndexes.SetBit(int(index))
		children, links = append(children, child), links[count:]
	}
	metadata, err := unixfs.HAMTShardData(usedIndexes.Bytes(), shardLinkCount, hamt.HashMurmur3)
	if err != nil {
		return nil, 0, err
	}
	node, err := storeDirectoryBlock(ctx, service, metadata, children)
	if err != nil {
		return nil, 0, err
	}
	if totalBytes += unreadCount*totalBytes/max(storedCount, 1) + getBlockCost(len(node.RawData())); totalBytes > maxBytes {
		return nil, 0, errDirectoryTooLarge
	}
	return node, totalBytes, nil
}

var errDirectoryTooLarge = fmt.Errorf("the index of a directory would reach the limit of %d bytes; divide it into subdirectories", maxDirectoryBytes)

func storeDirectoryBlock(ctx context.Context, service *blockService, metadata []byte, links []Link) (ipld.Node, error) {
	stored := make([]*ipld.Link, len(links))
	for index, link := range links {
		stored[index] = &ipld.Link{Name: link.Name, Cid: link.CID, Size: link.Size}
	}
	node := merkledag.NodeWithData(metadata)
	if err := errors.Join(node.SetCidBuilder(merkledag.V1CidPrefix()), node.SetLinks(stored)); err != nil {
		return nil, err
	}
	return node, service.Add(ctx, node)
}

func makeLink(name string, node ipld.Node) (Link, error) {
	size, err := node.Size()
	return Link{name, node.Cid(), size}, err
}
