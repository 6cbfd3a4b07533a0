package daemon

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logWriteTimeout is the longest that a log line delays its caller, which may hold a lock that heartbeats need.
	logWriteTimeout   = 250 * time.Millisecond
	maxQueuedLogLines = 1024
)

// logWriter keeps a log destination that blocks, such as a pipe that nobody reads, from stopping the node.
// It writes synchronously while the destination keeps up. Otherwise it queues lines, and then drops them.
type logWriter struct {
	lines chan logLine
	// pendingCount is the lines that are queued or being written.
	pendingCount, droppedCount atomic.Int64
}

type logLine struct {
	text      []byte
	isWritten chan struct{}
}

func newLogWriter(destination io.Writer) *logWriter {
	w := &logWriter{lines: make(chan logLine, maxQueuedLogLines)}
	go func() {
		for line := range w.lines {
			_, _ = destination.Write(line.text) // The node has nowhere to report a failure of its log.
			if len(w.lines) == 0 && w.droppedCount.Load() > 0 {
				fmt.Fprintf(destination, "%d log lines were dropped, because the log was not read\n", w.droppedCount.Swap(0))
			}
			w.pendingCount.Add(-1)
			close(line.isWritten)
		}
	}()
	return w
}

func (w *logWriter) Write(text []byte) (int, error) {
	line, isIdle := logLine{bytes.Clone(text), make(chan struct{})}, w.pendingCount.Add(1) == 1
	select {
	case w.lines <- line:
	default:
		w.pendingCount.Add(-1)
		w.droppedCount.Add(1)
	}
	if isIdle {
		select {
		case <-line.isWritten:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(text), nil
}
