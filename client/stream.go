package client

import (
	"context"
	"fmt"
	"io"
	"time"
)

// stallGuard is a response body that cancels its request once a single read has blocked for timeout.
type stallGuard struct {
	io.ReadCloser
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (g stallGuard) Read(destination []byte) (int, error) {
	timer := time.AfterFunc(g.timeout, func() { g.cancel(fmt.Errorf("the gateway has sent nothing for %v", g.timeout)) })
	defer timer.Stop()
	return g.ReadCloser.Read(destination)
}

// progressReader is a response body that resets timer to transferTimeout, and calls onProgress, after each progressBytes.
type progressReader struct {
	io.ReadCloser
	timer      *time.Timer
	onProgress func()
	byteCount  int
}

func (r *progressReader) Read(destination []byte) (int, error) {
	count, err := r.ReadCloser.Read(destination)
	if r.byteCount += count; r.byteCount >= progressBytes {
		r.byteCount = 0
		r.timer.Reset(transferTimeout)
		r.onProgress()
	}
	return count, err
}
