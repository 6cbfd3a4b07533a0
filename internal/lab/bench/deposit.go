package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// DepositSteps lists what Deposit can time after the first import, in the order of execution.
var DepositSteps = []string{"export", "restore", "check", "parent", "rerun"}

// Deposit times the archive commands on a tree of many small files and one large file.
type Deposit struct {
	NodeCount, FileCount, FilesPerDirectory int
	FileSize, LargeFileSize                 datadir.Size
	// ChangedFraction of the small files is rewritten before the step "parent", and again before "rerun".
	ChangedFraction float64
	Steps           []string
}

// Validate implements Benchmark.
func (d Deposit) Validate() error {
	if d.ChangedFraction <= 0 || d.ChangedFraction > 1 {
		return fmt.Errorf("--changed is %v, expected above 0 and at most 1", d.ChangedFraction)
	}
	for _, step := range d.Steps {
		if !slices.Contains(DepositSteps, step) {
			return fmt.Errorf("--steps has %q, expected some of %s", step, strings.Join(DepositSteps, ", "))
		}
	}
	return errors.Join(checkAtLeast("nodes", d.NodeCount, quorum.GroupSize), checkAtLeast("files", d.FileCount, 1),
		checkAtLeast("directory-files", d.FilesPerDirectory, 1))
}

// depositRun is the state of one run of Deposit.
type depositRun struct {
	Deposit
	cluster *cluster
	random  *rand.ChaCha8
	// inputPath is the directory that is imported, and checksums has the SHA-256 of each file by its path below that.
	inputPath string
	checksums map[string]record.Key
	// root is the CID of the latest import, and isRecorded has the blocks of all imports.
	root       string
	isRecorded map[record.Key]bool
}

func (d Deposit) run(ctx context.Context, s *session) error {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.options.Seed)
	r := &depositRun{
		Deposit: d, random: rand.NewChaCha8(seed), inputPath: filepath.Join(s.directory, "input"),
		checksums: map[string]record.Key{}, isRecorded: map[record.Key]bool{},
	}
	s.printProgress("writing %d files", d.FileCount+1)
	if err := r.writeFile("large.bin", d.LargeFileSize); err != nil {
		return err
	}
	if err := r.writeSmallFiles(d.FileCount); err != nil {
		return err
	}
	return s.runOnCluster(ctx, clusterOptions{nodeCount: d.NodeCount, hour: time.Hour}, func(c *cluster) error {
		r.cluster = c
		err := r.measureImport(ctx, "import")
		for _, step := range DepositSteps {
			if err == nil && slices.Contains(d.Steps, step) {
				err = r.measureStep(ctx, step)
			}
		}
		return err
	})
}

func (r *depositRun) writeFile(name string, size datadir.Size) error {
	content, path := make([]byte, size), filepath.Join(r.inputPath, name)
	_, _ = r.random.Read(content) // It never fails.
	r.checksums[name] = record.ComputeKey(content)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// writeSmallFiles gives new content to a uniform sample of fileCount small files.
func (r *depositRun) writeSmallFiles(fileCount int) error {
	for _, index := range rand.New(r.random).Perm(r.FileCount)[:fileCount] {
		if err := r.writeFile(fmt.Sprintf("%05d/%08d.dat", index/r.FilesPerDirectory, index), r.FileSize); err != nil {
			return err
		}
	}
	return nil
}

func (r *depositRun) measureStep(ctx context.Context, step string) error {
	outputPath := filepath.Join(r.cluster.session.directory, step)
	switch step {
	case "export":
		return r.measureDownload(ctx, outputPath, step, r.root)
	case "restore":
		manifestPath, err := r.writeManifest()
		if err != nil {
			return err
		}
		return r.measureDownload(ctx, outputPath, step, manifestPath, "--cid", r.root)
	case "check":
		output, err := r.measureCommand(ctx, step, "check", r.root)
		if okCount := bytes.Count(output, []byte(".dat\n")); err == nil && okCount != r.FileCount {
			return fmt.Errorf("%w: fenwick check printed %d small files, expected %d", load.ErrWrongAnswer, okCount, r.FileCount)
		}
		return err
	}
	if err := r.writeSmallFiles(max(1, int(r.ChangedFraction*float64(r.FileCount)))); err != nil {
		return err
	}
	var flags []string
	if step == "parent" {
		flags = []string{"--parent", r.root}
	}
	err := r.measureImport(ctx, step, flags...)
	report := r.cluster.session.report
	report.AddHeadline(step+"_import_ratio", report.GetFigure(step+"_seconds")/report.GetFigure("import_seconds"))
	return err
}

// measureCommand runs the executable with arguments once the nodes are idle, and returns its standard output.
func (r *depositRun) measureCommand(ctx context.Context, step string, arguments ...string) (output []byte, err error) {
	c, s := r.cluster, r.cluster.session
	if err := c.waitUntilSteady(ctx); err != nil {
		return nil, err
	}
	s.printProgress("timing %s", step)
	_, err = c.measureUsage(ctx, step+"_", func() (err error) {
		startedAt := time.Now()
		output, err = commandDriver{ctx, s.options.Executable}.runCommand(append(arguments, "--gateway", c.listRunning()[0].gateway)...)
		s.report.AddHeadline(step+"_seconds", time.Since(startedAt).Seconds())
		return err
	})
	return output, err
}

// measureImport also adds the tree's blocks to the ledger, so that the final check finds each on its group.
func (r *depositRun) measureImport(ctx context.Context, step string, flags ...string) error {
	output, err := r.measureCommand(ctx, step, append([]string{"import", r.inputPath}, flags...)...)
	if err != nil {
		return err
	}
	expected, err := tree.Importer{Store: func(_ cid.Cid, block record.Record) error {
		if !r.isRecorded[block.Key] {
			r.isRecorded[block.Key] = true
			r.cluster.session.workload.Ledger.Add(block.Key, len(block.Data), nil)
		}
		return nil
	}}.Import(ctx, r.inputPath)
	if r.root = strings.TrimSpace(string(output)); err == nil && r.root != expected.String() {
		return fmt.Errorf("%w: fenwick import printed %q, expected %s", load.ErrWrongAnswer, r.root, expected)
	}
	return err
}

func (r *depositRun) writeManifest() (path string, err error) {
	var text bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(r.checksums)) {
		fmt.Fprintln(&text, manifest.Entry{Key: r.checksums[name], Name: name})
	}
	path = filepath.Join(r.cluster.session.directory, "input.sha256")
	return path, os.WriteFile(path, text.Bytes(), 0o600)
}

// measureDownload times a command that writes the tree to outputPath, and compares its files with the input.
func (r *depositRun) measureDownload(ctx context.Context, outputPath string, arguments ...string) error {
	if _, err := r.measureCommand(ctx, arguments[0], append(arguments, "-o", outputPath)...); err != nil {
		return err
	}
	checksums, err := computeChecksums(os.DirFS(outputPath))
	if err == nil && !maps.Equal(checksums, r.checksums) {
		return fmt.Errorf("%w: the %d files of fenwick %s differ from the %d imported ones", load.ErrWrongAnswer, len(checksums), arguments[0], len(r.checksums))
	}
	return err
}

func computeChecksums(files fs.FS) (map[string]record.Key, error) {
	checksums := map[string]record.Key{}
	return checksums, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := files.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		digest := sha256.New()
		_, err = io.Copy(digest, file)
		checksums[name] = record.Key(digest.Sum(nil))
		return err
	})
}
