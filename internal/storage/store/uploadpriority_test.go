package store

import (
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestBackgroundRequestsYieldToSmallUploads(t *testing.T) {
	const shortRequest, longRequest, hungUpload = 2 * time.Millisecond, 100 * time.Millisecond, time.Minute
	stored, added := sortRecords(makeEqualRecords(1, 20, 30_000)), sortRecords(makeEqualRecords(2, 20, 30_000))
	writeBulk := func(priority quota.Priority) func(*fixture) {
		return func(f *fixture) { f.check(f.Put(priority, added)) }
	}
	readProof := func(f *fixture) { f.ReadChunks(getKeys(stored), func([]int, [][]byte) bool { return true }) }
	punchHole := func(f *fixture) {
		f.check(f.compactor.PunchExtents(f.catalog.GetSegments()[0], false, segment.ExtentSet{{Start: 4096, End: 8192}}))
	}
	for name, testCase := range map[string]struct {
		options                                Options
		operation                              memfs.Operation
		run                                    func(*fixture)
		requestTime, uploadTime, expectedDelay time.Duration
	}{
		"proof until the upload ends": {Options{}, memfs.OperationRead, readProof, shortRequest, 3 * shortRequest, 2 * shortRequest},
		"proof after a short read":    {Options{}, memfs.OperationRead, readProof, shortRequest, hungUpload, yieldFactor * shortRequest},
		"proof after a long read":     {Options{}, memfs.OperationRead, readProof, longRequest, hungUpload, maxYieldDuration},
		"proof without an upload":     {Options{}, memfs.OperationRead, readProof, shortRequest, 0, 0},
		"proof with the option":       {Options{IgnoreUploadLatency: true}, memfs.OperationRead, readProof, shortRequest, hungUpload, 0},
		"hole":                        {Options{}, memfs.OperationPunchHole, punchHole, shortRequest, hungUpload, yieldFactor * shortRequest},
		"hand-off":                    {Options{}, memfs.OperationSync, writeBulk(quota.PriorityRepair), shortRequest, hungUpload, yieldFactor * shortRequest},
		"a client's bulk load":        {Options{}, memfs.OperationSync, writeBulk(quota.PriorityClient), shortRequest, hungUpload, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, testCase.options, testCapacityBytes, func(f *fixture) {
				f.check(f.Put(quota.PriorityRepair, stored))
				f.putEach(makeEqualRecords(3, 1, 100))
				f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
					if operation == memfs.OperationSync && strings.HasSuffix(name, ".arrival") {
						f.sleep(testCase.uploadTime)
					} else if operation == testCase.operation && strings.HasSuffix(name, ".bulk") {
						f.sleep(testCase.requestTime)
					}
					return nil
				})
				f.process.Go(func() { _ = f.Put(quota.PriorityClient, []record.Record{record.New([]byte("upload"))}) }) // The test can end first.
				startedAt := f.process.Now()
				testCase.run(f)
				if delay := f.process.Now().Sub(startedAt) - testCase.requestTime; delay != testCase.expectedDelay {
					t.Errorf("the request was followed by a delay of %v, expected %v", delay, testCase.expectedDelay)
				}
			})
		})
	}
}
