package scale

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

const processFile = "processes.json"

// processRecord describes a node's process that must keep running, and must not be evicted, while no run observes it.
type processRecord struct {
	PID int `json:"pid"`
	// LogOffset is the part of the log that has been searched for evictions.
	LogOffset int64 `json:"log_offset"`
}

// saveProcesses records the running nodes. Until the run has ended, it omits those that the schedule stops, because a successor of this process could not tell why they have.
func (r *run) saveProcesses(hasEnded bool) error {
	records := map[string]processRecord{}
	for _, node := range r.nodes {
		node.mutex.Lock()
		if node.PID != 0 && !node.isReturnExpected && (hasEnded || !r.schedule.stopsNode(node.index)) {
			records[node.Name] = processRecord{node.PID, node.logOffset}
		}
		node.mutex.Unlock()
	}
	return textfile.WriteJSON(r.getPath(processFile), records, 0o644)
}

func (h *Host) readProcesses() (records map[string]processRecord, err error) {
	if err = textfile.ReadJSON(h.getPath(processFile), &records); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return records, err
}

// checkProcesses returns an error for each of nodes that has exited, or was evicted, since records were saved.
// If none of nodes runs, the cause is "devnet down" or a power loss.
func checkProcesses(records map[string]processRecord, nodes []devnet.Node) (err error) {
	isHostUp := slices.ContainsFunc(nodes, func(node devnet.Node) bool { return node.PID != 0 })
	for _, node := range nodes {
		record, isRecorded := records[node.Name]
		if isRecorded && node.PID == 0 && isHostUp {
			err = errors.Join(err, fmt.Errorf("%s has exited by itself between two runs", node.Name), node.DescribeExit())
		} else if isRecorded && (node.PID == record.PID || node.PID == 0) {
			if count, _ := countReturns(node.LogFile, record.LogOffset); count > 0 {
				err = errors.Join(err, fmt.Errorf("the running member %s was evicted between two runs", node.Name))
			}
		}
	}
	return err
}
