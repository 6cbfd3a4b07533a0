package node

import (
	"crypto/sha256"
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/cleanstop"
)

// digestPageSize bounds how long digestKeys holds the lock of the store's index.
const digestPageSize = 512

// Stop ends the node's votes for good, and saves its state with a seal, so that the next start is not suspect.
// The process should exit afterwards. A node with a failed disk saves what it can, without a seal.
func (n *Node) Stop() error {
	sealer := n.membership.GetSealer()
	n.store.BeginStop()                                                  // The fsyncs below would otherwise compete with a queue of uploads.
	n.checkpoints.SaveCheckpoints(n.membership.GetLocalState().Retained) // The next start may stay unconfirmed.
	n.notary.Collector.Close()
	n.notary.EndLog()
	sealer.EndVotes()
	n.replication.Replica.Store.RefusePuts(n.runtime)
	n.prune.EndDeletions()    // The next start must find the keys of the seal.
	n.notary.Reporter.Flush() // After a long absence, the head would be too late to date the last deletions.
	// A slow read or rewrite, which getDiskFailure would report, casts no doubt on what is durable.
	if n.store.FinishStop() != nil || n.log.GetFailure() != nil {
		return n.SaveState()
	}
	summary := membership.StoreSummary{Keys: n.digestKeys()}
	localState := n.membership.GetLocalState()
	for cell := range localState.Ring.SplitCells(localState.Responsibility) {
		if n.replication.HasUnfetchableKey(cell.Range) {
			summary.Lacking = summary.Lacking.Add(cell.Range)
		}
	}
	return errors.Join(sealer.Seal(summary), n.monitor.SaveTotals())
}

// openSeal reports whether the store is as a clean stop has left it. Unreadable data may have records that no key list shows.
func (n *Node) openSeal() bool {
	return len(n.store.ListLosses()) == 0 && !n.store.HasUnreadableData() && n.membership.GetSealer().OpenSeal(n.digestKeys)
}

func (n *Node) digestKeys() cleanstop.KeyDigest {
	hash, bounds := sha256.New(), record.FullRange
	var page []record.Entry
	for hasMore := true; hasMore; {
		page = n.store.AppendEntries(page[:0], bounds, digestPageSize)
		for index := range page {
			hash.Write(page[index].Key[:])
		}
		if len(page) < digestPageSize {
			break
		}
		bounds, hasMore = bounds.After(page[len(page)-1].Key)
	}
	return cleanstop.KeyDigest(hash.Sum(nil))
}
