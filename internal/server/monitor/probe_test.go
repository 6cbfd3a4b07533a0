package monitor

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestProbesOfAnUnsynchronizedNodeShareARecentReport(t *testing.T) {
	filesystem := memfs.New(1)
	account, err := quota.Open(filesystem, 64<<20)
	if err != nil {
		t.Fatal(err)
	}
	scheduler := simsched.New(1)
	defer scheduler.Close()
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		var snapshotCount int64
		s := New(Config{
			Runtime: runtime, FS: filesystem, Account: account, Client: rpc.NewClient(runtime, nil, identity.PublicKey{}), Network: &identity.Network{Hour: identity.Duration(time.Hour)},
			TakeSnapshot: func() Snapshot {
				snapshotCount++
				return Snapshot{Status: api.Status{UsedBytes: snapshotCount}, View: &membership.View{}}
			},
		}, &fakeLog{}, false)
		for expected := int64(1); expected <= 3; expected++ {
			for range 4 {
				if report, err := wire.Decode[wire.Report](s.HandleProbe()); err != nil || report.UsedBytes != expected {
					t.Errorf("the report is %+v with error %v, expected that of snapshot %d", report, err, expected)
				}
				sched.Sleep(runtime, interimReportLifetime/4)
			}
		}
	})
}
