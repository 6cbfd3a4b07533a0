package gateway

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
)

type accessEvent string

const (
	// eventUpload precedes a write, and eventFailed follows it if the write was not acknowledged.
	eventUpload accessEvent = "upload"
	eventFailed accessEvent = "failed"
	// eventRefused is an upload of a record on the denylist.
	eventRefused accessEvent = "refused"
)

// accessEntry is one line of the access log.
type accessEntry struct {
	Time  time.Time   `json:"time"`
	Event accessEvent `json:"event"`
	// Token is the name of a named token.
	Token string `json:"token,omitempty"`
	// Address is the client's, as a proxy on loopback reports it, or else that of the connection.
	Address string      `json:"address"`
	Key     record.Key  `json:"key"`
	Size    int         `json:"size"`
	Code    schema.Code `json:"code,omitempty"`
}

// accessLog records who has uploaded what, as JSON lines.
type accessLog struct {
	// path is empty if nothing is logged.
	path string
	// hasAllUploads extends the log to the callers without a named token.
	hasAllUploads bool
	mutex         sync.Mutex // protects the end of the file
}

// isLogged reports whether the log has the uploads with token, which is nil for any but a named one.
func (l *accessLog) isLogged(token *tokens.Token) bool {
	return l.path != "" && (token != nil || l.hasAllUploads)
}

// appendEntry adds the time and token, which may be nil, to entry. It opens the file each time, so a rename rotates the log.
func (l *accessLog) appendEntry(token *tokens.Token, entry accessEntry) error {
	if !l.isLogged(token) {
		return nil
	}
	if entry.Time = time.Now().UTC(); token != nil {
		entry.Token = token.Name
	}
	line, err := encodeJSON(entry)
	if err != nil {
		return err
	}
	file, err := OpenAccessLog(l.path)
	if err == nil {
		err = errors.Join(l.appendLine(file, line), file.Close())
	}
	if err != nil {
		return fmt.Errorf("write the access log: %w", err)
	}
	return nil
}

// OpenAccessLog opens the access log at path for appending. A pipe without a reader is an error, and does not block.
func OpenAccessLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NONBLOCK, 0o600)
}

// logFile is the subset of os.File that appendLine calls.
type logFile interface {
	io.WriteSeeker
	Truncate(size int64) error
}

// appendLine removes the part of line that a full disk has taken, which would make the next line invalid.
func (l *accessLog) appendLine(file logFile, line []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	writtenBytes, err := file.Write(line)
	if err == nil || writtenBytes == 0 {
		return err
	}
	start, seekErr := file.Seek(-int64(writtenBytes), io.SeekCurrent)
	if seekErr != nil {
		return errors.Join(err, seekErr)
	}
	return errors.Join(err, file.Truncate(start))
}
