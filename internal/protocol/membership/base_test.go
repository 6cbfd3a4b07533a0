package membership

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// newIdleFounders returns the configuration of a founder among 100, which is enough for a base.
func newIdleFounders(t *testing.T, disk vfs.FS) Config {
	config := newIdleConfigOn(t, disk)
	for index := range 99 {
		config.Network.Founders = append(config.Network.Founders, *fakemember.NewUnsigned(4*index+1, 0))
	}
	return config
}

func listBaseFiles(t *testing.T, disk vfs.FS) (paths []string) {
	t.Helper()
	names, err := disk.List(statefile.Directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if statefile.IsBaseName(name) {
			paths = append(paths, statefile.Directory+"/"+name)
		}
	}
	return paths
}

// saveEstablishedTable stores newcomerCount further members, and returns the path of the only base.
func saveEstablishedTable(t *testing.T, service *Service, disk vfs.FS, newcomerCount int) string {
	t.Helper()
	for index := range newcomerCount {
		service.storeMember(fakemember.NewUnsigned(1000+index, 1))
	}
	service.tableState = lifecycle.TableEstablished
	if err := service.SaveTable(); err != nil {
		t.Fatal(err)
	}
	paths := listBaseFiles(t, disk)
	if len(paths) != 1 {
		t.Fatalf("the bases are %v, expected one", paths)
	}
	return paths[0]
}

// recordBaseWrites returns the names of the bases that are created from now on.
func recordBaseWrites(disk *memfs.FS) *[]string {
	names := new([]string)
	disk.SetInterceptor(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationCreate && strings.Contains(name, "base-") {
			*names = append(*names, name)
		}
		return nil
	})
	return names
}

var baseDamages = map[string]func(disk *memfs.FS, path string){
	"changed bit": func(disk *memfs.FS, path string) { disk.FlipBits(path, 5000, 1) },
	"lost tail":   func(disk *memfs.FS, path string) { disk.LoseTail(path, 4096) },
	"empty file":  func(disk *memfs.FS, path string) { disk.LoseTail(path, 0) },
	"lost file":   (*memfs.FS).LoseFile,
}

func TestStartWritesNoBaseAndASmallTableFile(t *testing.T) {
	for _, newcomerCount := range []int{3, 200} {
		disk := memfs.New(1)
		first := newIdleService(t, newIdleFounders(t, disk))
		path := saveEstablishedTable(t, first, disk, newcomerCount)
		written := recordBaseWrites(disk)
		second := newIdleService(t, newIdleFounders(t, disk))
		if !second.HasEstablishedTable() || !reflect.DeepEqual(second.ListMembers(), first.ListMembers()) || second.GetDigests() != first.GetDigests() {
			t.Errorf("with %d newcomers, the restart has %d records and table state %v", newcomerCount, len(second.ListMembers()), second.tableState)
		}
		if saveEstablishedTable(t, second, disk, 0) != path || len(*written) > 0 || second.state.TableFile.Size > 4096 {
			t.Errorf("with %d newcomers, the restart has written %v and a table file of %d bytes", newcomerCount, *written, second.state.TableFile.Size)
		}
	}
}

func TestExistingFoundersBaseIsAdopted(t *testing.T) {
	disk := memfs.New(1)
	config := newIdleFounders(t, disk)
	content, err := memberbase.EncodeFounders(1, config.Network.Founders)
	hash := memberbase.ComputeHash(content)
	if err := errors.Join(err, disk.MakeDirectory(statefile.Directory), vfs.ReplaceFile(disk, statefile.GetBasePath(hash), content)); err != nil {
		t.Fatal(err)
	}
	written := recordBaseWrites(disk)
	if service := newIdleService(t, config); service.table.GetBase().GetHash() != hash || service.table.CountOverlay() > 0 || len(*written) > 0 {
		t.Errorf("the table has base %s and %d other records, and has written %v; expected only base %s", service.table.GetBase().GetHash(), service.table.CountOverlay(), *written, hash)
	}
}

