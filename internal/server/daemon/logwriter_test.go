package daemon

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestUnreadLogBlocksNoWriter(t *testing.T) {
	reader, destination := io.Pipe()
	defer reader.Close()
	w := newLogWriter(destination)
	for index := range 2 * maxQueuedLogLines {
		fmt.Fprintln(w, index)
	}
	lines, readCount := bufio.NewScanner(reader), 0
	for ; lines.Scan() && !strings.Contains(lines.Text(), "dropped"); readCount++ {
		if lines.Text() != fmt.Sprint(readCount) {
			t.Fatalf("line %d is %q, expected its index", readCount, lines.Text())
		}
	}
	if expected := fmt.Sprint(2*maxQueuedLogLines-readCount, " log lines"); readCount < maxQueuedLogLines || !strings.HasPrefix(lines.Text(), expected) {
		t.Errorf("%d lines were followed by %q, expected at least %d and then %q", readCount, lines.Text(), maxQueuedLogLines, expected)
	}
}
