package metering

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestSavedRecordIsNeitherChargedNorRefused(t *testing.T) {
	t.Parallel()
	runFleet(t, 10, func(f *fleet, runtime sched.Runtime) {
		n, nearest := f.nodes[0], f.findGroup(f.drawKeyNear(f.nodes[5]))[0]
		uploadSavedRecord := func(situation string) {
			key, before := f.drawKeyNear(f.nodes[5]), n.Entry.GetUploadedBytes()
			for _, holder := range f.findGroup(key)[2:] {
				holder.sizes[key] = record.MaxSize
			}
			if err := f.uploadRecord(runtime, n, key, nil); err != nil || n.Entry.GetUploadedBytes() != before {
				t.Errorf("%s: a saved record got %v and was charged %d bytes", situation, err, n.Entry.GetUploadedBytes()-before)
			}
		}
		nearest.isIncomplete = true
		uploadSavedRecord("the nearest member defers its repair")
		nearest.isIncomplete = false
		if _, refusal := f.useAllowance(runtime, n, 1000); refusal == nil {
			t.Error("the allowance is not used up")
		}
		uploadSavedRecord("the nearest member has missed the write, and the allowance is used up")
		sched.Sleep(runtime, 25*time.Hour)
		nearest.process.Crash()
		uploadSavedRecord("the nearest member is down")
	})
}

func TestFailedWritesStayBelowTheHoldersLimit(t *testing.T) {
	t.Parallel()
	for name, areDown := range map[string]bool{"3 members are down": true, "3 members are full": false} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 20, func(f *fleet, runtime sched.Runtime) {
				n, group := f.nodes[0], f.findGroup(f.drawKeyNear(f.nodes[10]))
				for _, member := range group[4:] {
					if areDown {
						member.process.Crash()
					}
				}
				var lastErr error
				f.runUploads(runtime, 6, func() {
					runInProcess(runtime, n, func() {
						_, lastErr = n.Entry.WriteRecord(record.Record{Key: f.drawKeyNear(f.nodes[10]), Data: largestData}, func(item record.Record) (api.WriteResult, error) {
							n.sendRequest(buildWrite(item.Key, nil), 0, group[:4]...)
							sched.Sleep(n.process, time.Second)
							return api.WriteResult{}, api.ErrUnavailable
						})
					})
				})
				if stored := f.countStoredAllowances(); f.refusalCount > 0 || n.IsOverAllowance(n.member.Position()) || stored > 1+1.0/failureBudgetDivisor {
					t.Errorf("holders have stored %.2f allowances and refused %d writes of an unmodified node", stored, f.refusalCount)
				}
				if areDown && (n.Entry.GetUploadedBytes() > 0 || !errors.Is(lastErr, api.ErrUnavailable)) {
					t.Errorf("the outage has used %d bytes of the allowance, and the last upload got %v", n.Entry.GetUploadedBytes(), lastErr)
				}
			})
		})
	}
}
