package logkeeper

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/prunelog"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/sim/simsched"
	"github.com/fenwick-commons/fenwick/internal/vfs/memfs"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

func TestKeptLogIsAppendOnlyPerSenderAndExpires(t *testing.T) {
	const name, day = "0000000000-0000000000000007.log", 24 * time.Hour
	scheduler, fs := simsched.New(1), memfs.New(1)
	defer scheduler.Close()
	account, err := quota.Open(fs, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	s := Start(Config{Runtime: scheduler.NewProcess("keeper"), FS: fs, Account: account, GetUptime: scheduler.Now, Retention: 10 * day, CapacityBytes: 1 << 30})
	pruner, other, emptyBytes := placement.Position{1}, placement.Position{2}, account.GetUsedBytes()
	for _, step := range []struct {
		sender         placement.Position
		name           string
		offset         int64
		data, expected string
	}{
		{pruner, name, 0, "ab", "ab"}, {pruner, name, 0, "XY", "ab"}, {pruner, name, 5, "X", "ab"}, {pruner, name, 2, "c", "abc"},
		{other, name, 0, "X", "abc"}, {pruner, "../../node.key", 0, "X", "abc"},
	} {
		reply := s.HandleKeep(step.sender, &wire.KeepLog{Pruner: pruner, Name: step.name, Offset: step.offset, Age: 8 * day}, []byte(step.data))
		content := s.HandleRead(&wire.LogChunk{Log: &api.KeptLog{Pruner: pruner, Sender: pruner}, Name: name}).Body
		if string(content) != step.expected || (wire.Status(reply.Kind) == wire.StatusOK) != (step.name == name) {
			t.Errorf("after %+v, the status is %q and the file has %q", step, wire.Status(reply.Kind), content)
		}
	}
	if reply := s.HandleRead(&wire.LogChunk{Name: "../reserve"}); wire.Status(reply.Kind) != wire.StatusAbsent {
		t.Errorf("a read outside the log has status %q, expected %q", wire.Status(reply.Kind), wire.StatusAbsent)
	}
	for _, expectedCount := range []int{2, 0} {
		scheduler.RunFor(day + time.Hour)
		if logs, err := s.listKeptLogs(); len(logs) != expectedCount || (account.GetUsedBytes() == emptyBytes) != (expectedCount == 0) {
			t.Errorf("after %v, %d logs take %d bytes (error %v), expected %d logs", scheduler.Now(), len(logs), account.GetUsedBytes()-emptyBytes, err, expectedCount)
		}
	}
}

func TestKeptLogsTakeAFiftiethOfTheCapacity(t *testing.T) {
	const capacityBytes = 100 << 20
	scheduler, fs := simsched.New(1), memfs.New(1)
	defer scheduler.Close()
	account, err := quota.Open(fs, capacityBytes)
	if err != nil {
		t.Fatal(err)
	}
	s := Start(Config{Runtime: scheduler.NewProcess("keeper"), FS: fs, Account: account, GetUptime: scheduler.Now, CapacityBytes: capacityBytes})
	emptyBytes := account.GetUsedBytes()
	for index := range byte(100) {
		s.HandleKeep(placement.Position{1}, &wire.KeepLog{Pruner: placement.Position{index}, Name: "0000000000-0000000000000007.log"}, make([]byte, 100<<10))
	}
	if keptBytes := account.GetUsedBytes() - emptyBytes; keptBytes > capacityBytes/50 || keptBytes < capacityBytes/60 {
		t.Errorf("kept logs take %d bytes, expected just under %d", keptBytes, capacityBytes/50)
	}
}

func TestLogOfTheMemberAtPositionZeroIsNotTheOwnLog(t *testing.T) {
	scheduler, fs := simsched.New(1), memfs.New(1)
	defer scheduler.Close()
	account, err := quota.Open(fs, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	s := Start(Config{Runtime: scheduler.NewProcess("keeper"), FS: fs, Account: account, GetUptime: scheduler.Now, CapacityBytes: 1 << 30})
	s.HandleKeep(placement.Position{}, &wire.KeepLog{Name: "0000000000-0000000000000007.log"}, []byte("ab"))
	ownNames, _ := fs.List(prunelog.Directory)
	if logs, err := s.listKeptLogs(); len(logs) != 1 || len(ownNames) != 0 {
		t.Errorf("the node keeps the logs %v (error %v) and has the own files %q, expected one kept log only", logs, err, ownNames)
	}
}
