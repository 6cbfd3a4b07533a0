package prune

import (
	"maps"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A pruner verifies the proofs for a damaged copy against a good one from the network, which it keeps in memory, because a full node cannot store it.

const (
	// maxDamagedPerAudit bounds that memory to 32 MiB for each audit.
	maxDamagedPerAudit = 8
	reasonDamaged      = "local copies are damaged, and no good copy has been found"
)

func isDamaged(entry record.Entry) bool { return entry.Damaged }

// limitDamaged returns the longest prefix of entries with at most maxDamagedPerAudit damaged ones. The next batch begins with the rest, so none starves.
func limitDamaged(entries []record.Entry) []record.Entry {
	damagedCount := 0
	for index, entry := range entries {
		if entry.Damaged {
			damagedCount++
		}
		if damagedCount > maxDamagedPerAudit {
			return entries[:index]
		}
	}
	return entries
}

// readGoodCopies returns the bytes of those damaged records of listed that have enough holders and can be read.
func (s *Service) readGoodCopies(listed *inventory) map[record.Key][]byte {
	contents, tasks := make([][]byte, len(listed.entries)), sched.NewTaskGroup(s.Runtime, maxDamagedPerAudit)
	for index, entry := range listed.entries {
		if entry.Damaged && listed.isProvable(index) {
			tasks.Go(func() { contents[index], _ = s.ReadRecord(entry.Key) }) // The hash below decides.
		}
	}
	tasks.Wait()
	copies := map[record.Key][]byte{}
	for index, entry := range listed.entries {
		if entry.Damaged && record.ComputeKey(contents[index]) == entry.Key {
			copies[entry.Key] = contents[index]
		}
	}
	return copies
}

// addDigests returns known together with the digests of copies.
func addDigests(known map[record.Key]proof.Digest, nonce proof.Nonce, copies map[record.Key][]byte) map[record.Key]proof.Digest {
	if len(copies) == 0 {
		return known
	}
	digests := make(map[record.Key]proof.Digest, len(known)+len(copies))
	maps.Copy(digests, known)
	for key, data := range copies {
		digests[key] = proof.NewDigester(nonce).Compute(data)
	}
	return digests
}
