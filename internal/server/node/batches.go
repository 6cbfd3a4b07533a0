package node

import (
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// WriteRecords implements api.Batches.
func (n *Node) WriteRecords(items []record.Record) []api.WriteOutcome {
	outcomes := n.metering.Entry.WriteRecords(items, n.replication.Writer.WriteRecords)
	for _, outcome := range outcomes {
		n.monitor.RecordUpload(outcome.Err)
	}
	return outcomes
}

// ReadRecords implements api.Batches.
func (n *Node) ReadRecords(keys []record.Key) []api.ReadOutcome {
	outcomes := n.replication.Reader.ReadRecords(keys)
	for _, outcome := range outcomes {
		n.monitor.RecordRead(outcome.Err)
	}
	return outcomes
}

// ConfirmRecords implements api.Batches.
func (n *Node) ConfirmRecords(keys []record.Key) []bool {
	return n.replication.Writer.ConfirmRecords(keys)
}
