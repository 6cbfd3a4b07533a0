package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

func TestCommandsStartWithFewConcurrentReads(t *testing.T) {
	f := newFixture(t)
	var records, files strings.Builder
	isChunkPath := map[string]bool{}
	for index := range DefaultRestoreParallelism {
		chunk := fmt.Appendf(bytes.Repeat([]byte{'a'}, tree.ChunkBytes-2), "%2d", index)
		content := bytes.Repeat(chunk, 2)
		writeFile(fmt.Sprint("input/", index), string(content))
		fmt.Fprintf(&records, "%s  %d\n", client.ComputeKey(chunk), index)
		fmt.Fprintf(&files, "%s  %d\n", client.ComputeKey(content), index)
		isChunkPath["/v1/records/"+client.ComputeKey(chunk).String()] = true
	}
	writeFile("records", records.String())
	writeFile("files", files.String())
	root, console := f.importPath(t, "input", ImportOptions{}), Console{Stdout: io.Discard, Stderr: io.Discard}
	restore := func(path, source string) func(context.Context, *client.Client) error {
		return func(ctx context.Context, c *client.Client) error {
			return Restore(ctx, c, console, path, RestoreOptions{OutputDirectory: t.TempDir(), Parallelism: DefaultRestoreParallelism, CID: source})
		}
	}
	for _, testCase := range []struct {
		name          string
		run           func(context.Context, *client.Client) error
		expectedCount int64
	}{
		{"restore", restore("records", ""), minRecordFetchLimit},
		{"restore --cid", restore("files", root), minFetchLimit},
		{"export --car", func(ctx context.Context, c *client.Client) error { return ExportCAR(ctx, c, console, root, stdoutPath) }, minFetchLimit},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			var readCount atomic.Int64
			handler := gateway.New(gateway.Config{Node: f.node})
			transport := transportFunc(func(r *http.Request) (*http.Response, error) {
				if isChunkPath[r.URL.Path] { // No read of a chunk is answered.
					readCount.Add(1)
					<-r.Context().Done()
					return nil, r.Context().Err()
				}
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, r)
				return recorder.Result(), nil
			})
			result := make(chan error)
			go func() {
				result <- testCase.run(ctx, must(client.New("127.0.0.1", client.WithRetries(0), client.WithHTTPClient(&http.Client{Transport: transport}))))
			}()
			time.Sleep(time.Minute)
			// A cancellation reaches the reads one by one, and each that ends lets another start, so the count precedes it.
			actualCount := readCount.Load()
			cancel()
			if err := <-result; actualCount != testCase.expectedCount {
				t.Errorf("%s started %d reads and returned %v, expected %d reads", testCase.name, actualCount, err, testCase.expectedCount)
			}
		})
	}
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestConcurrentReadsOfRecordsFollowTheirDuration(t *testing.T) {
	for transferDuration, expectedCount := range map[time.Duration]int{6 * time.Second: minRecordFetchLimit + 2, time.Millisecond: DefaultRestoreParallelism} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var callers sync.WaitGroup
			activeCount, peakCount, link := 0, 0, make(chan struct{}, 1)
			addActive := func(count int) {
				mutex.Lock()
				defer mutex.Unlock()
				activeCount += count
				peakCount = max(peakCount, activeCount)
			}
			fetch := limitRecordFetch(func(context.Context, client.Key) ([]byte, error) {
				addActive(1)
				defer addActive(-1)
				link <- struct{}{}
				time.Sleep(transferDuration)
				<-link
				return nil, nil
			})
			for range DefaultRestoreParallelism {
				callers.Go(func() {
					for range 5 {
						must(fetch(t.Context(), client.Key{}))
					}
				})
			}
			if callers.Wait(); peakCount != expectedCount {
				t.Errorf("at %v for each record, up to %d reads were in progress, expected %d", transferDuration, peakCount, expectedCount)
			}
		})
	}
}

func TestRestoreStopsSoonIfTheGatewayIsDown(t *testing.T) {
	const failureDuration = 2500 * time.Millisecond
	newFixture(t)
	var lines strings.Builder
	for index := range 5 * maxGatewayFailureCount {
		fmt.Fprintf(&lines, "%s  %d\n", client.ComputeKey(fmt.Append(nil, index)), index)
	}
	writeFile("records", lines.String())
	synctest.Test(t, func(t *testing.T) {
		transport := transportFunc(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodGet { // It stands for the retries of a single read.
				time.Sleep(failureDuration)
			}
			return nil, io.ErrUnexpectedEOF
		})
		startedAt, c := time.Now(), must(client.New("127.0.0.1", client.WithRetries(0), client.WithHTTPClient(&http.Client{Transport: transport})))
		err := Restore(t.Context(), c, Console{Stdout: io.Discard, Stderr: io.Discard}, "records", RestoreOptions{OutputDirectory: "output", Parallelism: DefaultRestoreParallelism})
		expectContains(t, fmt.Sprint(err), "stopped after 100 failed reads")
		if elapsed := time.Since(startedAt); elapsed > 8*failureDuration {
			t.Errorf("Restore stopped after %v, expected at most %v", elapsed, 8*failureDuration)
		}
	})
}
