package prunelog

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

var auditDayCount = flag.Int("days", 1, "number of days, each with its own logs, that BenchmarkAudit verifies")

// auditedNetwork is 40,000 members at random points of 32 rings, of which the first 3 are notaries.
type auditedNetwork struct {
	network identity.Network
	nodes   []testNode
	indexes map[placement.Position]int
	ring    *placement.Ring
}

func runForEach(count int, run func(index int)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		workers.Go(func() error { run(index); return nil })
	}
	_ = workers.Wait() // The workers return no error.
}

func newAuditedNetwork() *auditedNetwork {
	a := &auditedNetwork{network: *twoRingNetwork, nodes: make([]testNode, 40_000), indexes: map[placement.Position]int{}}
	a.network.RingCount = 32
	runForEach(len(a.nodes), func(index int) {
		seed, random := record.ComputeKey(fmt.Append(nil, index)), rand.New(rand.NewPCG(uint64(index), 0))
		key, prefixes := identity.DeriveKey(identity.Seed(seed)), make([]uint32, a.network.RingCount)
		for ring := range prefixes {
			prefixes[ring] = random.Uint32() | 1
		}
		a.nodes[index] = testNode{key, assignRings(identity.IssueCertificate(testAuthority, key.Public(), placement.Position(seed)), prefixes...)}
	})
	var holders []placement.Holder
	for index, node := range a.nodes {
		holders, a.indexes[node.certificate.Position] = append(holders, node.certificate.ToHolder()), index
	}
	for _, node := range a.nodes[:3] {
		a.network.Founders = append(a.network.Founders, identity.NewFounder(testAuthority, node.certificate, nil))
	}
	a.ring = placement.NewRings(a.network.RingCount, holders)
	return a
}

// drawIntent returns an intent of pruner for keyCount keys of a random cell.
func (a *auditedNetwork) drawIntent(random *rand.Rand, pruner testNode, keyCount int, cited []proof.NotaryCheckpoint) Intent {
	intent := Intent{Digests: make([]proof.Digest, keyCount)}
	var first record.Key
	for group := (placement.Group{pruner.certificate.Position}); group.Contains(pruner.certificate.Position); {
		binary.BigEndian.PutUint64(first[:], random.Uint64())
		group = a.ring.FindGroup(first)
	}
	for _, position := range a.ring.FindGroup(first) {
		intent.Group = append(intent.Group, a.nodes[a.indexes[position]].certificate)
	}
	for index := range keyCount {
		binary.BigEndian.PutUint32(first[12:], uint32(index))
		intent.Keys = append(intent.Keys, first)
	}
	intent.Nonce = proof.Nonce(record.ComputeKey(first[:]))
	for _, member := range intent.Group[1:] {
		prover := a.nodes[a.indexes[member.Position]]
		intent.Proofs = append(intent.Proofs, signProof(&intent, pruner, prover, newFullBitmap(keyCount), cited...))
	}
	return intent
}

// buildPruneLog returns a log of pruner with batchCount batches, and its head.
func (a *auditedNetwork) buildPruneLog(pruner testNode, batchCount, keyCount int, cited []proof.NotaryCheckpoint) ([]byte, proof.LogHead) {
	chain := binary.BigEndian.Uint64(pruner.certificate.Position[:])
	random, isStated := rand.New(rand.NewPCG(chain, 0)), map[identity.Signature]bool{}
	content, next := encodePreamble(formatVersion), entry{}
	addEntry := func(kind entryKind, body []byte) {
		next.kind, next.body = kind, body
		content, next.previousHash = appendEntry(content, next, pruner.key)
		next.number++
	}
	addEntry(kindHeader, header{network: a.network.Authority, pruner: pruner.certificate, id: FileID{Chain: ChainID(chain)}}.encode())
	for range batchCount {
		intent := a.drawIntent(random, pruner, keyCount, cited)
		addEntry(kindIntent, appendAssignments(intent.encode(), intent.listParties(pruner.certificate), isStated))
		addEntry(kindOutcome, (&outcome{intentNumber: next.number - 1, deleted: newFullBitmap(keyCount)}).encode())
	}
	return content, newHead(int64(batchCount*keyCount), next.previousHash)
}

// writeDay writes the logs of pruners, and those of the notaries, each of which has 40,000 heads for every 10 minutes.
func (a *auditedNetwork) writeDay(b *testing.B, directory string, day int, pruners []testNode, batchCount, keyCount int) {
	var encoders []*networklog.Encoder
	var updates []networklog.Update
	var cited []proof.NotaryCheckpoint
	for index, notary := range a.nodes[:3] {
		startedAt := testTime.AddDate(0, 0, day).UnixNano()
		encoders = append(encoders, networklog.NewEncoder(a.network.Authority, notary.key, identity.Delegation{}, startedAt))
		for _, node := range a.nodes {
			encoders[index].AddMember(node.certificate, networklog.StateActive)
		}
		updates = append(updates, encoders[index].SignCheckpoint(0))
		cited = append(cited, updates[index].Checkpoint)
	}
	slices.SortFunc(cited, proof.CompareCheckpoints)
	heads := make([]proof.LogHead, len(pruners))
	runForEach(len(pruners), func(index int) {
		var content []byte
		content, heads[index] = a.buildPruneLog(pruners[index], batchCount, keyCount, cited)
		must(0, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d-%d.log", day, index)), content, 0o644))
	})
	for index, encoder := range encoders {
		content := updates[index].Content
		for round := range 144 {
			for serial := range len(a.nodes) {
				encoder.AddHead(pruners[serial%len(pruners)].certificate, heads[serial%len(pruners)])
			}
			content = append(content, encoder.SignCheckpoint(time.Duration(round+1)*10*time.Minute).Content...)
		}
		writeFile(b, filepath.Join(directory, networklog.FormatFileName(updates[index].Checkpoint.Log)), content)
	}
}

// measurePeakMemory returns the most bytes that the runtime held during run.
func measurePeakMemory(run func()) (peakBytes uint64) {
	debug.FreeOSMemory()
	done, ticker := make(chan struct{}), time.NewTicker(10*time.Millisecond)
	defer ticker.Stop()
	go func() { defer close(done); run() }()
	for samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}; ; {
		select {
		case <-done:
			return peakBytes
		case <-ticker.C:
			metrics.Read(samples)
			peakBytes = max(peakBytes, samples[0].Value.Uint64()-samples[1].Value.Uint64())
		}
	}
}

func readCPUSeconds() float64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkAudit verifies 8 million deletions per day, by 1,024 pruners, against a whole day's logs of 3 notaries.
func BenchmarkAudit(b *testing.B) {
	const prunerCount, prunerDeletionCount = 1024, 8192
	a := newAuditedNetwork()
	for _, keyCount := range []int{64, 2048} {
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) {
			directory := b.TempDir()
			for day := range *auditDayCount {
				a.writeDay(b, directory, day, a.nodes[day*prunerCount:][:prunerCount], prunerDeletionCount/keyCount, keyCount)
			}
			var report Report
			startSeconds := readCPUSeconds()
			for b.Loop() {
				b.ReportMetric(float64(measurePeakMemory(func() {
					report = must(Verify(b.Context(), []string{directory}, VerifyOptions{Network: &a.network, IsStrict: true}))
				}))/(1<<20), "MiB")
			}
			b.ReportMetric(float64(report.VerifiedGroupCount)*float64(b.N)/b.Elapsed().Seconds(), "deletions/s")
			b.ReportMetric(float64(report.VerifiedGroupCount)*float64(b.N)/(readCPUSeconds()-startSeconds), "deletions/CPU-s")
		})
	}
}
