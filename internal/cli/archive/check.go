package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const (
	// lookupConcurrency is the number of imported files that Check compares with their checksums at once. Each holds up to 15 chunks.
	lookupConcurrency = 16
	// checkedKeyBytes is about the memory of a key's item and result.
	checkedKeyBytes = 800
)

// verdict classifies the copies of a record.
type verdict string

const (
	verdictOK verdict = "ok"
	// verdictLow is a readable record with fewer proved copies than CheckOptions.MinCopies.
	verdictLow     verdict = "low"
	verdictMissing verdict = "missing"
	// verdictUnknown is a record that the gateway could neither read nor show to be absent, or whose verdict depends on unfinished challenges.
	verdictUnknown verdict = "unknown"
)

// CheckOptions configures Check.
type CheckOptions struct {
	// MinCopies is the fewest proved copies that pass, from 1 to client.GroupSize.
	MinCopies int
	// JSON prints one JSON object per record instead of a text line.
	JSON bool
	// CID, unless empty, is the "CID" or "CID/PATH" of the imported tree that has the manifest's large files.
	CID string
}

// verdictOrder has the verdicts from best to worst.
var verdictOrder = []verdict{verdictOK, verdictLow, verdictUnknown, verdictMissing}

// checkResult describes a record or, for an entry of several blocks, the block with the worst verdict.
type checkResult struct {
	client.CopyCheck
	Name      string  `json:"name"`
	Verdict   verdict `json:"verdict"`
	CopyCount int     `json:"copies"`
	// BlockCount and WorstBlock are set only for an entry of several blocks.
	BlockCount int        `json:"blocks,omitzero"`
	WorstBlock client.Key `json:"worst_block,omitzero"`
}

// checkItem is what one line of the output describes.
type checkItem struct {
	tree.Blocks
	// key is the checksum of a manifest's entry, or the key of the root block of a tree's entry.
	key             client.Key
	isManifestEntry bool
	checks          []client.CopyCheck // parallel to Keys
}

func classifyCheck(check client.CopyCheck, minCopies int) verdict {
	switch {
	case check.NotFound:
		return verdictMissing
	case check.Error != "":
		return verdictUnknown
	case len(check.Provers) < minCopies || minCopies >= quorum.Write && !check.Saved:
		if check.UnfinishedCount > 0 && len(check.Provers)+check.UnfinishedCount >= minCopies {
			return verdictUnknown
		}
		return verdictLow
	}
	return verdictOK
}

func (item *checkItem) computeResult(minCopies int) checkResult {
	rank := func(check client.CopyCheck) int { return slices.Index(verdictOrder, classifyCheck(check, minCopies)) }
	worst := slices.MaxFunc(item.checks, func(a, b client.CopyCheck) int { return cmp.Or(rank(a)-rank(b), len(b.Provers)-len(a.Provers)) })
	if item.Err != nil && !worst.NotFound {
		worst.Error, worst.Provers = item.Err.Error(), []client.Position{}
	}
	worst.Saved = item.Err == nil && !slices.ContainsFunc(item.checks, func(check client.CopyCheck) bool { return !check.Saved })
	result := checkResult{CopyCheck: worst, Name: item.Path, Verdict: classifyCheck(worst, minCopies), CopyCount: len(worst.Provers)}
	if len(item.Keys) > 1 {
		result.Key, result.BlockCount, result.WorstBlock = item.key, len(item.Keys), worst.Key
	}
	return result
}

func (r checkResult) print(progress *progress, asJSON bool) error {
	if asJSON {
		line, err := json.Marshal(r)
		if err != nil {
			return err
		}
		return progress.printResult(string(line))
	}
	if r.Error != "" {
		progress.printMessage("%s: %s", r.Key, r.Error)
	} else if r.Verdict == verdictUnknown {
		progress.printMessage("%s: %d holders were late, not voting, or in another close group", r.Key, r.UnfinishedCount)
	} else if !r.Saved && r.CopyCount >= quorum.Write {
		progress.printMessage("%s: not saved: its close group needs more than %d copies while revoked members have not handed over", r.Key, r.CopyCount)
	}
	return progress.printResult(fmt.Sprintf("%-7s %d/%d  %s  %s", r.Verdict, r.CopyCount, client.GroupSize, r.Key, quoteUnprintable(r.Name)))
}

