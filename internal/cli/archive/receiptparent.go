package archive

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/receipt"
)

// readParentRoot returns the root of the tree that the receipt at path covers, or cid.Undef if path is empty.
func readParentRoot(ctx context.Context, path string) (cid.Cid, error) {
	if path == "" {
		return cid.Undef, nil
	}
	for document, err := range readReceiptFile(ctx, path) {
		if err != nil {
			return cid.Undef, fmt.Errorf("--parent-receipt: %w", err)
		}
		if root, err := cid.Decode(document.Root); err == nil && len(document.OtherRoots) == 0 {
			return root, nil
		}
		break
	}
	return cid.Undef, fmt.Errorf("--parent-receipt: %q is not the receipt of one tree", path)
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
			if err != nil {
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
