package comparison

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
)

const (
	// listThreshold is the record count up to which listing a range is cheaper than splitting it.
	listThreshold = 128
	maxSplitDepth = 6
)

// coverMember returns true once every key that member has in the cell is stored, or is known to be unfetchable.
func (c *comparison) coverMember(member *identity.Member, remote wire.Summary, diskEpoch wire.DiskEpoch) bool {
	if remote.Count == 0 || slices.Contains(c.covered, remote.Fingerprint) || c.fetcher.isStopped() {
		return true
	}
	s := c.service
	// The store only grows in a retained cell, so each of its fingerprints stays covered.
	local := s.summarizeCell(c.cell.Range)
	if c.covered = append(c.covered, local.Fingerprint); local.Fingerprint == remote.Fingerprint {
		return true
	}
	defer c.acquireSlot(remote, local)()
	// The totals show that the node stays full, so it rarely requests the key lists.
	size := estimateMissingSize(remote, local)
	staysFull := size > 0 && s.Store.GetFailure() == nil && !s.Intake.HasSpaceFor(size)
	if staysFull && !s.claimListing(c.cell.Range, remote.Fingerprint) {
		c.fetcher.markFull(size)
		return true
	}
	search := differenceSearch{service: s, member: member, diskEpoch: diskEpoch, fetcher: c.fetcher}
	remote.Last = c.cell.Range.Last
	earlierCount := len(c.fetcher.unfetched)
	isListed := search.compareParts(c.cell.Range, []wire.Summary{remote}, 0) && search.fetchUnlisted()
	isFetched := c.fetcher.finishMember(member)
	if staysFull && c.fetcher.isFull && isFetched && isListed {
		s.finishListing(c.cell.Range, remote.Fingerprint, c.fetcher.missingSize)
	}
	c.denied[member] = slices.Clone(c.fetcher.unfetched[earlierCount:])
	c.unreadable[member] = s.selectUnreadable(member, c.denied[member])
	// A member of the group prunes nothing here. If it shows fewer records than in its summary, it has lost its disk or left the group since.
	hasShrunk := search.comparedCount < remote.Count && c.cell.Group.Contains(member.Position()) && !c.fetcher.isStopped()
	return isListed && isFetched && !hasShrunk
}

// fetchQueue is the part of a fetcher that a differenceSearch calls.
type fetchQueue interface {
	add(lister *identity.Member, entry record.Entry)
	acceptsEntries() bool
	hasFailed() bool
}

// differenceSearch finds the records of one cell that member has and the store lacks, and queues them in fetcher.
type differenceSearch struct {
	service *Service
	member  *identity.Member
	fetcher fetchQueue
	// diskEpoch is that of the member's report, which says nothing about the replies of another epoch.
	diskEpoch wire.DiskEpoch
	// unlisted has the ranges that differ and whose list has not been requested yet.
	unlisted record.RangeSet
	// comparedCount is the number of records that member has shown so far, in matching summaries or in lists.
	comparedCount int64
}

// compareParts descends into those of the member's parts of keys that differ from the store. The parts share one request.
func (d *differenceSearch) compareParts(keys record.Range, parts []wire.Summary, depth int) bool {
	s := d.service
	var differing []record.Range
	remainder, hasRemainder := keys, true
	for _, remote := range parts {
		if !hasRemainder || !remainder.Contains(remote.Last) {
			return false
		}
		part := record.Range{First: remainder.First, Last: remote.Last}
		remainder, hasRemainder = remainder.After(remote.Last)
		switch local := s.summarize(part, 1)[0]; {
		case remote.Count == 0 || remote.Fingerprint == local.Fingerprint:
			d.comparedCount += remote.Count
		case remote.Count <= 2*listThreshold || remote.Count-local.Count > remote.Count/listThreshold || depth == maxSplitDepth:
			d.unlisted = d.unlisted.Add(part)
		default:
			differing = append(differing, part)
		}
	}
	if hasRemainder || len(d.unlisted) > wire.MaxRangeCount-splitCount && !d.fetchUnlisted() {
		return false
	}
	results := sched.NewQueue[summary.Result](s.Runtime)
	for _, part := range differing {
		s.Summaries.Request(d.member, wire.SummaryQuery{Range: part, PartCount: splitCount}, results.Push)
	}
	for range differing {
		if result, _ := results.Pop(sched.Forever); result.Answer == nil || result.Answer.DiskEpoch != d.diskEpoch || !d.compareParts(result.Keys, result.Answer.Parts, depth+1) {
			return false
		}
	}
	return true
}

// fetchUnlisted queues the records that the member lists in unlisted and that the store lacks.
func (d *differenceSearch) fetchUnlisted() bool {
	s, keys := d.service, d.unlisted
	for d.unlisted = nil; len(keys) > 0 && d.fetcher.acceptsEntries(); {
		page, _ := rpc.Decode[wire.ListReply](s.Summaries.Call(d.member, wire.Encode(wire.MethodList, &keys)))
		if page == nil || page.DiskEpoch != d.diskEpoch || d.fetcher.hasFailed() {
			return false
		}
		d.comparedCount += int64(len(page.Entries))
		for _, entry := range page.Entries {
			if !keys.Contains(entry.Key) {
				return false
			}
			if !s.Store.Has(entry.Key) {
				d.fetcher.add(d.member, entry)
			}
		}
		if len(page.Entries) < wire.MaxListCount {
			break
		}
		keys = keys.Subtract(record.RangeSet{{Last: page.Entries[wire.MaxListCount-1].Key}})
	}
	return true
}

// selectUnreadable returns those of denied, which lister has listed and not supplied, that it does not report as corrupt. A read error can pass.
func (s *Service) selectUnreadable(lister *identity.Member, denied []record.Key) (unreadable []record.Key) {
	results := sched.NewQueue[summary.Result](s.Runtime)
	for _, key := range denied {
		s.Summaries.Request(lister, wire.SummaryQuery{Range: record.Span(key)}, results.Push)
	}
	for range denied {
		if result, _ := results.Pop(sched.Forever); result.Answer == nil || !result.Answer.IsCorrupt {
			unreadable = append(unreadable, result.Keys.First)
		}
	}
	return unreadable
}
