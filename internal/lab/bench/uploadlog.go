package bench

import (
	"encoding/csv"
	"errors"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

// uploadLog writes one CSV row for each upload, so that an operator can match failures and delays with faults.
// The columns are the Unix time at which it was sent, its latency in seconds, and its error or an empty string.
type uploadLog struct {
	file *os.File

	mutex  sync.Mutex // protects writer
	writer *csv.Writer
}

func createUploadLog(path string) (*uploadLog, error) {
	if err := outputfile.CheckOverwrite(path, nil); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &uploadLog{file: file, writer: csv.NewWriter(file)}, nil
}

// addResult records an upload that has just ended.
func (l *uploadLog) addResult(latency time.Duration, err error) {
	sentAtSeconds := float64(time.Now().Add(-latency).UnixMilli()) / 1000
	row := []string{strconv.FormatFloat(sentAtSeconds, 'f', 3, 64), strconv.FormatFloat(latency.Seconds(), 'f', 4, 64), ""}
	if err != nil {
		row[2] = err.Error()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.writer.Write(row) // close returns the first error.
}

func (l *uploadLog) close() error {
	l.writer.Flush()
	return errors.Join(l.writer.Error(), l.file.Close())
}
