package tree

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	unixfspb "github.com/ipfs/boxo/ipld/unixfs/pb"
	"github.com/ipfs/go-cid"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// blockSizesFieldNumber is the number of Data.blocksizes in UnixFS.
const blockSizesFieldNumber = 4

// maxSurplusSizeCount blocksizes beyond a block's links take less memory to decode than minBlockCost covers.
const maxSurplusSizeCount = 16

var errSurplusBlockSizes = errors.New("it has more blocksizes than links")

// checkBlockSizeCount fails if the dag-pb block declares far more sizes than it has links. It allocates nothing,
// whereas the decoder takes up to 40 bytes for each packed size of 1 byte.
func checkBlockSizeCount(block []byte) error {
	defer startScan(block)()
	sizeCount, linkCount, data := 0, 0, findProtobufData(block)
	for remainder := data; ; {
		number, fieldType, length := protowire.ConsumeField(remainder)
		if length < 0 {
			break
		}
		if number == blockSizesFieldNumber && fieldType == protowire.VarintType {
			sizeCount++
		}
		remainder = remainder[length:]
	}
	for packed := range iterateProtobufFields(data, blockSizesFieldNumber) {
		for _, value := range packed {
			if value < 0x80 { // The last byte of a varint.
				sizeCount++
			}
		}
	}
	for range iterateProtobufFields(block, linksFieldNumber) {
		if linkCount++; linkCount >= sizeCount {
			break
		}
	}
	if sizeCount > linkCount+maxSurplusSizeCount {
		return fmt.Errorf("%w: %d and %d", errSurplusBlockSizes, sizeCount, linkCount)
	}
	return nil
}

// unmarshalUnixFS returns the UnixFS metadata of a dag-pb block, without decoding its links.
func unmarshalUnixFS(block []byte) (*unixfspb.Data, error) {
	if err := checkBlockSizeCount(block); err != nil {
		return nil, err
	}
	metadata := &unixfspb.Data{}
	return metadata, proto.Unmarshal(findProtobufData(block), metadata)
}

// decodeUnixFS is unmarshalUnixFS for the block id of any codec, with the content data.
func decodeUnixFS(id cid.Cid, data []byte) (*unixfspb.Data, error) {
	if id.Type() != cid.DagProtobuf {
		return nil, fmt.Errorf("%w: block %s is not UnixFS: codec is %#x, expected dag-pb", ErrInvalid, id, id.Type())
	}
	metadata, err := unmarshalUnixFS(data)
	if err != nil {
		return nil, fmt.Errorf("%w: block %s is not UnixFS: %w", ErrInvalid, id, err)
	}
	return metadata, nil
}

func isFileType(metadata *unixfspb.Data) bool {
	return metadata.GetType() == unixfspb.Data_File || metadata.GetType() == unixfspb.Data_Raw
}

// sumFileParts returns the size of a file's own data and of its children, or math.MaxUint64 if that overflows.
func sumFileParts(metadata *unixfspb.Data) uint64 {
	size := uint64(len(metadata.Data))
	for _, childSize := range metadata.Blocksizes {
		size += min(childSize, math.MaxUint64-size)
	}
	return size
}

// getFileSize returns the size that the file id declares. The field filesize is optional.
func getFileSize(id cid.Cid, metadata *unixfspb.Data) (int64, error) {
	size := metadata.GetFilesize()
	if metadata.Filesize == nil {
		size = sumFileParts(metadata)
	}
	if size > math.MaxInt64 {
		return 0, fmt.Errorf("%w: file %s declares %d bytes", ErrInvalid, id, size)
	}
	return int64(size), nil
}

// decodeFileMetadata is decodeUnixFS for a block that must be part of a file.
func decodeFileMetadata(id cid.Cid, data []byte) (*unixfspb.Data, error) {
	metadata, err := decodeUnixFS(id, data)
	if err == nil && !isFileType(metadata) {
		return nil, fmt.Errorf("%w: block %s has the UnixFS type %v, expected a file", ErrInvalid, id, metadata.GetType())
	}
	return metadata, err
}

// checkBlockSizes fails unless the blocksizes of the file id give the offset of each of its linkCount children.
func checkBlockSizes(id cid.Cid, metadata *unixfspb.Data, linkCount int) error {
	switch partBytes := sumFileParts(metadata); {
	case linkCount != len(metadata.Blocksizes):
		return fmt.Errorf("%w: file %s has %d links, but %d blocksizes", ErrInvalid, id, linkCount, len(metadata.Blocksizes))
	case metadata.Filesize != nil && metadata.GetFilesize() != partBytes:
		return fmt.Errorf("%w: file %s declares %d bytes, but its data and blocksizes have %d", ErrInvalid, id, metadata.GetFilesize(), partBytes)
	}
	return nil
}

// fileNode is one block of a file. Its content is data, followed by that of children.
type fileNode struct {
	// size is the sum of len(data) and the sizes of children.
	size     int64
	data     []byte
	children []fileChild
	// sizeErr tells why the children have unknownSize, or is nil.
	sizeErr error
}

// unknownSize is the size of a child that must be read to find the offset of the next one.
const unknownSize = -1

// fileChild is a link with the size of the content that its parent declares for it.
type fileChild struct {
	id   cid.Cid
	size int64
}

// decodeFileNode fails unless the block id with the content data is part of a file, and its declared sizes agree with each other.
func decodeFileNode(id cid.Cid, data []byte) (fileNode, error) {
	node, err := decodeSequentialFileNode(id, data)
	return node, cmp.Or(err, node.sizeErr)
}

// decodeSequentialFileNode also accepts a block with links whose blocksizes disagree with its filesize. Its children then have unknownSize.
func decodeSequentialFileNode(id cid.Cid, data []byte) (fileNode, error) {
	if id.Type() == cid.Raw {
		return fileNode{size: int64(len(data)), data: data}, nil
	}
	metadata, err := decodeFileMetadata(id, data)
	if err != nil {
		return fileNode{}, err
	}
	links, err := decodeLinks(id, data)
	if err != nil {
		return fileNode{}, err
	}
	size, err := getFileSize(id, metadata)
	if err != nil {
		return fileNode{}, err
	}
	node := fileNode{size: size, data: metadata.Data, children: make([]fileChild, len(links)), sizeErr: checkBlockSizes(id, metadata, len(links))}
	if node.sizeErr != nil && (len(links) == 0 || metadata.Filesize == nil || int64(len(node.data)) > size) {
		return fileNode{}, node.sizeErr
	}
	for index, link := range links {
		if node.children[index] = (fileChild{link.CID, unknownSize}); node.sizeErr == nil {
			node.children[index].size = int64(metadata.Blocksizes[index])
		}
	}
	return node, nil
}

// checkSize fails unless the block of c has actualSize bytes of content. Otherwise every later byte would be at another offset.
func (c fileChild) checkSize(actualSize int64) error {
	if actualSize != c.size && c.size != unknownSize {
		return fmt.Errorf("%w: block %s has %d bytes of content, but its parent declares %d", ErrInvalid, c.id, actualSize, c.size)
	}
	return nil
}
