package archive

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// parentReceipt is the zero value unless a new receipt covers only new blocks.
type parentReceipt struct {
	root    cid.Cid
	network identity.PublicKey
}

// readParentReceipt fails for a receipt whose descendants could never be verified, as far as that shows without a network file and its ancestors.
func readParentReceipt(ctx context.Context, path string, allowsUnnotarized bool) (parent parentReceipt, _ error) {
	blockByKey, hasAncestor := map[record.Key][]byte{}, false
	for document, err := range readReceiptFile(ctx, path) {
		if err != nil {
			return parent, err
		}
		if !parent.root.Defined() {
			if parent.root, err = cid.Decode(document.Root); err != nil || len(document.OtherRoots) > 0 {
				parent.root = cid.Undef
				break
			}
			parent.network, hasAncestor = document.Network, document.Parent != ""
		}
		for _, item := range document.Records {
			if len(item.Countersignatures) == 0 && !allowsUnnotarized {
				return parent, fmt.Errorf("%q is not notarized; omit the flag for a full receipt, or add --allow-unnotarized", path)
			} else if len(blockByKey[item.Key]) == 0 {
				blockByKey[item.Key] = item.Block
			}
		}
	}
	if !parent.root.Defined() {
		return parent, fmt.Errorf("%q is not the receipt of one tree", path)
	} else if hasAncestor {
		return parent, nil
	}
	return parent, receipt.WalkBreadthFirst([]cid.Cid{parent.root}, nil, func(ids []cid.Cid) (blocks [][]byte, _ error) {
		for _, id := range ids {
			key, err := tree.ExtractKey(id)
			block, isCovered := blockByKey[key]
			if err != nil || !isCovered {
				return nil, fmt.Errorf("%q is incomplete: it lacks block %s", path, id)
			}
			blocks = append(blocks, block)
		}
		return blocks, nil
	})
}

// readReceiptFile is readDocuments for the file at path, which its errors name.
func readReceiptFile(ctx context.Context, path string) iter.Seq2[*receipt.Document, error] {
	return func(yield func(*receipt.Document, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		for document, err := range readDocuments(ctx, file) {
			if err != nil {
				err = fmt.Errorf("%q: %w", path, err)
			}
			if !yield(document, err) {
				return
			}
		}
	}
}

// readReceiptChain yields the documents of input and, if it names a parent, those of the files at or under parentPaths other than ownFiles.
func readReceiptChain(ctx context.Context, input io.Reader, parentPaths []string, ownFiles []os.FileInfo, progress *progress) iter.Seq2[*receipt.Document, error] {
	return func(yield func(*receipt.Document, error) bool) {
		hasParent := false
		yieldAll := func(documents iter.Seq2[*receipt.Document, error]) error {
			for document, err := range documents {
				if !yield(document, err) || err != nil {
					return filepath.SkipAll
				}
				hasParent = hasParent || document.Parent != ""
				progress.advance(len(document.Records))
			}
			return nil
		}
		if yieldAll(readDocuments(ctx, input)) != nil || !hasParent {
			return
		}
		_ = walker{followsLinks: true, visit: func(path string, _ os.FileMode, err error) error {
			if strings.HasPrefix(filepath.Base(path), outputfile.TemporaryPrefix) { // An interrupted command has left it.
				return nil
			} else if err != nil {
				yield(nil, err)
				return filepath.SkipAll
			}
			if info, err := os.Stat(path); err == nil && containsFile(ownFiles, info) {
				return nil
			}
			return yieldAll(readReceiptFile(ctx, path))
		}}.walkPaths(parentPaths) // Its error only ends the walk.
	}
}
