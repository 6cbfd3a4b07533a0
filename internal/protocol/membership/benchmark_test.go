package membership

import (
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

const (
	benchmarkMemberCount = 40_000
	// benchmarkTombstoneCount is the members that are about to return, and 2 days of those that are not.
	benchmarkTombstoneCount = 9_000
	// benchmarkEventInterval is the time between member records at that churn.
	benchmarkEventInterval = 100 * time.Millisecond
)

// steppedRuntime is a real runtime whose clock moves only when the test sets now.
type steppedRuntime struct {
	sched.System
	now sched.Instant
}

func (r *steppedRuntime) Now() sched.Instant { return r.now }

// newIdleConfig returns the configuration of a founder with a real directory and no network.
func newIdleConfig(t testing.TB) Config {
	fs, err := vfs.NewOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return newIdleConfigOn(t, fs)
}

func newIdleConfigOn(t testing.TB, fs vfs.FS) Config {
	account, err := quota.Open(fs, 1<<40)
	if err != nil {
		t.Fatal(err)
	}
	authority, key := deriveTestKey(0), deriveTestKey(1)
	certificate := identity.IssueCertificate(authority, key.Public(), placement.Position{0x80})
	return Config{
		Runtime: &steppedRuntime{now: 1}, FS: fs, Account: account, Logger: slog.New(slog.DiscardHandler), Key: key, Certificate: certificate,
		Network: &identity.Network{
			Authority: authority.Public(), Hour: identity.Duration(time.Hour), Founders: []identity.Member{identity.NewFounder(authority, certificate, nil)},
		},
		IsDiskFailed: func() bool { return false },
	}
}

func newIdleService(t testing.TB, config Config) *Service {
	service, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return service
}

// addTombstones stores count finished leaves from firstIndex on, and saves the table.
func addTombstones(t testing.TB, service *Service, firstIndex, count int) {
	for index := range count {
		member := fakemember.NewUnsigned(firstIndex+index, 1)
		member.State, member.Reach = identity.StateDeparted, nil
		service.storeMember(member)
	}
	if err := service.SaveTable(); err != nil {
		t.Fatal(err)
	}
}

func measureHeapMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

// BenchmarkWideTable leaves out signature checks, which do not depend on the table's size.
func BenchmarkWideTable(b *testing.B) {
	config := newIdleConfig(b)
	service, clock := newIdleService(b, config), config.Runtime.(*steppedRuntime)
	for index := range benchmarkMemberCount {
		service.storeMember(fakemember.NewUnsigned(index, 1))
	}
	service.views.publishView()
	liveMiB := measureHeapMiB()
	addTombstones(b, service, benchmarkMemberCount, benchmarkTombstoneCount)
	tombstoneMiB, sequence := measureHeapMiB()-liveMiB, uint64(1)

	heartbeat := &wire.Heartbeat{Sender: *fakemember.NewUnsigned(1, 1)}
	service.grants.grantor.Grantees = []lease.Grantee{{Position: heartbeat.Sender.Position()}}
	comparison := &wire.CompareMembers{Digests: service.GetDigests()}
	for bucket := range 5 { // Half a second of records is in flight.
		comparison.Digests[bucket]++
	}
	requested := []wire.Version{service.table.FindEntry(heartbeat.Sender.Position()).Version}
	for _, operation := range []struct {
		name string
		run  func() error
	}{
		{"event", func() error {
			sequence, clock.now = sequence+1, clock.now.Add(benchmarkEventInterval)
			service.storeMembers([]*identity.Member{fakemember.NewUnsigned(2+int(sequence)%(benchmarkMemberCount-2), sequence)}, originPulled)
			if sequence%uint64(service.views.getViewDelay()/benchmarkEventInterval+1) == 0 {
				service.views.flushView() // The work of runViewUpdates.
			}
			service.GetLocalState().ListPanel(service.position) // The targets of its gossip.
			return nil
		}},
		{"view", func() error { service.views.publishView(); return nil }},
		{"heartbeat", func() error {
			service.grants.handleHeartbeat(heartbeat.Sender.Certificate.PublicKey, heartbeat)
			return nil
		}},
		{"exchange", func() error {
			service.handleCompareMembers(comparison)
			service.pushes.handleGossip(heartbeat.Sender.Certificate.PublicKey, &wire.Gossip{Requested: requested})
			return nil
		}},
		{"list", func() error { service.ListMembers(); return nil }},
		{"summaries", func() error { service.ListSummaries(); return nil }},
		{"save", service.SaveTable},
		{"append", func() error {
			sequence++
			service.storeMember(fakemember.NewUnsigned(2, sequence))
			return service.state.SaveChanges()
		}},
		{"affected", func() error { service.GetLocalState().ListAffected(nil); return nil }},
		{"start", func() error { _, err := New(config); return err }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := operation.run(); err != nil {
					b.Fatal(err)
				}
			}
			if operation.name == "save" {
				b.ReportMetric(float64(service.state.TableFile.Size)/1e6, "table-MB")
				b.ReportMetric(float64(config.Account.GetUsedBytes())/1e6, "disk-MB")
				b.ReportMetric(liveMiB, "live-MiB")
				b.ReportMetric(tombstoneMiB, "tombstone-MiB")
			}
		})
	}
}
