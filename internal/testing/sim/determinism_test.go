package sim

import (
	"io"
	"testing"
)

func TestSeedDeterminesTrace(t *testing.T) {
	t.Parallel()
	hashes := map[uint64]bool{}
	count := max(getSeedCount()/30, 2)
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		first, replayed := Run(seed, Options{}), Run(seed, Options{Log: io.Discard})
		if hashes[first.TraceHash] = true; first.TraceHash != replayed.TraceHash {
			t.Errorf("seed %d has trace hash %x, and %x when replayed with a log", seed, first.TraceHash, replayed.TraceHash)
		}
	}
	if uint64(len(hashes)) != count {
		t.Errorf("%d seeds have %d distinct trace hashes", count, len(hashes))
	}
}