// quoteUnprintable keeps a name's control characters from reaching a terminal or starting a new line.
func quoteUnprintable(name string) string {
	if utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl) {
		return name
	}
	return strconv.Quote(name)
}

// readManifest visits the entries of the manifest at path. A key stands for itself, unless a manifest has that name: the file may as well be the record.
func readManifest(path string, visit func(manifest.Entry) error) error {
	if key, err := client.ParseKey(trimSource(path)); err == nil && !isManifest(path) {
		return visit(manifest.Entry{Key: key})
	}
	if path == stdinPath {
		return manifest.Read(os.Stdin, "stdin", visit)
	}
	return manifest.ReadFile(path, visit)
}

// isManifest reports whether the file at path starts with an entry.
func isManifest(path string) bool {
	errHasEntry := errors.New("the manifest has an entry")
	return errors.Is(manifest.ReadFile(path, func(manifest.Entry) error { return errHasEntry }), errHasEntry)
}

// checker runs the checks of one command.
type checker struct {
	gateway   *client.Client
	progress  *progress
	minCopies int
	// source is that of Check, and imported may be nil.
	source                  string
	imported                *importedTree
	batchSlots, lookupSlots *semaphore.Weighted
}

// checkItems sets the checks of items.
func (c *checker) checkItems(ctx context.Context, items []*checkItem, admitNext func()) error {
	var keys []client.Key
	for _, item := range items {
		keys = append(keys, item.Keys...)
	}
	checks, err := requestInKeyOrder(ctx, c.batchSlots, keys, admitNext, func(ctx context.Context, batch []client.Key, report func(int, client.CopyCheck, error)) error {
		return c.gateway.StartChecks(ctx, batch, c.minCopies, func(index int, check client.CopyCheck, err error) {
			c.progress.advance(1)
			report(index, check, err)
		})
	})
	if err != nil {
		return err
	}
	for _, item := range items {
		item.checks, checks = checks[:len(item.Keys)], checks[len(item.Keys):]
	}
	return nil
}

// checkWindow is checkItems, except that a checksum which is not a record stands for the blocks of its file in the imported tree.
func (c *checker) checkWindow(ctx context.Context, items []*checkItem, admitNext func()) error {
	if err := c.checkItems(ctx, items, admitNext); err != nil || c.imported == nil {
		return err
	}
	absent := slices.DeleteFunc(slices.Clone(items), func(item *checkItem) bool { return !item.isManifestEntry || !item.checks[0].NotFound })
	var lookups sync.WaitGroup
	for _, item := range absent {
		if c.lookupSlots.Acquire(ctx, 1) != nil {
			break
		}
		lookups.Go(func() {
			defer c.lookupSlots.Release(1)
			keys, err := c.imported.listBlockKeys(ctx, item.Path, item.key, listLocalPaths(c.source, item.Path))
			if err == nil {
				item.Keys, item.checks = keys, nil
			} else {
				item.checks[0].Error = err.Error()
				item.checks[0].NotFound = errors.Is(err, client.ErrNotFound) || errors.Is(err, tree.ErrNoEntry) || errors.Is(err, errOtherContent)
			}
		})
	}
	lookups.Wait()
	return c.checkItems(ctx, slices.DeleteFunc(absent, func(item *checkItem) bool { return item.checks != nil }), admitNext)
}

