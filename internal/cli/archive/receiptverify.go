package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// VerifyReceiptOptions configures VerifyReceipt.
type VerifyReceiptOptions struct {
	Network *identity.Network
	// LocalPaths are files and directories that the receipt must cover.
	LocalPaths []string
	// SkipHidden leaves out the entries of LocalPaths whose name starts with ".", as ImportOptions.SkipHidden does.
	SkipHidden bool

	// ownFiles has the receipt and the command's output, which may be under LocalPaths but were not deposited.
	ownFiles []fs.FileInfo
}

// verifiedRecord is a record whose signatures are valid.
type verifiedRecord struct {
	receipt.Verdict
	key   record.Key
	size  uint32
	name  string
	block []byte
}

// verifiedReceipt has the content of a receipt file without its signatures.
type verifiedReceipt struct {
	// root is undefined unless the receipt is that of a tree.
	root       cid.Cid
	records    []verifiedRecord
	indexByKey map[record.Key]int
}

// VerifyReceipt checks the receipt at path without any network access, and prints what it establishes.
func VerifyReceipt(ctx context.Context, console Console, path string, options VerifyReceiptOptions) error {
	input := os.Stdin
	if path != stdinPath {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	options.ownFiles = statOutputs(input, console.Stdout, console.Stderr)
	progress := startProgress(console, "verify", false, func() int64 { return -1 })
	verified, err := readReceipt(ctx, input, receipt.NewVerifier(options.Network), progress)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var lines []string
	if verified.root.Defined() {
		lines, err = verified.describeTree(ctx, options)
	} else {
		lines, err = verified.describeRecords(ctx, options)
	}
	for index := 0; err == nil && index < len(lines); index++ {
		err = progress.printResult(lines[index])
	}
	if err == nil {
		progress.finish(fmt.Sprintf("the receipt is valid for %d records, verified", len(verified.records)))
	}
	return err
}

// readReceipt verifies every certificate and signature of input.
func readReceipt(ctx context.Context, input io.Reader, verifier *receipt.Verifier, progress *progress) (*verifiedReceipt, error) {
	verified := &verifiedReceipt{indexByKey: map[record.Key]int{}}
	decoder := json.NewDecoder(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	for documentCount := 1; ctx.Err() == nil; documentCount++ {
		var element struct {
			receipt.Document
			// Receipt is that in the response to an upload.
			Receipt *receipt.Document `json:"receipt"`
		}
		switch err := decoder.Decode(&element); {
		case errors.Is(err, io.EOF) && len(verified.records) == 0:
			return nil, fmt.Errorf("%w: it has no records", receipt.ErrInvalid)
		case errors.Is(err, io.EOF):
			return verified, nil
		case err != nil:
			return nil, fmt.Errorf("%w: JSON document %d: %w", receipt.ErrInvalid, documentCount, err)
		case element.Receipt != nil:
			element.Document = *element.Receipt
		}
		if element.Root != "" {
			root, err := cid.Decode(element.Root)
			if err != nil || documentCount > 1 {
				return nil, fmt.Errorf("%w: document %d has the root %.100q, expected a CID in the first document only",
					receipt.ErrInvalid, documentCount, element.Root)
			}
			verified.root = root
		}
		if err := verified.addDocument(verifier, &element.Document); err != nil {
			return nil, err
		}
		progress.advance(len(element.Records))
	}
	return nil, ctx.Err()
}

func (v *verifiedReceipt) addDocument(verifier *receipt.Verifier, document *receipt.Document) error {
	if err := verifier.AddDocument(document); err != nil {
		return err
	}
	records := make([]verifiedRecord, len(document.Records))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, item := range document.Records {
		v.indexByKey[item.Key] = len(v.records) + index
		group.Go(func() error {
			verdict, err := verifier.VerifyRecord(&item)
			records[index] = verifiedRecord{Verdict: verdict, key: item.Key, size: item.Size, name: item.Name, block: item.Block}
			return err
		})
	}
	err := group.Wait()
	v.records = append(v.records, records...)
	return err
}

func (r verifiedRecord) describe(subject string) string {
	return strings.TrimSpace(fmt.Sprintf("saved by %s on %d holders: %s", r.SavedBy.Format(time.RFC3339), r.SignerCount, subject))
}

// describeRecords returns a line for each record or, if there are any, for each file of options.LocalPaths.
func (v *verifiedReceipt) describeRecords(ctx context.Context, options VerifyReceiptOptions) (lines []string, err error) {
	addLine := func(item verifiedRecord, name string) {
		lines = append(lines, item.describe(fmt.Sprintf("%s  %d bytes  %s", item.key, item.size, quoteUnprintable(name))))
	}
	if len(options.LocalPaths) == 0 {
		for _, item := range v.records {
			addLine(item, item.name)
		}
		return lines, nil
	}
	err = walker{visit: func(path string, fileType fs.FileMode, err error) error {
		if err != nil || !fileType.IsRegular() {
			return err
		}
		if info, err := os.Stat(path); err == nil && containsFile(options.ownFiles, info) && !slices.Contains(options.LocalPaths, path) {
			return nil
		}
		key, err := hashLocalFile(path)
		if err != nil {
			return err
		}
		index, isCovered := v.indexByKey[key]
		if !isCovered {
			return fmt.Errorf("%q has the SHA-256 %s, which the receipt does not cover", path, key)
		}
		addLine(v.records[index], path)
		return ctx.Err()
	}}.walkPaths(options.LocalPaths)
	if err == nil && len(lines) == 0 {
		err = fmt.Errorf("%q has no regular file to compare", options.LocalPaths)
	}
	return lines, err
}

func hashLocalFile(path string) (record.Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return record.Key{}, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return record.Key(hash.Sum(nil)), err
}

// describeTree returns a line for the tree and for each of options.LocalPaths, if the receipt has every block under its root.
func (v *verifiedReceipt) describeTree(ctx context.Context, options VerifyReceiptOptions) ([]string, error) {
	var weakest verifiedRecord // It has the latest time and the fewest signers.
	isInTree, byteCount := map[cid.Cid]bool{}, int64(0)
	err := walkBreadthFirst(v.root, func(ids []cid.Cid) (blocks [][]byte, _ error) {
		for _, id := range ids {
			item, err := v.findBlock(id)
			if err != nil {
				return nil, fmt.Errorf("%w: tree %s: %w", receipt.ErrInvalid, v.root, err)
			}
			if item.SavedBy.After(weakest.SavedBy) {
				weakest.SavedBy = item.SavedBy
			}
			if weakest.SignerCount == 0 || item.SignerCount < weakest.SignerCount {
				weakest.SignerCount = item.SignerCount
			}
			isInTree[id], byteCount, blocks = true, byteCount+int64(item.size), append(blocks, item.block)
		}
		return blocks, nil
	})
	if err != nil {
		return nil, err
	}
	lines := []string{weakest.describe(fmt.Sprintf("%s  %d bytes  all %d blocks of the tree", v.root, byteCount, len(isInTree)))}
	for _, path := range options.LocalPaths {
		id, err := computeLocalCID(ctx, path, options.SkipHidden, options.ownFiles...)
		switch {
		case err != nil:
			return nil, err
		case id == v.root:
			lines = append(lines, quoteUnprintable(path)+" equals the tree")
		case isInTree[id]:
			lines = append(lines, fmt.Sprintf("%s equals %s, which is in the tree", quoteUnprintable(path), id))
		default:
			return nil, fmt.Errorf("%q has the CID %s, which the receipt for %s does not cover", path, id, v.root)
		}
	}
	return lines, nil
}

func (v *verifiedReceipt) findBlock(id cid.Cid) (verifiedRecord, error) {
	key, err := tree.ExtractKey(id)
	if err != nil {
		return verifiedRecord{}, err
	}
	index, isCovered := v.indexByKey[key]
	if !isCovered {
		return verifiedRecord{}, fmt.Errorf("block %s has no signatures", id)
	}
	if item := v.records[index]; id.Type() != cid.Raw && record.ComputeKey(item.block) != key {
		return verifiedRecord{}, fmt.Errorf("the content of block %s is missing, so its links are unknown", id)
	}
	return v.records[index], nil
}

// computeLocalCID returns the CID that Import gives path with ImportOptions.SkipSpecial.
func computeLocalCID(ctx context.Context, path string, skipsHidden bool, skippedFiles ...fs.FileInfo) (cid.Cid, error) {
	return tree.Importer{
		Store:    func(cid.Cid, record.Record) error { return ctx.Err() },
		SkipName: func(_, name string) bool { return skipsHidden && strings.HasPrefix(name, ".") },
		SkipFile: func(_ string, entry fs.DirEntry) bool { return findSkipReason(entry, skippedFiles, true) != "" },
	}.Import(ctx, path)
}
