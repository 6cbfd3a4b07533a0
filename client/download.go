package client

import (
	"fmt"
	"io"
	"net/http"
)

// minResumeProgressBytes is the least advance for which an interrupted attempt is not a failure. It bounds such attempts to 128 for a record.
const minResumeProgressBytes = 32 << 10

// progressError is the error of an attempt that has advanced its request.
type progressError struct{ error }

func (e progressError) Unwrap() error { return e.error }

// recordDownload collects a record over several attempts, because a busy gateway closes slow responses.
type recordDownload struct {
	key  Key
	data []byte
	// resumeOffset is the number of bytes of data that the next attempt does not request again.
	resumeOffset int
	// maxResumeOffset never decreases, so that receiving the same bytes again is no progress.
	maxResumeOffset int
}

// setRange prepares an attempt.
func (d *recordDownload) setRange(header http.Header) {
	if d.resumeOffset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", d.resumeOffset))
	}
}

// consumeResponse returns nil only if data is complete and has the hash key.
func (d *recordDownload) consumeResponse(response *http.Response) (err error) {
	offset, size := d.resumeOffset, response.ContentLength
	d.resumeOffset = 0
	switch {
	case response.StatusCode == http.StatusPartialContent: // Any other range than the requested one gives another hash.
		err = d.readFrom(response.Body, offset)
	case size >= 0 && size <= MaxRecordSize:
		d.data = make([]byte, size)
		err = d.readFrom(response.Body, 0)
	default:
		d.data, err = io.ReadAll(io.LimitReader(response.Body, MaxRecordSize))
	}
	if err != nil {
		return err
	}
	if actual := ComputeKey(d.data); actual != d.key {
		return fmt.Errorf("%w: received %d bytes with SHA-256 %s", ErrHashMismatch, len(d.data), actual)
	}
	return nil
}

// readFrom fills data from offset, and sets resumeOffset after an error.
func (d *recordDownload) readFrom(body io.Reader, offset int) error {
	count, err := io.ReadFull(body, d.data[offset:])
	if err == nil {
		return nil
	}
	if d.resumeOffset = offset + count; d.resumeOffset < d.maxResumeOffset+minResumeProgressBytes {
		return err
	}
	d.maxResumeOffset = d.resumeOffset
	return progressError{err}
}

// handleRefusal reports whether a permanent refusal may be due to the requested range, which the next attempt then omits. Proxies use any status for that.
func (d *recordDownload) handleRefusal() (isRetryable bool) {
	if d.resumeOffset == 0 {
		return false
	}
	d.resumeOffset = 0
	return true
}
