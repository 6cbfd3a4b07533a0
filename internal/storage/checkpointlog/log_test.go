package checkpointlog

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

var allKeys = record.RangeSet{record.FullRange}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newLog(t testing.TB, fileSystem vfs.FS) *Log {
	account, err := quota.Open(fileSystem, 64<<20)
	requireSuccess(t, err)
	return New(fileSystem, account, identity.PublicKey{1})
}

// newCheckpoint covers incarnation in the keys whose first byte is from first to last, and lists keyCount keys for each such byte.
func newCheckpoint(first, last byte, incarnation uint64, keyCount uint32) Checkpoint {
	bounds := record.Range{First: record.Key{first}, Last: record.FullRange.Last}
	bounds.Last[0] = last
	created := Checkpoint{Coverage: cellreport.Coverage{Keys: bounds, Evicted: []cellreport.Tenure{{Incarnation: incarnation}}}}
	for prefix := first; prefix <= last; prefix++ {
		for index := range keyCount {
			key := record.Key{prefix}
			binary.BigEndian.PutUint32(key[1:], index)
			created.Keys = append(created.Keys, key)
		}
	}
	return created
}

func appendCheckpoints(t testing.TB, log *Log, checkpoints ...Checkpoint) {
	t.Helper()
	requireSuccess(t, log.Append(slices.Values(checkpoints), allKeys))
}

// requireContent reads log beside a store that has the keys stored.
func requireContent(t *testing.T, log *Log, stored []record.Key, expected ...Checkpoint) {
	t.Helper()
	actual := log.ReadCheckpoints(record.FullRange, func(record.Range) []record.Key { return stored })
	if !slices.EqualFunc(actual, expected, isEqual) {
		t.Fatalf("the log has %d checkpoints, which differ from the expected %d", len(actual), len(expected))
	}
}

func isEqual(a, b Checkpoint) bool {
	return a.Coverage.Keys == b.Coverage.Keys && slices.Equal(a.Coverage.Evicted, b.Coverage.Evicted) && slices.Equal(a.Keys, b.Keys)
}

func reloadAfterCrash(t *testing.T, fileSystem *memfs.FS) *Log {
	log := newLog(t, fileSystem.CloneDurable())
	requireSuccess(t, log.Load())
	return log
}

func TestLaterCheckpointReplacesOnlyItsRange(t *testing.T) {
	fileSystem := memfs.New(1)
	log := newLog(t, fileSystem)
	initialBytes := log.account.GetUsedBytes()
	appendCheckpoints(t, log, newCheckpoint(1, 3, 0, 100))
	for incarnation := range uint64(60) {
		latest := newCheckpoint(2, 2, incarnation, uint32(incarnation)*4)
		appendCheckpoints(t, log, latest)
		for _, reader := range []*Log{log, reloadAfterCrash(t, fileSystem)} {
			requireContent(t, reader, nil, newCheckpoint(1, 1, 0, 100), newCheckpoint(3, 3, 0, 100), latest)
		}
		info, err := fileSystem.Stat(FileName)
		requireSuccess(t, err)
		if chargedBytes := log.account.GetUsedBytes() - initialBytes; chargedBytes != info.AllocatedBytes || info.Size > 80<<10 {
			t.Fatalf("%d bytes are charged for a file of %d, expected the same, and at most 80 KiB", chargedBytes, info.AllocatedBytes)
		}
	}
}

func TestFullDiskKeepsTheFingerprint(t *testing.T) {
	for name, fillDisk := range map[string]func(*memfs.FS, *quota.Account){
		"quota": func(_ *memfs.FS, account *quota.Account) {
			account.Release(-account.GetAvailableBytes(quota.PriorityRepair))
		},
		"filesystem": func(fileSystem *memfs.FS, _ *quota.Account) { fileSystem.SetLimit(fileSystem.GetAllocatedBytes()) },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, saved := memfs.New(1), newCheckpoint(1, 1, 1, 10_000)
			log := newLog(t, fileSystem)
			fillDisk(fileSystem, log.account)
			appendCheckpoints(t, log, saved)
			if log.chargedBytes != vfs.BlockSize || log.HasLists(record.FullRange) {
				t.Fatalf("the file takes %d bytes, expected one block without a list", log.chargedBytes)
			}
			log = reloadAfterCrash(t, fileSystem)
			requireContent(t, log, saved.Keys, saved)
			requireContent(t, log, saved.Keys[1:])
		})
	}
}

