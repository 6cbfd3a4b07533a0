package prune

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

const (
	checkConcurrency = 16
	// From the start of a check, reads begin until checkReadStartTimeout and are awaited until checkReadTimeout. Rounds begin until checkRoundStartTimeout.
	checkReadStartTimeout  = 10 * time.Second
	checkReadTimeout       = 20 * time.Second
	checkRoundStartTimeout = 24 * time.Second
	checkRoundTimeout      = 4 * time.Second
	// A record whose group changes or disagrees gets up to maxCheckPassCount challenges. Their delays double from firstCheckRetryDelay.
	maxCheckPassCount    = 6
	firstCheckRetryDelay = 50 * time.Millisecond

	textTimeout      = api.NotCheckedPrefix + "the request timed out"
	textViewMismatch = api.NotCheckedPrefix + "the members disagree about the record's close group"
)

// checkedRecord is one record of a check of copies.
type checkedRecord struct {
	size   uint32
	digest proof.Digest
	result api.CopyCheck
	// needsChallenge is true from a successful read until a round in a group that all of its members agree on.
	needsChallenge bool
	// stalledHolders are the members that the latest round did not wait for.
	stalledHolders []*identity.Member
}

// copyCheck is one call of CheckCopies.
type copyCheck struct {
	service   *Service
	nonce     proof.Nonce
	startedAt sched.Instant
	keys      []record.Key    // ascending
	records   []checkedRecord // parallel to keys
}

// CheckCopies implements api.Node. readRecord supplies the bytes that the proofs are verified against.
func (s *Service) CheckCopies(keys []record.Key, readRecord func(record.Key) ([]byte, error)) []api.CopyCheck {
	c := &copyCheck{service: s, startedAt: s.Runtime.Now(), keys: slices.Compact(slices.SortedFunc(slices.Values(keys), record.Key.Compare))}
	s.Runtime.FillRandom(c.nonce[:])
	c.readRecords(readRecord)
	c.refreshHolders(s.Membership.GetStanding().View)
	c.challengeUntilAgreed()
	c.waitForStalledHolders()
	c.challengeUntilAgreed()
	results := make([]api.CopyCheck, len(keys))
	for index, key := range keys {
		results[index] = c.findRecord(key).result
	}
	return results
}

func (c *copyCheck) findRecord(key record.Key) *checkedRecord {
	index, _ := slices.BinarySearchFunc(c.keys, key, record.Key.Compare)
	return &c.records[index]
}

func (c *copyCheck) getElapsed() time.Duration { return c.service.Runtime.Now().Sub(c.startedAt) }

func (c *copyCheck) mayStartRound() bool { return c.getElapsed() < checkRoundStartTimeout }

// readRecords sets records. A read that is late does not cost the others their challenges.
func (c *copyCheck) readRecords(readRecord func(record.Key) ([]byte, error)) {
	for _, key := range c.keys {
		c.records = append(c.records, checkedRecord{result: api.CopyCheck{Key: key, Provers: []placement.Position{}, Error: textTimeout}})
	}
	// Each reader ends with nil.
	results, readerCount := sched.NewQueue[*checkedRecord](c.service.Runtime), min(checkConcurrency, len(c.keys))
	var startedCount atomic.Int64
	for range readerCount {
		c.service.Runtime.Go(func() {
			defer results.Push(nil)
			for isBusy := false; !isBusy && c.getElapsed() < checkReadStartTimeout; {
				index := startedCount.Add(1) - 1
				if index >= int64(len(c.keys)) {
					return
				}
				data, err := readRecord(c.keys[index])
				read := &checkedRecord{size: uint32(len(data)), digest: proof.NewDigester(c.nonce).Compute(data), needsChallenge: err == nil}
				read.result = api.CopyCheck{Key: c.keys[index], Provers: []placement.Position{}, NotFound: errors.Is(err, api.ErrNotFound)}
				if err == nil {
					read.result.Error = textTimeout // A round replaces it.
				} else if !read.result.NotFound {
					read.result.Error = err.Error()
				}
				results.Push(read)
				isBusy = errors.Is(err, api.ErrBusy)
			}
		})
	}
	for readerCount > 0 {
		switch read, ok := results.Pop(checkReadTimeout - c.getElapsed()); {
		case !ok:
			return
		case read == nil:
			readerCount--
		default:
			*c.findRecord(read.result.Key) = *read
		}
	}
}

func (c *copyCheck) listPending() (pending []record.Entry) {
	for index, current := range c.records {
		if current.needsChallenge {
			pending = append(pending, record.Entry{Key: c.keys[index], Size: current.size})
		}
	}
	return pending
}

