package memfs

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// writeUnsynced returns a filesystem whose file "a" has one durable byte and 8 unsynced sectors, and an unsynced file "b".
func writeUnsynced(t *testing.T, seed uint64) (*FS, vfs.File) {
	m := New(seed)
	replaceErr := vfs.ReplaceFile(m, "a", []byte{1})
	file, openErr := m.Open("a")
	_, writeErr := file.WriteAt(bytes.Repeat([]byte{2}, 8*sectorSize), 1)
	_, createErr := m.Create("b")
	if err := errors.Join(replaceErr, openErr, writeErr, createErr); err != nil {
		t.Fatal(err)
	}
	return m, file
}

func TestCrashDropsOnlyUnsyncedChanges(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		var contents [2][]byte
		for run := range contents {
			m, _ := writeUnsynced(t, seed)
			m.Crash()
			contents[run], _ = vfs.ReadFile(m, "a")
			_, err := m.Open("b")
			outcomes["file lost"] = outcomes["file lost"] || err != nil
		}
		if !bytes.Equal(contents[0], contents[1]) || !bytes.HasPrefix(contents[0], []byte{1}) {
			t.Fatalf("seed %d: two runs differ, or the synced byte is lost", seed)
		}
		switch bytes.Count(contents[0], []byte{2}) {
		case 0:
			outcomes["write lost"] = true
		case 8 * sectorSize:
			outcomes["write kept"] = true
		default:
			outcomes["write torn"] = true
		}
	}
	if len(outcomes) != 4 || !outcomes["file lost"] {
		t.Errorf("outcomes = %v, expected a lost file and a lost, a kept and a torn write", outcomes)
	}
}

func TestKillClosesFilesAndKeepsUnsyncedData(t *testing.T) {
	m, file := writeUnsynced(t, 1)
	clone := m.Clone()
	if err := file.Truncate(0); err != nil {
		t.Fatal(err)
	}
	m.Kill()
	clone.Kill()
	if content, _ := vfs.ReadFile(clone, "a"); len(content) != 1+8*sectorSize || !errors.Is(file.Sync(), fs.ErrClosed) {
		t.Errorf("clone has %d bytes and Sync = %v, expected %d and ErrClosed", len(content), file.Sync(), 1+8*sectorSize)
	}
}

func TestLimitCountsRemovedFilesUntilClosed(t *testing.T) {
	m, file := writeUnsynced(t, 1)
	m.SetLimit(3 * vfs.BlockSize)
	if count, err := file.WriteAt(make([]byte, 4*vfs.BlockSize), 0); count != 3*vfs.BlockSize || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("WriteAt = %d, %v, expected 3 blocks and ENOSPC", count, err)
	}
	if err := m.Remove("a"); err != nil || m.GetAllocatedBytes() != 3*vfs.BlockSize {
		t.Errorf("Remove = %v with %d bytes allocated, expected 3 blocks", err, m.GetAllocatedBytes())
	}
	if err := file.Close(); err != nil || m.GetAllocatedBytes() != 0 {
		t.Errorf("Close = %v with %d bytes allocated, expected 0", err, m.GetAllocatedBytes())
	}
}

func TestCrashDoesNotExceedTheLimit(t *testing.T) {
	restoredCount := 0
	for seed := range uint64(20) {
		m := New(seed)
		replaceErr := vfs.ReplaceFile(m, "a", syncedContent)
		if _, err := m.Create("a"); errors.Join(replaceErr, err) != nil {
			t.Fatal(replaceErr, err)
		}
		m.SetLimit(m.GetAllocatedBytes())
		if m.Crash(); m.allocatedBytes != m.limitBytes {
			t.Errorf("seed %d: %d bytes are allocated, expected the limit of %d bytes", seed, m.allocatedBytes, m.limitBytes)
		} else if m.allocatedBytes > 0 {
			restoredCount++
		}
	}
	if restoredCount == 0 {
		t.Error("no crash undid the truncation, expected at least one")
	}
}

func TestHasSameFilesSeesEverySyncedChange(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(*FS, vfs.File) error
		expected bool
	}{
		"nothing":      {func(*FS, vfs.File) error { return nil }, true},
		"ignored file": {func(m *FS, _ vfs.File) error { return vfs.ReplaceFile(m, "ignored", nil) }, true},
		"new file":     {func(m *FS, _ vfs.File) error { return vfs.ReplaceFile(m, "c", nil) }, false},
		"removal":      {func(m *FS, _ vfs.File) error { return errors.Join(m.Remove("a"), m.SyncDirectory(".")) }, false},
		"truncation":   {func(_ *FS, file vfs.File) error { return file.Truncate(1) }, false},
		"overwrite": {func(_ *FS, file vfs.File) error {
			_, err := file.WriteAt([]byte{9}, 0)
			return err
		}, false},
	} {
		m, file := writeUnsynced(t, 1)
		setupErr := errors.Join(file.Sync(), m.SyncDirectory("."))
		earlier := m.CloneDurable()
		if err := errors.Join(setupErr, testCase.change(m, file), file.Sync()); err != nil {
			t.Fatal(err)
		}
		if actual := m.CloneDurable().HasSameFiles(earlier, func(name string) bool { return name != "ignored" }); actual != testCase.expected {
			t.Errorf("HasSameFiles after %s = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
