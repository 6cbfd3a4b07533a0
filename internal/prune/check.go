package prune

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/proof"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

// CheckCopies implements api.Node. readRecord supplies the bytes that the proofs are verified against.
func (s *Service) CheckCopies(keys []record.Key, readRecord func(record.Key) ([]byte, error)) []api.CopyCheck {
	const concurrency, readTimeout, roundTimeout = 16, 15 * time.Second, 4 * time.Second
	const timeoutText = "not checked: the request timed out"
	type checkedRecord struct {
		record.Entry
		digest proof.Digest
		result api.CopyCheck
	}
	var nonce proof.Nonce
	s.Runtime.FillRandom(nonce[:])
	sorted := slices.Compact(slices.SortedFunc(slices.Values(keys), record.Key.Compare))
	checked, tasks, startedAt := make([]checkedRecord, len(sorted)), sched.NewTaskGroup(s.Runtime, concurrency), s.Runtime.Now()
	for index, key := range sorted {
		current := &checked[index]
		current.Key, current.result = key, api.CopyCheck{Key: key, Provers: []placement.Position{}, Error: timeoutText}
		if s.Runtime.Now().Sub(startedAt) > readTimeout {
			continue
		}
		tasks.Go(func() {
			data, err := readRecord(key)
			if current.result.Error, current.result.NotFound = "", errors.Is(err, api.ErrNotFound); err != nil && !current.result.NotFound {
				current.result.Error = err.Error()
			}
			current.Size, current.digest = uint32(len(data)), proof.NewDigester(nonce).Compute(data)
		})
	}
	tasks.Wait()
	find := func(key record.Key) *checkedRecord {
		index, _ := slices.BinarySearchFunc(sorted, key, record.Key.Compare)
		return &checked[index]
	}
	setError := func(keys []record.Key, text string) {
		for _, key := range keys {
			find(key).result.Error = text
		}
	}
	var readable []record.Entry
	for _, current := range checked {
		if current.result.Error == "" && !current.result.NotFound {
			readable = append(readable, current.Entry)
		}
	}
	for view := s.Membership.GetStanding().View; len(readable) > 0; {
		cell := view.Ring.FindCell(record.Range{First: readable[0].Key, Last: record.FullRange.Last})
		end := slices.IndexFunc(readable, func(entry record.Entry) bool { return !cell.Range.Contains(entry.Key) })
		batch, byteCount := record.TakeBatch(readable[:cmp.Or(max(end, 0), len(readable))], qos.TurnBytes)
		readable = readable[len(batch):]
		tasks.Go(func() {
			digests := make([]proof.Digest, len(batch))
			for index, key := range batch {
				digests[index] = find(key).digest
			}
			if s.Runtime.Now().Sub(startedAt) > readTimeout+2*roundTimeout {
				setError(batch, timeoutText)
				return
			}
			r := s.newRound(newSurvey(view, cell.Group), nonce, batch, byteCount, roundTimeout)
			r.challengedCount, r.requiredCount = quorum.GroupSize, quorum.GroupSize
			r.setDigests(digests)
			r.collectProofs()
			if r.hasUnfinishedWork && len(r.listProofs()) < quorum.Write {
				setError(batch, timeoutText)
			}
			for index, key := range batch {
				result, receiptCount := &find(key).result, 0
				for _, received := range r.provers {
					if !received.isVerified || !received.reply.Held.Get(index) {
						continue
					}
					if result.Provers = append(result.Provers, received.member.Position()); received.reply.MayGiveReceipt {
						receiptCount++
					}
				}
				result.Saved = receiptCount >= quorum.Write
			}
		})
	}
	tasks.Wait()
	results := make([]api.CopyCheck, len(keys))
	for index, key := range keys {
		results[index] = find(key).result
	}
	return results
}
