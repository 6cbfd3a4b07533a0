package gateway

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// fullFile takes half of each write.
type fullFile struct{ *os.File }

func (f fullFile) Write(data []byte) (int, error) {
	writtenBytes, err := f.File.Write(data[:len(data)/2])
	return writtenBytes, errors.Join(err, syscall.ENOSPC)
}

func TestFullDiskLeavesNoPartialLineInTheAccessLog(t *testing.T) {
	log := accessLog{path: filepath.Join(t.TempDir(), "access.log")}
	file, err := os.OpenFile(log.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	firstErr, fullErr, lastErr := log.appendLine(file, []byte("first\n")), log.appendLine(fullFile{file}, []byte("refused\n")), log.appendLine(file, []byte("last\n"))
	content, readErr := os.ReadFile(log.path)
	if err := errors.Join(firstErr, lastErr, readErr); err != nil || !errors.Is(fullErr, syscall.ENOSPC) || string(content) != "first\nlast\n" {
		t.Errorf("the log is %q with errors %v and %v, expected the first and last lines and only ENOSPC", content, fullErr, err)
	}
}
