// Package results defines the files in which each machine of a large run reports, and which the report merges.
//
// A file is the gzip of JSON lines, each a Line. One process writes it, and flushes it after each line. Times are seconds from Plan.StartAt.
package results

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// FormatVersion is that of the files that this build writes and reads.
	FormatVersion = 1
	fileSuffix    = ".jsonl.gz"
)

// Command names the command that has written a file.
type Command string

// The commands.
const (
	CommandStart   Command = "start"
	CommandPreload Command = "preload"
	CommandRun     Command = "run"
	CommandVerify  Command = "verify"
	CommandAudit   Command = "audit"
)

// Line has one field. A file begins with a Header, and ends with an Outcome unless its process was killed.
type Line struct {
	Header   *Header   `json:"header,omitempty"`
	Interval *Interval `json:"interval,omitempty"`
	Outcome  *Outcome  `json:"outcome,omitempty"`
}

// Header identifies a process.
type Header struct {
	Version int     `json:"version"`
	Command Command `json:"command"`
	// Network is the same on all hosts of one devnet.
	Network   string    `json:"network"`
	Host      string    `json:"host"`
	CoreCount int       `json:"core_count"`
	CreatedAt time.Time `json:"created_at"`
	Preload   Preload   `json:"preload"`
	// Plan and the fields below are those of CommandStart and CommandRun.
	Plan Plan `json:"plan"`
	// EventNodes has, for each of Plan.Events, the indexes of the host's nodes that it stops or starts.
	EventNodes [][]int `json:"event_nodes,omitempty"`
	// LosesEntries is true if the plan stops the host's entry nodes.
	LosesEntries bool `json:"loses_entries,omitempty"`
}

// Preload describes the records that all hosts upload first, and that the reads choose from.
type Preload struct {
	RecordCount int   `json:"record_count"`
	Sizes       Sizes `json:"sizes,omitempty"`
}

// Interval has what a machine has observed from Start to End.
type Interval struct {
	Start float64 `json:"start"`
	End   float64 `json:"end"`
	// IsFinal marks the interval after the end of the run. It has the requests that were in flight, and one more poll of each node.
	IsFinal bool `json:"final,omitempty"`
	// Counts has the increases of counters, and Gauges the values at End. counters.go has the names.
	Counts      map[string]int64 `json:"counts"`
	Gauges      map[string]int64 `json:"gauges"`
	Transitions []Transition     `json:"transitions,omitempty"`
	Requests    []*Requests      `json:"requests,omitempty"`
	// Failures has the first failed requests of each kind, and Violations the first causes of a void run.
	Failures   []Failure `json:"failures,omitempty"`
	Violations []string  `json:"violations,omitempty"`
}

// RequestKind is a kind of open-loop request.
type RequestKind string

// The kinds of request. KindMissing reads a key that was never written.
const (
	KindRead    RequestKind = "read"
	KindUpload  RequestKind = "upload"
	KindMissing RequestKind = "404"
)

// WindowSeconds is the length of the windows in which requests are counted.
const WindowSeconds = 10

// Requests has some of the requests that were scheduled in one window.
type Requests struct {
	Kind      RequestKind `json:"kind"`
	Window    int         `json:"window"`
	Latencies Histogram   `json:"latencies"`
}

// Failure is a request that has failed.
type Failure struct {
	Kind RequestKind `json:"kind"`
	// Key is set for KindRead.
	Key   record.Key `json:"key,omitzero"`
	Start float64    `json:"start"`
	End   float64    `json:"end"`
	Error string     `json:"error"`
}

// Outcome ends a file.
type Outcome struct {
	Counts     map[string]int64 `json:"counts,omitempty"`
	Violations []string         `json:"violations,omitempty"`
	// HasWrongAnswer is true if a violation is one that no repetition of the command undoes.
	HasWrongAnswer bool `json:"has_wrong_answer,omitempty"`
	// Saved and Held are those of CommandAudit: the records that the host has had acknowledged, and the copies on its running nodes.
	Saved KeySample `json:"saved,omitzero"`
	Held  KeySample `json:"held,omitzero"`
}

// Writer writes one file. It is not safe for concurrent use.
type Writer struct {
	file       *os.File
	compressor *gzip.Writer
}

// Create starts a new file in directory.
func Create(directory string, header Header) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, fmt.Sprintf("%s-%s-*%s", header.Command, header.Host, fileSuffix))
	if err != nil {
		return nil, err
	}
	header.Version, header.CreatedAt = FormatVersion, time.Now()
	writer := &Writer{file, gzip.NewWriter(file)}
	if err := errors.Join(file.Chmod(0o644), writer.WriteLine(Line{Header: &header})); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

// WriteLine appends line.
func (w *Writer) WriteLine(line Line) error {
	return errors.Join(json.NewEncoder(w.compressor).Encode(line), w.compressor.Flush())
}

// Finish appends outcome, and closes the file.
func (w *Writer) Finish(outcome Outcome) error {
	return errors.Join(w.WriteLine(Line{Outcome: &outcome}), w.compressor.Close(), w.file.Close())
}

// File is the content of one file.
type File struct {
	Header
	Intervals []*Interval
	// Outcome is nil if the process was still running, or was killed.
	Outcome *Outcome
}

// ReadAll reads every file at or below paths. Of several copies of one file, it returns the longest.
func ReadAll(paths []string) (files []*File, err error) {
	indexes := map[string]int{}
	for _, root := range paths {
		if err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || !strings.HasSuffix(path, fileSuffix) {
				return err
			}
			file, err := readFile(path)
			if err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			} else if file == nil {
				return nil
			}
			id := fmt.Sprintln(file.Host, file.Command, file.CreatedAt.UnixNano())
			if index, isKnown := indexes[id]; !isKnown {
				indexes[id], files = len(files), append(files, file)
			} else if files[index].Outcome == nil && len(file.Intervals) >= len(files[index].Intervals) {
				files[index] = file
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// readFile ignores a damaged end, as after a power loss. It returns nil if that includes the header.
func readFile(path string) (*File, error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return parseFile(source)
}

func parseFile(source io.Reader) (file *File, _ error) {
	decompressor, err := gzip.NewReader(source)
	if err != nil {
		return nil, nil //nolint:nilerr // The report misses the host.
	}
	for reader := bufio.NewReader(decompressor); ; {
		content, err := reader.ReadBytes('\n')
		if err != nil {
			return file, nil //nolint:nilerr // The file then has no Outcome.
		}
		var line Line
		switch err := json.Unmarshal(content, &line); {
		case file == nil && (err != nil || line.Header == nil || line.Header.Version != FormatVersion):
			return nil, fmt.Errorf("the first line is no header of format version %d", FormatVersion)
		case err != nil:
			return file, nil
		case file == nil:
			file = &File{Header: *line.Header}
		case line.Interval != nil:
			file.Intervals = append(file.Intervals, line.Interval)
		default:
			file.Outcome = line.Outcome
		}
	}
}

// ComputeNetworkID returns the Header.Network of the devnet with token.
func ComputeNetworkID(token string) string {
	return record.ComputeKey([]byte("network " + token)).String()[:16]
}
