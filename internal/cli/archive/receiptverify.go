package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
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
	// ParentPaths are the receipts of its ancestors, or directories with only receipts, for a receipt that names a parent.
	ParentPaths []string
	// LocalPaths are files and directories that the receipt must cover.
	LocalPaths []string
	// SkipHidden leaves out the entries of LocalPaths whose name starts with ".", as ImportOptions.SkipHidden does.
	SkipHidden bool
	// AllowsUnnotarized accepts a receipt that lacks countersignatures.
	AllowsUnnotarized bool

	// ownFiles has the receipt and the command's output, which may be under LocalPaths but were not deposited.
	ownFiles []fs.FileInfo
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
	file, verificationErr := receipt.VerifyFile(options.Network, readReceiptChain(ctx, input, options.ParentPaths, options.ownFiles, progress))
	if errors.Is(verificationErr, receipt.ErrMissingParent) {
		return fmt.Errorf("%s: %w; pass the earlier receipts, or their directory, as --parent-receipt", path, verificationErr)
	} else if file == nil {
		return fmt.Errorf("%s: %w", path, verificationErr)
	}
	describe := describeRecords
	if len(file.Trees) > 0 {
		describe = describeTrees
	}
	lines, err := describe(ctx, file, options)
	for index := 0; err == nil && index < len(lines); index++ {
		err = progress.printResult(lines[index])
	}
	switch {
	case err != nil:
		return err
	case verificationErr == nil:
		if index := slices.IndexFunc(file.Records, func(item receipt.VerifiedRecord) bool { return item.NotaryCount == 1 }); index >= 0 {
			progress.printMessage("notice: only one notary has countersigned record %s, so its key and those of 5 members could have made the receipt, "+
				"also after leaving; \"fenwick check\" shows whether a record is stored", file.Records[index].Key)
		}
		progress.finish(fmt.Sprintf("the receipt is valid for %d records, verified", len(file.Records)))
	case options.AllowsUnnotarized:
		progress.printMessage("%s: %v", path, verificationErr)
	default:
		return fmt.Errorf("%s: %w; \"fenwick receipt create\" gets a notarized one, dated now, and --allow-unnotarized accepts this one", path, verificationErr)
	}
	return nil
}

// readDocuments yields the documents of the receipt file input, and ends after an error.
func readDocuments(ctx context.Context, input io.Reader) iter.Seq2[*receipt.Document, error] {
	return func(yield func(*receipt.Document, error) bool) {
		decoder := json.NewDecoder(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
		for documentCount := 1; ; documentCount++ {
			var element struct {
				receipt.Document
				// Receipt is that in the response to an upload.
				Receipt *receipt.Document `json:"receipt"`
			}
			err := decoder.Decode(&element)
			if errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				err = fmt.Errorf("%w: JSON document %d: %w", receipt.ErrInvalid, documentCount, err)
			}
			document := cmp.Or(element.Receipt, &element.Document)
			if err = cmp.Or(ctx.Err(), err); !yield(document, err) || err != nil {
				return
			}
		}
	}
}

// describeVerdict says "saved" only for what a notary has countersigned.
func describeVerdict(verdict receipt.Verdict, subject string) string {
	format := "saved by %s on %d holders: %s"
	if verdict.NotaryCount == 0 {
		format = "not notarized, dated %s by %d members: %s"
	}
	return strings.TrimSpace(fmt.Sprintf(format, verdict.SavedBy.Format(time.RFC3339), verdict.SignerCount, subject))
}

// describeRecords returns a line for each record or, if there are any, for each file of options.LocalPaths.
func describeRecords(ctx context.Context, file *receipt.File, options VerifyReceiptOptions) (lines []string, err error) {
	addLine := func(item receipt.VerifiedRecord, name string) {
		lines = append(lines, describeVerdict(item.Verdict, fmt.Sprintf("%s  %d bytes  %s", item.Key, item.Size, quoteUnprintable(name))))
	}
	if len(options.LocalPaths) == 0 {
		for _, item := range file.Records {
			addLine(item, item.Name)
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
		item, isCovered := file.FindRecord(key)
		if !isCovered {
			return fmt.Errorf("%q has the SHA-256 %s, which the receipt does not cover", path, key)
		}
		if blockKey, err := parseBlockName(item.Name); err == nil && blockKey == key && filepath.Base(path) != item.Name {
			return fmt.Errorf("%q equals the record that the receipt names %s, as a list of blocks does, so it may be only a part of a file; "+
				"use a receipt for the tree's CID or, if the deposited file had that name, give this one the same", path, item.Name)
		}
		addLine(item, path)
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

// describeTrees returns a line for each tree and for each of options.LocalPaths.
func describeTrees(ctx context.Context, file *receipt.File, options VerifyReceiptOptions) (lines []string, _ error) {
	var roots []cid.Cid
	getEntries := sync.OnceValues(func() (map[cid.Cid]bool, error) {
		fetch := func(_ context.Context, key record.Key) ([]byte, error) { return file.GetBlock(key) }
		return tree.Source{Fetch: fetch}.CollectEntryCIDs(ctx, roots...)
	})
	for _, covered := range file.Trees {
		roots = append(roots, covered.Root)
		lines = append(lines, describeVerdict(covered.Verdict, fmt.Sprintf("%s  %d bytes  all %d blocks of the tree", covered.Root, covered.ByteCount, len(covered.Blocks))))
	}
	for _, path := range options.LocalPaths {
		id, err := computeLocalCID(ctx, path, options.SkipHidden, options.ownFiles...)
		switch {
		case err != nil:
			return nil, err
		case len(file.Trees) == 1 && id == file.Trees[0].Root:
			lines = append(lines, quoteUnprintable(path)+" equals the tree")
		case slices.ContainsFunc(file.Trees, func(covered receipt.Tree) bool { return covered.Blocks[id] }):
			isEntry, err := getEntries()
			if err != nil {
				return nil, err
			}
			if !isEntry[id] {
				return nil, fmt.Errorf("%q has the CID %s, which is only a part of an entry of %s, such as the start of a truncated file", path, id, file.Trees[0].Root)
			}
			lines = append(lines, fmt.Sprintf("%s equals %s, which is in the tree", quoteUnprintable(path), id))
		default:
			return nil, fmt.Errorf("%q has the CID %s, which the receipt for %s does not cover", path, id, file.Trees[0].Root)
		}
	}
	return lines, nil
}

// computeLocalCID returns the CID that Import gives path with ImportOptions.SkipSpecial.
func computeLocalCID(ctx context.Context, path string, skipsHidden bool, skippedFiles ...fs.FileInfo) (cid.Cid, error) {
	return tree.Importer{
		Store:    func(cid.Cid, record.Record) error { return ctx.Err() },
		SkipName: func(_, name string) bool { return skipsHidden && strings.HasPrefix(name, ".") },
		SkipFile: func(_ string, entry fs.DirEntry) bool { return findSkipReason(entry, skippedFiles, true) != "" },
	}.Import(ctx, path)
}