// readItems visits the entries of source, which is a manifest's path, "CID" or "CID/PATH".
func readItems(ctx context.Context, gateway *client.Client, source string, visit func(*checkItem) error) error {
	// A CID takes precedence over a path, because Export names its output after the CID.
	root, names, err := tree.ParsePath(trimSource(source))
	if err != nil {
		return readManifest(source, func(entry manifest.Entry) error {
			return visit(&checkItem{Blocks: tree.Blocks{Path: entry.Name, Keys: []client.Key{entry.Key}}, key: entry.Key, isManifestEntry: true})
		})
	}
	label := strings.Join(append([]string{root.String()}, names...), "/")
	if len(names) > 0 {
		entry, err := tree.Resolve(ctx, gateway.Get, root, names...)
		if err != nil {
			return err
		}
		root = entry.CID
	}
	return newSource(gateway).WalkBlocks(ctx, root, label, func(blocks tree.Blocks) error { return visit(&checkItem{Blocks: blocks, key: blocks.Keys[0]}) })
}

// Check prints the number of freshly proved copies of each entry of source, in order. source is a manifest's path, a key, "CID" or "CID/PATH".
// It returns an error unless every record has options.MinCopies.
func Check(ctx context.Context, gateway *client.Client, console Console, source string, options CheckOptions) error {
	if options.MinCopies < 1 || options.MinCopies > client.GroupSize {
		return fmt.Errorf("minimum number of copies is %d, expected 1 to %d", options.MinCopies, client.GroupSize)
	}
	imported, err := openImportedTree(ctx, gateway, options.CID)
	if err != nil {
		return err
	}
	progress := startProgress(console, "check", false, func() int64 { return -1 })
	pipeline := newPipeline(ctx, maxConcurrentWindows)
	checker := &checker{
		gateway: gateway, progress: progress, minCopies: options.MinCopies, source: source, imported: imported,
		batchSlots: semaphore.NewWeighted(maxConcurrentBatches), lookupSlots: semaphore.NewWeighted(lookupConcurrency),
	}
	counts, hasMissingChecksum, condition := map[verdict]int{}, false, ""
	var pending []*checkItem
	pendingKeyCount, windowCount := 0, 0
	submitPending := func() error {
		items, task := pending, windowTask{resultBytes: pendingKeyCount * checkedKeyBytes}
		pending, pendingKeyCount, windowCount = nil, 0, windowCount+1
		task.process = func(ctx context.Context, admitNext func()) error { return checker.checkWindow(ctx, items, admitNext) }
		task.report = func() error {
			for _, item := range items {
				result := item.computeResult(options.MinCopies)
				counts[result.Verdict]++
				if result.Verdict != verdictOK && result.CopyCount >= options.MinCopies {
					condition = ", or are not shown to be saved"
				}
				hasMissingChecksum = hasMissingChecksum || result.NotFound && item.isManifestEntry && len(item.Keys) == 1
				if err := result.print(progress, options.JSON); err != nil {
					return err
				}
			}
			return nil
		}
		return pipeline.submit(task)
	}

	err = readItems(pipeline.ctx, gateway, source, func(item *checkItem) error {
		if pending, pendingKeyCount = append(pending, item), pendingKeyCount+len(item.Keys); pendingKeyCount < getWindowKeyCount(windowCount) {
			return context.Cause(pipeline.ctx)
		}
		return submitPending()
	})
	if err == nil || errors.Is(err, manifest.ErrIncompleteBag) {
		err = cmp.Or(submitPending(), err)
	}
	err = cmp.Or(err, pipeline.wait())
	if hasMissingChecksum && imported == nil {
		progress.printMessage(importNote)
	}
	progress.finish(fmt.Sprintf("%d ok, %d low, %d missing, %d unknown,", counts[verdictOK], counts[verdictLow], counts[verdictMissing], counts[verdictUnknown]))
	if failedCount := counts[verdictLow] + counts[verdictMissing] + counts[verdictUnknown]; err == nil && failedCount > 0 {
		return fmt.Errorf("%d of %d entries have fewer than %d proved copies%s", failedCount, failedCount+counts[verdictOK], options.MinCopies, condition)
	}
	return err
}
