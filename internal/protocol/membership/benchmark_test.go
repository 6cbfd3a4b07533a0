package membership

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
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

// newUnsignedMember returns a distinct record for each index and sequence. Every fourth index is joining.
func newUnsignedMember(index int, sequence uint64) *identity.Member {
	position := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	member := &identity.Member{
		Certificate: identity.Certificate{PublicKey: position, Position: position}, Incarnation: 1, Sequence: sequence,
		Addresses: []string{"/ip4/192.0.2.1/tcp/7420", "/ip6/2001:db8::1/tcp/7420"}, State: identity.StateActive,
	}
	binary.BigEndian.PutUint64(member.Signature[copy(member.Signature[:], position[:]):], sequence)
	if index%4 == 0 {
		reach := record.Range{First: position, Last: position}
		reach.First[2], reach.Last[2] = 0, 0xff
		member.State, member.Reach = identity.StateJoining, record.RangeSet{reach}
	}
	return member
}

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
		member := newUnsignedMember(firstIndex+index, 1)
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
		service.storeMember(newUnsignedMember(index, 1))
	}
	service.publishView()
	liveMiB := measureHeapMiB()
	addTombstones(b, service, benchmarkMemberCount, benchmarkTombstoneCount)
	tombstoneMiB, sequence := measureHeapMiB()-liveMiB, uint64(1)

	heartbeat := &wire.Heartbeat{Sender: *newUnsignedMember(1, 1)}
	service.leases.grantor.Grantees = []lease.Grantee{{Position: heartbeat.Sender.Position()}}
	comparison := &wire.CompareMembers{Digests: service.getDigests()}
	for bucket := range 5 { // Half a second of records is in flight.
		comparison.Digests[bucket]++
	}
	requested := []wire.Version{service.table.entries[heartbeat.Sender.Position()].version}
	for _, operation := range []struct {
		name string
		run  func() error
	}{
		{"event", func() error {
			sequence, clock.now = sequence+1, clock.now.Add(benchmarkEventInterval)
			service.storeMembers([]*identity.Member{newUnsignedMember(2+int(sequence)%(benchmarkMemberCount-2), sequence)}, originPulled)
			if sequence%uint64(service.getViewDelay()/benchmarkEventInterval+1) == 0 {
				service.flushView() // The work of runViewUpdates.
			}
			service.GetStanding().findPanel(service.position, 1) // The targets of its gossip.
			return nil
		}},
		{"view", func() error { service.publishView(); return nil }},
		{"heartbeat", func() error { service.handleHeartbeat(heartbeat.Sender.Certificate.PublicKey, heartbeat); return nil }},
		{"exchange", func() error {
			service.handleCompareMembers(comparison)
			service.handleGossip(heartbeat.Sender.Certificate.PublicKey, &wire.Gossip{Requested: requested})
			return nil
		}},
		{"list", func() error { service.ListMembers(); return nil }},
		{"save", service.SaveTable},
		{"append", func() error {
			sequence++
			service.storeMember(newUnsignedMember(2, sequence))
			return service.state.saveChanges()
		}},
		{"affected", func() error { service.GetStanding().listAffected(nil); return nil }},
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
				b.ReportMetric(float64(service.state.tableFile.size)/1e6, "table-MB")
				b.ReportMetric(float64(config.Account.GetUsedBytes())/1e6, "disk-MB")
				b.ReportMetric(liveMiB, "live-MiB")
				b.ReportMetric(tombstoneMiB, "tombstone-MiB")
			}
		})
	}
}

// newRingMembers returns count ascending members on ringCount rings.
func newRingMembers(count, ringCount int) (members []*identity.Member) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range count {
		member, prefixes := newUnsignedMember(index, 1), make([]uint32, ringCount)
		for ringIndex := range prefixes {
			prefixes[ringIndex] = random.Uint32()
		}
		if members = append(members, member); ringCount > 1 {
			member.Certificate.RingPrefixes = placement.NewRingPrefixes(prefixes)
		}
	}
	slices.SortFunc(members, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	return members
}

// BenchmarkWideView builds a view of 32 rings at a start, after a newcomer's first record, and after any other change.
func BenchmarkWideView(b *testing.B) {
	members, empty := newRingMembers(benchmarkMemberCount, 32), placement.NewRings(32, nil)
	for name, base := range map[string]*placement.Ring{
		"start": empty, "newcomer": newView(members[1], members[1:], empty).presentRing, "change": newView(members[1], members, empty).presentRing,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				newView(members[1], members, base).isInNeighborhood(members[0])
			}
		})
	}
}
