package prunelog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

const (
	// fetchConcurrency is the number of concurrent calls of VerifyOptions.FetchRecord.
	fetchConcurrency        = 32
	maxUnverifiedBatchCount = 10_000
)

// VerifyOptions are the inputs of a verification.
type VerifyOptions struct {
	// Network is the trusted network file.
	Network *identity.Network
	// IsStrict makes it an error if a deletion is unverified, unconfirmed or lost, or if completeness cannot be checked.
	IsStrict bool
	// AcceptedLosses turns problems of present nodes into notices, unless IsStrict is set.
	AcceptedLosses AcceptedLosses
	// FetchRecord, if it is not nil, returns the bytes of a deleted record, from which its digest is recomputed.
	// It is called concurrently.
	FetchRecord func(ctx context.Context, key record.Key) ([]byte, error)

	// windowBytes replaces defaultWindowBytes, unless it is zero.
	windowBytes int64
	running     notaryList
	isUnfetched map[placement.Position]bool
	fetchedAt   time.Time
}

// Report is the result of a verification.
type Report struct {
	ChainCount int   `json:"chain_count"`
	FileCount  int   `json:"file_count"`
	EntryCount int64 `json:"entry_count"`
	BatchCount int64 `json:"batch_count"`
	// DeletionCount is the confirmed deletions, and UnconfirmedCount the proved keys of intents without an outcome.
	DeletionCount    int64 `json:"deletion_count"`
	UnconfirmedCount int64 `json:"unconfirmed_count"`
	// VerifiedGroupCount, UnverifiedGroupCount and ContradictedGroupCount divide DeletionCount by what the network logs show.
	VerifiedGroupCount     int64 `json:"verified_group_count"`
	UnverifiedGroupCount   int64 `json:"unverified_group_count"`
	ContradictedGroupCount int64 `json:"contradicted_group_count"`
	NetworkLogCount        int   `json:"network_log_count"`
	// IsCompletenessChecked reports that a current network log was given, without which no withheld log shows.
	IsCompletenessChecked bool `json:"completeness_checked"`
	// UnverifiedBatches has up to maxUnverifiedBatchCount of the batches that UnverifiedGroupCount sums.
	UnverifiedBatches []UnverifiedBatch `json:"unverified_batches,omitempty"`
	// LostDeletionCount is the sum over LostLogs. More can be lost, because one head stands for any number of deletions.
	LostDeletionCount int64     `json:"lost_deletion_count"`
	LostLogs          []LostLog `json:"lost_logs,omitempty"`
	// RecomputedCount is the digests that matched the bytes from FetchRecord.
	RecomputedCount int64 `json:"recomputed_count"`
	// Problems has the violations. Verification stops after 100.
	Problems []Problem `json:"problems"`
	// Notices has what a valid log can contain but an auditor should know.
	Notices []Notice `json:"notices"`
}

// LostLog counts the deletions that a member has reported to a notary, and that the given files lack.
type LostLog struct {
	Pruner        placement.Position `json:"pruner"`
	DeletionCount int64              `json:"deletion_count"`
}

// UnverifiedBatch locates the intent of deletions whose group no network log verifies.
type UnverifiedBatch struct {
	File          string      `json:"file"`
	Entry         uint32      `json:"entry"`
	Nonce         proof.Nonce `json:"nonce"`
	DeletionCount int64       `json:"deletion_count"`
}

// ErrUnverifiedGroups is the error of a strict verification of logs that are otherwise valid.
var ErrUnverifiedGroups = errors.New("the logs do not verify every deletion")

// checkStrictly returns ErrUnverifiedGroups unless r shows that every deletion is logged and has a verified group.
func (r *Report) checkStrictly() error {
	if r.IsCompletenessChecked && r.UnverifiedGroupCount == 0 && r.UnconfirmedCount == 0 && r.LostDeletionCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: %d of %d deletions are unverified, and further %d are unconfirmed and at least %d lost, with %d network logs",
		ErrUnverifiedGroups, r.UnverifiedGroupCount, r.DeletionCount, r.UnconfirmedCount, r.LostDeletionCount, r.NetworkLogCount)
}

// verification is the state of one call of Verify. It first checks each file by itself, in parallel, and keeps only a
// fileSummary. The chains are checked on those, and then a notarization compares the files with the network logs.
type verification struct {
	ctx     context.Context
	options VerifyOptions
	// report belongs to the calling goroutine.
	report           Report
	revokedPositions map[placement.Position]bool
	// certificates maps an identity.Certificate to a func() error that verifies it once.
	certificates sync.Map

	signatureWorkers, fetchWorkers errgroup.Group
	problems                       problemList
	notices                        noticeList
	recomputedCount                atomic.Int64
}