func TestFoundersBaseReplacesTheListOfFounders(t *testing.T) {
	disk := memfs.New(1)
	config := newIdleFounders(t, disk)
	founders := config.Network.Founders
	content, err := memberbase.EncodeFounders(1, founders)
	if err == nil {
		config.Network.Founders = nil
		config.Founders, err = memberbase.Open(content, memberbase.ComputeHash(content), nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, start := range []struct{ newcomerCount, recordCount, baseFileCount int }{{0, 100, 0}, {200, 100, 1}, {0, 300, 1}} {
		service := newIdleService(t, config)
		if count := len(service.ListMembers()); count != start.recordCount || !service.isFounder(founders[50].Position()) || service.isFounder(placement.Position{}) {
			t.Fatalf("%+v: the table has %d records, or other founders", start, count)
		}
		for index := range start.newcomerCount {
			service.storeMember(fakemember.NewUnsigned(1000+index, 1))
		}
		if err := service.SaveTable(); err != nil || len(listBaseFiles(t, disk)) != start.baseFileCount {
			t.Fatalf("%+v: SaveTable() = %v, with the bases %v", start, err, listBaseFiles(t, disk))
		}
	}
}

func TestDamagedBaseLosesTheTableUnlessItIsTheFounders(t *testing.T) {
	for name, damage := range baseDamages {
		for newcomerCount, expected := range map[int]lifecycle.TableState{3: lifecycle.TableEstablished, 200: lifecycle.TableLost} {
			disk := memfs.New(1)
			first := newIdleService(t, newIdleFounders(t, disk))
			saveEstablishedTable(t, first, disk, newcomerCount-1)
			damage(disk, saveEstablishedTable(t, first, disk, newcomerCount)) // The table file has the last newcomer.
			service, expectedCount := newIdleService(t, newIdleFounders(t, disk)), 100
			if expected == lifecycle.TableEstablished {
				expectedCount += newcomerCount
			}
			if count := len(service.ListMembers()); service.tableState != expected || count != expectedCount {
				t.Errorf("%s, with %d newcomers: the table has state %v and %d records, expected %v and %d", name, newcomerCount, service.tableState, count, expected, expectedCount)
			}
			saveEstablishedTable(t, service, disk, 0)
		}
	}
}

func TestUnreadableBaseFailsTheStart(t *testing.T) {
	disk := memfs.New(1)
	path := saveEstablishedTable(t, newIdleService(t, newIdleFounders(t, disk)), disk, 200)
	disk.SetBlockUnreadable(path, 0, true)
	disk.DropPageCache()
	if _, err := New(newIdleFounders(t, disk)); !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), path) {
		t.Errorf("New returned error %v, expected EIO for %s", err, path)
	}
}

func TestBaseThatIsDamagedWhileTheNodeRunsIsWrittenAgain(t *testing.T) {
	for name, damage := range map[string]func(disk *memfs.FS, path string) error{
		"removal":     (*memfs.FS).Remove,
		"replacement": func(disk *memfs.FS, path string) error { return vfs.ReplaceFile(disk, path, []byte("other")) },
	} {
		disk := memfs.New(1)
		service := newIdleService(t, newIdleFounders(t, disk))
		if err := damage(disk, saveEstablishedTable(t, service, disk, 200)); err != nil {
			t.Fatal(err)
		}
		saveEstablishedTable(t, service, disk, 0)
		if restarted := newIdleService(t, newIdleFounders(t, disk)); !restarted.HasEstablishedTable() || len(restarted.ListMembers()) != 300 {
			t.Errorf("after a %s, the restart has %d records and table state %v", name, len(restarted.ListMembers()), restarted.tableState)
		}
	}
}

func TestChangesAreSavedWithoutSpaceForABase(t *testing.T) {
	disk := memfs.New(1)
	config := newIdleFounders(t, disk)
	service := newIdleService(t, config)
	path, usedBytes, writeCount := saveEstablishedTable(t, service, disk, 0), config.Account.GetUsedBytes(), 0
	writesPerCompaction := 0 // A compaction repeats its write for each part of the reserve.
	_ = config.Account.RetryWithReserve(func() error {
		writesPerCompaction++
		return syscall.ENOSPC
	})
	config.Account.RestoreBallast()
	disk.SetInterceptor(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationWrite && strings.Contains(name, "base-") {
			writeCount++
			return syscall.ENOSPC
		}
		return nil
	})
	for range 3 {
		if saveEstablishedTable(t, service, disk, 200) != path || len(newIdleService(t, newIdleFounders(t, disk.CloneDurable())).ListMembers()) != 300 {
			t.Fatal("the table has another base, or has not saved its newcomers")
		}
	}
	if growthBytes := config.Account.GetUsedBytes() - usedBytes; writeCount != writesPerCompaction || growthBytes > service.state.TableFile.Size {
		t.Errorf("%d writes of a base have begun, and the quota has grown by %d bytes; expected %d and at most %d", writeCount, growthBytes, writesPerCompaction, service.state.TableFile.Size)
	}
	disk.SetInterceptor(nil)
	config.Runtime.(*steppedRuntime).now += sched.Instant(time.Hour)
	if saveEstablishedTable(t, service, disk, 0) == path || service.table.CountOverlay() > 0 {
		t.Errorf("with space again, the table still has %d records outside its base", service.table.CountOverlay())
	}
}

