package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

var errStalledGroup = &api.QuorumError{Err: api.ErrUnavailable, Members: []api.BlockingMember{{Position: client.Position{0xab}}}}

// newBubbleClient returns a client with the default retries, for a synctest bubble. Its gateway refuses connections while isDown returns true.
func (f *fixture) newBubbleClient(isDown func() bool) *client.Client {
	handler := gateway.New(gateway.Config{Node: f.node, AdminToken: "token"})
	return must(client.New("127.0.0.1", client.WithToken("token"), client.WithHTTPClient(&http.Client{Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
		if isDown() {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, r)
		response := recorder.Result()
		response.Request = r
		return response, nil
	})})))
}

func TestCommandsGoOnBesideStalledRecordsAndOutlastARestart(t *testing.T) {
	// The files fill 3 windows, of which 2 have stalled ones. Those outnumber the concurrent single reads.
	const fileCount, stalledCount, stallDuration, downDuration = 3*maxBatchCount + 100, 2 * DefaultRestoreParallelism, 10 * time.Minute, time.Minute
	f := newFixture(t)
	checksums := writeNumberedFiles(fileCount)
	writeFile("manifest", checksums)
	isStalledByKey := map[record.Key]bool{}
	for index := range fileCount {
		isStalledByKey[record.ComputeKey(fmt.Appendf(nil, "input/%04d", index))] = index%12 == 0 && index/12 < stalledCount
	}
	root, forced := f.importPath(t, "input", ImportOptions{}), UploadOptions{Parallelism: 8, Force: true}
	for name, run := range map[string]func(context.Context, *client.Client, Console) error{
		"put": func(ctx context.Context, c *client.Client, console Console) error {
			err := Put(ctx, c, console, []string{"input"}, PutOptions{UploadOptions: forced})
			if f.stdout.String() != checksums {
				return errors.Join(err, errors.New("the manifest is incomplete or out of order"))
			}
			return err
		},
		"import": func(ctx context.Context, c *client.Client, console Console) error {
			return Import(ctx, c, console, "input", ImportOptions{UploadOptions: forced})
		},
		"check": func(ctx context.Context, c *client.Client, console Console) error {
			return Check(ctx, c, console, "manifest", CheckOptions{MinCopies: client.WriteQuorum})
		},
		"receipt create": func(ctx context.Context, c *client.Client, console Console) error {
			return CreateReceipt(ctx, c, console, "manifest", ReceiptOptions{Path: "receipt"})
		},
		"export": func(ctx context.Context, c *client.Client, console Console) error {
			return Export(ctx, c, console, root, "exported")
		},
		"restore": func(ctx context.Context, c *client.Client, console Console) error {
			return Restore(ctx, c, console, "manifest", RestoreOptions{OutputDirectory: "restored", Parallelism: DefaultRestoreParallelism})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var earlyCount, successCount atomic.Int64
			startedAt := time.Now()
			f.node.BeforeRead = func(key record.Key) error {
				isStalled, isFile := isStalledByKey[key]
				if isStalled && time.Since(startedAt) < stallDuration {
					return errStalledGroup
				} else if !isFile {
					return nil
				}
				if successCount.Add(1); time.Since(startedAt) < time.Minute {
					earlyCount.Add(1)
				}
				return nil
			}
			f.node.BeforeWrite = f.node.BeforeRead
			c := f.newBubbleClient(func() bool { return (time.Since(startedAt) - stallDuration/2).Abs() < downDuration/2 })
			var waits bytes.Buffer
			stopReports := ReportWaits(t.Context(), c, &waits)
			err := run(t.Context(), c, f.resetConsole())
			stopReports()
			if elapsed := time.Since(startedAt); err != nil || elapsed > stallDuration+10*time.Second {
				t.Errorf("%s returned %v after %v, expected success soon after %v", name, err, elapsed, stallDuration)
			}
			if earlyCount.Load() != fileCount-stalledCount || successCount.Load() != fileCount {
				t.Errorf("%s finished %d records at once and %d in all, expected %d and %d", name, earlyCount.Load(), successCount.Load(), fileCount-stalledCount, fileCount)
			}
			expectContains(t, waits.String(), fmt.Sprintf("%d records are waiting for the members ab000000 (", stalledCount), "waiting for the gateway")
		})
	}
	f.expectVerification(t, "receipt", true, "input/0000", "input")
	expectFile(t, "exported/0000", "input/0000")
	expectFile(t, "restored/input/0000", "input/0000")
}