// refreshHolders keeps an old failure from excluding a holder, because a round challenges no stalled member.
func (c *copyCheck) refreshHolders(view *membership.View) {
	var holders []placement.Position
	for _, entry := range c.listPending() {
		holders = append(holders, view.Ring.FindGroup(entry.Key)...)
	}
	slices.SortFunc(holders, placement.Position.Compare)
	c.service.Client.RefreshStalled(view.GetMembers(slices.Compact(holders)))
}

// challengeUntilAgreed repeats challengeGroups while the members disagree about a group.
func (c *copyCheck) challengeUntilAgreed() {
	s, delays := c.service, sched.Backoff{First: firstCheckRetryDelay, Max: checkRoundTimeout}
	for passCount := 1; c.challengeGroups(s.Membership.GetStanding().View) && passCount < maxCheckPassCount && c.mayStartRound(); passCount++ {
		sched.Sleep(s.Runtime, delays.NextDelay())
	}
}

// waitForStalledHolders gives each stalled holder checkRoundTimeout to answer. Afterwards, only the records of those that did need a challenge.
// It waits for all of them together, because a wait in each round would add up to minutes.
func (c *copyCheck) waitForStalledHolders() {
	var holders []*identity.Member
	for _, current := range c.records {
		holders = append(holders, current.stalledHolders...)
	}
	slices.SortFunc(holders, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	c.service.Client.WaitForRecovery(slices.Compact(holders), min(checkRoundTimeout, checkRoundStartTimeout-c.getElapsed()))
	for index, current := range c.records {
		c.records[index].needsChallenge = slices.ContainsFunc(current.stalledHolders, func(holder *identity.Member) bool { return !c.service.isStalled(holder) })
	}
}

// challengeGroups challenges the groups in view of the records that need it, and reports whether any still does.
func (c *copyCheck) challengeGroups(view *membership.View) bool {
	tasks := sched.NewTaskGroup(c.service.Runtime, checkConcurrency)
	for pending := c.listPending(); len(pending) > 0; {
		cell := view.Ring.FindCell(record.Range{First: pending[0].Key, Last: record.FullRange.Last})
		end := slices.IndexFunc(pending, func(entry record.Entry) bool { return !cell.Range.Contains(entry.Key) })
		batch, byteCount := record.TakeBatch(pending[:cmp.Or(max(end, 0), len(pending))], qos.TurnBytes)
		pending = pending[len(batch):]
		tasks.Go(func() {
			if c.mayStartRound() {
				c.challengeBatch(newSurvey(view, cell.Group), batch, byteCount)
			}
		})
	}
	tasks.Wait()
	return len(c.listPending()) > 0
}

// challengeBatch replaces the results of batch, unless that would replace a saved one by an error.
func (c *copyCheck) challengeBatch(surveyed *survey, batch []record.Key, byteCount int) {
	digests := make([]proof.Digest, len(batch))
	for index, key := range batch {
		digests[index] = c.findRecord(key).digest
	}
	r := c.service.newRound(surveyed, c.nonce, batch, byteCount, checkRoundTimeout)
	r.challengedCount, r.requiredCount = quorum.GroupSize, quorum.GroupSize
	r.setDigests(digests)
	r.collectProofs()
	isDisputed := len(r.listProofs()) < quorum.GroupSize && !r.isGroupCurrent() || slices.ContainsFunc(r.provers, func(p *prover) bool { return p.hasOtherView && p.state != stateReplied })
	unfinishedCount := countProvers(r.provers, func(p *prover) bool {
		// A round neither challenges nor awaits a stalled member, which ends as a spare.
		return p.isUnfinished && p.state != stateReplied || p.state == stateSpare && !c.service.Client.IsDown(p.member)
	})
	var stalledHolders []*identity.Member
	for _, current := range r.provers {
		if current.isStalled && current.state != stateReplied {
			stalledHolders = append(stalledHolders, current.member)
		}
	}
	for index, key := range batch {
		result, receiptCount := api.CopyCheck{Key: key, Provers: []placement.Position{}, UnfinishedCount: unfinishedCount}, 0
		for _, received := range r.provers {
			if !received.isVerified || !received.reply.Held.Get(index) {
				continue
			}
			if result.Provers = append(result.Provers, received.member.Position()); received.reply.MayGiveReceipt {
				receiptCount++
			}
		}
		switch result.Saved = receiptCount >= quorum.Write; {
		case isDisputed && !result.Saved:
			result.Error = textViewMismatch
		case unfinishedCount > 0 && len(r.listProofs()) < quorum.Write:
			result.Error = textTimeout
		}
		current := c.findRecord(key)
		current.needsChallenge, current.stalledHolders = isDisputed, stalledHolders
		if result.Error == "" || !current.result.Saved {
			current.result = result
		}
	}
}
