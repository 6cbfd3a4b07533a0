package bulk

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// stageAll returns nil if the first source does not stage a batch for peer.
func (f *fixture) stageAll(peer byte, maxBytes uint32) *wire.StagedBatch {
	keys, _ := record.TakeBatch(f.entries, record.SumSizes(f.entries))
	return decodeStagedBatch(rpc.Reply{Message: f.sources[0].stage.HandleFetch(placement.Position{peer}, &wire.Fetch{Keys: keys, MaxBytes: maxBytes})})
}

func TestStagedBatchesAreBoundedAndExpire(t *testing.T) {
	f, stagedCount := newFixture(t, 1, 100), 0
	for peer := range byte(20) {
		for f.stageAll(peer, 100) != nil {
			stagedCount++
		}
		if expected := min(int(peer+1)*maxPeerStagedBytes, maxStagedBytes) / minChargedBytes; stagedCount != expected {
			t.Fatalf("%d peers have staged %d batches, expected %d", peer+1, stagedCount, expected)
		}
	}
	f.scheduler.RunFor(3 * stageTimeout)
	if holder := f.sources[0]; len(holder.stage.batches)+holder.process.GetTaskCount() > 0 || holder.readBytes != 100*stagedCount {
		t.Errorf("%d batches and %d tasks remain, and %d bytes were read for %d batches", len(holder.stage.batches), holder.process.GetTaskCount(), holder.readBytes, stagedCount)
	}
}

func TestPartsAreServedOnlyWithinABatchOfThePeer(t *testing.T) {
	f := newFixture(t, 1, 100)
	id := f.stageAll(1, 100).ID
	for _, testCase := range []struct {
		peer     byte
		request  wire.FetchPart
		expected wire.Status
	}{
		{1, wire.FetchPart{ID: id, Offset: 40, Length: 60}, wire.StatusOK},
		{1, wire.FetchPart{ID: id, Offset: 41, Length: 60}, wire.StatusMalformed},
		{1, wire.FetchPart{ID: id, Offset: 1<<32 - 1, Length: 2}, wire.StatusMalformed},
		{1, wire.FetchPart{ID: id + 1, Length: 1}, wire.StatusNotHeld},
		{2, wire.FetchPart{ID: id, Length: 1}, wire.StatusNotHeld},
	} {
		if actual := wire.Status(f.sources[0].stage.HandlePart(placement.Position{testCase.peer}, &testCase.request).Kind); actual != testCase.expected {
			t.Errorf("%+v has the status %q", testCase, actual)
		}
	}
}

func TestDamagedBatchDoesNotHideTheRecordsBehindIt(t *testing.T) {
	f := newFixture(t, 1, repeatSize(100, 6)...)
	for _, entry := range f.entries[1:] {
		f.sources[0].damaged[entry.Key] = true
	}
	if staged := f.stageAll(1, 200); staged == nil || len(staged.Entries) != 1 || staged.Entries[0] != f.entries[0] {
		t.Errorf("the staged batch is %+v, expected the one intact record", staged)
	}
}
