package node

import (
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const lossSaveRetryDelay = 10 * time.Second

// reportLostFiles makes the node count as one that has lost records if the store lacks a file. It precedes the first vote.
func (n *Node) reportLostFiles() {
	losses := n.store.ListLosses()
	if len(losses) == 0 {
		return
	}
	for _, loss := range losses {
		n.config.Logger.Error("the store has lost records", "cause", loss)
	}
	n.membership.ReportLostRecords(record.RangeSet{record.FullRange})
	n.runtime.Go(func() {
		for n.membership.SaveTable() != nil {
			sched.Sleep(n.runtime, lossSaveRetryDelay)
		}
		n.store.AcknowledgeLosses()
	})
}

func (n *Node) listDiskAlarms() (alarms []string) {
	if err := n.getDiskFailure(); err != nil {
		alarms = append(alarms, fmt.Sprintf("the disk has failed: %v", err))
	} else if err := n.membership.GetSaveError(); err != nil {
		alarms = append(alarms, fmt.Sprintf("the node cannot save its member table, which can delay joins, evictions and repairs: %v", err))
	}
	if err := n.store.CheckReclamation(); err != nil && n.getDiskFailure() == nil {
		alarms = append(alarms, fmt.Sprintf("the node cannot free space: %v", err))
	}
	if len(n.store.ListUnverifiedKeys()) > 0 {
		alarms = append(alarms, "store files were copied or modified, so their records count as copies only once they are verified")
	}
	if err := n.store.CheckDeviceReads(); err != nil {
		alarms = append(alarms, fmt.Sprintf("the node gives no proofs, because %v", err))
	}
	if losses := n.store.ListLosses(); len(losses) > 0 && n.membership.GetLocalState().Ledger.HasSuspectKeys() {
		alarms = append(alarms, fmt.Sprintf("the store has lost records, and is fetching them again: %s (lost files: %d)", losses[0], len(losses)))
	}
	return alarms
}
