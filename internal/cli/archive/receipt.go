package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/core/blocklinks"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// signedRecordBytes is about the memory of a record's signatures, and of its share of their certificates.
const signedRecordBytes = 2500

// ReceiptOptions configures the creation of a receipt.
type ReceiptOptions struct {
	// Path is that of the new file.
	Path string
	// AllowsUnnotarized writes the receipt even if no notary countersigns it.
	AllowsUnnotarized bool
	// ParentPath, unless empty, is the receipt of an earlier tree, whose blocks the new receipt leaves out.
	ParentPath string

	parent parentReceipt
}

// prepare fails if the receipt cannot be written, and sets parent.
func (o *ReceiptOptions) prepare(ctx context.Context) (err error) {
	if err = checkReceiptPath(o.Path); err != nil || o.ParentPath == "" {
		return err
	}
	if o.parent, err = readParentReceipt(ctx, o.ParentPath, o.AllowsUnnotarized); err != nil {
		return fmt.Errorf("--parent-receipt: %w", err)
	}
	return nil
}

// DepositWithReceipt runs deposit, which prints a manifest or CIDs, and then writes the receipt for that.
func DepositWithReceipt(ctx context.Context, gateway *client.Client, console Console, options ReceiptOptions, deposit func(Console) error) error {
	if err := options.prepare(ctx); err != nil {
		return err
	}
	var results bytes.Buffer
	if err := deposit(Console{Stdout: console.Stdout, Stderr: console.Stderr, ResultCopy: &results}); err != nil {
		return fmt.Errorf("%w; no receipt was written", err)
	}
	err := writeReceipt(ctx, gateway, console, options, func(writer *receiptWriter) error {
		if roots := parseRoots(results.String()); roots != nil {
			return writer.addTrees(roots...)
		}
		return manifest.Read(&results, "the output", writer.addEntry)
	})
	if err != nil {
		return fmt.Errorf("everything is saved, but has no receipt; try \"fenwick receipt create\": %w", err)
	}
	return nil
}

// parseRoots returns nil unless each line of output is a CID.
func parseRoots(output string) (roots []cid.Cid) {
	for line := range strings.Lines(output) {
		root, err := cid.Decode(strings.TrimSpace(line))
		if err != nil {
			return nil
		}
		roots = append(roots, root)
	}
	return roots
}

// CreateReceipt writes the receipt for source, which is a manifest's path, a key, "CID" or "CID/PATH".
func CreateReceipt(ctx context.Context, gateway *client.Client, console Console, source string, options ReceiptOptions) error {
	if err := options.prepare(ctx); err != nil {
		return err
	}
	return writeReceipt(ctx, gateway, console, options, func(writer *receiptWriter) error {
		root, names, err := tree.ParsePath(trimSource(source))
		if err != nil {
			return readManifest(source, writer.addEntry)
		}
		if len(names) == 0 { // The tree need not be UnixFS.
			return writer.addTrees(root)
		}
		entry, err := tree.Resolve(ctx, gateway.Get, root, names...)
		if err != nil {
			return err
		}
		return writer.addTrees(entry.CID)
	})
}

// checkReceiptPath refuses to replace anything but an empty file, because an older receipt cannot be obtained again.
func checkReceiptPath(path string) error {
	if path == stdoutPath {
		return fmt.Errorf("receipt: the path is %q, expected a new file, because a receipt does not go to standard output", path)
	}
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(path))
	} else if err == nil && (!info.Mode().IsRegular() || info.Size() > 0) {
		err = fmt.Errorf("%q exists, and a receipt never replaces a file", path)
	}
	if err != nil {
		return fmt.Errorf("receipt: %w", err)
	}
	return nil
}

// writeReceipt creates the file only if every record that addRecords adds has been signed and, by default, countersigned.
func writeReceipt(ctx context.Context, gateway *client.Client, console Console, options ReceiptOptions, addRecords func(*receiptWriter) error) error {
	path := options.Path
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		_ = os.Remove(path) // createFileAt reports a file that remains.
	}
	writer := &receiptWriter{
		gateway: gateway, pipeline: newPipeline(ctx, maxConcurrentWindows), batchSlots: semaphore.NewWeighted(maxConcurrentBatches),
		hasCertificate: map[client.Position]bool{}, allowsUnnotarized: options.AllowsUnnotarized, parent: options.parent,
		progress: startProgress(console, "receipt", false, func() int64 { return -1 }),
	}
	err := createFileAt(path, func(output io.Writer) error {
		writer.encoder = json.NewEncoder(output)
		err := addRecords(writer)
		if err == nil {
			err = writer.submitPending()
		}
		if err = cmp.Or(writer.pipeline.wait(), err); err == nil && writer.recordCount == 0 {
			return errors.New("the receipt would have no records")
		}
		return err
	})
	if errors.Is(err, client.ErrReceiptNotNotarized) {
		return fmt.Errorf("%w; try again later, or add --allow-unnotarized for the holders' signatures alone", err)
	} else if err == nil {
		if writer.unnotarizedCount > 0 {
			writer.progress.printMessage("%d records are not notarized, so \"fenwick receipt verify\" needs --allow-unnotarized", writer.unnotarizedCount)
		}
		writer.progress.finish(fmt.Sprintf("receipt for %d records written to %q", writer.recordCount, path))
	}
	return err
}

