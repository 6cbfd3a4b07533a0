package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/emulation"
)

// machineAction is a change to machines, in the words with which an operator is asked for it.
type machineAction string

const (
	actionStop         machineAction = "kill"
	actionStart        machineAction = "start"
	actionPause        machineAction = "pause"
	actionResume       machineAction = "resume"
	actionImposeLimits machineAction = "limit the disks, page caches and links of"
	actionLiftLimits   machineAction = "lift the limits of"
	actionSlowDisk     machineAction = "reduce to a fifth the disk speed of"
	actionRestoreDisk  machineAction = "restore the disk speed of"

	slowDiskDivisor = 5
)

// machines are the hosts of a deployment's nodes.
type machines interface {
	// applyAction acts on nodes, or on all machines if nodes is empty, and returns the time of that. An operator may schedule a start.
	applyAction(ctx context.Context, action machineAction, nodes ...*node) (time.Time, error)
	// getDiskCounters returns nil if the disks cannot be observed.
	getDiskCounters() []emulation.DiskCounters
}

// operatedMachines asks the person or script that runs the benchmark for each action.
type operatedMachines struct {
	session *session
	answers chan string
}

func newOperatedMachines(s *session) *operatedMachines {
	operated := &operatedMachines{session: s, answers: make(chan string)}
	go func() {
		defer close(operated.answers)
		for lines := bufio.NewScanner(s.options.Input); lines.Scan(); {
			operated.answers <- strings.TrimSpace(lines.Text())
		}
	}()
	return operated
}

// applyAction waits for a line that is empty or has the Unix time of the action. At the end of the input
// it does not wait, except that a start is dated by the first answer of a gateway.
func (m *operatedMachines) applyAction(ctx context.Context, action machineAction, nodes ...*node) (time.Time, error) {
	names := []string{"all machines"}
	if len(nodes) > 0 {
		names = nil
	}
	for _, current := range nodes {
		names = append(names, current.name)
	}
	m.session.printProgress("now %s %s, and press Enter or type the Unix time of that", action, strings.Join(names, " "))
	select {
	case <-ctx.Done():
		return time.Time{}, context.Cause(ctx)
	case answer, hasInput := <-m.answers:
		if !hasInput && action == actionStart {
			return m.session.waitForFirstAnswer(ctx, nodes)
		} else if answer == "" {
			return time.Now(), nil
		}
		seconds, err := strconv.ParseFloat(answer, 64)
		if err != nil {
			return time.Time{}, fmt.Errorf("the answer is %q, expected an empty line or a Unix time in seconds", answer)
		}
		return time.UnixMicro(int64(seconds * 1e6)), nil
	}
}

func (*operatedMachines) getDiskCounters() []emulation.DiskCounters { return nil }

func isAnswering(ctx context.Context, current *node) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := current.getStatus(ctx)
	return err == nil
}

// waitForFirstAnswer returns the start of the first round of polls in which one of nodes answers.
func (s *session) waitForFirstAnswer(ctx context.Context, nodes []*node) (time.Time, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, s.options.Timeout, errors.New("no started node answered before the timeout"))
	defer cancel()
	for {
		polledAt := time.Now()
		answers := make([]bool, len(nodes))
		_ = visitNodes(nodes, maxParallelCalls, func(index int, current *node) error {
			answers[index] = isAnswering(ctx, current)
			return nil
		})
		if slices.Contains(answers, true) {
			return polledAt, nil
		}
		if err := sleep(ctx, 10*pollInterval); err != nil {
			return polledAt, err
		}
	}
}