func TestStalledRecordFailsItsCommandAfterOneRetryTimeout(t *testing.T) {
	const retryTimeout = 15 * time.Minute
	f := newFixture(t)
	checksums := writeNumberedFiles(3)
	root := f.importPath(t, "input", ImportOptions{})
	f.node.BeforeRead = func(key record.Key) error {
		if key == record.ComputeKey([]byte("input/0000")) {
			return errStalledGroup
		}
		return nil
	}
	f.node.BeforeWrite = f.node.BeforeRead
	synctest.Test(t, func(t *testing.T) {
		c, startedAt := f.newBubbleClient(func() bool { return false }), time.Now()
		putErr := Put(t.Context(), c, f.resetConsole(), []string{"input"}, putOptions)
		if _, expected, _ := strings.Cut(checksums, "\n"); f.stdout.String() != expected {
			t.Errorf("Put printed %q, expected %q", &f.stdout, expected)
		}
		exportErr := Export(t.Context(), c, f.resetConsole(), root, "exported")
		if elapsed := time.Since(startedAt); !errors.Is(putErr, client.ErrUnavailable) || !errors.Is(exportErr, client.ErrUnavailable) || elapsed.Round(time.Minute) != 2*retryTimeout {
			t.Errorf("Put returned %v and Export %v after %v, expected ErrUnavailable after %v each", putErr, exportErr, elapsed, retryTimeout)
		}
	})
}

func TestRetainedWindowsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedCount = 6
		p, resumed := newPipeline(t.Context(), maxConcurrentWindows), make(chan struct{})
		var startedCount atomic.Int64
		var input sync.WaitGroup
		input.Go(func() {
			for index := range 2 * expectedCount {
				must(0, p.submit(windowTask{resultBytes: maxRetainedBytes / expectedCount, report: func() error { return nil }, process: func(_ context.Context, admitNext func()) error {
					startedCount.Add(1)
					if admitNext(); index == 0 {
						<-resumed
					}
					return nil
				}}))
			}
		})
		if synctest.Wait(); startedCount.Load() != expectedCount {
			t.Errorf("%d windows have started while the first waits, expected %d", startedCount.Load(), expectedCount)
		}
		close(resumed)
		input.Wait()
		must(0, p.wait())
	})
}

func TestOverdueUploadsPassOnTheirSlotsUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 4
		slots := newUploadSlots(capacity)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		stalledCount := 0
		for ; stalledCount <= 2*capacity; stalledCount++ {
			if _, err := slots.acquire(ctx, 1); err != nil {
				break
			}
			for range overdueFactor * capacity {
				if release, err := slots.acquire(ctx, 1); err == nil {
					release()
				}
			}
		}
		if stalledCount != 2*capacity {
			t.Errorf("%d requests without an end have started, expected %d", stalledCount, 2*capacity)
		}
	})
}

func TestCheckAndReceiptTakeAKey(t *testing.T) {
	f := newFixture(t)
	key, missing := f.node.Store([]byte("filing"), client.GroupSize).String(), record.Key{1}.String()
	check := func(source string) error {
		return Check(t.Context(), f.gateway, f.resetConsole(), source, CheckOptions{MinCopies: client.WriteQuorum})
	}
	must(0, check(" "+strings.ToUpper(key)+"\r\n"))
	expectContains(t, f.stdout.String(), "ok      7/7  "+key)
	writeFile(key, "filing")
	must(0, CreateReceipt(t.Context(), f.gateway, Console{Stdout: io.Discard, Stderr: io.Discard}, key, ReceiptOptions{Path: "receipt"}))
	f.expectVerification(t, "receipt", true, key, key)
	must(0, os.WriteFile(key, []byte(missing+"\n"), 0o600))
	if err := check(key); err == nil {
		t.Errorf("Check of a manifest whose name is a key printed %q, expected its missing entry", &f.stdout)
	}
}

func TestCommandOutlastsARestartBeforeItsFirstRecord(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(1)
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		c := f.newBubbleClient(func() bool { return time.Since(startedAt) >= time.Second && time.Since(startedAt) < time.Minute })
		defer ReportWaits(t.Context(), c, io.Discard)()
		time.Sleep(2 * time.Second) // The input is slow.
		if err := Put(t.Context(), c, f.resetConsole(), []string{"input"}, putOptions); err != nil {
			t.Errorf("Put returned %v, expected success after the restart", err)
		}
	})
}

func TestBusyGatewayFailsAnUploadAfterOneRetryTimeout(t *testing.T) {
	const retryTimeout = 15 * time.Minute
	f := newFixture(t)
	writeNumberedFiles(20)
	for _, isForced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := must(client.New("127.0.0.1", client.WithHTTPClient(&http.Client{Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
				return &http.Response{StatusCode: http.StatusTooManyRequests, Request: r, Body: io.NopCloser(bytes.NewReader(must(json.Marshal(schema.Error{Code: schema.CodeBusy, Message: "busy"}))))}, nil
			})})))
			startedAt := time.Now()
			err := Put(t.Context(), c, f.resetConsole(), []string{"input"}, PutOptions{UploadOptions: UploadOptions{Parallelism: DefaultParallelism, Force: isForced}})
			if elapsed := time.Since(startedAt); !errors.Is(err, client.ErrBusy) || elapsed.Round(time.Minute) != retryTimeout {
				t.Errorf("Put with Force = %t returned %v after %v, expected ErrBusy after %v", isForced, err, elapsed, retryTimeout)
			}
		})
	}
}

