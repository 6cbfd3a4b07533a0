package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// addSecretAdvice adds the user's choices to err if that wraps secrets.ErrSecret.
func addSecretAdvice(err error) error {
	if errors.Is(err, secrets.ErrSecret) {
		return fmt.Errorf("%w: remove it from the input, or pass --allow-secret with its path to publish it", err)
	}
	return err
}

// explainImportError is addSecretAdvice for an import of path, which stops at the first secret. It also prints every other one below path,
// so that a single rerun can succeed.
func explainImportError(ctx context.Context, err error, path string, options ImportOptions, progress *progress) error {
	if info, statErr := os.Stat(path); errors.Is(err, secrets.ErrSecret) && statErr == nil && info.IsDir() && path != stdinPath {
		progress.printMessage("stopped at a secret; searching %q for others, without sending", path)
		_ = walker{visit: func(filePath string, fileType fs.FileMode, err error) error {
			isSkipped := options.SkipHidden && strings.Contains(strings.TrimPrefix(filePath, strings.TrimSuffix(path, "/")), "/.")
			if err == nil && fileType.IsRegular() && !isSkipped {
				if err := searchFile(ctx, &options.Secrets, filePath); errors.Is(err, secrets.ErrSecret) {
					progress.printMessage("refused: %v", err)
				}
			}
			return ctx.Err()
		}}.walkPaths([]string{path})
	}
	return addSecretAdvice(err)
}

func searchFile(ctx context.Context, guard *secrets.Guard, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	_, err = io.Copy(io.Discard, guard.NewReader(path, file))
	return err
}

// carFilter keeps the secrets of the CAR file at path from importer. It holds each chunk back until the next, which may have the rest of a secret.
type carFilter struct {
	importer tree.Importer
	path     string
	// heldID is defined if held waits. heldTail is the end of its file content.
	heldID    cid.Cid
	held      record.Record
	heldTail  []byte
	isAtRoots bool
}

// filterCARBlocks returns importer with its Secrets applied to each block of the CAR file at path.
func filterCARBlocks(importer tree.Importer, path string) tree.Importer {
	filter := &carFilter{importer: importer, path: path}
	importer.Store, importer.BeforeRoot = filter.storeBlock, filter.startRoots
	return importer
}

func (f *carFilter) storeBlock(id cid.Cid, block record.Record) error {
	content := extractFileContent(id, block.Data)
	parts := [][]byte{content, slices.Concat(f.heldTail, content[:min(len(content), secrets.MaxSecretBytes)])}
	if len(content) != len(block.Data) { // A link may have a block inline.
		parts = append(parts, block.Data)
	}
	for _, part := range parts {
		if err := f.importer.Secrets.CheckFile(f.path, part); err != nil {
			return fmt.Errorf("block %s: %w", id, err)
		}
	}
	if len(content) == 0 || f.isAtRoots {
		return f.importer.Store(id, block)
	}
	err := f.storeHeld()
	f.heldID, f.held, f.heldTail = id, block, content[max(len(content)-secrets.MaxSecretBytes, 0):]
	return err
}

func (f *carFilter) storeHeld() error {
	if !f.heldID.Defined() {
		return nil
	}
	return f.importer.Store(f.heldID, f.held)
}

func (f *carFilter) startRoots() error {
	f.isAtRoots = true
	if err := f.storeHeld(); err != nil || f.importer.BeforeRoot == nil {
		return err
	}
	return f.importer.BeforeRoot()
}

// extractFileContent returns the bytes that the block id contributes to a file, if any.
func extractFileContent(id cid.Cid, data []byte) (content []byte) {
	switch id.Type() {
	case cid.Raw:
		return data
	case cid.DagProtobuf:
		if node, err := merkledag.DecodeProtobuf(data); err == nil {
			content, _ = unixfs.ReadUnixFSNodeData(node) // It fails for all but a file.
		}
	}
	return content
}
