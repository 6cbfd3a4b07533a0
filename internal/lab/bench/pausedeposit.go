package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// PausedDepositWorkloads lists the inputs of PausedDeposit: "import" of one large file, "import" of small files, and "put" of small files.
var PausedDepositWorkloads = []string{"large", "small", "put"}

const (
	// pausedDepositSlack is what a command may take beyond its unpaused time and the longest stall of a group.
	pausedDepositSlack = 10 * time.Second
	// The small files have uniform sizes within these bounds.
	minPausedFileSize, maxPausedFileSize = 1 << 10, 8 << 10
	pausedFilesPerDirectory              = 200
)

// PausedDeposit runs the archive commands with default flags on a healthy network, and then on one in which some members are always paused.
type PausedDeposit struct {
	NodeCount, PausedCount, FileCount int
	LargeFileSize                     datadir.Size
	MinPause, MaxPause                time.Duration
	Workloads                         []string
}

// Validate implements Benchmark.
func (d PausedDeposit) Validate() error {
	for _, workload := range d.Workloads {
		if !slices.Contains(PausedDepositWorkloads, workload) {
			return fmt.Errorf("--workloads has %q, expected some of %s", workload, strings.Join(PausedDepositWorkloads, ", "))
		}
	}
	if d.MinPause <= 0 || d.MaxPause < d.MinPause {
		return fmt.Errorf("--min-pause is %v and --max-pause %v, expected 0 < --min-pause <= --max-pause", d.MinPause, d.MaxPause)
	}
	return errors.Join(checkAtLeast("paused", d.PausedCount, 1), checkAtLeast("nodes", d.NodeCount, max(quorum.GroupSize, 2*d.PausedCount+1)), checkAtLeast("files", d.FileCount, 1))
}

// commandTime is one successful run of a command.
type commandTime struct {
	name               string
	startedAt, endedAt time.Time
}

func (t commandTime) getDuration() time.Duration { return t.endedAt.Sub(t.startedAt) }

func (d PausedDeposit) run(ctx context.Context, s *session) error {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.options.Seed)
	random := rand.NewChaCha8(seed)
	for _, workload := range d.Workloads {
		input := &depositRun{random: random, inputPath: filepath.Join(s.directory, "input"), checksums: map[string]record.Key{}}
		err := d.writeInput(input, workload)
		if err == nil {
			err = d.measureWorkload(ctx, s, workload, input)
		}
		if err = errors.Join(err, os.RemoveAll(input.inputPath)); err != nil {
			return err
		}
	}
	return nil
}

func (d PausedDeposit) writeInput(input *depositRun, workload string) (err error) {
	if workload == "large" {
		return input.writeFile("large.bin", d.LargeFileSize)
	}
	for index := 0; index < d.FileCount && err == nil; index++ {
		size := minPausedFileSize + rand.New(input.random).IntN(maxPausedFileSize-minPausedFileSize+1)
		err = input.writeFile(fmt.Sprintf("%d/%d", index/pausedFilesPerDirectory, index), datadir.Size(size))
	}
	return err
}

func (d PausedDeposit) measureWorkload(ctx context.Context, s *session, workload string, input *depositRun) error {
	options := clusterOptions{nodeCount: d.NodeCount, hour: time.Hour}
	var unpaused []commandTime
	err := s.runOnCluster(ctx, options, func(c *cluster) (err error) {
		unpaused, err = runDepositCommands(ctx, c, c.listRunning()[0], workload, input)
		return err
	})
	if err != nil {
		return err
	}
	return s.runOnCluster(ctx, options, func(c *cluster) error {
		nodes := c.listRunning()
		rotation := startPauseRotation(c, nodes[1:], d, rand.New(input.random))
		waitErr := sleep(ctx, d.MinPause/2)
		paused, err := runDepositCommands(ctx, c, nodes[0], workload, input)
		if err = errors.Join(waitErr, err, rotation.stop()); err != nil {
			return err
		}
		for index, timed := range paused {
			name, stall := workload+"_"+timed.name, rotation.findLongestStall(buildRing(listHolders(nodes)), timed.startedAt, timed.endedAt)
			s.report.Add(name+"_unpaused_seconds", unpaused[index].getDuration().Seconds())
			s.report.Add(name+"_paused_seconds", timed.getDuration().Seconds())
			s.report.Add(name+"_longest_stall_seconds", stall.Seconds())
			excess := timed.getDuration() - unpaused[index].getDuration() - stall
			if s.report.AddHeadline(name+"_excess_seconds", excess.Seconds()); excess > pausedDepositSlack {
				s.report.AddViolation(fmt.Errorf("%w: %s took %v more than its unpaused time and the longest stall, expected at most %v", ErrLatencyBound, name, excess, pausedDepositSlack))
			}
		}
		return nil
	})
}

// runDepositCommands stores input through entry, and reads, checks and gets a receipt for it. It runs each command once, and verifies the download and the receipt.
func runDepositCommands(ctx context.Context, c *cluster, entry *node, workload string, input *depositRun) (times []commandTime, err error) {
	s, driver := c.session, commandDriver{ctx, c.session.options.Executable}
	directory, err := os.MkdirTemp(s.directory, "output-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	runTimed := func(arguments ...string) (output []byte) {
		if err == nil {
			s.printProgress("timing %s of the workload %s", arguments[0], workload)
			startedAt := time.Now()
			output, err = driver.runCommand(append(arguments, "--gateway", entry.gateway)...)
			times = append(times, commandTime{arguments[0], startedAt, time.Now()})
		}
		return output
	}
	source, outputPath, receiptPath := filepath.Join(directory, "manifest"), filepath.Join(directory, "files"), filepath.Join(directory, "receipt")
	if workload == "put" {
		if manifest := runTimed("put", input.inputPath); err == nil {
			err = os.WriteFile(source, manifest, 0o600)
		}
		runTimed("restore", source, "-o", outputPath)
		outputPath = filepath.Join(outputPath, filepath.Clean("/"+input.inputPath))
	} else {
		source = strings.TrimSpace(string(runTimed("import", input.inputPath)))
		runTimed("export", source, "-o", outputPath)
	}
	runTimed("check", source)
	if runTimed("receipt", "create", source, "-o", receiptPath); err != nil {
		return nil, err
	}
	if checksums, err := computeChecksums(os.DirFS(outputPath)); err != nil || !maps.Equal(checksums, input.checksums) {
		return nil, errors.Join(err, fmt.Errorf("%w: the %d downloaded files differ from the %d stored ones", load.ErrWrongAnswer, len(checksums), len(input.checksums)))
	}
	if _, err := driver.runCommand("receipt", "verify", "--network", c.devnet.GetNetworkPath(), receiptPath, "--file", input.inputPath); err != nil {
		return nil, err
	}
	// The final check finds each record of the ledger on its group.
	_, err = tree.Importer{Store: func(id cid.Cid, block record.Record) error {
		if workload != "put" || id.Type() == cid.Raw {
			s.workload.Ledger.Add(block.Key, len(block.Data), nil)
		}
		return nil
	}}.Import(ctx, input.inputPath)
	return times, err
}
