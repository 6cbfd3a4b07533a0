package membership

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestSavingOneRecordCostsOneSmallWrite(t *testing.T) {
	disk := memfs.New(1)
	service := newIdleService(t, newIdleConfigOn(t, disk))
	for index := range 1000 {
		service.storeMember(fakemember.NewUnsigned(index, 1))
	}
	if err := service.state.SaveChanges(); err != nil {
		t.Fatal(err)
	}
	var operations []string
	disk.SetInterceptor(func(operation memfs.Operation, name string) error {
		operations = append(operations, fmt.Sprint(operation, " ", name))
		return nil
	})
	service.storeMember(fakemember.NewUnsigned(7, 2))
	if err := service.state.SaveChanges(); err != nil {
		t.Fatal(err)
	}
	var expected []string
	for _, operation := range []memfs.Operation{memfs.OperationOpen, memfs.OperationWrite, memfs.OperationSync} {
		expected = append(expected, fmt.Sprint(operation, " membership/log"))
	}
	if !slices.Equal(operations, expected) || service.state.LogFile.Size > 512 {
		t.Errorf("the save took operations %q and %d bytes, expected %q and at most 512", operations, service.state.LogFile.Size, expected)
	}
}

// TestSavedChangesSurviveAFaultAtEveryOperation copies the disk after a power loss before each operation, and fails one operation per run.
func TestSavedChangesSurviveAFaultAtEveryOperation(t *testing.T) {
	t.Run("without a base", func(t *testing.T) { checkFaultAtEveryOperation(t, 12, 0) })
	if !testing.Short() { // It starts no task, and is slow under the race detector.
		t.Run("with compactions", func(t *testing.T) { checkFaultAtEveryOperation(t, 7, 3) })
	}
}

func checkFaultAtEveryOperation(t *testing.T, stepCount, minBaseCount int) {
	const memberCount = 3
	for failedIndex, operationCount := 0, 1; failedIndex < operationCount; failedIndex++ {
		disk := memfs.New(uint64(failedIndex))
		config := newIdleConfigOn(t, disk)
		config.MinBaseCount = minBaseCount
		service, savedStep := newIdleService(t, config), 0
		checkRecovery := func() {
			crashed := disk.Clone()
			crashed.Crash()
			recovered := newIdleService(t, newIdleConfigOn(t, crashed))
			step := len(recovered.confirmation.laterActivations)
			if step < savedStep {
				t.Fatalf("failed operation %d: recovered step %d, but step %d was saved", failedIndex, step, savedStep)
			}
			for recent := max(1, step-memberCount+1); recent <= step; recent++ {
				expected := fakemember.NewUnsigned(recent%memberCount, uint64(recent))
				if actual := recovered.FindMember(expected.Position()); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("failed operation %d: recovered step %d with record %+v, expected %+v", failedIndex, step, actual, expected)
				}
			}
		}
		operationCount = 0
		disk.SetInterceptor(func(memfs.Operation, string) error {
			checkRecovery()
			if operationCount++; operationCount == failedIndex+1 {
				return syscall.EIO
			}
			return nil
		})
		for step := 1; step <= stepCount; step++ {
			service.storeMember(fakemember.NewUnsigned(step%memberCount, uint64(step)))
			service.confirmation.laterActivations = make([]placement.Position, step)
			save := service.state.SaveChanges
			if step%5 == 0 {
				save = service.SaveTable
			}
			if save() == nil {
				savedStep = step
			}
		}
		if checkRecovery(); savedStep < stepCount-1 {
			t.Fatalf("failed operation %d: the last saved step is %d, expected at least %d", failedIndex, savedStep, stepCount-1)
		}
	}
}

func TestLogIsMergedIntoTheTable(t *testing.T) {
	n := startTestNetwork(t, 8)
	service := n.services[0]
	var expected *identity.Member
	for sequence := range uint64(200) {
		expected = fakemember.NewUnsigned(0, sequence+1)
		expected.State = identity.StateDeparted
		service.storeMember(expected)
		service.state.RequestSave()
		n.scheduler.RunFor(2 * time.Second)
		if log := service.state.LogFile; log.LogEnd > statestore.MinLogLimitBytes+4096 || log.Size > 2*(statestore.MinLogLimitBytes+4096) {
			t.Fatalf("the log uses %d of %d bytes, expected about %d of twice that at most", log.LogEnd, log.Size, statestore.MinLogLimitBytes)
		}
	}
	if n.restartAfterPowerLoss(0); !reflect.DeepEqual(n.services[0].FindMember(expected.Position()), expected) {
		t.Errorf("the record is %+v after a restart, expected %+v", n.services[0].FindMember(expected.Position()), expected)
	}
}

