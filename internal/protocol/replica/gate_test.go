package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestStoreClosesOnlyBetweenPuts(t *testing.T) {
	scheduler, fs := simsched.New(1), memfs.New(1)
	defer scheduler.Close()
	account, err := quota.Open(fs, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	process, gated := scheduler.NewProcess("node"), &GatedStore{}
	process.Go(func() { gated.Store, err = store.Open(process, fs, account, store.Options{}) })
	if scheduler.RunFor(time.Second); err != nil {
		t.Fatal(err)
	}
	fs.SetInterceptor(func(memfs.Operation, string) error {
		sched.Sleep(process, time.Second)
		return nil
	})
	startPut := func(data string) {
		process.Go(func() { err = gated.Put(quota.PriorityClient, []record.Record{record.New([]byte(data))}) })
		scheduler.RunFor(time.Millisecond)
	}
	isEmpty := func() bool { return gated.GetStats().RecordCount == 0 }
	if startPut("first"); !isEmpty() || gated.CloseIf(isEmpty) {
		t.Fatal("expected an empty store that does not close during a Put")
	}
	if scheduler.RunFor(time.Minute); err != nil || gated.CloseIf(isEmpty) {
		t.Fatalf("Put returned %v, expected nil and a store that does not close with a record", err)
	}
	if !gated.CloseIf(func() bool { return true }) {
		t.Fatal("the idle store did not close")
	}
	if startPut("second"); !errors.Is(err, errStoreClosed) {
		t.Errorf("Put on the closed store returned %v, expected %v", err, errStoreClosed)
	}
}
