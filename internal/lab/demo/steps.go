package demo

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

const (
	requestConcurrency = 32
	retryCount         = 5
)

func (r *run) startCluster(ctx context.Context) (_ string, err error) {
	if r.cluster, err = devnet.Up(ctx, devnet.Options{Directory: r.directory, NodeCount: founderCount, Hour: hour}); err != nil {
		return "", err
	}
	r.founders, err = r.cluster.ListNodes()
	r.nodes = r.founders
	return fmt.Sprintf("%d nodes are voting", len(r.nodes)), err
}

func (r *run) storeRecords(ctx context.Context) (string, error) {
	r.keys = make([]record.Key, recordCount)
	startTime := time.Now()
	if err := r.requestEachRecord(ctx, func(ctx context.Context, connection *client.Client, index int) error {
		data := make([]byte, recordSize)
		_, _ = rand.Read(data) // crypto/rand.Read never returns an error.
		result, err := connection.Put(ctx, data)
		r.keys[index] = result.Key
		return err
	}); err != nil {
		return "", err
	}
	elapsed := time.Since(startTime)
	total, err := r.waitUntil(ctx, r.nodes, nil, func(total totals) bool { return total.copyCount == recordCount*quorum.GroupSize })
	if err != nil {
		return "", err
	}
	r.initialDiskBytes, err = measureDiskUsage(r.founders)
	return fmt.Sprintf("acknowledged in %.1f s; %d copies take %s on disk", elapsed.Seconds(), total.copyCount, formatBytes(r.initialDiskBytes)), err
}

func (r *run) growCluster(ctx context.Context) (string, error) {
	if err := r.cluster.Pause(pausedName); err != nil {
		return "", err
	}
	startTime := time.Now()
	newcomers, err := r.cluster.Add(ctx, devnet.AddOptions{Count: newcomerCount})
	if err != nil {
		return "", err
	}
	r.nodes = slices.Concat(r.founders, newcomers)
	running := slices.DeleteFunc(slices.Clone(r.nodes), func(node devnet.Node) bool { return node.Name == pausedName })
	total, err := r.waitUntil(ctx, running, r.progress, func(total totals) bool { return total.isReclaimed() })
	return fmt.Sprintf("surplus is 0 after %.1f s; %d copies were deleted without waiting for %s", time.Since(startTime).Seconds(), total.prunedCount, pausedName), err
}

func (r *run) resumeNode(ctx context.Context) (string, error) {
	if err := r.cluster.Resume(pausedName); err != nil {
		return "", err
	}
	if _, err := r.waitUntil(ctx, r.nodes, r.progress, func(total totals) bool {
		return total.isReclaimed() && total.copyCount == recordCount*quorum.GroupSize
	}); err != nil {
		return "", err
	}
	diskBytes, err := measureDiskUsage(r.founders)
	if err == nil && diskBytes >= r.initialDiskBytes {
		err = fmt.Errorf("the founders use %d bytes of disk, expected less than the initial %d", diskBytes, r.initialDiskBytes)
	}
	return fmt.Sprintf("%d copies per record again; the filesystem has %s back from the first %d nodes", quorum.GroupSize, formatBytes(r.initialDiskBytes-diskBytes), founderCount), err
}

func (r *run) verifyLogs(ctx context.Context) (string, error) {
	network, err := datadir.ReadNetwork(r.cluster.GetNetworkPath())
	if err != nil {
		return "", err
	}
	connection, err := r.nodes[0].NewClient(client.WithRetries(retryCount), client.WithRetryTimeout(0))
	if err != nil {
		return "", err
	}
	defer connection.Close()
	total, err := r.sumStatuses(ctx, r.nodes)
	if err != nil {
		return "", err
	}
	var paths []string
	for _, node := range r.nodes {
		paths = append(paths, filepath.Join(node.DataDirectory, prunelog.Directory))
	}
	report, err := prunelog.Verify(ctx, paths, prunelog.VerifyOptions{Network: network, FetchRecord: connection.Get})
	if err == nil && report.DeletionCount != total.prunedCount {
		err = fmt.Errorf("the logs hold %d deletions, but the nodes report %d", report.DeletionCount, total.prunedCount)
	}
	return fmt.Sprintf("%d deletions in %d batches, each with at least %d of %d proofs", report.DeletionCount, report.BatchCount, quorum.Proof, quorum.GroupSize), err
}

func (r *run) readRecords(ctx context.Context) (string, error) {
	err := r.requestEachRecord(ctx, func(ctx context.Context, connection *client.Client, index int) error {
		_, err := connection.Get(ctx, r.keys[index])
		return err
	})
	return fmt.Sprintf("%d records match their hashes, read through all %d nodes", len(r.keys), len(r.nodes)), err
}

// requestEachRecord calls request concurrently for each record index, with the nodes' gateways in rotation.
func (r *run) requestEachRecord(ctx context.Context, request func(ctx context.Context, connection *client.Client, index int) error) error {
	var connections []*client.Client
	for _, node := range r.nodes {
		connection, err := node.NewClient(client.WithRetries(retryCount), client.WithRetryTimeout(0))
		if err != nil {
			return err
		}
		defer connection.Close()
		connections = append(connections, connection)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for index := range recordCount {
		group.Go(func() error { return request(ctx, connections[index%len(connections)], index) })
	}
	return group.Wait()
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(0, byteCount))) }