func TestRestoreFromAClosedPortFailsWithinSeconds(t *testing.T) {
	f := newFixture(t)
	writeFile("manifest", writeNumberedFiles(2*maxGatewayFailureCount))
	synctest.Test(t, func(t *testing.T) {
		c, startedAt := f.newBubbleClient(func() bool { return true }), time.Now()
		err := Restore(t.Context(), c, f.resetConsole(), "manifest", RestoreOptions{OutputDirectory: "restored", Parallelism: DefaultRestoreParallelism})
		if elapsed := time.Since(startedAt); !errors.Is(err, syscall.ECONNREFUSED) || elapsed > 7*time.Second {
			t.Errorf("Restore returned %v after %v, expected ECONNREFUSED within 7s", err, elapsed)
		}
	})
}

// Twice the uploads in transfer would all miss the gateway's timeout on a slow link.
func TestRetriesShareTheSlotsOfFirstAttempts(t *testing.T) {
	const fileCount, slotsPerFile, expectedCount, stallDuration = 40, 2, 4, 5 * time.Second
	f := newFixture(t)
	for index := range fileCount {
		writeFile(fmt.Sprintf("input/%d", index), strings.Repeat(fmt.Sprintf("%02d", index), slotsPerFile*slotBytes/2))
	}
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		activeCount, peakCount, startedAt := 0, 0, time.Now()
		addActive := func(count int) {
			mutex.Lock()
			defer mutex.Unlock()
			activeCount += count
			peakCount = max(peakCount, activeCount)
		}
		f.node.BeforeWrite = func(record.Key) error {
			addActive(1)
			defer addActive(-1)
			if time.Sleep(time.Second); time.Since(startedAt) < stallDuration {
				return errStalledGroup
			}
			return nil
		}
		options := PutOptions{UploadOptions: UploadOptions{Parallelism: expectedCount * slotsPerFile, Force: true}}
		if err := Put(t.Context(), f.newBubbleClient(func() bool { return false }), f.resetConsole(), []string{"input"}, options); err != nil || peakCount != expectedCount {
			t.Errorf("Put returned %v with up to %d concurrent uploads, expected success with %d", err, peakCount, expectedCount)
		}
	})
}

func TestRetriesLeaveHalfOfTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 8
		slots := newUploadSlots(capacity)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		retryCount := 0
		for ; retryCount < capacity; retryCount++ {
			if _, err := slots.acquireForRetry(ctx, 1); err != nil {
				break
			}
		}
		if retryCount != capacity/2 {
			t.Errorf("%d retries have started, expected %d", retryCount, capacity/2)
		}
	})
}

// exportBesideStalledFiles returns an error unless an export reads all other large files while those from firstIndex to lastIndex are stalled.
func exportBesideStalledFiles(t *testing.T, firstIndex, lastIndex int) (symptom error) {
	const fileCount, stallDuration = 48, 10 * time.Minute
	f := newFixture(t)
	indexByKey := map[record.Key]int{}
	for index := range fileCount {
		content := strings.Repeat(fmt.Sprintf("%02d", index), client.MaxBatchRecordSize)
		writeFile(fmt.Sprintf("input/%02d", index), content)
		indexByKey[record.ComputeKey([]byte(content))] = index
	}
	root := f.importPath(t, "input", ImportOptions{})
	synctest.Test(t, func(t *testing.T) {
		var earlyCount atomic.Int64
		startedAt := time.Now()
		f.node.BeforeRead = func(key record.Key) error {
			index, isFile := indexByKey[key]
			if time.Sleep(time.Second); !isFile || time.Since(startedAt) >= stallDuration {
				return nil
			} else if index >= firstIndex && index <= lastIndex {
				return errStalledGroup
			}
			earlyCount.Add(1)
			return nil
		}
		must(0, Export(t.Context(), f.newBubbleClient(func() bool { return false }), f.resetConsole(), root, "exported"))
		if expectedCount := fileCount - (lastIndex - firstIndex + 1); earlyCount.Load() != int64(expectedCount) {
			symptom = fmt.Errorf("the export read %d files during the stall, expected %d", earlyCount.Load(), expectedCount)
		}
	})
	return symptom
}

func TestExportGoesOnBesideStalledLargeFiles(t *testing.T) {
	// The file with index 31 is the first for which no slot is free.
	if err := exportBesideStalledFiles(t, 1, 31); err != nil {
		t.Error(err)
	}
}

func TestKnownBugManyStalledFilesPauseAnExport(t *testing.T) {
	knownbug.Expect(t, "stalled large files", exportBesideStalledFiles(t, 0, 31))
}
