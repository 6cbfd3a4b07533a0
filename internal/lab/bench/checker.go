package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// timelineAction is one line of the input of `fenwick-check follow`. docs/testing.md has the format.
type timelineAction struct {
	Kind    string         `json:"kind"`
	Start   time.Time      `json:"start"`
	End     time.Time      `json:"end"`
	Nodes   []timelineNode `json:"nodes,omitempty"`
	Hour    time.Duration  `json:"hour_ns,omitempty"`
	Binary  string         `json:"binary,omitempty"`
	Network string         `json:"network,omitempty"`
}

type timelineNode struct {
	Name          string                  `json:"name"`
	Position      placement.Position      `json:"position"`
	RingPositions placement.RingPositions `json:"ring_positions"`
	Gateway       string                  `json:"gateway"`
	DataDirectory string                  `json:"data_dir"`
}

// historyChecker is a checker process that follows a cluster's faults. A nil *historyChecker does nothing.
type historyChecker struct {
	session *session
	command *exec.Cmd
	output  *bufio.Reader

	mutex sync.Mutex // protects input
	input io.WriteCloser
}

// startChecker starts the program and arguments of commandLine on the running nodes. It returns nil if commandLine is empty.
func (c *cluster) startChecker(ctx context.Context, commandLine []string, hour time.Duration) (*historyChecker, error) {
	if len(commandLine) == 0 {
		return nil, nil
	}
	command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if command.Stderr = (progressWriter{c.session}); inputError != nil || outputError != nil {
		return nil, errors.Join(inputError, outputError)
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start the checker: %w", err)
	}
	h := &historyChecker{session: c.session, command: command, input: input, output: bufio.NewReader(output)}
	first := timelineAction{Kind: "start", Start: time.Now(), Hour: hour, Binary: c.session.options.Executable, Network: c.devnet.GetNetworkPath()}
	return h, h.sendAction(first, c.listRunning())
}

// progressWriter copies a child's output to the session's progress.
type progressWriter struct{ session *session }

func (w progressWriter) Write(data []byte) (int, error) {
	w.session.progressMutex.Lock()
	defer w.session.progressMutex.Unlock()
	return w.session.options.Progress.Write(data)
}

func (h *historyChecker) sendAction(action timelineAction, nodes []*node) error {
	if h == nil {
		return nil
	}
	action.End = time.Now()
	for _, current := range nodes {
		action.Nodes = append(action.Nodes, timelineNode{current.name, current.position, placement.NewRingPositions(current.position, current.prefixes), current.gateway, current.dataDirectory})
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := json.NewEncoder(h.input).Encode(action); err != nil {
		return fmt.Errorf("report %q to the checker: %w", action.Kind, err)
	}
	return nil
}

// applyAction calls apply for nodes, and reports it as an action of kind.
func (h *historyChecker) applyAction(kind string, apply func(...*node) error, nodes ...*node) error {
	action := timelineAction{Kind: kind, Start: time.Now()}
	if err := apply(nodes...); err != nil {
		return err
	}
	return h.sendAction(action, nodes)
}

// finishLoad ends the checker's requests and adds its records to the ledger, so that the final checks expect them.
func (h *historyChecker) finishLoad() error {
	if err := h.sendAction(timelineAction{Kind: "finish", Start: time.Now()}, nil); err != nil || h == nil {
		return err
	}
	for {
		line, err := h.output.ReadString('\n')
		if line == "\n" {
			return nil
		}
		var text string
		var key record.Key
		var size int
		if err == nil {
			_, err = fmt.Sscan(line, &text, &size)
		}
		if err == nil {
			err = key.UnmarshalText([]byte(text))
		}
		if err != nil {
			return fmt.Errorf("read the checker's records, at %q: %w", line, err)
		}
		h.session.workload.Ledger.Add(key, size, nil)
	}
}

// waitForVerdict ends the timeline, copies the checker's report to the progress, and returns an error unless it exits with status 0.
func (h *historyChecker) waitForVerdict() error {
	if h == nil {
		return nil
	}
	closeError := h.input.Close()
	_, copyError := io.Copy(progressWriter{h.session}, h.output)
	if err := errors.Join(closeError, copyError, h.command.Wait()); err != nil {
		return fmt.Errorf("history checker: %w", err)
	}
	return nil
}