func TestFingerprintReplacesNoList(t *testing.T) {
	fileSystem, listed, fingerprinted := memfs.New(1), newCheckpoint(1, 1, 1, 1000), newCheckpoint(1, 1, 2, 1000)
	log := newLog(t, fileSystem)
	appendCheckpoints(t, log, listed)
	log.account.Release(-log.account.GetAvailableBytes(quota.PriorityRepair))
	appendCheckpoints(t, log, fingerprinted)
	appendCheckpoints(t, log, fingerprinted)
	log = reloadAfterCrash(t, fileSystem)
	requireContent(t, log, listed.Keys, listed, fingerprinted)
	requireContent(t, log, append(slices.Clone(listed.Keys), record.Key{1, 0xff}), listed)
}

func TestDamageOnlyRemovesCheckpoints(t *testing.T) {
	original, saved := memfs.New(1), []Checkpoint{newCheckpoint(1, 1, 1, 2), newCheckpoint(2, 2, 2, 2)}
	writer := newLog(t, original)
	appendCheckpoints(t, writer, saved[0])
	appendCheckpoints(t, writer, saved[1])
	for offset := range writer.end {
		for _, damage := range []func(*memfs.FS){
			func(fileSystem *memfs.FS) { fileSystem.FlipBits(FileName, offset, 0x81) },
			func(fileSystem *memfs.FS) { fileSystem.LoseTail(FileName, offset) },
		} {
			fileSystem := original.CloneDurable()
			damage(fileSystem)
			fileSystem.DropPageCache()
			log := New(fileSystem, writer.account, writer.authority)
			_ = log.Load() // Damage to a list shows only when that is read.
			remaining := log.ReadCheckpoints(record.FullRange, func(record.Range) []record.Key { return nil })
			if len(remaining) > 1 || len(remaining) == 1 && !isEqual(remaining[0], saved[0]) && !isEqual(remaining[0], saved[1]) {
				t.Fatalf("after damage at offset %d the log has %v, expected at most one of %v", offset, remaining, saved)
			}
			appendCheckpoints(t, log, saved...)
			requireContent(t, reloadAfterCrash(t, fileSystem), nil, saved...)
		}
	}
}

func TestAppendRecreatesARemovedFile(t *testing.T) {
	fileSystem := memfs.New(1)
	log := newLog(t, fileSystem)
	appendCheckpoints(t, log, newCheckpoint(1, 1, 1, 2))
	fileSystem.LoseFile(FileName)
	appendCheckpoints(t, log, newCheckpoint(2, 2, 1, 2))
	requireContent(t, reloadAfterCrash(t, fileSystem), nil, newCheckpoint(2, 2, 1, 2))
}

func TestFileOfAnotherNetworkHasNoCheckpoint(t *testing.T) {
	log := newLog(t, memfs.New(1))
	appendCheckpoints(t, log, newCheckpoint(1, 1, 1, 0))
	other := New(log.fs, log.account, identity.PublicKey{2})
	if other.Load() == nil {
		t.Error("Load returned no error")
	}
	requireContent(t, other, nil)
}

func FuzzReadBatch(f *testing.F) {
	log := newLog(f, memfs.New(1))
	appendCheckpoints(f, log, newCheckpoint(1, 1, 1, 2))
	content, err := vfs.ReadFile(log.fs, FileName)
	requireSuccess(f, err)
	f.Add(int64(2*record.KeySize), content[batchHeaderSize:])
	f.Fuzz(func(t *testing.T, listBytes int64, body []byte) {
		index := body[min(max(listBytes, 0), int64(len(body))):]
		header, err := binary.Append(nil, binary.BigEndian, batchHeader{formatVersion, uint32(len(index)), listBytes, computeChecksum(log.authority, index)})
		requireSuccess(t, err)
		file := bytes.NewReader(append(header, body...))
		entries, end, _ := readBatch(file, log.authority, 0, file.Size())
		if end > file.Size() || slices.ContainsFunc(entries, func(next entry) bool { return next.ListBytes < 0 || next.ListBytes > file.Size() }) {
			t.Errorf("a file of %d bytes has the end %d and the entries %v", file.Size(), end, entries)
		}
	})
}

// A cell of the target network has 24,000 keys.
func BenchmarkSaveAndReadCell(b *testing.B) {
	log, saved := newLog(b, memfs.New(1)), newCheckpoint(1, 1, 1, 24_000)
	for b.Loop() {
		appendCheckpoints(b, log, saved)
		log.ReadCheckpoints(record.FullRange, nil)
	}
}