// Verify checks the logs in paths, which are log files or directories of them, of any number of nodes.
// The error is nil only if every entry is valid; it has one line per Problem. The nodes may be running.
func Verify(ctx context.Context, paths []string, options VerifyOptions) (Report, error) {
	sources, err := findOSSources(paths)
	if err == nil {
		options.running, err = readRunningNotaries(paths)
	}
	if err == nil {
		options.fetchedAt, err = readFetchTime(paths)
	}
	if err == nil {
		options.isUnfetched, err = readUnfetched(paths)
	}
	if err != nil {
		return Report{}, err
	}
	return verifySources(ctx, sources, options)
}

// VerifyFS is Verify for the log of the node whose data directory is filesystem.
func VerifyFS(ctx context.Context, filesystem vfs.FS, options VerifyOptions) (Report, error) {
	sources, err := findFSSources(filesystem)
	if err != nil {
		return Report{}, err
	}
	return verifySources(ctx, sources, options)
}

// VerifyNetworkFS is Verify for the prune logs and the network logs in the data directories filesystems.
func VerifyNetworkFS(ctx context.Context, filesystems []vfs.FS, options VerifyOptions) (Report, error) {
	var sources []source
	for _, filesystem := range filesystems {
		pruneLogs, err := findFSSources(filesystem)
		if err != nil {
			return Report{}, err
		}
		sources = append(sources, pruneLogs...)
		names, err := filesystem.List(networklog.Directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return Report{}, err
		}
		for _, name := range names {
			if found := newFSSourceAt(filesystem, path.Join(networklog.Directory, name)); found.isNetworkLog() {
				sources = append(sources, found)
			}
		}
	}
	return verifySources(ctx, sources, options)
}

func verifySources(ctx context.Context, sources []source, options VerifyOptions) (Report, error) {
	if options.IsStrict {
		options.AcceptedLosses = nil
	}
	v := &verification{ctx: ctx, options: options, revokedPositions: map[placement.Position]bool{}}
	for _, revocation := range options.Network.Revocations {
		v.revokedPositions[revocation.Position()] = true
	}
	v.signatureWorkers.SetLimit(runtime.GOMAXPROCS(0))
	v.fetchWorkers.SetLimit(fetchConcurrency)
	notarized := newNotarization(v, v.listNetworkLogs(sources))
	var loader sync.WaitGroup
	loader.Go(notarized.loadWindow) // One core parses a log, so the others would wait for it.
	files := v.checkFiles(groupCopies(sources, v.problems.add))
	chains := splitChains(files)
	v.checkChains(chains)
	v.checkNonces(files)
	loader.Wait()
	notarized.checkNetworkLogs(chains)
	v.countDeletions(files)
	v.report.Notices = v.notices.sort()
	v.report.RecomputedCount = v.recomputedCount.Load()
	v.report.Problems = append([]Problem{}, v.problems.sort()...)
	if err := ctx.Err(); err != nil {
		return v.report, err
	}
	if options.IsStrict && len(v.report.Problems) == 0 {
		return v.report, v.report.checkStrictly()
	}
	return v.report, v.problems.join()
}

// checkFiles returns the summaries of those of files, each with its copies, that are readable and of this network.
func (v *verification) checkFiles(files [][]source) []*fileSummary {
	summaries := make([]*fileSummary, len(files))
	v.runInParallel(len(files), func(index int) {
		file, others := readCopies(files[index], v.problems.add)
		if file != nil && v.checkNetwork(file) {
			var wholeCopies []source
			for _, parsed := range append([]*parsedFile{file}, others...) {
				if len(parsed.entries) == len(file.entries) {
					isOrigin := func(other source) bool { return other.name == parsed.name }
					wholeCopies = append(wholeCopies, files[index][slices.IndexFunc(files[index], isOrigin)])
				}
			}
			summaries[index] = summarizeFile(wholeCopies, file, v.checkFile(file))
		}
	})
	// The workers report through v.problems and return no error.
	_, _ = v.signatureWorkers.Wait(), v.fetchWorkers.Wait()
	return slices.DeleteFunc(summaries, func(summary *fileSummary) bool { return summary == nil })
}