// The files in testdata are from member 0 of a test network of 9, after the eviction of member 8.
func TestFormatVersion1Loads(t *testing.T) {
	n := startTestNetwork(t, 9)
	n.processes[0].Crash()
	n.disks[0] = memfs.New(1)
	if err := n.disks[0].MakeDirectory(statefile.Directory); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"table", "votes"} {
		content, err := os.ReadFile("testdata/" + name + "-v1")
		if err == nil {
			err = vfs.ReplaceFile(n.disks[0], statefile.Directory+"/"+name, content)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	n.startMember(0)
	localState := n.services[0].GetLocalState()
	complete := localState.Ledger.Export(nil, voting.Clock{}).PreviouslyComplete
	if state := n.getState(0, 8); state != identity.StateDeparted || !slices.Equal(complete, localState.Responsibility) || len(n.services[0].grants.grantor.Votes) != 1 {
		t.Errorf("loaded state %s, previously complete keys %v and votes %v; expected departed, the whole range and one vote", state, complete, n.services[0].grants.grantor.Votes)
	}
}

func TestDamagedLogEntryLosesNoOtherEntry(t *testing.T) {
	const entryCount = 3
	config := newIdleConfigOn(t, memfs.New(1))
	file := newIdleService(t, config).state.LogFile
	if err := file.ResetLog(); err != nil {
		t.Fatal(err)
	}
	for index := range uint8(entryCount) {
		if err := file.AppendEntry(statefile.State{Generation: 1, Grantees: []lease.Grantee{{PanelSize: index + 1}}}); err != nil {
			t.Fatal(err)
		}
	}
	content, err := file.Read()
	if err != nil {
		t.Fatal(err)
	}
	for offset := range int(file.LogEnd) {
		damaged, damagedIndex := slices.Clone(content), offset/(int(file.LogEnd)/entryCount)
		damaged[offset] ^= 1
		if err := vfs.ReplaceFile(config.FS, file.Name, damaged); err != nil {
			t.Fatal(err)
		}
		expected := []statefile.State{{Generation: 1, Grantees: []lease.Grantee{{PanelSize: 1}}}, {Generation: 1, Grantees: []lease.Grantee{{PanelSize: 2}}}, {Generation: 1, Grantees: []lease.Grantee{{PanelSize: 3}}}}
		expected = slices.Delete(expected, damagedIndex, damagedIndex+1)
		isTail := damagedIndex == entryCount-1
		if entries, err := file.LoadLog(1); !reflect.DeepEqual(entries, expected) || (err == nil) != isTail {
			t.Fatalf("damage at offset %d: loaded %+v with error %v, expected %+v, and an error unless the last entry is damaged", offset, entries, err, expected)
		}
	}
}

func TestLogOverwritesItsBlocksAfterARewrite(t *testing.T) {
	disk := memfs.New(1)
	service := newIdleService(t, newIdleConfigOn(t, disk))
	var sequence uint64
	// Each cycle has fewer entries than the last, so that stale entries follow them.
	for _, cycle := range []struct{ entryCount, maxGrowthCount int }{{100, 8}, {50, 0}, {1, 0}, {0, 0}} {
		size, growthCount := service.state.LogFile.Size, 0
		if err := service.SaveTable(); err != nil {
			t.Fatal(err)
		}
		for range cycle.entryCount {
			sequence++
			service.storeMember(fakemember.NewUnsigned(0, sequence))
			service.confirmation.laterActivations = make([]placement.Position, sequence%7)
			if err := service.state.SaveChanges(); err != nil {
				t.Fatal(err)
			}
			info, err := disk.Stat(service.state.LogFile.Name)
			if err != nil {
				t.Fatal(err)
			}
			if info.Size != size {
				size, growthCount = info.Size, growthCount+1
			}
		}
		if growthCount > cycle.maxGrowthCount {
			t.Errorf("%d entries changed the log's size %d times, expected at most %d", cycle.entryCount, growthCount, cycle.maxGrowthCount)
		}
		crashed := disk.Clone()
		crashed.Crash()
		table, err := service.state.TableFile.LoadState()
		if err != nil {
			t.Fatal(err)
		}
		entries, err := newStateFile(newIdleConfigOn(t, crashed), "log").LoadLog(table.Generation)
		if len(entries) != cycle.entryCount || err != nil {
			t.Errorf("loaded %d entries with error %v, expected %d and none", len(entries), err, cycle.entryCount)
		}
	}
}
