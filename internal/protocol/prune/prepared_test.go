package prune

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// handOff passes the ascending keys to PrepareDigests, as a fetch of them would.
func (n *testNode) handOff(keys []record.Key) {
	var entries []record.Entry
	var data []byte
	for _, key := range keys {
		entries, data = append(entries, record.Entry{Key: key, Size: uint32(len(n.offerable[key].Data))}), append(data, n.offerable[key].Data...)
	}
	n.PrepareDigests(entries, data)
}

func TestPrunerDoesNotReadAgainWhatItHandedOff(t *testing.T) {
	const recordCount = 12
	for _, handedOffCount := range []int{recordCount, recordCount / 2} {
		n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
		n.addCellSurplus(recordCount)
		pruner, keys := n.nodes[quorum.GroupSize], slices.SortedFunc(maps.Keys(n.surplus), record.Key.Compare)
		for _, source := range n.nodes {
			source.handOff(selectItems(keys, func(index int) bool { return index%(recordCount/handedOffCount) == 0 }))
		}
		n.startPruning()
		n.waitForSurplus(0, 10*time.Second)
		if own, proved := pruner.disk.readCount, n.countReads()-pruner.disk.readCount; own != recordCount-handedOffCount || proved != quorum.Proof*recordCount {
			t.Errorf("the pruner read %d records and the provers %d, expected %d and %d", own, proved, recordCount-handedOffCount, quorum.Proof*recordCount)
		}
		for _, node := range n.nodes {
			if count := len(node.prepared.audits); count > 0 {
				t.Errorf("node %s keeps %d prepared audits, expected none", node.position, count)
			}
		}
	}
}

func TestPreparedNonceServesOneAudit(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(40) // The first batches of a cell have 16 records.
	n.nodes[quorum.GroupSize].handOff(slices.SortedFunc(maps.Keys(n.surplus), record.Key.Compare))
	firstKeys := map[proof.Nonce]record.Key{}
	for _, node := range n.nodes {
		node.intercept = func(request transport.Message) (transport.Message, bool) {
			for _, challenge := range listItems[wire.Challenge](request, wire.MethodChallenge) {
				if earlier, isKnown := firstKeys[challenge.Nonce]; isKnown && earlier != challenge.Keys[0] {
					t.Errorf("the audits from keys %s and %s have the same nonce", earlier, challenge.Keys[0])
				}
				firstKeys[challenge.Nonce] = challenge.Keys[0]
			}
			return transport.Message{}, false
		}
	}
	n.startPruning()
	if n.waitForSurplus(0, 10*time.Second); len(firstKeys) < 2 {
		t.Errorf("the challenges had %d nonces, expected at least 2", len(firstKeys))
	}
}

func TestPreparedAuditsAreDisjointAndBounded(t *testing.T) {
	var prepared preparedAudits
	addFull := func(keys record.Range) *preparedAudit {
		added := prepared.addAudit(&preparedAudit{keys: keys, digests: map[record.Key]proof.Digest{}}, keys.Last)
		entries := make([]record.Entry, maxPreparedCount/2)
		for index := range entries {
			entries[index].Key = record.Key{byte(index), byte(index >> 8)}
		}
		prepared.addDigests(added, entries, make([]batchhash.Sum, len(entries)))
		return added
	}
	first, second, third := addFull(record.Range{Last: record.Key{1}}), addFull(record.Range{Last: record.Key{2}}), addFull(record.FullRange)
	if second.keys.Contains(first.keys.Last) || !slices.Equal(prepared.audits, []*preparedAudit{second, third}) {
		t.Errorf("the second audit has keys %v and %d audits remain, expected none of %v and the last 2", second.keys, len(prepared.audits), first.keys)
	}
}