// receiptWriter writes the records in the order of their addition, in documents of receipt.MaxKeyCount.
type receiptWriter struct {
	gateway           *client.Client
	progress          *progress
	pipeline          *pipeline
	batchSlots        *semaphore.Weighted
	allowsUnnotarized bool
	parent            parentReceipt
	// roots go into the next document.
	roots []string
	// pending is the current window, whose blocks have pendingBytes.
	pending                   []receipt.Record
	pendingBytes, windowCount int

	// Only the pipeline's report step uses the fields below.
	encoder                       *json.Encoder
	hasCertificate                map[client.Position]bool
	recordCount, unnotarizedCount int
}

func (w *receiptWriter) addEntry(entry manifest.Entry) error {
	if w.parent.root.Defined() {
		return errors.New("--parent-receipt needs a CID, not a manifest")
	}
	return w.addRecord(receipt.Record{Key: entry.Key, Name: entry.Name})
}

func (w *receiptWriter) addRecord(item receipt.Record) error {
	w.pending, w.pendingBytes = append(w.pending, item), w.pendingBytes+len(item.Block)
	if len(w.pending) < getWindowKeyCount(w.windowCount) && w.pendingBytes < maxWindowBytes {
		return nil
	}
	return w.submitPending()
}

// addTrees adds every block under roots, with the content of those that can have links.
func (w *receiptWriter) addTrees(roots ...cid.Cid) error {
	for _, root := range roots {
		// A tree that is wholly inside its CID has no record to sign.
		if records, err := blocklinks.ExpandInline([]cid.Cid{root}); err != nil || len(records) > 0 {
			w.roots = append(w.roots, root.String())
		}
	}
	var isInherited map[cid.Cid]bool
	if w.parent.root.Defined() {
		var err error
		if isInherited, err = newSource(w.gateway).CollectInheritedCIDs(w.pipeline.ctx, w.parent.root, roots[0]); err != nil {
			return fmt.Errorf("compare with the tree of --parent-receipt: %w", err)
		}
	}
	source := newSource(w.gateway).BatchFetches(w.pipeline.ctx)
	return receipt.WalkBreadthFirst(roots, isInherited, func(ids []cid.Cid) ([][]byte, error) {
		records, blocks := make([]receipt.Record, len(ids)), make([][]byte, len(ids))
		group, ctx := errgroup.WithContext(w.pipeline.ctx)
		for index, id := range ids {
			var err error
			if records[index].Key, err = tree.ExtractKey(id); err == nil && id.Type() == cid.Raw {
				continue
			}
			group.Go(func() error {
				if err == nil {
					blocks[index], err = source.Fetch(ctx, records[index].Key)
					records[index].Block = blocks[index]
				}
				return err
			})
		}
		err := group.Wait()
		for index := 0; err == nil && index < len(records); index++ {
			err = w.addRecord(records[index])
		}
		return blocks, err
	})
}

func (w *receiptWriter) submitPending() error {
	records, roots := w.pending, w.roots
	if len(records) == 0 {
		return nil
	}
	task := windowTask{resultBytes: len(records)*signedRecordBytes + w.pendingBytes}
	w.pending, w.pendingBytes, w.roots, w.windowCount = nil, 0, nil, w.windowCount+1
	var signed []client.Receipt
	task.process = func(ctx context.Context, admitNext func()) (err error) {
		keys := make([]client.Key, len(records))
		for index := range records {
			keys[index] = records[index].Key
		}
		signed, err = requestInKeyOrder(ctx, w.batchSlots, keys, admitNext, w.startSignatures)
		return err
	}
	task.report = func() error { return w.writeDocuments(roots, records, signed) }
	return w.pipeline.submit(task)
}

// startSignatures is a batchStarter whose result is a document with one record, and the certificates of its whole response.
func (w *receiptWriter) startSignatures(ctx context.Context, keys []client.Key, report func(int, client.Receipt, error)) error {
	return w.gateway.StartReceipts(ctx, keys, !w.allowsUnnotarized, func(index int, outcome client.ReceiptOutcome) {
		if w.allowsUnnotarized && errors.Is(outcome.Err, client.ErrReceiptNotNotarized) {
			outcome.Err = nil
		}
		w.progress.advance(1)
		report(index, outcome.Receipt, outcome.Err)
	})
}

// writeDocuments writes records with the signatures in signed, which is parallel to them.
func (w *receiptWriter) writeDocuments(roots []string, records []receipt.Record, signed []client.Receipt) error {
	for first := 0; first < len(records); first, roots = first+receipt.MaxKeyCount, nil {
		document := client.Receipt{Version: signed[first].Version, Network: signed[first].Network, Certificates: []identity.Certificate{}}
		if len(roots) > 0 {
			document.Root, document.OtherRoots = roots[0], roots[1:]
			if w.parent.root.Defined() {
				if w.parent.network != document.Network {
					return fmt.Errorf("--parent-receipt is from network %s, and the gateway is in %s", w.parent.network, document.Network)
				}
				document.Version, document.Parent = receipt.ParentFormatVersion, w.parent.root.String()
			}
		}
		for index := first; index < min(first+receipt.MaxKeyCount, len(records)); index++ {
			item := signed[index].Records[0]
			item.Name, item.Block = records[index].Name, records[index].Block
			if document.Records = append(document.Records, item); len(item.Countersignatures) == 0 {
				w.unnotarizedCount++
			}
			for _, certificate := range signed[index].Certificates {
				if !w.hasCertificate[certificate.Position] {
					w.hasCertificate[certificate.Position], document.Certificates = true, append(document.Certificates, certificate)
				}
			}
		}
		w.recordCount += len(document.Records)
		if err := w.encoder.Encode(document); err != nil {
			return err
		}
	}
	return nil
}