func TestSmallOverlayIsCompactedOnlyWhileTheTableIsQuiet(t *testing.T) {
	disk := memfs.New(1)
	config := newIdleFounders(t, disk)
	service, clock := newIdleService(t, config), config.Runtime.(*steppedRuntime)
	path := saveEstablishedTable(t, service, disk, 3900)
	for _, step := range []struct {
		newcomerCount int
		elapsed       time.Duration
		isCompacted   bool
	}{{4100, time.Minute, false}, {4500, 10 * time.Second, false}, {4500, time.Second, false}, {4500, time.Minute, true}, {5700, time.Second, true}} {
		previous := path
		clock.now = clock.now.Add(step.elapsed)
		for index := range step.newcomerCount {
			service.storeMember(fakemember.NewUnsigned(1000+index, 1))
		}
		service.state.NoteChange()
		if err := service.state.SaveChanges(); err != nil {
			t.Fatal(err)
		}
		if path = listBaseFiles(t, disk)[0]; (path != previous) != step.isCompacted {
			t.Errorf("%+v: the base has changed: %v", step, path != previous)
		}
	}
	if saveEstablishedTable(t, service, disk, 6100) == path {
		t.Error("the save of a clean stop has kept 400 records outside the base")
	}
}

// startTestNetworkWithBases gives every table a base, and a new one once 3 of its records have changed.
func startTestNetworkWithBases(t *testing.T, memberCount int) *testNetwork {
	n := newTestNetwork(t, placement.SpreadPositions(memberCount))
	n.configure = func(config *Config) { config.MinBaseCount = 3 }
	for index := range memberCount {
		n.startMember(index)
	}
	n.scheduler.RunFor(time.Second)
	n.expectLeases("after the start", 0, memberCount, true)
	return n
}

func TestRetiredMemberOfTheBaseStaysForgotten(t *testing.T) {
	n := startTestNetworkWithBases(t, 12)
	n.retireFirstMembers(1)
	n.scheduler.RunFor(2 * time.Second)
	if base := n.services[1].table.GetBase(); base.Len() != 12 {
		t.Fatalf("the base has %d records, expected the 12 founders", base.Len())
	}
	n.restartAfterPowerLoss(1)
	n.expectForgotten("after a restart", 1, 11)
}

func TestRevocationsInTheBaseAreCountedAfterARestart(t *testing.T) {
	n := startTestNetworkWithBases(t, 12)
	for _, certificate := range n.certificates[:3] {
		n.services[5].storeMember(new(identity.NewRevocation(n.authority, certificate, identity.RevocationPlain)))
	}
	n.services[5].state.RequestSave()
	n.scheduler.RunFor(2 * time.Second)
	expected := n.services[5].grants.getRevocationDigest()
	if n.restartAfterPowerLoss(5); n.services[5].table.CountOverlay() > 0 || n.services[5].grants.getRevocationDigest() != expected || expected == 0 {
		t.Errorf("the digest of the revocations is %x with %d records outside the base, expected %x and none", n.services[5].grants.getRevocationDigest(), n.services[5].table.CountOverlay(), expected)
	}
}

func TestHeartbeatsOfMembersInTheBaseAreRemembered(t *testing.T) {
	n := startTestNetworkWithBases(t, 12)
	n.scheduler.RunFor(evictionDuration)
	service := n.services[5]
	if silence := service.leases.measureSilence(service.table.FindEntry(n.certificates[0].Position), n.processes[5].Now()); silence > n.file.LeaseDuration() {
		t.Errorf("a running member has been silent for %v", silence)
	}
}

func TestChangedKeysAreListedUntilACompaction(t *testing.T) {
	disk := memfs.New(1)
	service := newIdleService(t, newIdleFounders(t, disk))
	var since membertable.Snapshot
	newcomer := fakemember.NewUnsigned(5000, 1)
	for _, step := range []struct {
		change     func()
		expected   []identity.PublicKey
		isComplete bool
	}{
		{func() {}, nil, false},
		{func() { service.storeMember(newcomer) }, []identity.PublicKey{newcomer.Certificate.PublicKey}, true},
		{func() {}, nil, true},
		{func() { saveEstablishedTable(t, service, disk, 200) }, nil, false},
	} {
		step.change()
		if keys, isComplete := service.ListChangedKeys(&since); !slices.Equal(keys, step.expected) || isComplete != step.isComplete {
			t.Errorf("ListChangedKeys() = %v, %v; expected %v, %v", keys, isComplete, step.expected, step.isComplete)
		}
	}
}
