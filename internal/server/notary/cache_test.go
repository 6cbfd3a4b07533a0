package notary

import (
	"runtime"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

func TestCheckpointAfterAFailedExchangeIsDropped(t *testing.T) {
	cache := &Cache{config: newTestConfig(), observeCheckpoint: func(proof.NotaryCheckpoint) {}}
	checkpoint := proof.NotaryCheckpoint{Log: proof.NetworkLogID{Notary: testKey.Public(), StartedAt: 1}, EntryCount: 1, Time: time.Hour}
	for _, isComplete := range []bool{false, true} {
		cache.MergeCheckpoints([]proof.NotaryCheckpoint{checkpoint.Sign(identity.PublicKey{}, testKey)}, func() bool { return isComplete })
		for cache.isSyncing.Load() {
			runtime.Gosched()
		}
		if isAdopted := len(cache.ListCheckpoints()) > 0; isAdopted != isComplete {
			t.Errorf("the cache has the checkpoint: %t, expected %t, the result of the exchange", isAdopted, isComplete)
		}
	}
}
