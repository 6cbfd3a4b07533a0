package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// logDirectory has the nodes' logs, in the directory of a devnet and in that of a run.
const logDirectory = "logs"

// ReturnLogMessage is in the line that a node logs when it finds that it was evicted.
const ReturnLogMessage = `msg="returning after a departure"`

// exitWatcher has the exit status of a node that is no child of the devnet's methods. The zero value knows none.
type exitWatcher struct {
	state atomic.Pointer[os.ProcessState]
}

// watchProcess needs an earlier emulation.AdoptOrphans.
func (w *exitWatcher) watchProcess(pid int) {
	if process, err := os.FindProcess(pid); err == nil {
		go func() {
			state, _ := process.Wait() // It is nil if another process is the parent.
			w.state.Store(state)
		}()
	}
}

// describeExits returns an error with the exit status and the end of the log of each of nodes that should run, and does not.
func describeExits(nodes []*node) (err error) {
	for _, current := range nodes {
		if current.pid == 0 || CheckProcess(current.pid) == nil {
			continue
		}
		exit := devnet.Node{Name: current.name, LogFile: current.logPath}.DescribeExit()
		if state := current.exit.state.Load(); state != nil && state.Pid() == current.pid {
			exit = fmt.Errorf("%v: %w", state, exit)
		}
		err = errors.Join(err, exit)
	}
	return err
}

// saveLogs moves the logs of the stopped devnet in directory to the run's directory, in place of those of an earlier one.
func (s *session) saveLogs(directory string) error {
	if s.options.KeepDirectory {
		return nil
	}
	saved := filepath.Join(s.directory, logDirectory)
	if err := errors.Join(os.RemoveAll(saved), os.Rename(filepath.Join(directory, logDirectory), saved)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// keepLogs moves the nodes' logs, if there are any, out of the run's directory.
func (s *session) keepLogs() {
	if kept := s.directory + "-" + logDirectory; os.Rename(filepath.Join(s.directory, logDirectory), kept) == nil {
		s.printProgress("kept the nodes' logs in %s", kept)
	}
}

// reportEvictionsOfRunningNodes counts the returns in the nodes' logs that no kill explains.
func (c *cluster) reportEvictionsOfRunningNodes() error {
	killCounts, evictionCount := map[*node]int{}, 0
	for _, killed := range c.listKilled() {
		killCounts[killed]++
	}
	for _, current := range c.listRunning() {
		content, err := os.ReadFile(current.logPath)
		if err != nil {
			return err
		}
		evictionCount += max(bytes.Count(content, []byte(ReturnLogMessage))-killCounts[current], 0)
	}
	c.session.report.AddHeadline("running_eviction_count", float64(evictionCount))
	return nil
}
