package load

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestGeneratorDerivesDistinctIncompressibleRecordsFromSeed(t *testing.T) {
	sizes, generator := NewFixedSize(4096), NewGenerator(1)
	first, second := generator.GenerateRecord(sizes, nil), generator.GenerateRecord(sizes, nil)
	if repeated := NewGenerator(1).GenerateRecord(sizes, slices.Clone(second.Data)); repeated.Key != first.Key {
		t.Errorf("seed 1 with a used buffer gave key %s, expected %s", repeated.Key, first.Key)
	}
	if first.Key == second.Key || first.Key == NewGenerator(2).GenerateRecord(sizes, nil).Key {
		t.Errorf("key %s was generated twice", first.Key)
	}
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	if _, err := writer.Write(slices.Concat(first.Data, second.Data)); errors.Join(err, writer.Close()) != nil || compressed.Len() < 8192 {
		t.Errorf("8192 bytes compressed to %d, error %v", compressed.Len(), err)
	}
}

func TestMixedSizesFollowDistribution(t *testing.T) {
	random, sizes := rand.New(rand.NewPCG(1, 2)), make([]int, 1_000_000)
	totalBytes := 0
	for index := range sizes {
		sizes[index] = DrawMixedSize(random)
		totalBytes += sizes[index]
	}
	slices.Sort(sizes)
	largeIndex, _ := slices.BinarySearch(sizes, 512<<10)
	for _, testCase := range []struct {
		name                        string
		actual, expected, tolerance int
	}{
		{"minimum", sizes[0], 1024, 0},
		{"median", sizes[500_000], 2048, 20},
		{"one sigma above the median", sizes[841_345], 5567, 80},
		{"count above the middle of the log-uniform part", len(sizes) - largeIndex, 500, 80},
		{"mean", totalBytes / len(sizes), MeanMixedSize, 200},
	} {
		if difference := testCase.actual - testCase.expected; max(difference, -difference) > testCase.tolerance {
			t.Errorf("%s is %d, expected %d within %d", testCase.name, testCase.actual, testCase.expected, testCase.tolerance)
		}
	}
}

func TestZipfRanksAreInverselyProportional(t *testing.T) {
	const rankCount, drawCount = 10, 300_000
	random, counts := rand.New(rand.NewPCG(1, 2)), make([]float64, rankCount+1)
	for range drawCount {
		counts[drawZipfRank(random.Float64, rankCount)]++
	}
	for rank := 1; rank <= rankCount; rank++ {
		const harmonicSum = 2.928968
		if expected := drawCount / harmonicSum / float64(rank); math.Abs(counts[rank]/expected-1) > 0.04 {
			t.Errorf("rank %d was drawn %.0f times, expected about %.0f", rank, counts[rank], expected)
		}
	}
}

func TestFailedRequestsHaveInfiniteLatency(t *testing.T) {
	measurement := &Measurement{}
	for index := range 1000 {
		var err error
		if index < 10 {
			err = io.EOF
		}
		measurement.addSample(time.Duration(index)*10*time.Millisecond, 0, time.Millisecond, 0, err)
	}
	if actual := measurement.ComputeLatency(0.99); actual != 1 {
		t.Errorf("p99 with 1%% errors is %v, expected 1", actual)
	}
	if actual := measurement.ComputeWorstLatency(0.99, time.Second); !math.IsInf(actual, 1) {
		t.Errorf("p99 of the second with the errors is %v, expected infinity", actual)
	}
	measurement.addSample(0, 0, time.Millisecond, 0, io.EOF)
	if actual := measurement.ComputeLatency(0.99); !math.IsInf(actual, 1) {
		t.Errorf("p99 with over 1%% errors is %v, expected infinity", actual)
	}
}

func TestOpenLoopSendsWhileEarlierRequestsAreUnanswered(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var startedCount atomic.Int64
	measurement := RunOpenLoop(ctx, 1000, func() error {
		if startedCount.Add(1) == 50 {
			cancel()
		}
		<-ctx.Done()
		return nil
	})
	// The first request was scheduled 49 ms before the 50th, and returned after it had started.
	if count, latency := measurement.GetRequestCount(), measurement.ComputeLatency(1); count < 50 || latency < 49 {
		t.Errorf("%d requests with a highest latency of %v ms, expected at least 50 and 49 ms", count, latency)
	}
}

func TestOpenLoopQueuesRequestsBeyondPendingLimit(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var startedCount atomic.Int64
	release := make(chan struct{})
	measurement := RunOpenLoop(ctx, 50_000, func() error {
		if startedCount.Add(1) == maxPendingCount {
			time.Sleep(time.Millisecond) // 50 more requests become due
			cancel()
			close(release)
		}
		<-release
		return nil
	})
	if count := measurement.GetRequestCount(); count <= maxPendingCount || measurement.ErrorCount > 0 {
		t.Errorf("%d requests with %d errors, expected over %d and none", count, measurement.ErrorCount, maxPendingCount)
	}
}

// fakeGateway stores records in memory. respond, if set, answers reads in its place.
type fakeGateway struct {
	records      sync.Map
	replicaCount int
	respond      http.HandlerFunc
}

func (g *fakeGateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.Header.Get("Authorization") != "Bearer secret":
		w.WriteHeader(http.StatusUnauthorized)
	case r.Method == http.MethodPut:
		data, _ := io.ReadAll(r.Body)
		g.records.Store(path.Base(r.URL.Path), data)
		_ = json.NewEncoder(w).Encode(api.WriteResult{Key: record.ComputeKey(data), Replicas: placement.SpreadPositions(g.replicaCount)})
	case g.respond != nil:
		g.respond(w, r)
	default:
		data, _ := g.records.Load(path.Base(r.URL.Path))
		_, _ = w.Write(data.([]byte))
	}
}

func TestWorkloadDetectsWrongAnswers(t *testing.T) {
	for _, testCase := range []struct {
		name                    string
		replicaCount            int
		respond                 http.HandlerFunc
		isFailed, isWrongAnswer bool
	}{
		{"right bytes", 5, nil, false, false},
		{"four receipts", 4, nil, true, true},
		{"wrong bytes", 5, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("other")) }, true, true},
		{"not found", 5, http.NotFound, true, true},
		{"unavailable", 5, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, true, false},
		{"truncated body", 5, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "10") }, true, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			server := httptest.NewServer(&fakeGateway{replicaCount: testCase.replicaCount, respond: testCase.respond})
			defer server.Close()
			workload, driver := NewWorkload(1), NewHTTPDriver("secret")
			defer driver.CloseIdle()
			workload.Entries.Add(server.URL)
			err := workload.NewUpload(driver, NewFixedSize(record.MaxSize))()
			if err == nil {
				server.CloseClientConnections() // the pool must replace its idle connection
				err = workload.NewRead(driver, NewSkewedSelector(workload.Ledger.ListEntries()))()
			}
			if answerError := workload.CheckAnswers(); (err != nil) != testCase.isFailed || (answerError != nil) != testCase.isWrongAnswer {
				t.Errorf("request error %v and answer error %v, expected presence %t and %t", err, answerError, testCase.isFailed, testCase.isWrongAnswer)
			}
		})
	}
}

func TestRemovedEntryGetsNoRequests(t *testing.T) {
	var entries EntrySet
	entries.Add("first", "second")
	entries.Remove("first")
	for range 100 {
		if chosen := entries.acquire(); chosen.gateway != "second" {
			t.Fatalf("acquired %q, expected %q", chosen.gateway, "second")
		}
	}
}
