package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// The interfaces through which the upload and read benchmarks reach a gateway.
const (
	interfaceHTTP   = "http"
	interfaceClient = "client"
	interfaceCLI    = "cli"
)

// Interfaces lists the valid values of --interface.
var Interfaces = []string{interfaceHTTP, interfaceClient, interfaceCLI}

// newDriver returns the driver of the interface with name, which is one of Interfaces.
func (c *cluster) newDriver(ctx context.Context, name string) load.Driver {
	switch name {
	case interfaceClient:
		driver := clientDriver{ctx, map[string]*client.Client{}}
		for _, current := range c.listRunning() {
			driver.clients[current.gateway] = current.client
		}
		return driver
	case interfaceCLI:
		return commandDriver{ctx, c.session.options.Executable}
	default:
		return c.session.driver
	}
}

// clientDriver uses the public Go client.
type clientDriver struct {
	ctx     context.Context
	clients map[string]*client.Client // by gateway
}

func (d clientDriver) Upload(gateway string, item record.Record) ([]placement.Position, error) {
	result, err := d.clients[gateway].Put(d.ctx, item.Data)
	return result.Replicas, err
}

func (d clientDriver) Read(gateway string, key record.Key, _ []byte) ([]byte, error) {
	data, err := d.clients[gateway].Get(d.ctx, key)
	if errors.Is(err, client.ErrHashMismatch) {
		err = fmt.Errorf("%w: %w", load.ErrWrongAnswer, err)
	}
	return data, err
}

// commandDriver runs `fenwick get` once per record. Uploads through the command line are batched: see measureCommandUploads.
type commandDriver struct {
	ctx        context.Context
	executable string
}

func (d commandDriver) Upload(string, record.Record) ([]placement.Position, error) {
	return nil, errors.ErrUnsupported
}

func (d commandDriver) Read(gateway string, key record.Key, _ []byte) ([]byte, error) {
	return d.runCommand("get", "--gateway", gateway, key.String())
}

func (d commandDriver) runCommand(arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(d.ctx, d.executable, arguments...).Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("fenwick %s: %w: %s", arguments[0], err, bytes.TrimSpace(exitError.Stderr))
	}
	return output, err
}

// writeInputFiles fills directory with fileCount new records of recordSize bytes, and returns their keys.
func (s *session) writeInputFiles(ctx context.Context, directory string, fileCount, recordSize int) ([]record.Key, error) {
	keys := make(chan record.Key, fileCount)
	_, err := load.RunUntilError(ctx, runtime.NumCPU(), fileCount, func() error {
		item := s.workload.Generator.GenerateRecord(load.NewFixedSize(recordSize), nil)
		keys <- item.Key
		return os.WriteFile(filepath.Join(directory, item.Key.String()), item.Data, 0o600)
	})
	close(keys)
	var written []record.Key
	for key := range keys {
		written = append(written, key)
	}
	return written, err
}

// measureCommandUploads times one `fenwick put` of a directory of fileCount new files, and returns the seconds that it took.
func (c *cluster) measureCommandUploads(ctx context.Context, prefix string, fileCount, recordSize int) (seconds float64, err error) {
	s := c.session
	directory, err := os.MkdirTemp(s.directory, "input-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	keys, err := s.writeInputFiles(ctx, directory, fileCount, recordSize)
	if err != nil {
		return 0, err
	}
	var output []byte
	if _, err := c.measureUsage(ctx, prefix+"_", func() (err error) {
		startedAt := time.Now()
		output, err = commandDriver{ctx, s.options.Executable}.runCommand("put", "--gateway", c.listRunning()[0].gateway, directory)
		seconds = time.Since(startedAt).Seconds()
		return err
	}); err != nil {
		return 0, err
	}
	lines := slices.Sorted(strings.Lines(string(output)))
	slices.SortFunc(keys, record.Key.Compare)
	if !slices.EqualFunc(lines, keys, func(line string, key record.Key) bool { return strings.HasPrefix(line, key.String()) }) {
		return 0, fmt.Errorf("%w: fenwick put printed %d lines that do not match the keys of the %d files", load.ErrWrongAnswer, len(lines), len(keys))
	}
	for _, key := range keys {
		s.workload.Ledger.Add(key, recordSize, nil)
	}
	s.report.Add(prefix+"_per_second", float64(fileCount)/seconds)
	return seconds, nil
}
