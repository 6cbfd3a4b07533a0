package prune

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestReadServesOnlyEarlierChallenges(t *testing.T) {
	// A record takes 32 ms to read. The first job of each case keeps the disk busy for 128 ms.
	type arrival struct {
		delay           time.Duration
		start, end      int
		isOwnDigestRead bool
	}
	for name, testCase := range map[string]struct {
		arrivals          []arrival
		expectedReadCount int
	}{
		"equal keys":                 {[]arrival{{0, 4, 8, false}, {0, 4, 8, false}, {0, 4, 8, false}}, 4},
		"overlapping keys":           {[]arrival{{0, 4, 9, false}, {0, 6, 12, false}}, 8},
		"challenge during the read":  {[]arrival{{0, 4, 8, false}, {140 * time.Millisecond, 4, 8, false}}, 8},
		"own digests serve no proof": {[]arrival{{0, 4, 8, true}, {0, 4, 8, false}}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, 1, 8, 1)
			n.addCellSurplus(12)
			prover, allKeys, finishedCount := n.nodes[0], slices.SortedFunc(maps.Keys(n.surplus), record.Key.Compare), 0
			for index, current := range append([]arrival{{0, 0, 4, false}}, testCase.arrivals...) {
				n.scheduler.RunFor(current.delay + time.Millisecond)
				prover.process.Go(func() {
					keys, nonce := allKeys[current.start:current.end], proof.Nonce{byte(index)}
					request := readRequest{peer: placement.Position{byte(index)}, nonce: nonce, byteCount: len(keys) * modeledRecordSize, isProof: !current.isOwnDigestRead}
					result := newDigestSet(nonce, keys)
					if request.isProof {
						prover.sharedReads.addChallenge(result, prover.Runtime.Now())
					}
					prover.readDigests(prover.queue.enqueueLocal(request), result, false)
					for keyIndex, key := range keys {
						if !result.held.Get(keyIndex) || result.digests[keyIndex] != proof.NewDigester(nonce).Compute(prover.offerable[key].Data) {
							t.Errorf("job %d has a wrong digest, or none, at index %d", index, keyIndex)
						}
					}
					finishedCount++
				})
			}
			n.scheduler.RunFor(5 * time.Second)
			if readCount := prover.disk.readCount - 4; readCount != testCase.expectedReadCount || finishedCount != 1+len(testCase.arrivals) {
				t.Errorf("%d jobs finished after %d reads, expected all after %d", finishedCount, readCount, testCase.expectedReadCount)
			}
		})
	}
}

// cacheOnlyStore has every record in the page cache, and none on the device.
type cacheOnlyStore struct{ *modeledStore }

func (cacheOnlyStore) ReadChunks([]record.Key, func([]int, [][]byte) bool) {}

func TestOnlyOwnDigestsUseThePageCache(t *testing.T) {
	n := startTestNetwork(t, 1, 8, 1)
	n.addCellSurplus(1)
	prover, keys := n.nodes[0], slices.Collect(maps.Keys(n.surplus))
	prover.Store = cacheOnlyStore{prover.disk}
	for _, isProof := range []bool{false, true} {
		result := newDigestSet(proof.Nonce{}, keys)
		prover.process.Go(func() {
			prover.readDigests(prover.queue.enqueueLocal(readRequest{isProof: isProof}), result, false)
		})
		n.scheduler.RunFor(time.Second)
		if result.held.Get(0) == isProof {
			t.Errorf("isProof = %t: the cached record is held: %t, expected %t", isProof, result.held.Get(0), !isProof)
		}
	}
}

// scatteredStore has only scattered records, and lists the number of keys in each device read.
type scatteredStore struct {
	*modeledStore
	keyCounts []int
}

func (*scatteredStore) ListScattered(keys []record.Key) []record.Key { return keys }

func (s *scatteredStore) ReadChunks(keys []record.Key, visit func([]int, [][]byte) bool) {
	s.keyCounts = append(s.keyCounts, len(keys))
	s.modeledStore.ReadChunks(keys, visit)
}

func TestScatteredRecordsOfWaitingChallengesShareARead(t *testing.T) {
	const challengeCount = 8
	n := startTestNetwork(t, 1, 8, 1)
	n.addCellSurplus(challengeCount)
	prover, pruner, keys := n.nodes[0], n.nodes[7].Membership.GetLocalState(), slices.SortedFunc(maps.Keys(n.surplus), record.Key.Compare)
	disk, ownAudit := &scatteredStore{modeledStore: prover.disk}, prover.AuditRegistry.register(keys)
	prover.Store = disk
	var challenges []wire.Challenge
	for index, key := range keys {
		group := pruner.Ring.FindGroup(key).ComputeID()
		challenges = append(challenges, wire.Challenge{Group: group, Nonce: proof.Nonce{byte(index)}, Keys: []record.Key{key}, IsUnsurveyed: true})
	}
	var replies []transport.Message
	prover.process.Go(func() { replies = prover.HandleChallenges(pruner.Self, challenges) })
	n.scheduler.RunFor(5 * time.Second)
	// A record takes 32 ms to read, so two challenges begin within scatteredDelay.
	if expected := []int{1, 1, challengeCount - 2}; !slices.Equal(disk.keyCounts, expected) || ownAudit.canceled.Count() != challengeCount {
		t.Errorf("reads of %v keys canceled %d, expected %v and all", disk.keyCounts, ownAudit.canceled.Count(), expected)
	}
	for index, key := range keys {
		reply, nonce := requireValue(wire.Decode[wire.ChallengeReply](replies[index])), challenges[index].Nonce
		signed := proof.Challenge{
			Network: prover.Network.Authority, Pruner: pruner.Self.Position(), Group: pruner.Ring.FindGroup(key), Nonce: nonce, Keys: []record.Key{key},
		}
		verifier := proof.NewVerifier(signed, []proof.Digest{proof.NewDigester(nonce).Compute(prover.offerable[key].Data)})
		err := verifier.Verify(proof.Proof{Prover: prover.position, Held: reply.Held, Signature: reply.Signature}, prover.Key.Public())
		if err != nil || !reply.Held.Get(0) {
			t.Errorf("proof %d has Held = %v and error %v, expected its key and none", index, reply.Held, err)
		}
	}
}
