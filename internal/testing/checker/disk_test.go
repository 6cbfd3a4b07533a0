package checker

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestScanAndDamageDisk(t *testing.T) {
	directory, records, random := t.TempDir(), newCorpus(7, false), rand.New(rand.NewPCG(1, 1))
	first, second, third := records.generateRecord(0), records.generateRecord(1), records.generateRecord(2)
	writeTestFile(t, filepath.Join(directory, storeDirectoryName, "a"), slices.Concat([]byte("header"), first, records.marker, second, third[:len(third)-1]))
	writeTestFile(t, filepath.Join(directory, storeDirectoryName, "b"), slices.Concat(first, newCorpus(8, false).generateRecord(3)))
	expectKeys := func(expected ...Hash) {
		t.Helper()
		if scan, err := scanDisk(process{DataDirectory: directory}, newLayout(nil), records); err != nil || !slices.Equal(scan.Keys, expected) {
			t.Fatalf("scanDisk = %+v, %v, expected keys %v", scan, err, expected)
		}
	}
	expectKeys(sha256.Sum256(first), sha256.Sum256(second))
	if keys, err := corruptRecords(directory, records, 10, random); err != nil || len(keys) != 3 {
		t.Fatalf("corruptRecords = %v, %v, expected 3 keys", keys, err)
	}
	expectKeys()
}

func TestScanCountsSurplusBlocks(t *testing.T) {
	node, records := process{DataDirectory: t.TempDir()}, newCorpus(7, false)
	content := []byte("header")
	for index := range uint64(20) {
		content = slices.Concat(content, make([]byte, 40), records.generateRecord(index))
	}
	writeTestFile(t, filepath.Join(node.DataDirectory, storeDirectoryName, "a"), content)
	if scan, err := scanDisk(node, buildLayout([]process{node}), records); err != nil || scan.HeldCount != 20 || scan.findUnreclaimed() != "" {
		t.Errorf("scan of a member = %+v, %v, expected 20 held records and nothing to reclaim", scan, err)
	}
	expected := len(content)/blockSize - 1
	if scan, err := scanDisk(node, newLayout(nil), records); err != nil || scan.HeldCount != 0 || scan.SurplusBlockCount != expected {
		t.Errorf("scan of a node that left = %+v, %v, expected %d surplus blocks", scan, err, expected)
	}
}

// TestShutdownDiscardsUnsyncedWrites shows that the "power-loss" fault exposes a missing fsync.
func TestShutdownDiscardsUnsyncedWrites(t *testing.T) {
	parent := t.TempDir()
	directory := filepath.Join(parent, "data")
	durable := writeTestFile(t, filepath.Join(directory, "durable"), []byte("synced"))
	mounted, err := createVolume(t.Context(), parent, directory)
	if mounted == nil {
		t.Skip(err)
	}
	volatile := writeTestFile(t, filepath.Join(directory, "volatile"), []byte("not synced"))
	if err := errors.Join(err, mounted.sendIoctl(ioctlShutdown, shutdownWithoutFlush), mounted.remountImage(t.Context()), mounted.restoreDirectory(t.Context())); err != nil {
		t.Fatal(err)
	}
	kept, _ := os.ReadFile(durable)
	if lost, _ := os.ReadFile(volatile); string(kept) != "synced" || len(lost) > 0 {
		t.Errorf("files hold %q and %q, expected only the synced one", kept, lost)
	}
}

func TestVolumeRefusesUnmountedDirectory(t *testing.T) {
	if root, err := (&volume{mountPoint: t.TempDir()}).openRoot(); err == nil {
		root.Close()
		t.Error("openRoot accepted a directory that is not a mount point")
	}
}
