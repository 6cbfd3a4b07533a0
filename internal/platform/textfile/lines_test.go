package textfile

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestReadLinesAcceptsEveryLineEnd(t *testing.T) {
	path := filepath.Join(t.TempDir(), "founders")
	for _, lineEnd := range []string{"\n", "\r\n", "\r"} {
		if err := os.WriteFile(path, []byte(strings.Join([]string{"# comment", "a", "", "b"}, lineEnd)), 0o600); err != nil {
			t.Fatal(err)
		}
		if lines, err := ReadLines(path); err != nil || !slices.Equal(lines, []string{"a", "b"}) {
			t.Errorf("with %q, ReadLines() = %q, %v, expected a and b", lineEnd, lines, err)
		}
	}
}