// runInParallel calls visit for each index below count, until the verification is stopped.
func (v *verification) runInParallel(count int, visit func(index int)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < count && !v.isStopped(); index++ {
		workers.Go(func() error {
			visit(index)
			return nil
		})
	}
	_ = workers.Wait() // The workers return no error.
}

func (v *verification) isStopped() bool { return v.problems.isFull() || v.ctx.Err() != nil }

// startCheck runs check on one of workers, and reports its error at item.
func (v *verification) startCheck(workers *errgroup.Group, file *parsedFile, item *entry, check func() error) {
	if v.isStopped() {
		return
	}
	workers.Go(func() error {
		if err := check(); err != nil {
			v.problems.add(file.newProblem(item, "%v", err))
		}
		return nil
	})
}

func (v *verification) checkCertificate(certificate identity.Certificate) error {
	verify, isKnown := v.certificates.Load(certificate)
	if !isKnown {
		verify, _ = v.certificates.LoadOrStore(certificate,
			sync.OnceValue(func() error { return certificate.Verify(v.options.Network.Authority) }))
	}
	return verify.(func() error)()
}

// checkNetwork reports whether the header of file fits the network file.
func (v *verification) checkNetwork(file *parsedFile) bool {
	authority, ringCount := v.options.Network.Authority, v.options.Network.GetRingCount()
	switch version := file.header.version; {
	case file.header.network != authority:
		v.problems.add(file.newProblem(&file.entries[0], "the log belongs to network %s, expected %s", file.header.network, authority))
	case version < notaryVersion && version != selectEarlierVersion(ringCount):
		v.problems.add(file.newProblem(&file.entries[0], "the file has format version %d, expected %d with ring_count %d",
			version, selectEarlierVersion(ringCount), ringCount))
	default:
		return true
	}
	return false
}

// checkFile checks the rules that need no other file, and returns the well-formed batches.
func (v *verification) checkFile(file *parsedFile) []*batch {
	if err := v.checkCertificate(file.header.pruner); err != nil {
		v.problems.add(file.newProblem(&file.entries[0], "pruner: %v", err))
	}
	v.checkEntries(file)
	batches, malformed := file.decodeBatches()
	for _, problem := range malformed {
		v.problems.add(problem)
	}
	stated := map[identity.Certificate]identity.Certificate{}
	for _, current := range batches {
		v.checkBatch(current)
		if parties, err := v.checkRings(current, stated); err != nil {
			v.problems.add(file.newProblem(current.entry, "%v", err))
		} else {
			v.noteIrregularities(current, parties)
		}
	}
	return batches
}

func (v *verification) checkBatch(current *batch) {
	file, item, intent := current.file, current.entry, current.intent
	for index, member := range intent.Group {
		if err := v.checkCertificate(member); err != nil {
			v.problems.add(file.newProblem(item, "group member %d: %v", index, err))
		}
	}
	v.startCheck(&v.signatureWorkers, file, item, current.verifyProofs)

	deleted := current.findDeleted()
	for index := range intent.Keys {
		if v.options.FetchRecord != nil && deleted.Get(index) {
			v.startCheck(&v.fetchWorkers, file, item, func() error { return v.recomputeDigest(intent, index) })
		}
	}
}

func (b *batch) verifyProofs() error {
	group := b.intent.listPositions()
	verifier := proof.NewVerifier(proof.Challenge{
		Network: b.file.header.network, Pruner: b.file.header.pruner.Position, Group: group, Nonce: b.intent.Nonce, Keys: b.intent.Keys,
	}, b.intent.Digests)
	for _, item := range b.intent.Proofs {
		if err := verifier.Verify(item, b.intent.Group[slices.Index(group, item.Prover)].PublicKey); err != nil {
			return err
		}
	}
	return nil
}

func (v *verification) recomputeDigest(intent *Intent, index int) error {
	key := intent.Keys[index]
	data, err := v.options.FetchRecord(v.ctx, key)
	switch {
	case err != nil:
		return fmt.Errorf("fetch deleted record %s: %w", key, err)
	case record.ComputeKey(data) != key:
		return fmt.Errorf("fetch deleted record %s: the %d bytes received have another hash", key, len(data))
	case proof.NewDigester(intent.Nonce).Compute(data) != intent.Digests[index]:
		return fmt.Errorf("the digest of key %s does not match the record's bytes", key)
	}
	v.recomputedCount.Add(1)
	return nil
}
