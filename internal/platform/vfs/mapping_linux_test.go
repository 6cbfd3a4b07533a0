package vfs

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// mapNewFile returns the mapping of a new file with random content. prepare receives its path first.
func mapNewFile(t *testing.T, prepare func(path string)) (path string, content []byte, _ *Mapping) {
	t.Helper()
	directory := t.TempDir()
	path, content = filepath.Join(directory, "base"), make([]byte, 3*BlockSize+1)
	rand.Read(content)
	if err := os.WriteFile(path, content, 0o644); err != nil {
		t.Fatal(err)
	}
	fileSystem, err := NewOS(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer fileSystem.Close()
	prepare(path)
	mapping, err := fileSystem.MapFile("base")
	if err != nil {
		t.Fatal(err)
	}
	return path, content, mapping
}

func TestMappingOutlastsChangesOfItsFile(t *testing.T) {
	for name, changeFile := range map[string]func(path string) error{
		"truncation": func(path string) error { return os.Truncate(path, 0) },
		"overwrite":  func(path string) error { return os.WriteFile(path, make([]byte, 4*BlockSize), 0o644) },
		"removal":    os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			path, content, mapping := mapNewFile(t, func(string) {})
			if err := changeFile(path); err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(mapping.Content, content) {
				t.Errorf("the content of the mapping with IsShared = %v has changed", mapping.IsShared)
			}
			runtime.KeepAlive(mapping)
		})
	}
}

func TestFileWithAWriterIsCopied(t *testing.T) {
	var writer *os.File
	_, content, mapping := mapNewFile(t, func(path string) {
		var err error
		if writer, err = os.OpenFile(path, os.O_RDWR, 0); err != nil {
			t.Fatal(err)
		}
	})
	defer writer.Close()
	if err := writer.Truncate(0); err != nil {
		t.Fatal(err)
	}
	if mapping.IsShared || !bytes.Equal(mapping.Content, content) {
		t.Errorf("mapping has IsShared = %v, expected a private copy with the original content", mapping.IsShared)
	}
	runtime.KeepAlive(mapping)
}

// The kernel ends the lease of a paused process by itself.
func TestChangeAfterAnExpiredLeaseIsReported(t *testing.T) {
	for expected, changeFile := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"checksum":  func(path string) error { return os.WriteFile(path, make([]byte, 4*BlockSize), 0o644) },
	} {
		path, _, mapping := mapNewFile(t, func(string) {})
		if !mapping.IsShared {
			t.Skip("the filesystem grants no lease, or the process may lock no memory")
		}
		var expired *leasedPages
		releaseLeases(func(leased *leasedPages) bool {
			if leased.file.Name() != path {
				return false
			}
			expired = leased
			_, err := leased.file.controlLease(unix.F_SETLEASE, unix.F_UNLCK)
			return err == nil
		})
		if err := changeFile(path); err != nil {
			t.Fatal(err)
		}
		if err := expired.tryMakePrivate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("tryMakePrivate() = %v, expected an error with %q", err, expected)
		}
		runtime.KeepAlive(mapping)
	}
}

// A process that resumes after lease-break-time runs all of its goroutines, and not only the one that handles SIGIO.
func TestKnownBugChangeAfterAnExpiredLeaseIsVisible(t *testing.T) {
	path, content, mapping := mapNewFile(t, func(string) {})
	if !mapping.IsShared {
		t.Skip("the filesystem grants no lease, or the process may lock no memory")
	}
	releaseLeases(func(leased *leasedPages) bool {
		if leased.file.Name() != path {
			return false
		}
		_, err := leased.file.controlLease(unix.F_SETLEASE, unix.F_UNLCK)
		return err == nil
	})
	if err := os.WriteFile(path, make([]byte, len(content)), 0o644); err != nil {
		t.Fatal(err)
	}
	var symptom error
	if !bytes.Equal(mapping.Content, content) {
		symptom = errors.New("the mapping has the new content of its file")
	}
	runtime.KeepAlive(mapping)
	knownbug.Expect(t, "expired-lease-of-a-base", symptom)
}

func TestMappedBytesAreCountedUntilTheMappingIsFreed(t *testing.T) {
	waitUntilFreed := func() {
		for deadline := time.Now().Add(time.Minute); GetMappedBytes() != 0; runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("%d bytes are mapped without a reachable Mapping, expected 0", GetMappedBytes())
			}
		}
	}
	waitUntilFreed()
	_, content, mapping := mapNewFile(t, func(string) {})
	if mappedBytes := GetMappedBytes(); mappedBytes != int64(len(content)) {
		t.Errorf("%d bytes are mapped, expected %d", mappedBytes, len(content))
	}
	runtime.KeepAlive(mapping)
	waitUntilFreed()
}
