package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
)

func TestRequestsCoverDisjointKeyRangesAndResultsKeepTheInputOrder(t *testing.T) {
	const distinctCount = 5*maxBatchCount + 3
	var keys []client.Key
	for index := range 2 * distinctCount {
		keys = append(keys, client.ComputeKey(fmt.Append(nil, index%distinctCount)))
	}
	reportKeys := func(batch []client.Key, report func(int, client.Key, error)) error {
		for index, key := range batch {
			go report(index, key, nil)
		}
		return nil
	}
	var mutex sync.Mutex
	var batches [][]client.Key
	results := must(requestInKeyOrder(t.Context(), semaphore.NewWeighted(2), keys, func() {}, func(_ context.Context, batch []client.Key, report func(int, client.Key, error)) error {
		mutex.Lock()
		defer mutex.Unlock()
		batches = append(batches, batch)
		return reportKeys(batch, report)
	}))
	slices.SortFunc(batches, func(a, b []client.Key) int { return a[0].Compare(b[0]) })
	if requested := slices.Concat(batches...); len(batches) != 6 || len(requested) != distinctCount || !slices.IsSortedFunc(requested, client.Key.Compare) {
		t.Errorf("%d requests had %d keys, expected 6 with %d in disjoint ranges", len(batches), len(requested), distinctCount)
	}
	if !slices.Equal(results, keys) {
		t.Error("the results are not parallel to keys")
	}
	ctx, cancel := context.WithCancel(t.Context())
	_, err := requestInKeyOrder(ctx, semaphore.NewWeighted(1), keys, func() {}, func(_ context.Context, batch []client.Key, report func(int, client.Key, error)) error {
		cancel()
		return reportKeys(batch, report)
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("after a cancellation between two requests the error is %v, expected context.Canceled", err)
	}
}

func TestWalksReadDirectoriesInBatches(t *testing.T) {
	const directoryCount, shardedCount = 150, 1100
	f := newFixture(t)
	for index := range directoryCount {
		writeFile(fmt.Sprintf("input/nested/%d/sub/file", index), fmt.Sprint(index))
	}
	for index := range shardedCount {
		writeFile(fmt.Sprintf("input/sharded/%0230d", index), "x")
	}
	root := f.importPath(t, "input", ImportOptions{})
	for _, testCase := range []struct {
		name              string
		run               func() error
		expectedLineCount int
	}{
		{"ls -R", func() error {
			return List(t.Context(), f.gateway, f.resetConsole(), root+"/nested", ListOptions{Recursive: true})
		}, 3 * directoryCount},
		{"check", func() error { return Check(t.Context(), f.gateway, f.resetConsole(), root, CheckOptions{MinCopies: 5}) }, 3*directoryCount + shardedCount + 3},
		{"export", func() error { return Export(t.Context(), f.gateway, f.resetConsole(), root, "output") }, 0},
		{"--parent", func() error {
			return Import(t.Context(), f.gateway, f.resetConsole(), "input", ImportOptions{UploadOptions: uploadOptions, Parent: root})
		}, 1},
	} {
		getCount := f.countRequests(t)
		must(0, testCase.run())
		if lineCount := strings.Count(f.stdout.String(), "\n"); lineCount != testCase.expectedLineCount || getCount("GET records") > directoryCount/2 {
			t.Errorf("%s printed %d lines after %d single reads, expected %d and at most %d",
				testCase.name, lineCount, getCount("GET records"), testCase.expectedLineCount, directoryCount/2)
		}
	}
}
