// Command compare-garage measures a Garage cluster on loopback with the load generator of `fenwick bench`.
// scripts/compare-garage.sh runs it alternately with Fenwick's benchmarks.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/bench"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

const (
	// recordSize is above Garage's inline threshold of 3,072 bytes, so each record is one block file.
	recordSize = 4096
	// repairDelay lets the metadata reach the new nodes before they are told to fetch their blocks.
	repairDelay = 25 * time.Second
	// earliestDeletion is the time after the layout change until which the counters are polled only once a second.
	earliestDeletion = 590 * time.Second
	// deletionTimeout covers Garage's fixed delay of 610 s and several of its retries.
	deletionTimeout = 25 * time.Minute
)

// The closed-loop concurrencies of which the best result counts. Garage's reads take about 48 ms even when it is idle,
// so only many clients reach its peak.
var (
	uploadClientCounts = []int{64, 512}
	readClientCounts   = []int{64, 512, 2048}
)

var (
	executable      = pflag.String("garage", "garage", "`path` of the Garage executable")
	parentDirectory = pflag.String("dir", os.TempDir(), "`directory` in which to create the temporary directory")
	basePort        = pflag.Int("base-port", 23900, "first of the loopback ports to use, three per node")
	nodeCount       = pflag.Int("nodes", 12, "nodes before the joins")
	newcomerCount   = pflag.Int("newcomers", 4, "nodes that join")
	recordCount     = pflag.Int("records", 20_000, "records of 4 KiB to upload")
	readDuration    = pflag.Duration("duration", 10*time.Second, "length of each read measurement")
	skipDeletion    = pflag.Bool("skip-deletion", false, "skip the deletion measurement and its wait of over 10 minutes")
)

func main() {
	pflag.Parse()
	if *recordCount < len(uploadClientCounts) || *nodeCount < quorum.GroupSize || *newcomerCount < 1 {
		log.Fatalf("expected at least --records %d, --nodes %d and --newcomers 1", len(uploadClientCounts), quorum.GroupSize)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	report := &bench.Report{Benchmark: "garage", Seed: rand.Uint64()}
	report.AddViolation(measureGarage(ctx, report))
	stop()
	if err := errors.Join(report.WriteText(os.Stdout), errors.Join(report.Violations...)); err != nil {
		log.Fatal(err)
	}
}

func measureGarage(ctx context.Context, report *bench.Report) error {
	parent, err := filepath.Abs(*parentDirectory)
	if err != nil {
		return err
	}
	cluster := &garageCluster{executable: *executable, rpcSecret: generateHex(32), basePort: *basePort}
	if cluster.directory, err = os.MkdirTemp(parent, "garage-"); err != nil {
		return err
	}
	defer os.RemoveAll(cluster.directory)
	defer cluster.stopNodes()
	log.Printf("starting %d Garage nodes", *nodeCount)
	nodes, err := cluster.addNodes(ctx, *nodeCount)
	if err != nil {
		return err
	}
	driver := &s3Driver{keyID: "GK" + generateHex(12), secret: generateHex(32)}
	if _, err := cluster.runCommands(ctx, nodes[0], "bucket create "+bucketName, fmt.Sprintf("key import --yes -n bench %s %s", driver.keyID, driver.secret),
		"bucket allow --read --write "+bucketName+" --key "+driver.keyID); err != nil {
		return err
	}
	workload := load.NewWorkload(report.Seed)
	for _, node := range nodes {
		workload.Entries.Add(node.s3URL)
	}
	if err := measureThroughput(ctx, report, workload, driver); err != nil || *skipDeletion {
		return err
	}
	return measureDeletions(ctx, report, cluster, len(workload.Ledger.ListEntries()))
}

func measureThroughput(ctx context.Context, report *bench.Report, workload *load.Workload, driver load.Driver) error {
	var bestUploadRate, bestReadRate float64
	for _, clientCount := range uploadClientCounts {
		log.Printf("uploading from %d clients", clientCount)
		measurement := load.RunClosedLoop(ctx, clientCount, *recordCount/len(uploadClientCounts), workload.NewUpload(driver, load.NewFixedSize(recordSize)))
		if measurement.FirstError != nil {
			return measurement.FirstError
		}
		report.AddMeasurement(fmt.Sprintf("upload_%d_clients", clientCount), measurement)
		bestUploadRate = max(bestUploadRate, measurement.ComputeRate())
	}
	for _, clientCount := range readClientCounts {
		log.Printf("reading from %d clients", clientCount)
		loopContext, cancel := context.WithTimeout(ctx, *readDuration)
		measurement := load.RunClosedLoop(loopContext, clientCount, math.MaxInt, workload.NewRead(driver, load.NewSkewedSelector(workload.Ledger.ListEntries())))
		cancel()
		report.AddMeasurement(fmt.Sprintf("read_%d_clients", clientCount), measurement)
		bestReadRate = max(bestReadRate, measurement.ComputeRate())
	}
	report.AddHeadline("uploads_per_second", bestUploadRate)
	report.AddHeadline("reads_per_second", bestReadRate)
	return errors.Join(ctx.Err(), workload.CheckAnswers())
}

// deletionSample is one reading of Garage's counter.
type deletionSample struct {
	takenAt       time.Time
	deletionCount int
	cpuSeconds    float64
}

// measureDeletions adds nodes, and times the deletion of the surplus blocks from the first to the last.
func measureDeletions(ctx context.Context, report *bench.Report, cluster *garageCluster, storedCount int) error {
	newcomers, err := cluster.addNodes(ctx, *newcomerCount)
	if err != nil {
		return err
	}
	changedAt := time.Now()
	log.Printf("added %d nodes; Garage deletes nothing for about 610 s", len(newcomers))
	time.Sleep(repairDelay)
	for _, newcomer := range newcomers {
		if _, err := cluster.runCommands(ctx, newcomer, "repair --yes blocks"); err != nil {
			return err
		}
	}
	var first, last deletionSample // the last sample without a deletion, and the first with the final count
	if err := retryUntilSuccess(ctx, deletionTimeout, func() error {
		usage, usageError := bench.ReadProcessUsage(cluster.listPIDs())
		deletionCount, err := cluster.fetchDeletionCount()
		current := deletionSample{time.Now(), deletionCount, usage.CPUSeconds}
		switch err := errors.Join(usageError, err); {
		case err != nil:
			return err
		case deletionCount == 0:
			first = current
			if time.Since(changedAt) < earliestDeletion {
				time.Sleep(time.Second)
			}
		case deletionCount > last.deletionCount:
			last = current
		case time.Since(last.takenAt) > 5*time.Second:
			if fileCount, err := cluster.countBlockFiles(); err != nil || fileCount == quorum.GroupSize*storedCount {
				return err
			}
		}
		return fmt.Errorf("surplus blocks remain after %d deletions", deletionCount)
	}); err != nil {
		return err
	}
	report.Add("deletion_count", float64(last.deletionCount))
	report.AddHeadline("deletion_delay_seconds", first.takenAt.Sub(changedAt).Seconds())
	report.AddHeadline("deletions_per_second", float64(last.deletionCount)/last.takenAt.Sub(first.takenAt).Seconds())
	report.AddHeadline("deletions_per_cpu_second", float64(last.deletionCount)/(last.cpuSeconds-first.cpuSeconds))
	return nil
}
