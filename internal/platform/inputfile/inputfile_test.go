package inputfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestCompareMetadata(t *testing.T) {
	startTime := time.Unix(1e9, 0)
	old, recent := startTime.Add(-settleDuration).UnixNano(), startTime.Add(-settleDuration).UnixNano()+1
	for _, testCase := range []struct {
		name          string
		before, after metadata
		expected      verdict
	}{
		{"old file", metadata{1, old, old}, metadata{1, old, old}, verdictUnchanged},
		{"new size", metadata{1, old, old}, metadata{2, old, old}, verdictChanged},
		{"new modification time", metadata{1, 0, old}, metadata{1, 1, old}, verdictChanged},
		{"new change time by a slow clock", metadata{1, 0, 0}, metadata{1, 0, 1}, verdictUndecided},
		{"recent file", metadata{1, old, recent}, metadata{1, old, recent}, verdictUndecided},
	} {
		if actual := compareMetadata(testCase.before, testCase.after, startTime); actual != testCase.expected {
			t.Errorf("%s: compareMetadata() = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestReaderFailsOnlyIfTheContentChanges(t *testing.T) {
	const content = "skipped content"
	for _, testCase := range []struct {
		name     string
		change   func(writer *os.File, mapped []byte)
		expected error
	}{
		{"nothing", func(*os.File, []byte) {}, nil},
		{"new link", func(writer *os.File, _ []byte) { must(0, os.Link(writer.Name(), writer.Name()+"2")) }, nil},
		{"append", func(writer *os.File, _ []byte) { must(writer.WriteString("!")) }, ErrChanged},
		{"truncation", func(writer *os.File, _ []byte) { must(0, writer.Truncate(10)) }, ErrChanged},
		{"write to a mapped page", func(_ *os.File, mapped []byte) { mapped[8]++ }, ErrChanged},
		{"write with a restored time", func(writer *os.File, _ []byte) {
			earlier := must(writer.Stat()).ModTime()
			must(writer.WriteAt([]byte("C"), 8))
			must(0, os.Chtimes(writer.Name(), earlier, earlier))
		}, ErrChanged},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			writer := must(os.Create(filepath.Join(t.TempDir(), "file")))
			defer writer.Close()
			must(writer.WriteString(content))
			mapped := must(unix.Mmap(int(writer.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
			defer func() { must(0, unix.Munmap(mapped)) }()
			mapped[0] = content[0] // Later writes to the page leave no timestamp.
			file := must(os.Open(writer.Name()))
			defer file.Close()
			must(file.Seek(8, io.SeekStart))
			reader, first := NewReader(file), make([]byte, 1)
			must(reader.Read(first))
			testCase.change(writer, mapped)
			if rest, err := io.ReadAll(reader); !errors.Is(err, testCase.expected) || err == nil && string(first)+string(rest) != content[8:] {
				t.Errorf("the reader returned %q, %q and %v, expected the error %v", first, rest, err, testCase.expected)
			}
		})
	}
}
